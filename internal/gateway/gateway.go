// Package gateway is the gateway daemon: registration, admission, locations and drain.
// Package relay moves the bytes.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/daemon"
	"github.com/ovgate/ovgate/internal/net/resolver"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// spareProcessorCount is the number of Go processors beyond the loops. A loop keeps its processor
// while it blocks in epoll_wait, and handshakes and heartbeats must not wait for it.
const spareProcessorCount = 2

const restartDelay = time.Second

// process holds what the successive incarnations of one gateway process share.
type process struct {
	config          Config
	options         Options
	loopCount       int
	descriptorLimit int
	// processorCount is GOMAXPROCS before it is raised for the loops.
	processorCount int
	credentials    *pki.Credentials
	controls       *feed.Client
	metrics        *metrics
	closeAuditor   closeAuditor
	usageReports   usageReports
	current        atomic.Pointer[incarnation]
	// secondSignal is closed by the second SIGINT or SIGTERM.
	secondSignal <-chan struct{}

	service service
	// pendingPredecessor is nil unless the process is replacing one. It belongs to the goroutine of Run.
	pendingPredecessor *predecessor
}

// Run serves sessions. When ctx ends, it drains this process and returns after its last session.
// If the incarnation is declared dead before that, Run starts a new one.
// A second SIGINT or SIGTERM resets the sessions. The first must end ctx.
func Run(ctx context.Context, config Config, options Options) error {
	if err := config.validate(); err != nil {
		return err
	}
	if err := config.applyPortOffset(); err != nil {
		return err
	}
	credentials, err := pki.LoadCredentials(config.Credentials, ovgatev1.Role_ROLE_GATEWAY)
	if err != nil {
		return daemon.WrapSettingError("credentials", err)
	}
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("read the descriptor limit: %w", err)
	}
	if options.DialContext == nil {
		source := netip.AddrPortFrom(netip.MustParseAddrPort(config.ClusterListen).Addr(), 0)
		options.DialContext = new(resolver.Cache).WrapDialer((&net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(source)}).DialContext)
	}
	p := &process{config: config, options: options, loopCount: config.GetLoopCount(), descriptorLimit: int(min(limit.Cur, 1<<30)), credentials: credentials}
	p.config.Public.MaxListenerCount = config.Public.CountDescriptors(p.descriptorLimit)
	p.descriptorLimit -= p.config.Public.MaxListenerCount
	p.processorCount = runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), p.loopCount+spareProcessorCount))
	p.closeAuditor.handler = slog.Default().Handler()
	defer p.closeAuditor.flushCloses()

	registry := daemon.NewRegistry(credentials.ExpiresAt)
	p.metrics = newMetrics(registry, &p.current)
	p.service.monitoring = daemon.NewMonitoring(registry, p.checkReady)
	ctx, p.service.drain = context.WithCancel(ctx)
	defer p.service.drain()
	defer p.closeService()
	if err := p.openService(); err != nil {
		return err
	}
	p.controls = feed.NewClient(feed.ClientConfig{
		Controls:    config.Controls,
		Credentials: credentials,
		PortUsePath: filepath.Join(config.Credentials, feed.PortUseFile),
		HistoryPath: filepath.Join(config.Credentials, feed.HistoryFile),
		TLS:         credentials.NewMutualClientTLS(ovgatev1.Role_ROLE_CONTROL),
		DialContext: options.DialContext,
	})
	defer p.controls.Close()
	p.usageReports.ctx, p.usageReports.cancel = context.WithCancel(context.WithoutCancel(ctx))
	defer p.usageReports.finish()
	watchContext, stopWatching := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWatching()
	go credentials.Watch(watchContext, config.Credentials, nil)
	config.applyMemoryLimit(p.descriptorLimit)
	adviseHugePages()
	go adjustGCPercent(watchContext)
	p.secondSignal = watchSecondSignal(watchContext)

	slog.Info("gateway starting", "name", credentials.Name, "loop_count", p.loopCount, "metrics", p.service.metricsListener.Addr())
	if p.pendingPredecessor != nil {
		// Until the replacement is complete, the predecessor restores the service after a failure.
		if err := p.runIncarnation(ctx); err != nil {
			return fmt.Errorf("replace the running gateway process: %w", err)
		}
		p.pendingPredecessor = nil
	}
	err = repeatIncarnations(ctx, options.Replace, p.runIncarnation)
	p.waitForPredecessors()
	return err
}

// repeatIncarnations calls run until ctx ends. A failure to start the first incarnation is final,
// since the settings may be wrong. A later one, such as a lack of descriptors, is retried. hasStarted says that the first has run already.
func repeatIncarnations(ctx context.Context, hasStarted bool, run func(context.Context) error) error {
	for ctx.Err() == nil {
		switch err := run(ctx); {
		case err == nil:
			hasStarted = true
		case errors.Is(err, context.Canceled):
		case !hasStarted:
			return err
		default:
			slog.Error("the next incarnation did not start; retrying", "error", err)
			wait.Sleep(ctx, restartDelay)
		}
	}
	return nil
}

func (p *process) checkReady() error {
	if current := p.current.Load(); current != nil {
		return current.checkReady()
	}
	return errors.New("waiting for the control plane to lease an ingress address")
}
