package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/daemon"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/net/handover"
)

// In an upgrade in place, a new process replaces the running one (journal/upgrade-in-place.md). It is a new
// incarnation that shares the listeners, and gets the sessions by transfers. api/ovgate/v1/replacement.proto has
// the steps. replacement_predecessor.go has the running process's side, and replacement_successor.go the new one's.

const (
	// standbyTimeout bounds the start of a successor, which needs the control plane.
	standbyTimeout = 20 * time.Second
	// stepTimeout bounds the wait for an answer that needs no other node.
	stepTimeout = 10 * time.Second
	// siblingExitDelay is the time in which a process that still runs ends its incarnation after a verdict.
	siblingExitDelay        = 300 * time.Millisecond
	replacementPollInterval = 10 * time.Millisecond
)

// The indexes of a ReplacementOffer's descriptors.
const (
	offerReplacementListener = iota
	offerClientListener
	offerQuerySocket
	offerMetricsListener
	offerLifetimeReader
	offerLifetimeWriter
	offerDescriptorCount
)

// service holds what passes from process to process, besides the sockets of an incarnation.
type service struct {
	// replacementListener is nil if another process has its name. Each incarnation accepts on a duplicate.
	replacementListener *net.UnixListener
	metricsListener     *net.TCPListener
	monitoring          *http.Server
	// Every process holds lifetimeWriter until it exits. A byte in the pipe tells the replaced ones to end (replacement_exit.go).
	lifetimeReader, lifetimeWriter *os.File
	// drain has the effect of the first SIGTERM.
	drain context.CancelFunc
	// hasSuccessor is set once another process has taken over.
	hasSuccessor atomic.Bool
	// isInUnit is set under systemd.
	isInUnit bool
}

// replacementState is an incarnation's part in replacements.
type replacementState struct {
	// predecessor is nil unless the incarnation has replaced one, or is doing so.
	predecessor *predecessor
	// isStandby is set until it accepts in the place of predecessor.
	isStandby atomic.Bool
	// expectedIDs holds the predecessor's sessions in ascending order, while they are about to move here. It is nil otherwise.
	expectedIDs atomic.Pointer[[]uint64]
	// replacementErr says why it has not replaced predecessor. It belongs to runReplacements until that returns.
	replacementErr error
	// hasSiblings is set once it may share sockets with another process.
	hasSiblings atomic.Bool
}

// getServiceName is the same for a process and its successor, and differs for processes that can run side by side.
func (p *process) getServiceName() string {
	return fmt.Sprintf("gateway %s at %s", p.credentials.Name, p.config.ClusterListen)
}

// openService must be followed by closeService, whatever the result.
func (p *process) openService() (err error) {
	p.service.isInUnit = os.Getenv("NOTIFY_SOCKET") != "" // The first notification clears it.
	if p.options.Replace {
		if err := p.inheritService(); err != nil {
			return fmt.Errorf("replace the running gateway process: %w", err)
		}
		return nil
	}
	s := &p.service
	if s.metricsListener, err = daemon.ListenForMonitoring(p.config.MetricsListen); err != nil {
		return err
	}
	daemon.ServeMonitoring(s.monitoring, s.metricsListener)
	if s.lifetimeReader, s.lifetimeWriter, err = os.Pipe(); err != nil {
		return fmt.Errorf("create a pipe: %w", err)
	}
	// With port 0, several processes can have the same name. Otherwise the cluster port is in use too, which is the clearer error.
	if s.replacementListener, err = handover.Listen(p.getServiceName()); err != nil && netip.MustParseAddrPort(p.config.ClusterListen).Port() != 0 {
		slog.Warn("this process cannot be replaced in place", "error", err)
	}
	return nil
}

// closeListeners leaves the service's listeners to the other process, if one has them.
func (s *service) closeListeners() {
	s.monitoring.Close()
	if s.metricsListener != nil {
		s.metricsListener.Close()
	}
	if s.replacementListener != nil {
		s.replacementListener.Close()
	}
}

