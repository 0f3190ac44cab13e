package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/bits"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/daemon"
	"github.com/ovgate/ovgate/internal/gateway/clientleg"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/gateway/public"
	"github.com/ovgate/ovgate/internal/gateway/transfer"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/net/handover"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// unlistedSessionTimeout bounds the wait for a session that the predecessor may have opened after it has listed its sessions.
const unlistedSessionTimeout = time.Second

// predecessor is the process that this one replaces.
type predecessor struct {
	channel *handover.Channel
	offer   *ovgatev1.ReplacementOffer
	// descriptors are those of offer. closeDescriptors follows the last use.
	descriptors      []int
	closeDescriptors func()
	// standbyDeadline bounds the registration and the checks that follow it.
	standbyDeadline time.Time
	// queries limits the requests of checkStandby.
	queries rate.Sometimes
}

// getIncarnation returns zero for nil.
func (previous *predecessor) getIncarnation() model.IncarnationID {
	if previous == nil {
		return 0
	}
	return model.IncarnationID(previous.offer.Incarnation)
}

func (previous *predecessor) close() {
	if previous != nil {
		previous.closeDescriptors()
		previous.channel.Close()
	}
}

// limitStart returns the context for the registration. Without a predecessor, that waits for the control plane.
func (previous *predecessor) limitStart(ctx context.Context) (context.Context, context.CancelFunc) {
	if previous == nil {
		return context.WithCancel(ctx)
	}
	return context.WithDeadline(ctx, previous.standbyDeadline)
}

// getStartError explains the end of a context from limitStart. lastErr is that of the last registration attempt.
func getStartError(ctx context.Context, lastErr error) error {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("the control plane has leased no ingress address in %s: %w", standbyTimeout, lastErr)
	}
	return ctx.Err()
}

// receiveAnswer returns a refusal as an error.
func receiveAnswer(channel *handover.Channel) (*ovgatev1.ReplacementMessage, []int, error) {
	message := &ovgatev1.ReplacementMessage{}
	_ = channel.SetReadDeadline(time.Now().Add(stepTimeout)) // The read fails for the same causes.
	defer func() { _ = channel.SetReadDeadline(time.Time{}) }()
	descriptors, err := channel.Receive(message)
	if err != nil {
		return nil, nil, fmt.Errorf("process %d has not answered: %w", channel.PeerPID, err)
	}
	if refusal := message.GetRefusal(); refusal != "" {
		handover.CloseAll(descriptors)
		return nil, nil, fmt.Errorf("process %d refuses: %s", channel.PeerPID, refusal)
	}
	return message, descriptors, nil
}

// inheritService takes the predecessor's offer. That one keeps serving on every listener.
func (p *process) inheritService() error {
	channel, err := handover.Dial(p.getServiceName())
	if errors.Is(err, unix.ECONNREFUSED) {
		return fmt.Errorf("none runs here as node %q with cluster-listen %s, or its version has no --replace", p.credentials.Name, p.config.ClusterListen)
	} else if err != nil {
		return err
	}
	message, descriptors, err := receiveAnswer(channel)
	offer, settings, s := message.GetOffer(), p.config.Public, &p.service
	p.pendingPredecessor = &predecessor{
		channel: channel, offer: offer, descriptors: descriptors, closeDescriptors: sync.OnceFunc(func() { handover.CloseAll(descriptors) }),
		standbyDeadline: time.Now().Add(standbyTimeout), queries: rate.Sometimes{Interval: capacityInterval},
	}
	switch {
	case err != nil:
		return err
	case offer == nil || len(descriptors) < offerDescriptorCount:
		return fmt.Errorf("process %d has sent %d descriptors, expected an offer with %d", channel.PeerPID, len(descriptors), offerDescriptorCount)
	case channel.PeerPID == 0:
		return errOtherPIDNamespace
	case offer.PublicAddress != "" && (offer.PublicAddress != settings.Address || offer.PublicInterface != settings.Interface):
		return fmt.Errorf("public-address and public-interface are %q and %q, expected %q and %q as in process %d, whose clients would lose their address",
			settings.Address, settings.Interface, offer.PublicAddress, offer.PublicInterface, channel.PeerPID)
	}
	s.lifetimeReader, s.lifetimeWriter = os.NewFile(uintptr(descriptors[offerLifetimeReader]), "lifetime"), os.NewFile(uintptr(descriptors[offerLifetimeWriter]), "lifetime")
	descriptors[offerLifetimeReader], descriptors[offerLifetimeWriter] = -1, -1
	if s.replacementListener, err = handover.NewListener[*net.UnixListener](descriptors[offerReplacementListener]); err != nil {
		return err
	}
	if offer.MetricsListen == p.config.MetricsListen {
		s.metricsListener, err = handover.NewListener[*net.TCPListener](descriptors[offerMetricsListener])
	} else {
		s.metricsListener, err = daemon.ListenForMonitoring(p.config.MetricsListen)
	}
	return err
}

