package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/liveness"
	"github.com/ovgate/ovgate/internal/gateway/public"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/net/handover"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// reportOverlap lets the brokers learn that the successor serves before they learn that its predecessor does not.
const reportOverlap = 250 * time.Millisecond

var (
	errSuccessorSilent    = errors.New("the new process has stopped answering")
	errSuccessorEnded     = errors.New("the new process has ended or given up")
	errSuccessorUnreached = errors.New("the two processes do not reach each other's cluster port over TCP; a firewall must pass it")
	// errSuccessorFinished follows this incarnation's verdict, after which the successor waits for no finish step.
	errSuccessorFinished = errors.New("the new process has taken over")
	errOtherPIDNamespace = errors.New("the two processes are in different PID namespaces, so one could not kill the other if that froze with its clients' sockets")
	errStoreQueueFull    = errors.New("the new process reads no further session")
)

// successor is the process that replaces this one. It implements loop.LocalSuccessor.
type successor struct {
	inc     *incarnation
	channel *handover.Channel
	id      model.IncarnationID
	// queries limits the requests of checkReached.
	queries rate.Sometimes
	// steps has the successor's messages after its standby. It is closed at the end of the channel.
	steps chan ovgatev1.ReplacementStep
	// awaitedIDs has the sessions whose clients wait at the successor, which repeats a request that does not fit.
	awaitedIDs chan uint64

	// sendMutex separates the messages of sendReplicas from the queued ones.
	sendMutex sync.Mutex

	mutex sync.Mutex
	// outgoing is closed, and isClosed set, after the last message.
	outgoing chan outgoingMessage
	isClosed bool
	// closedPorts holds the public ports that the successor has closed, until takeClosedPorts.
	closedPorts []uint32
}

// outgoingMessage owns its descriptors.
type outgoingMessage struct {
	message     *ovgatev1.ReplacementMessage
	descriptors []int
}

// acceptSuccessors serves one new process at a time, until one has taken over or ctx ends.
func (inc *incarnation) acceptSuccessors(ctx context.Context, listeners *sockets, workers *sync.WaitGroup) {
	if inc.service.replacementListener == nil {
		return
	}
	listener, err := handover.DuplicateListener(inc.service.replacementListener)
	if err != nil {
		slog.Warn("this incarnation cannot be replaced in place", "error", err)
		return
	}
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var isBusy atomic.Bool
	for {
		conn, err := listener.AcceptUnix()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var channel *handover.Channel
		if err == nil {
			channel, err = handover.NewChannel(conn)
		}
		if err != nil {
			inc.refusalLog.Do(func() { slog.Warn("replacement refused", "error", err) })
			wait.Sleep(ctx, replacementPollInterval)
			continue
		}
		if isBusy.Swap(true) {
			refuseSuccessor(channel, errors.New("another process is replacing it"))
			channel.Close()
			continue
		}
		workers.Go(func() {
			next := &successor{inc: inc, channel: channel, steps: make(chan ovgatev1.ReplacementStep, 2), outgoing: make(chan outgoingMessage, 2*maxTransferWindow)}
			next.queries.Interval, next.awaitedIDs = capacityInterval, make(chan uint64, maxTransferWindow)
			if err := next.runReplacement(ctx, listeners, listener, workers); err != nil {
				isBusy.Store(false)
				slog.Warn("replacement failed; this process continues", "pid", channel.PeerPID, "error", err)
			}
			channel.Close()
		})
	}
}

func refuseSuccessor(channel *handover.Channel, cause error) {
	_ = channel.SetWriteDeadline(time.Now().Add(stepTimeout))
	_ = channel.Send(&ovgatev1.ReplacementMessage{Body: &ovgatev1.ReplacementMessage_Refusal{Refusal: cause.Error()}}) // It may have exited.
}

// checkReplaceable fails if the sessions could not move.
func (inc *incarnation) checkReplaceable() error {
	switch status := inc.gate.getStatus(); {
	case status.isDraining():
		return errors.New("it is draining, and a new process would take no session; undrain the gateway, or restart it once it is empty")
	case !status.isReady:
		return errStarting
	case inc.findOldNodes() != "":
		return errors.New("no session can move until every control node and host is upgraded from 19bcf43")
	}
	return nil
}