func (p *process) closeService() {
	p.service.closeListeners()
	p.service.lifetimeReader.Close()
	if !p.service.hasSuccessor.Load() {
		// A replaced process leaves it to its exit, which follows the last write of its log.
		p.service.lifetimeWriter.Close()
	}
	p.pendingPredecessor.close()
}

// runReplacements replaces the predecessor, if there is one, and then waits for a successor until ctx ends.
func (inc *incarnation) runReplacements(ctx, drainContext context.Context, listeners *sockets, workers *sync.WaitGroup) {
	serveQueries := func() { workers.Go(func() { inc.mesh.ServeVerdictQueries(listeners.verdictQueries, &inc.cookieKey) }) }
	if inc.predecessor == nil {
		serveQueries()
	} else if inc.replacementErr = inc.replacePredecessor(ctx, drainContext, listeners, serveQueries); inc.replacementErr != nil {
		listeners.closeClientPort()
		if inc.public != nil {
			inc.public.Suspend(ctx) // It would refuse the clients that the predecessor accepts again.
		}
		inc.service.closeListeners()
		inc.service.drain()
		workers.Go(func() { inc.waitForUnitEnd(ctx) })
		if count := inc.gate.getStatus().sessionCount; count > 0 && inc.options.OnReplacementFailed != nil {
			inc.options.OnReplacementFailed(fmt.Errorf("process %d has not replaced the gateway process, and drains %d sessions: %w", os.Getpid(), count, inc.replacementErr))
		}
		return
	} else {
		workers.Go(func() { _ = inc.receiveStores() })
	}
	inc.acceptSuccessors(ctx, listeners, workers)
}

// mayRetire keeps a replaced incarnation while it has a connection without a session, or its backups list one that it has passed on.
func (inc *incarnation) mayRetire() bool {
	// A connection may have become a session since the caller's check.
	return inc.public == nil || !inc.service.hasSuccessor.Load() || inc.public.ForgetHandshakes() && inc.gate.getStatus().sessionCount == 0
}

func getSiblingName(id model.IncarnationID) string { return "incarnation " + id.String() }

// admitSiblings lets the machine's other processes find this one by its incarnation, until ctx ends.
func (inc *incarnation) admitSiblings(ctx context.Context) error {
	if inc.hasSiblings.Load() {
		return nil
	}
	listener, err := handover.Listen(getSiblingName(inc.id))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	inc.hasSiblings.Store(true)
	return nil
}

// handleSiblingVerdict kills a process of this machine that does not react to its own verdict. The kernel keeps the
// sockets of a frozen process, and its backups leave the resets to the kernel while a live gateway has the address.
func (inc *incarnation) handleSiblingVerdict(verdict *ovgatev1.Verdict) {
	id := model.IncarnationID(verdict.Incarnation)
	if !inc.hasSiblings.Load() || verdict.Retired || verdict.Gateway != inc.registration.Name || id == inc.id {
		return
	}
	if previous := inc.predecessor; previous != nil && previous.getIncarnation() == id {
		_ = previous.channel.CloseRead() // This process must be the main one before the other is killed.
	}
	time.AfterFunc(siblingExitDelay, func() {
		if channel, err := handover.Dial(getSiblingName(id)); err == nil {
			defer channel.Close()
			killPeer(channel, "it has not reacted to the verdict on its incarnation")
		}
	})
}

func killPeer(channel *handover.Channel, reason string) {
	if err := channel.KillPeer(); err == nil {
		slog.Warn("another gateway process of this machine killed", "pid", channel.PeerPID, "reason", reason)
	}
}

func newStep(step ovgatev1.ReplacementStep) *ovgatev1.ReplacementMessage {
	return &ovgatev1.ReplacementMessage{Body: &ovgatev1.ReplacementMessage_Step{Step: step}}
}

// waitUntilPassed repeats check until it passes, and returns its last error if ctx ends first.
func waitUntilPassed(ctx context.Context, check func() error) error {
	for ticks := time.Tick(replacementPollInterval); ; {
		err := check()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return err
		case <-ticks:
		}
	}
}
