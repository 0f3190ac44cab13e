package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/demo"
)

// addDaemonFlags defines the flags that configure the daemons, and returns the function that
// adds their values to a cluster's configuration.
func addDaemonFlags(flags *pflag.FlagSet) func(*cluster.Config) {
	engine := flags.String("engine", "", "`name` of the gateway engine")
	flags.Lookup("engine").Hidden = true
	hostTimeout := flags.Duration("host-timeout", 0, "time after which a gateway resets the sessions of a silent host")
	clientTimeout := flags.Duration("client-timeout", 0, "time after which a gateway resets the session of a silent client")
	ingressRanges := flags.StringArray("ingress-range", nil, "`CIDR` from which gateways lease addresses (repeatable)")
	logLevel := flags.String("log-level", "", "log `level` of all daemons")
	processCount := flags.Int("gateway-processes", 0, "`count` of processes on each gateway node")
	coreCount := flags.Int("gateway-cores", 0, "core `count` of each gateway process, by default an equal share and at least 2")
	hostCoreCount := flags.Int("host-cores", 0, "core `count` of each host process, by default 2, or 1 if hosts outnumber the cores")
	controlFlags := flags.StringArray("control-flag", nil, "further `flag` of ovgated control, as in --control-flag=--ingress-quarantine=5s (repeatable)")
	gatewayFlags := flags.StringArray("gateway-flag", nil, "further `flag` of ovgated gateway (repeatable)")
	hostFlags := flags.StringArray("host-flag", nil, "further `flag` of ovgated host (repeatable)")
	return func(config *cluster.Config) {
		forwardFlag := func(name, value string, targets ...*[]string) {
			for _, target := range targets {
				if flags.Changed(name) {
					*target = append(*target, "--"+name+"="+value)
				}
			}
		}
		forwardFlag("engine", *engine, &config.GatewayFlags)
		forwardFlag("host-timeout", hostTimeout.String(), &config.GatewayFlags)
		forwardFlag("client-timeout", clientTimeout.String(), &config.GatewayFlags)
		forwardFlag("log-level", *logLevel, &config.ControlFlags, &config.GatewayFlags, &config.HostFlags)
		for _, ingressRange := range *ingressRanges {
			forwardFlag("ingress-range", ingressRange, &config.ControlFlags)
		}
		config.ControlFlags = append(config.ControlFlags, *controlFlags...)
		config.GatewayFlags = append(config.GatewayFlags, *gatewayFlags...)
		config.HostFlags = append(config.HostFlags, *hostFlags...)
		if *processCount != 0 {
			config.GatewayProcessCount = *processCount
		}
		if *hostCoreCount != 0 {
			config.HostCoreCount = *hostCoreCount
		}
		if *coreCount != 0 {
			config.GatewayCoreCount = *coreCount
		}
	}
}

func newUpCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a cluster",
		Long: `Start each node as its own process, create tenant "demo" with overlay "default", and write
DIR/admin.yaml for OVGATE_CONFIG. Without --detach, the cluster ends with this command.
A node that dies is not restarted. The files of an earlier cluster in DIR are replaced.`,
		Example: `  ovgate-sim --dir /tmp/trial up --detach
  ovgate-sim --dir /tmp/trial up --controls 1 --gateways 2 --hosts 50 --host-timeout 20s`,
		Args: cobra.NoArgs,
	}
	var config cluster.Config
	flags := command.Flags()
	flags.IntVar(&config.ControlCount, "controls", 3, "`count` of control nodes: 1, 3 or 5")
	flags.IntVar(&config.GatewayCount, "gateways", 3, "`count` of gateway nodes")
	flags.IntVar(&config.HostCount, "hosts", 3, "`count` of hosts")
	flags.IntVar(&config.ZoneCount, "zones", 0, "`count` of zones, over which the nodes of each role are spread in turn (default: no zones)")
	flags.Uint64Var(&config.Seed, "seed", 1, "`seed` of the fault injection")
	flags.BoolVar(&config.PublishesServices, "publish", false, "enable published services, on loopback addresses and in the DNS zone "+cluster.DNSZone+" (needs root)")
	detach := flags.Bool("detach", false, "return when all nodes are ready, and leave them running")
	standalone := flags.Bool("standalone-agents", false, "run the ovgated beside this program as each host's agent (linux VMs only)")
	timeout := flags.Duration("timeout", 5*time.Minute, "time limit for the nodes to become ready")
	applyDaemonFlags := addDaemonFlags(flags)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if *directory == "" {
			return errNoDirectory
		}
		applyDaemonFlags(&config)
		if *standalone {
			if config.StandaloneAgent, err = findDaemon(); err != nil {
				return err
			}
		}
		startup, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		c, err := demo.StartCluster(startup, *directory, config, cluster.Options{Detach: *detach, OnExit: reportExit})
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "ready: OVGATE_CONFIG=%s\n", c.AdminConfigFile())
		if *detach || c.WaitUntilClosed(command.Context()) == nil {
			return nil
		}
		return c.Close()
	}
	return command
}

func reportExit(process cluster.Process, err error) {
	fmt.Fprintf(os.Stderr, "ovgate-sim: %s exited (%v): see %s\n", process.Name, err, process.LogFile)
}

// findDaemon returns the path of the ovgated that was built or installed with this program.
func findDaemon() (string, error) {
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	path := filepath.Join(filepath.Dir(executable), "ovgated")
	if _, err := os.Stat(path); err != nil {
		return "", fmt.Errorf("--standalone-agents needs ovgated beside this program: %w", err)
	}
	return path, nil
}

func newDownCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:     "down",
		Short:   "End every process of a cluster",
		Long:    "End every process of the cluster, frozen ones too, and destroy its linux VMs. The logs stay in DIR/logs.",
		Example: "  ovgate-sim --dir /tmp/trial down",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if *directory == "" {
				return errNoDirectory
			}
			c, err := cluster.Open(*directory)
			if errors.Is(err, cluster.ErrNoCluster) {
				fmt.Fprintf(command.ErrOrStderr(), "ovgate-sim: no cluster in %s\n", *directory)
				return nil
			} else if err != nil {
				return err
			}
			return c.Close()
		},
	}
}

func newDemoCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:     "demo",
		Short:   "Hold verified sessions open through migrations, then kill a gateway",
		Example: "  ovgate-sim demo",
		Args:    cobra.NoArgs,
	}
	applyDaemonFlags := addDaemonFlags(command.Flags())
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		config := cluster.Config{ControlCount: 3, GatewayCount: 3, HostCount: 3}
		applyDaemonFlags(&config)
		if *directory != "" {
			return demo.Run(command.Context(), *directory, config, command.OutOrStdout())
		}
		temporary, err := os.MkdirTemp("", "ovgate-demo-")
		if err != nil {
			return err
		}
		if err := demo.Run(command.Context(), temporary, config, command.OutOrStdout()); err != nil {
			return fmt.Errorf("%w (the logs are in %s)", err, temporary)
		}
		return os.RemoveAll(temporary)
	}
	return command
}