// replacePredecessor returns nil once this process is the service's main one. After an error the predecessor continues.
func (inc *incarnation) replacePredecessor(ctx, drainContext context.Context, listeners *sockets, serveQueries func()) (err error) {
	previous := inc.predecessor
	previous.closeDescriptors()
	defer inc.expectedIDs.Store(nil)
	inc.mesh.SetSibling(previous.getIncarnation())
	defer inc.mesh.SetSibling(0)
	context.AfterFunc(ctx, func() { previous.channel.Close() })
	attemptContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(drainContext, func() {
		cancel(errors.New("this process has received a signal"))
		previous.channel.Close()
	})()
	defer func() {
		if err != nil {
			err = cmp.Or(context.Cause(attemptContext), err)
			previous.channel.Close()
		}
	}()
	if err := inc.admitSiblings(ctx); err != nil {
		return err
	}
	publicListeners := public.Listeners{}
	defer publicListeners.Close()
	if err := inc.requestListeners(attemptContext, publicListeners); err != nil {
		return err
	}
	sharedPorts := maps.Clone(publicListeners)
	if inc.public != nil {
		inc.public.Resume(ctx, publicListeners)
	}
	publicListeners.Close()
	setPaused(listeners.clients, false)
	serveQueries()
	inc.isStandby.Store(false)
	inc.reporter.Trigger()
	slog.Info("accepting in the place of the previous process", "pid", previous.channel.PeerPID)

	// From here on, the end of the predecessor leaves this process as the gateway.
	if err = previous.channel.Send(newStep(ovgatev1.ReplacementStep_REPLACEMENT_STEP_SERVING)); err == nil {
		reportContext, stopReports := context.WithCancel(drainContext)
		var reporter sync.WaitGroup
		reporter.Go(func() { inc.reportClosedPorts(ctx, reportContext, sharedPorts) })
		err = inc.receiveStores()
		stopReports()
		reporter.Wait()
	}
	if err := attemptContext.Err(); err != nil {
		return err
	}
	daemon.ServeMonitoring(inc.service.monitoring, inc.service.metricsListener)
	_ = handover.ClaimListener(inc.service.replacementListener) // Only the next successor's messages depend on it.
	daemon.NotifyMainProcess()
	// A predecessor that outlives its verdict needs the step too, or it would start another incarnation.
	if err = cmp.Or(err, previous.channel.Send(newStep(ovgatev1.ReplacementStep_REPLACEMENT_STEP_FINISHED))); err != nil {
		slog.Warn("the previous process has ended during its replacement", "error", err)
	}
	sessionCount := inc.gate.getStatus().sessionCount
	slog.Info("previous process replaced", "session_count", sessionCount)
	if inc.options.OnReplaced != nil {
		inc.options.OnReplaced(sessionCount)
	}
	return nil
}