// runReplacement returns an error if this process serves as before. Otherwise it returns when no further published session can move.
func (next *successor) runReplacement(ctx context.Context, listeners *sockets, replacementListener io.Closer, incarnationWorkers *sync.WaitGroup) error {
	inc, publicListeners := next.inc, public.Listeners{}
	defer publicListeners.Close()
	if err := next.awaitStandby(ctx, listeners, publicListeners); err != nil {
		refuseSuccessor(next.channel, err)
		return err
	}
	inc.mesh.SetSibling(next.id)
	defer inc.mesh.SetSibling(0)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer next.close()
	workers.Go(next.sendMessages)
	workers.Go(next.receiveSteps)
	if err := next.handOver(ctx, listeners, publicListeners); err != nil {
		// At the end of its channel, a successor that still runs would take itself for the main process.
		if !errors.Is(err, errSuccessorEnded) {
			killPeer(next.channel, err.Error())
		}
		inc.planner.clearPlan(planReplacement)
		inc.gate.setReplaced(false)
		setPaused(listeners.clients, false)
		if inc.public != nil {
			inc.public.Resume(ctx, publicListeners)
		}
		inc.reporter.Trigger()
		return err
	}
	publicListeners.Close()
	listeners.closeClientPort()
	replacementListener.Close()
	inc.service.closeListeners()
	inc.service.hasSuccessor.Store(true)
	slog.Info("replaced by a new process", "pid", next.channel.PeerPID, "remaining_session_count", inc.gate.getStatus().sessionCount)
	inc.service.drain()
	incarnationWorkers.Go(func() { inc.waitForUnitEnd(ctx) })
	// A session that is still connecting moves once it is open.
	_ = next.transferSessions(ctx, func() bool { return false })
	if ctx.Err() != nil {
		// The other gateways have replicated to this process until now.
		_ = next.channel.SetWriteDeadline(time.Now().Add(retirementTimeout))
		if err := next.sendReplicas(true); err != nil {
			slog.Warn("the new process lacks the latest connections of other gateways", "error", err)
		}
	}
	return nil
}

// awaitStandby sends the offer, checks the successor, and fills publicListeners.
func (next *successor) awaitStandby(ctx context.Context, listeners *sockets, publicListeners public.Listeners) error {
	inc, channel := next.inc, next.channel
	// The successor's own timeout comes first, since it knows the cause.
	standbyContext, cancel := context.WithTimeout(ctx, standbyTimeout+stepTimeout)
	defer cancel()
	defer context.AfterFunc(standbyContext, func() { channel.Close() })()
	if channel.PeerPID == 0 {
		return errOtherPIDNamespace
	}
	if err := errors.Join(inc.checkReplaceable(), inc.admitSiblings(ctx)); err != nil {
		return err
	}
	if err := next.sendOffer(listeners); err != nil {
		return err
	}
	message := &ovgatev1.ReplacementMessage{}
	descriptors, err := channel.Receive(message)
	if handover.CloseAll(descriptors); err != nil {
		if standbyContext.Err() != nil {
			killPeer(channel, "it has not become ready, and has this process's listeners")
		}
		return fmt.Errorf("the new process has not become ready: %w", err)
	}
	standby := message.GetStandby()
	next.id = model.IncarnationID(standby.GetIncarnation())
	if sessionCount := inc.gate.getStatus().sessionCount; sessionCount > int(standby.GetSessionCapacity()) {
		return fmt.Errorf("it has %d sessions, and the new process a capacity of %d", sessionCount, standby.GetSessionCapacity())
	}
	hearingContext, cancelHearing := context.WithTimeout(standbyContext, stepTimeout/2)
	defer cancelHearing()
	if err := errors.Join(waitUntilPassed(hearingContext, next.checkReached), inc.checkReplaceable()); err != nil || inc.public == nil {
		return err
	}
	return inc.public.DuplicateListeners(ctx, publicListeners)
}

func (next *successor) sendOffer(listeners *sockets) error {
	inc, s := next.inc, &next.inc.service
	offer := &ovgatev1.ReplacementOffer{
		Incarnation: uint64(inc.id), Listen: inc.config.Listen, MetricsListen: inc.config.MetricsListen,
		PublicAddress: inc.config.Public.Address, PublicInterface: inc.config.Public.Interface,
		HasValidCertificate: inc.hasValidCertificate(),
	}
	for _, host := range inc.mesh.ListPeers(ovgatev1.Role_ROLE_HOST) {
		if inc.mesh.IsAnswering(host) {
			offer.AnsweringHosts = append(offer.AnsweringHosts, host.Name)
		}
	}
	descriptors, err := handover.DuplicateAll(s.replacementListener, listeners.clients, listeners.verdictQueries, s.metricsListener, s.lifetimeReader, s.lifetimeWriter)
	if err != nil {
		return fmt.Errorf("duplicate the listeners: %w", err)
	}
	defer handover.CloseAll(descriptors)
	return next.channel.Send(&ovgatev1.ReplacementMessage{Body: &ovgatev1.ReplacementMessage_Offer{Offer: offer}}, descriptors...)
}

