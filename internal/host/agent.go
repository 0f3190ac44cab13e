// Package host implements the host agent, which connects the VMs of one machine to the gateways and
// keeps their sessions alive through migrations.
//
// This package is the daemon. Package datapath moves the packets, package placement decides where they
// go, the packages qemu and libvirt derive a hypervisor's events, and package statefile survives a restart.
//
//	events.go    the hypervisor's events
//	followers.go the same events from the packages qemu and libvirt
//	location.go  messages to and from gateways
//	ownership.go what the gateways and the directory say about this host's VMs
//	directory.go registration and reports to the control plane
//	gateways.go  registrations and verdicts
//	fencing.go   claims on sessions that move between gateways
//	evidence.go  whether a connection from a file is dead
//	state.go     the state file
//	final_replays.go and replay_fetch.go carry the records for failovers through restarts and migrations
//	deletions.go the files of unconfirmed deletions
//	destination.go whether a migration's destination has a guest that another host asks for
//
// Lock order: the locks of package qemu, Agent.eventMutex, then as in package datapath, where Agent.mutex is the table's lock.
package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/daemon"
	"github.com/ovgate/ovgate/internal/host/datapath"
	"github.com/ovgate/ovgate/internal/host/datapath/fastpath"
	"github.com/ovgate/ovgate/internal/host/hypervisor/libvirt"
	"github.com/ovgate/ovgate/internal/host/hypervisor/qemu"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/host/statefile"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/net/resolver"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// Agent is a running host agent. Its methods are safe for concurrent use.
type Agent struct {
	self     model.Host
	logger   *slog.Logger
	metrics  *metrics
	registry *prometheus.Registry
	plane    *datapath.Plane
	mesh     *mesh.Mesh
	controls *feed.Client
	// unconfirmedReports is the feed's last Handler.ReportsSince until it is answered, and otherwise 0.
	unconfirmedReports atomic.Int64
	subscription       *feed.Subscription
	answers            answerWaiters
	guestQueries       guestQueries
	finalReplays       finalReplays
	replayFetches      replayFetches
	state              *statefile.File
	deletions          deletionFiles
	followers          *qemu.Set
	domains            *libvirt.Manager
	usesLibvirt        bool

	announcerSignal, reporterSignal wait.Signal
	isRegistered, hasSnapshot       atomic.Bool
	// needsRegistration is set at the start, after each later snapshot of the feed, and for a new certificate.
	needsRegistration atomic.Bool

	stop       context.CancelFunc
	goroutines sync.WaitGroup
	// closers release resources, in reverse order, before the goroutines are awaited.
	closers []func() error
	// close runs shutDown once.
	close func() error

	// eventMutex serializes the hypervisor's events.
	eventMutex sync.Mutex
	isClosed   bool
	// handoffs holds the result of Pause for each paused VM, for a repeated call.
	handoffs map[model.VMID][]byte

	preparedDevices preparedDevices

	mutex    sync.Mutex
	table    *placement.Table
	gateways gatewayRecords
}

// Start runs an agent until Close or the end of ctx. It does not wait for the control plane.
func Start(ctx context.Context, config Config, options Options) (*Agent, error) {
	endpoint, err := config.validate()
	if err != nil {
		return nil, err
	}
	agent := &Agent{
		logger:          cmp.Or(options.Logger, slog.Default()),
		usesLibvirt:     config.Libvirt,
		announcerSignal: wait.NewSignal(),
		reporterSignal:  wait.NewSignal(),
		answers:         answerWaiters{waiters: map[*answerWaiter]bool{}},
		guestQueries:    guestQueries{pending: map[guestQueryKey]chan bool{}},
		finalReplays:    finalReplays{byVM: map[model.VMID]*finalRecords{}, byRequest: map[replayFetchKey]*finalRecords{}},
		replayFetches:   replayFetches{pending: map[replayFetchKey]*replayFetch{}},
		handoffs:        map[model.VMID][]byte{},
		gateways:        newGatewayRecords(),
	}
	agent.close = sync.OnceValue(agent.shutDown)
	ctx, agent.stop = context.WithCancel(ctx)
	agent.replayFetches.ctx = ctx
	if err := agent.start(ctx, config, options, endpoint); err != nil {
		return nil, errors.Join(err, agent.Close())
	}
	context.AfterFunc(ctx, func() { _ = agent.Close() })
	return agent, nil
}