// reportClosedPorts tells the predecessor of each of ports that this process closes, until reportContext ends. The predecessor's
// duplicate would keep the socket listening, with a filter that drops every SYN. After a signal, the predecessor needs them all.
func (inc *incarnation) reportClosedPorts(ctx, reportContext context.Context, ports map[uint16]int) {
	for inc.public != nil && len(ports) > 0 && wait.Sleep(reportContext, 5*replacementPollInterval) {
		if closed := inc.public.TakeClosedPorts(ctx, ports); len(closed) > 0 && reportContext.Err() == nil {
			body := &ovgatev1.ReplacementMessage_ClosedListeners{ClosedListeners: &ovgatev1.ReplacementListeners{Ports: closed}}
			_ = inc.predecessor.channel.Send(&ovgatev1.ReplacementMessage{Body: body}) // receiveStores notices the predecessor's end.
		}
	}
}

// checkStandby fails unless the incarnation can serve all that its predecessor does.
func (inc *incarnation) checkStandby() error {
	if err := inc.checkReady(); err != nil {
		return err
	}
	if !inc.mesh.IsHeard(inc.mesh.GetPeer(inc.predecessor.getIncarnation())) {
		return errors.New("it does not hear the running process")
	}
	previous := inc.predecessor
	for _, name := range previous.offer.AnsweringHosts {
		// The host may have stopped since the offer.
		if inc.mesh.GetHost(name) != nil && !inc.isHostAnswering(name) && !inc.planner.isHostSilentAt(previous.getIncarnation(), name) {
			previous.queries.Do(func() { inc.queryCapacity(previous.getIncarnation()) })
			return fmt.Errorf("host %s does not answer on %s and the next %d UDP ports; a firewall must pass them", name, inc.registration.Endpoint, len(inc.loops))
		}
	}
	if inc.public == nil {
		return nil
	}
	return cmp.Or(inc.checkPublicAuthority(), inc.public.CheckStandby())
}

func (inc *incarnation) hasValidCertificate() bool {
	return inc.public != nil && len(inc.public.ListWildcardDomains()) > 0
}

// requestListeners waits until the incarnation can serve, and then fills listeners.
func (inc *incarnation) requestListeners(ctx context.Context, listeners public.Listeners) error {
	if file := inc.config.Public.CertificateFile; file != "" && inc.predecessor.offer.HasValidCertificate && !inc.hasValidCertificate() {
		return fmt.Errorf("public-cert-file %s is not valid at the present time, and the running process has a valid certificate", file)
	}
	channel := inc.predecessor.channel
	ctx, cancel := context.WithDeadline(ctx, inc.predecessor.standbyDeadline)
	defer cancel()
	if err := waitUntilPassed(ctx, inc.checkStandby); err != nil {
		return fmt.Errorf("the new process is not ready after %s: %w", standbyTimeout, err)
	}
	standby := &ovgatev1.ReplacementStandby{Incarnation: uint64(inc.id), SessionCapacity: uint32(inc.gate.capacity)}
	// After a failure, the predecessor's refusal is the better explanation.
	_ = channel.Send(&ovgatev1.ReplacementMessage{Body: &ovgatev1.ReplacementMessage_Standby{Standby: standby}})
	for {
		message, descriptors, err := receiveAnswer(channel)
		if err != nil {
			return err
		}
		ports := message.GetListeners().GetPorts()
		if len(ports) != len(descriptors) {
			handover.CloseAll(descriptors)
			return fmt.Errorf("process %d has sent %d listeners, expected %d", channel.PeerPID, len(descriptors), len(ports))
		}
		for index, port := range ports {
			listeners[uint16(port)] = descriptors[index]
		}
		if err := inc.importReplica(message.GetReplica()); err != nil {
			return err
		}
		if sessions := message.GetSessions(); sessions != nil {
			slices.Sort(sessions.Ids)
			inc.expectedIDs.Store(&sessions.Ids)
		}
		if message.GetStep() == ovgatev1.ReplacementStep_REPLACEMENT_STEP_HANDOVER {
			return nil
		}
	}
}

// importReplica ignores nil.
func (inc *incarnation) importReplica(replica *ovgatev1.ReplacementReplica) error {
	if replica == nil || inc.public == nil {
		return nil
	}
	return inc.public.ImportReplica(replica)
}