// checkReached fails until the successor has answered on the transfer streams. Without those, a published session
// would stand still after its commit, since only its store takes the channel.
func (next *successor) checkReached() error {
	if err := next.checkHeard(); err != nil || next.inc.planner.hasCandidate(next.id) {
		return err
	}
	next.queries.Do(func() { next.inc.queryCapacity(next.id) })
	return errSuccessorUnreached
}

// checkHeard fails after the successor's verdict, and after a silence for which it ends its own incarnation.
func (next *successor) checkHeard() error {
	if nodes := next.inc.mesh; !nodes.IsHeardWithin(nodes.GetPeer(next.id), liveness.IsolationThreshold) {
		return errSuccessorSilent
	}
	return nil
}

// handOver returns nil once the successor is the main process. If this incarnation ends, that happens at once.
func (next *successor) handOver(ctx context.Context, listeners *sockets, publicListeners public.Listeners) error {
	inc := next.inc
	if err := next.sendListeners(publicListeners); err != nil {
		return err
	}
	if err := next.awaitStep(ctx, ovgatev1.ReplacementStep_REPLACEMENT_STEP_SERVING); err != nil {
		return err
	}
	setPaused(listeners.clients, true)
	wait.Sleep(ctx, reportOverlap)
	if inc.public != nil {
		inc.public.Suspend(ctx)
		if err := next.queueMessage(&ovgatev1.ReplacementMessage{Body: &ovgatev1.ReplacementMessage_Handshakes{Handshakes: inc.public.ExportHandshakes()}}, -1); err != nil {
			return err
		}
		if err := next.queueMessage(&ovgatev1.ReplacementMessage{Body: &ovgatev1.ReplacementMessage_Cookies{Cookies: inc.public.ExportCookies()}}, -1); err != nil {
			return err
		}
	}
	// The plan precedes the drain, which would otherwise end the sessions of sleeping clients.
	inc.planner.setPlan(planReplacement, transferPlan{quotas: map[model.IncarnationID]int{next.id: math.MaxInt32}}, inc.getTime())
	inc.gate.setReplaced(true)
	inc.reporter.Trigger()
	if err := next.transferSessions(ctx, func() bool {
		publicListeners.ClosePorts(next.takeClosedPorts())
		return inc.gate.getStatus().sessionCount == 0 || !inc.planner.isTransferring(inc.getTime())
	}); errors.Is(err, errSuccessorFinished) {
		return nil
	} else if err != nil {
		return err
	}
	if err := next.queueMessage(newStep(ovgatev1.ReplacementStep_REPLACEMENT_STEP_FINISH), -1); err != nil {
		return errSuccessorSilent
	}
	return next.awaitStep(ctx, ovgatev1.ReplacementStep_REPLACEMENT_STEP_FINISHED)
}

// sendListeners precedes every queued message.
func (next *successor) sendListeners(listeners public.Listeners) (err error) {
	_ = next.channel.SetWriteDeadline(time.Now().Add(stepTimeout))
	defer func() { _ = next.channel.SetWriteDeadline(time.Time{}) }()
	for ports := range slices.Chunk(slices.Collect(maps.Keys(listeners)), handover.MaxDescriptorCount) {
		batch, descriptors := &ovgatev1.ReplacementListeners{}, []int(nil)
		for _, port := range ports {
			batch.Ports, descriptors = append(batch.Ports, uint32(port)), append(descriptors, listeners[port])
		}
		if err := next.channel.Send(&ovgatev1.ReplacementMessage{Body: &ovgatev1.ReplacementMessage_Listeners{Listeners: batch}}, descriptors...); err != nil {
			return fmt.Errorf("send the public listeners: %w", err)
		}
	}
	if err := next.sendReplicas(false); err != nil {
		return err
	}
	sessions := &ovgatev1.ReplacementSessions{Ids: next.inc.attachments.ListHeld()}
	if err := next.channel.Send(&ovgatev1.ReplacementMessage{Body: &ovgatev1.ReplacementMessage_Sessions{Sessions: sessions}}); err != nil {
		return fmt.Errorf("send the session IDs: %w", err)
	}
	return next.channel.Send(newStep(ovgatev1.ReplacementStep_REPLACEMENT_STEP_HANDOVER))
}

// sendReplicas passes on what this process needs to reset the clients of other gateways. isFinal is that of public.Server.ExportReplicas.
func (next *successor) sendReplicas(isFinal bool) error {
	if next.inc.public == nil {
		return nil
	}
	next.sendMutex.Lock()
	defer next.sendMutex.Unlock()
	for _, replica := range next.inc.public.ExportReplicas(next.id, isFinal) {
		if err := next.channel.Send(&ovgatev1.ReplacementMessage{Body: &ovgatev1.ReplacementMessage_Replica{Replica: replica}}); err != nil {
			return fmt.Errorf("send the connections of gateway %s: %w", replica.Name, err)
		}
	}
	return nil
}