func (agent *Agent) start(ctx context.Context, config Config, options Options, endpoint netip.AddrPort) error {
	credentials, err := pki.LoadCredentials(config.Credentials, ovgatev1.Role_ROLE_HOST)
	if err != nil {
		return daemon.WrapSettingError("credentials", err)
	}
	// The socket comes first: it fails for a second agent, before that one touches the state file.
	socket, err := tunnel.Listen(endpoint, tunnel.SocketOptions{Interceptor: options.TunnelInterceptor})
	if err != nil {
		if errors.Is(err, syscall.EADDRINUSE) && endpoint.Port() == tunnel.DefaultPort {
			err = fmt.Errorf("%w; if the kernel's Geneve has that port, as under OVN, choose another, such as %s:%d", err, endpoint.Addr(), tunnel.DefaultPort+1)
		}
		return daemon.WrapSettingError("tunnel-listen", err)
	}
	agent.closers = append(agent.closers, socket.Close)
	agent.self = model.Host{Name: credentials.Name, Endpoint: socket.Endpoint()}
	agent.table = placement.NewTable(agent.self, credentials.SignGrant)
	agent.createFollowers(ctx, config)
	if err := agent.joinMesh(credentials, socket, config.Zone); err != nil {
		return err
	}
	agent.state = statefile.New(config.DataDirectory)
	agent.registry = daemon.NewRegistry(credentials.ExpiresAt)
	registerer := prometheus.WrapRegistererWithPrefix("ovgate_host_", agent.registry)
	agent.metrics = newMetrics(registerer, agent)
	if options.getBufferTime == nil {
		options.getBufferTime = time.Now
	}
	var fastPath *fastpath.Path
	if config.FastPathDevice != "" {
		if fastPath, err = fastpath.Open(config.FastPathDevice, socket.Endpoint()); err != nil {
			return daemon.WrapSettingError("fast-path-device", err)
		}
	} else if err := fastpath.DeleteStaleDevices(socket.Endpoint()); err != nil {
		agent.logger.Warn("devices of an earlier agent's fast path may remain", "error", err)
	}
	agent.plane = datapath.New(datapath.Config{
		FastPath:   fastPath,
		Socket:     socket,
		Mesh:       agent.mesh,
		InnerMTU:   config.MTU - tunnel.Overhead,
		State:      agent.state,
		Logger:     agent.logger,
		Registerer: registerer,
		GetTime:    options.getBufferTime,
		UpdateTable: func(apply func(*placement.Table, time.Time)) {
			agent.updateTable(func(now time.Time) { apply(agent.table, now) })
		},
		SendUnknownVM: agent.sendUnknownVM,
		IsDeadAddress: agent.isDeadAddress,
		NewEvidence:   agent.newResetEvidence,
	})
	if err := agent.loadState(config); err != nil {
		return err
	}
	if err := agent.loadDeletions(config.DataDirectory); err != nil {
		return err
	}
	if options.DialContext == nil {
		options.DialContext = new(resolver.Cache).WrapDialer((&net.Dialer{LocalAddr: &net.TCPAddr{IP: endpoint.Addr().AsSlice()}}).DialContext)
	}
	agent.controls = feed.NewClient(feed.ClientConfig{
		Controls:    config.Controls,
		Credentials: credentials,
		TLS:         credentials.NewMutualClientTLS(ovgatev1.Role_ROLE_CONTROL),
		DialContext: options.DialContext,
		Logger:      agent.logger,
	})
	agent.subscription = feed.NewSubscription(agent.controls, agent.newFeedHandler(), nil)

	monitoring, err := daemon.StartMonitoring(config.MetricsListen, agent.registry, agent.CheckReady)
	if err != nil {
		return err
	}
	agent.closers = append(agent.closers, monitoring.Close)
	if err := agent.restoreFollowers(ctx, config, credentials); err != nil {
		return err
	}
	if config.APISocket != "" {
		if err := agent.serveAPI(config.APISocket); err != nil {
			return fmt.Errorf("api-socket: %w", err)
		}
	}
	agent.goroutines.Go(func() { agent.followDirectory(ctx) })
	agent.goroutines.Go(func() { credentials.Watch(ctx, config.Credentials, agent.renewRegistration) })
	for _, run := range []func(context.Context){agent.plane.Run, agent.mesh.Run, agent.runAnnouncer, agent.runSweeper, agent.runStateWriter} {
		agent.goroutines.Go(func() { run(ctx) })
	}
	agent.logger.Info("host agent started", "name", agent.self.Name, "endpoint", agent.self.Endpoint, "metrics", monitoring.Addr)
	return nil
}

