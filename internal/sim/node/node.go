// Package node is the main program of a simulated node: an unchanged daemon whose hooks are
// filled by the fault injection. A host process also holds the hypervisor and its guests.
package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"strconv"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/ovgate/ovgate/internal/control"
	"github.com/ovgate/ovgate/internal/daemon"
	"github.com/ovgate/ovgate/internal/gateway"
	"github.com/ovgate/ovgate/internal/host"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/fault"
	"github.com/ovgate/ovgate/internal/sim/guest"
	"github.com/ovgate/ovgate/internal/sim/hypervisor"
	"github.com/ovgate/ovgate/internal/sim/traffic"
)

// RunIfRequested returns at once, unless package cluster started this process. It must be the
// first call of every main function and TestMain that starts a cluster.
func RunIfRequested() { RunWithHooksIfRequested(Hooks{}) }

// Hooks let a test give the nodes a defect that no workload schedules. A nil field has no effect.
type Hooks struct {
	// DelayStart runs before the daemon starts.
	DelayStart func(node cluster.Node)
	// WrapInterceptor returns the interceptor of the node's tunnel datagrams.
	WrapInterceptor func(node cluster.Node, injector tunnel.Interceptor) tunnel.Interceptor
	// WrapAgent returns the agent that a host's hypervisor calls.
	WrapAgent func(agent host.API) host.API
}

// RunWithHooksIfRequested is RunIfRequested with hooks.
func RunWithHooksIfRequested(hooks Hooks) {
	var err error
	switch arguments := os.Args[1:]; {
	case len(arguments) == 2 && arguments[0] == cluster.KeeperCommand:
		err = runKeeper(arguments[1])
	case len(arguments) >= 4 && arguments[0] == cluster.NodeCommand:
		err = runNode(arguments[1], arguments[2], arguments[3], arguments[4:], hooks)
	default:
		return
	}
	status := 0
	if err != nil {
		slog.Error("the process failed", "error", err)
		status = 1
	}
	daemon.FlushLog()
	os.Exit(status)
}

func runKeeper(directory string) error {
	c, err := cluster.Open(directory)
	if err != nil {
		return err
	}
	return c.RunKeeper()
}

// process is the calling node process.
type process struct {
	cluster  *cluster.Cluster
	node     cluster.Node
	index    int
	injector *fault.Injector
	hooks    Hooks
	// extraFlags follow the flags that the cluster gives the daemon.
	extraFlags []string
}

func runNode(directory, name, indexText string, extraFlags []string, hooks Hooks) (err error) {
	p := process{extraFlags: extraFlags, hooks: hooks}
	if p.index, err = strconv.Atoi(indexText); err != nil {
		return fmt.Errorf("parse the process index: %w", err)
	}
	if p.cluster, err = cluster.Open(directory); err != nil {
		return err
	}
	if p.node, err = p.cluster.GetNode(name); err != nil {
		return err
	}
	if err := p.cluster.ConfirmRecorded(p.node, p.index); err != nil {
		return err
	}
	if p.injector, err = p.cluster.FollowFaults(p.node, p.index); err != nil {
		return err
	}
	defer p.injector.Close()
	if hooks.DelayStart != nil {
		hooks.DelayStart(p.node)
	}
	// As in ovgated, the first signal ends the context and the second one the process.
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	switch p.node.Role {
	case cluster.RoleControl:
		return p.runControl(ctx)
	case cluster.RoleGateway:
		return p.runGateway(ctx)
	}
	return p.runHost(ctx)
}

// configureDaemon applies the node's ovgated flags, and configures the logging.
func (p *process) configureDaemon(common *daemon.Config, addFlags func(*pflag.FlagSet)) error {
	flags := pflag.NewFlagSet(string(p.node.Role), pflag.ContinueOnError)
	common.AddFlags(flags)
	addFlags(flags)
	if err := flags.Parse(append(p.cluster.GetDaemonFlags(p.node, p.index), p.extraFlags...)); err != nil {
		return fmt.Errorf("parse the flags of `ovgated %s`: %w", p.node.Role, err)
	}
	if flags.NArg() > 0 {
		return fmt.Errorf("%q is not a flag of `ovgated %s`", flags.Arg(0), p.node.Role)
	}
	return common.ConfigureLogging()
}

func (p *process) getInterceptor() tunnel.Interceptor {
	if p.hooks.WrapInterceptor != nil {
		return p.hooks.WrapInterceptor(p.node, p.injector)
	}
	return p.injector
}

// dialFromNode connects from the node's own address, by which partitions recognize it.
func (p *process) dialFromNode(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: p.node.Address.AsSlice()}}
	return dialer.DialContext(ctx, network, address)
}

func (p *process) runControl(ctx context.Context) error {
	config := control.DefaultConfig()
	if err := p.configureDaemon(&config.Config, config.AddFlags); err != nil {
		return err
	}
	config.StartLogSpool()
	return control.Run(ctx, config, control.Options{TunnelInterceptor: p.getInterceptor(), DialContext: p.dialFromNode})
}

func (p *process) runGateway(ctx context.Context) error {
	config := gateway.DefaultConfig()
	if err := p.configureDaemon(&config.Config, config.AddFlags); err != nil {
		return err
	}
	return gateway.Run(ctx, config, gateway.Options{TunnelInterceptor: p.getInterceptor(), DialContext: p.dialFromNode, FeedInterceptor: p.injector.InterceptRecord})
}

func (p *process) runHost(ctx context.Context) error {
	if p.cluster.Config().StandaloneAgent != "" {
		return p.runHypervisor(ctx, host.NewClient(cluster.AgentSocket))
	}
	config := host.DefaultConfig()
	if err := p.configureDaemon(&config.Config, config.AddFlags); err != nil {
		return err
	}
	agent, err := host.Start(ctx, config, host.Options{TunnelInterceptor: p.getInterceptor(), DialContext: p.dialFromNode})
	if err != nil {
		return err
	}
	defer agent.Close()
	return p.runHypervisor(ctx, agent)
}

func (p *process) runHypervisor(ctx context.Context, agent host.API) error {
	if p.hooks.WrapAgent != nil {
		agent = p.hooks.WrapAgent(agent)
	}
	var applications []guest.ApplicationFactory
	if setup := p.cluster.Config().Traffic; len(setup) > 0 {
		factory, err := traffic.NewGuestFactory(setup, p.node.Name)
		if err != nil {
			return err
		}
		applications = append(applications, factory)
	}
	server, err := hypervisor.Start(hypervisor.Config{
		Listen:       p.cluster.HypervisorAddress(p.node.Name),
		Directory:    p.cluster.GetWorkingDirectory(p.node.Name),
		Agent:        agent,
		Applications: applications,
		Logger:       slog.Default(),
	})
	if err != nil {
		return err
	}
	<-ctx.Done()
	return server.Close()
}