func (next *successor) awaitStep(ctx context.Context, expected ovgatev1.ReplacementStep) error {
	for deadline, ticks := time.After(stepTimeout), time.Tick(replacementPollInterval); ; {
		select {
		case step := <-next.steps:
			if step != expected {
				return errSuccessorEnded
			}
			return nil
		case <-deadline:
			return errSuccessorSilent
		case <-ticks:
			// An incarnation that has ended hears nobody.
			if ctx.Err() == nil && next.checkHeard() != nil && !next.inc.IsFenced(next.inc.getTime()) {
				return errSuccessorSilent
			}
		}
	}
}

// transferSessions starts the transfers of published sessions until isComplete reports true, ctx ends or the successor fails.
func (next *successor) transferSessions(ctx context.Context, isComplete func() bool) error {
	inc := next.inc
	var nextRound time.Time
	for ticks := time.Tick(transferInterval); ctx.Err() == nil && !isComplete(); {
		if err := next.checkHeard(); err != nil && !inc.IsFenced(inc.getTime()) {
			return err
		}
		// A round that leaves nothing to start has visited every session.
		if now := time.Now(); now.After(nextRound) && inc.findOldNodes() == "" {
			nextRound = now.Add(capacityInterval)
			for _, eventLoop := range inc.loops {
				if eventLoop.StartLocalTransfers(next, (transferBatchSize+len(inc.loops)-1)/len(inc.loops)) {
					nextRound = now
				}
			}
		}
		select {
		case step := <-next.steps:
			if step == ovgatev1.ReplacementStep_REPLACEMENT_STEP_FINISHED {
				return errSuccessorFinished
			}
			return errSuccessorEnded
		case id := <-next.awaitedIDs:
			inc.attachments.TransferAwaitedSession(id, next.id, func() {
				inc.planner.addTransfer(next.id)
				inc.mesh.CountTransfer()
			})
		case <-ticks:
		}
	}
	return nil
}

// ReserveTransfer implements loop.LocalSuccessor.
func (next *successor) ReserveTransfer() model.IncarnationID {
	if !next.inc.planner.reserveSuccessor(next.id) {
		return 0
	}
	next.inc.mesh.CountTransfer()
	return next.id
}

// SendStore implements loop.LocalSuccessor.
func (next *successor) SendStore(store *ovgatev1.TransferMessage, descriptor int) error {
	return next.queueMessage(&ovgatev1.ReplacementMessage{Body: &ovgatev1.ReplacementMessage_Store{Store: store}}, descriptor)
}

// queueMessage sends a duplicate of descriptor, unless that is -1.
func (next *successor) queueMessage(message *ovgatev1.ReplacementMessage, descriptor int) error {
	next.mutex.Lock()
	defer next.mutex.Unlock()
	if next.isClosed || len(next.outgoing) == cap(next.outgoing) {
		return errStoreQueueFull
	}
	queued := outgoingMessage{message: message}
	if descriptor >= 0 {
		duplicate, err := handover.Duplicate(descriptor)
		if err != nil {
			return err
		}
		queued.descriptors = []int{duplicate}
	}
	next.outgoing <- queued
	return nil
}

// sendMessages drops a message that it cannot send. The transfer's timeout or receiveSteps notices that.
func (next *successor) sendMessages() {
	for queued := range next.outgoing {
		next.sendMutex.Lock()
		_ = next.channel.Send(queued.message, queued.descriptors...)
		next.sendMutex.Unlock()
		handover.CloseAll(queued.descriptors)
	}
}

func (next *successor) receiveSteps() {
	defer close(next.steps)
	for {
		message := &ovgatev1.ReplacementMessage{}
		descriptors, err := next.channel.Receive(message)
		if handover.CloseAll(descriptors); err != nil {
			return
		}
		next.mutex.Lock()
		next.closedPorts = append(next.closedPorts, message.GetClosedListeners().GetPorts()...)
		next.mutex.Unlock()
		if step := message.GetStep(); step != 0 && len(next.steps) < cap(next.steps) {
			next.steps <- step
		}
		if id := message.GetAwaitedSession(); id != 0 && len(next.awaitedIDs) < cap(next.awaitedIDs) {
			next.awaitedIDs <- id
		}
	}
}

func (next *successor) takeClosedPorts() (ports []uint32) {
	next.mutex.Lock()
	defer next.mutex.Unlock()
	ports, next.closedPorts = next.closedPorts, nil
	return ports
}

func (next *successor) close() {
	next.channel.Close()
	next.mutex.Lock()
	defer next.mutex.Unlock()
	next.isClosed = true
	close(next.outgoing)
}