func (agent *Agent) joinMesh(credentials *pki.Credentials, socket *tunnel.Socket, zone string) error {
	identity, err := mesh.NewIdentity()
	if err != nil {
		return err
	}
	unsigned := identity.NewRegistration(credentials.Identity, agent.self.Endpoint)
	unsigned.Zone = zone
	unsigned.KnowsHistory = true
	registration, err := credentials.Sign(unsigned)
	if err != nil {
		return err
	}
	agent.mesh, err = mesh.New(mesh.Config{
		Identity:     identity,
		Credentials:  credentials,
		Registration: registration,
		Socket:       socket,
		Callbacks: mesh.Callbacks{
			PeerAdded:        agent.handlePeer,
			Verdict:          agent.handleVerdict,
			Message:          agent.handleMessage,
			GatewayHeartbeat: agent.handleGatewayHeartbeat,
			Dropped:          func(reason string) { agent.plane.CountDrops(reason, 1) },
		},
	})
	return err
}

// Close stops the agent and disconnects its ports. It announces nothing: the VMs stay on this host.
func (agent *Agent) Close() error { return agent.close() }

func (agent *Agent) shutDown() (err error) {
	agent.waitForReplayFetches()
	var attachments []*datapath.Attachment
	agent.eventMutex.Lock()
	agent.isClosed = true
	if agent.plane != nil {
		agent.saveArrivals()
		attachments = agent.plane.ListAttachments()
	}
	for _, attached := range attachments {
		attached.Disconnect()
	}
	agent.eventMutex.Unlock()
	for _, attached := range attachments {
		if hasReplays, _ := attached.DescribeReplays(); hasReplays {
			agent.keepFinalReplays(attached, agent.followers.FindRecord(attached.VM().ID).GetDestination().GetName())
		}
	}
	agent.preparedDevices.close()
	agent.stop()
	for index := len(agent.closers) - 1; index >= 0; index-- {
		err = errors.Join(err, agent.closers[index]())
	}
	agent.goroutines.Wait()
	agent.saveFinalReplays()
	if agent.plane != nil {
		err = errors.Join(err, agent.plane.CloseFastPath())
	}
	return err
}

// Host returns the agent's name and tunnel endpoint.
func (agent *Agent) Host() model.Host { return agent.self }

// CheckReady returns nil once the control plane knows the host and the host knows the gateways.
// Sessions and migrations do not depend on it.
func (agent *Agent) CheckReady() error {
	switch {
	case !agent.isRegistered.Load():
		return errors.New("not registered with the control plane")
	case !agent.hasSnapshot.Load():
		return errors.New("waiting for the snapshot of the directory feed")
	}
	return nil
}