// isSessionExpected reports whether the predecessor, which no longer accepts on the client port, may still have
// the session with id. A denial from that port would tell its client that the predecessor has crashed.
func (inc *incarnation) isSessionExpected(id uint64) bool {
	ids := inc.expectedIDs.Load()
	if ids == nil {
		return false
	}
	_, isListed := slices.BinarySearch(*ids, id)
	return isListed && inc.attachments.Find(id).Presence == loop.PresenceUnknown
}

// waitForExpectedSession asks the predecessor to move the session of attach first, and returns at once if it cannot have that.
// It reports false if the deadline of conn passes first.
func (inc *incarnation) waitForExpectedSession(conn *clientleg.Conn, attach *ovgatev1.Attach) bool {
	id, unlistedDeadline := attach.SessionId, time.Now().Add(unlistedSessionTimeout)
	isAwaited := func() bool {
		return inc.isSessionExpected(id) ||
			attach.Failover == nil && inc.expectedIDs.Load() != nil && time.Now().Before(unlistedDeadline) && inc.attachments.Find(id).Presence == loop.PresenceUnknown
	}
	if !isAwaited() {
		return true
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		defer cancel()
		// A transfer may be canceled, so the request is repeated at doubling intervals.
		for pollCount := 1; isAwaited(); pollCount++ {
			if bits.OnesCount(uint(pollCount)) == 1 {
				// After a failure, the end of the channel ends the wait.
				_ = inc.predecessor.channel.Send(&ovgatev1.ReplacementMessage{Body: &ovgatev1.ReplacementMessage_AwaitedSession{AwaitedSession: id}})
			}
			if !wait.Sleep(ctx, 5*replacementPollInterval) {
				return
			}
		}
	}()
	return waitForTransfer(conn, ctx.Done())
}

// receiveStores passes the published sessions to the loops, until the finish step or an error.
func (inc *incarnation) receiveStores() error {
	for adopter := public.NewAdopter(inc.public); ; {
		message := &ovgatev1.ReplacementMessage{}
		descriptors, err := inc.predecessor.channel.Receive(message)
		switch {
		case errors.Is(err, handover.ErrDescriptorsLost):
			// The session continues at its holder after a timeout.
			inc.ReportTransfer(loop.TransferRefused, inc.predecessor.getIncarnation(), nil, err)
		case err != nil:
			return err
		case len(message.GetHandshakes()) > 0 && inc.public != nil:
			inc.public.ImportHandshakes(message.GetHandshakes())
		case len(message.GetCookies()) > 0 && inc.public != nil:
			inc.public.ImportCookies(message.GetCookies())
		case message.GetReplica() != nil:
			if err := inc.importReplica(message.GetReplica()); err != nil {
				return err
			}
		case !inc.adoptPublishedSession(adopter, message.GetStore(), descriptors):
			handover.CloseAll(descriptors)
		}
		if message.GetStep() == ovgatev1.ReplacementStep_REPLACEMENT_STEP_FINISH {
			return nil
		}
	}
}

// adoptPublishedSession takes over descriptors if it reports true.
func (inc *incarnation) adoptPublishedSession(adopter *public.Adopter, message *ovgatev1.TransferMessage, descriptors []int) bool {
	store := message.GetStore()
	key, keyErr := transfer.DecodeKey(message.GetKey())
	client, clientErr := netip.ParseAddrPort(store.GetSession().GetClientEndpoint())
	if keyErr != nil || clientErr != nil || len(descriptors) > 1 || inc.public == nil {
		return false
	}
	name := public.ServiceName{Tenant: store.Session.Tenant, Service: store.Session.Service}
	adopter.AdoptClient(append(descriptors, -1)[0], client, name, key.VM, func(protected *loop.PlainClient) {
		inc.getLoopOf(key.ConnectionKey).HandleLocalStore(inc.predecessor.getIncarnation(), key, store, protected)
	})
	return true
}
