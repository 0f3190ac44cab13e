package gateway

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/clientleg"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/gateway/recovery"
	"github.com/ovgate/ovgate/internal/gateway/tenancy"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// A gateway recovers a dead holder's session in these steps (journal/failover.md). Only the last one changes anything outside it.
//
//  1. It verifies the ticket and the Attach frame, and waits for the holder's verdict.
//  2. It reads the record of the VM's agent, and then the client's bytes that the guest may lack.
//  3. Its event loop stores the resulting snapshot, as for a transfer.
//  4. The agent grants the session. The loop adopts it, and the client attaches as to any holder.
const (
	// recoveryTimeout limits the wait for the verdict, and the time without progress in step 2. The client then tries any gateway again.
	recoveryTimeout = 8 * time.Second
	// commitTimeout limits step 4, which outlasts the client's connection and a pause of the VM.
	commitTimeout = model.FailoverTimeout
	// maxVerdictAge bounds the time from the holder's verdict to step 3. An agent keeps its record for longer if the VM
	// is paused or the host is cut off, but the gate knows a revocation that the holder lacked only for revocationRetention.
	maxVerdictAge = revocationRetention - 15*time.Second
)

var (
	errRecoveryPending = errors.New("the gateway is already recovering the session")
	errHostSilent      = errors.New("the VM's host does not answer the gateway")
	errNoVerdict       = errors.New("the session's gateway has not been declared dead")
)

// finalError is a refusal that every gateway would repeat.
type finalError struct{ error }

// heldError names the live gateway that has a session.
type heldError struct{ result model.FailoverResult }

func (err heldError) Error() string {
	return fmt.Sprintf("incarnation %s has the session", err.result.Holder)
}

// recoveries holds the sessions in the steps above. The zero value is ready for concurrent use.
type recoveries struct {
	mutex    sync.Mutex
	sessions map[uint64]bool
	// tenantCounts divides sessions by tenant. It holds no zero.
	tenantCounts map[string]int
	// nextVerdict is nil, or is closed at the next verdict.
	nextVerdict chan struct{}
	exchanges   agentExchanges
}

// addSession fails if limit sessions are being recovered, or the same one. A tenant has the same share of limit as of the
// capacity, because the ticket of an ended session takes a slot too.
func (all *recoveries) addSession(id uint64, tenant string, limit int) error {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	switch {
	case all.sessions[id]:
		return errRecoveryPending
	case len(all.sessions) >= limit:
		return errFull
	case all.tenantCounts[tenant] > tenantShareFactor*(limit-len(all.sessions)-1):
		return errTenantFull
	case all.sessions == nil:
		all.sessions, all.tenantCounts = map[uint64]bool{}, map[string]int{}
	}
	all.sessions[id] = true
	addCount(all.tenantCounts, tenant, 1)
	return nil
}

func (all *recoveries) removeSession(id uint64, tenant string) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	delete(all.sessions, id)
	addCount(all.tenantCounts, tenant, -1)
}

func (all *recoveries) watchVerdicts() <-chan struct{} {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if all.nextVerdict == nil {
		all.nextVerdict = make(chan struct{})
	}
	return all.nextVerdict
}

func (all *recoveries) notifyVerdict() {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if all.nextVerdict != nil {
		close(all.nextVerdict)
		all.nextVerdict = nil
	}
}

// GetKeyPair implements loop.FailoverFleet.
func (inc *incarnation) GetKeyPair() *tls.Certificate { return inc.credentials.GetKeyPair() }

// SignFailoverTicket implements loop.FailoverFleet.
func (inc *incarnation) SignFailoverTicket(ticket *ovgatev1.FailoverTicket) (*ovgatev1.Signed, error) {
	return inc.credentials.Sign(ticket)
}

// RefreshLocation implements loop.FailoverFleet.
func (inc *incarnation) RefreshLocation(known model.Location) model.Location {
	return inc.locations.applyLocation(known)
}

// AdmitFailover implements loop.FailoverFleet. Like a fallback ticket, it needs a feed that has the recent revocations.
func (inc *incarnation) AdmitFailover(request *loop.Request) error {
	if inc.mesh.MayBeSuspected() {
		return errMayHaveVerdict
	}
	if err := inc.subscription.CheckAccess(nil); err != nil {
		return err
	}
	err := inc.gate.admitRequest(request, originFailover)
	if errors.Is(err, errTokenRevoked) || errors.Is(err, errSessionDeleted) || errors.Is(err, tenancy.ErrSuspended) {
		return finalError{err}
	}
	return err
}

// needsRecovery reports whether no gateway is known to have the session of a frame with a FailoverRequest.
func (inc *incarnation) needsRecovery(found loop.FoundSession, request *ovgatev1.FailoverRequest) bool {
	if found.Presence == loop.PresenceMoved {
		return found.Redirect.Incarnation == request.LostHolder || inc.HasVerdict(model.IncarnationID(found.Redirect.Incarnation))
	}
	return found.Presence == loop.PresenceUnknown
}

// failOverSession gives conn to the session that it recovers, or tells the client why it has not.
func (inc *incarnation) failOverSession(conn *clientleg.Conn, client netip.AddrPort, attach *ovgatev1.Attach) {
	result, err := "recovered", inc.recoverSession(conn, client, attach)
	defer func() { inc.metrics.failovers.WithLabelValues(result).Inc() }()
	if err == nil {
		found := inc.attachments.Find(attach.SessionId)
		if found.Presence == loop.PresenceHeld {
			inc.metrics.reattachments.WithLabelValues(startAttachment(found, conn, client, attach)).Inc()
			return
		}
		err = errors.New("the session has ended or moved right after its recovery")
	}
	slog.Debug("session not recovered", "session", model.SessionID(attach.SessionId), "client", client, "error", err)
	_ = conn.SetDeadline(time.Now().Add(openTimeout)) // The write reports a closed socket.
	if held, isHeld := errors.AsType[heldError](err); isHeld {
		if redirect := inc.DescribeGateway(held.result.Holder); redirect.Gateway != "" {
			result, redirect.Term = "redirected", uint32(held.result.Term)
			sendLastFrame(conn, frame.TypeRedirect, redirect)
			return
		}
	}
	_, isFinal := errors.AsType[finalError](err)
	if result = "deferred"; isFinal {
		result = "refused"
		inc.refusalLog.Do(func() {
			slog.Warn("failover refused", "session", model.SessionID(attach.SessionId), "client", client, "error", err)
		})
	}
	sendLastFrame(conn, frame.TypeDenied, &ovgatev1.Denied{Incarnation: uint64(inc.id), FailoverError: err.Error(), IsFinal: isFinal})
}

// verifyFailover returns the plan for the client that the ticket names.
func (inc *incarnation) verifyFailover(conn *clientleg.Conn, attach *ovgatev1.Attach) (*recovery.Plan, model.Location, error) {
	ticket := &ovgatev1.FailoverTicket{}
	if _, err := inc.credentials.Verify(attach.Failover.Ticket, ticket, ovgatev1.Role_ROLE_GATEWAY); err != nil {
		return nil, model.Location{}, err
	}
	key := ticket.GetSession().GetAttachKey()
	if len(key) != ed25519.PublicKeySize {
		return nil, model.Location{}, fmt.Errorf("the ticket's attach key has %d bytes, expected %d", len(key), ed25519.PublicKeySize)
	}
	if err := frame.VerifyAttach(attach, conn.ConnectionState(), (*[ed25519.PublicKeySize]byte)(key)); err != nil {
		return nil, model.Location{}, err
	}
	plan, planErr := recovery.NewPlan(ticket, attach)
	location, locationErr := wire.DecodeLocation(ticket.Session.GetTarget().GetLocation())
	return plan, location, errors.Join(planErr, locationErr)
}

// recoverSession returns nil once an event loop holds the session, and conn is released from the admission controller.
func (inc *incarnation) recoverSession(conn *clientleg.Conn, client netip.AddrPort, attach *ovgatev1.Attach) error {
	plan, location, err := inc.verifyFailover(conn, attach)
	if err != nil {
		return finalError{err}
	}
	status := inc.gate.getStatus()
	switch {
	case !status.isReady:
		return errStarting
	case status.isDraining():
		return errDraining
	case inc.isHostSilent(location):
		return errHostSilent
	case !inc.mesh.DoControlsRetainAddresses():
		return finalError{errors.New("a control node is too old to keep the session's ingress address leased")}
	}
	if err := inc.recoveries.addSession(attach.SessionId, plan.GetTenant(), inc.gate.capacity-status.sessionCount); err != nil {
		return err
	}
	exchange := inc.openAgentExchange(location)
	endRecovery := func() {
		exchange.closeExchange()
		inc.recoveries.removeSession(attach.SessionId, plan.GetTenant())
	}
	isCommitting := false
	defer func() {
		if !isCommitting {
			endRecovery()
		}
	}()
	// The sessions of a dead gateway wait for its verdict together, and would fill the controller.
	if !admission.Release(conn.Conn) {
		return errFull
	}
	if err := conn.SetDeadline(time.Now().Add(recoveryTimeout + maxVerdictAge + commitTimeout)); err != nil {
		return err
	}
	// An incarnation that has ended must release the client, whose time for the failover is running.
	ctx, cancel := context.WithCancel(inc.streams.ctx)
	defer cancel()
	writer := startDeferrals(conn, cancel)
	defer writer.stopDeferrals()

	if err := inc.waitForVerdict(ctx, model.IncarnationID(attach.Failover.LostHolder)); err != nil {
		return err
	}
	if err := exchange.readRecord(ctx, plan); err != nil {
		return err
	}
	start, end, err := plan.PlanResend()
	if err != nil {
		return finalError{err}
	}
	upload, err := requestResend(conn, writer, start, end)
	if err != nil {
		return fmt.Errorf("read the client's bytes from offset %d to %d: %w", start, end, err)
	}
	if age := inc.mesh.GetVerdictAge(plan.Record.Holder); age > maxVerdictAge {
		// This is not final, because a gateway that has just started depends on the wall clock.
		return fmt.Errorf("the session's gateway was declared dead %v ago, expected at most %v", age.Round(time.Second), maxVerdictAge)
	}
	snapshot := plan.BuildSnapshot(upload, inc.loops[0].GetGuestWindow(), time.Now())
	snapshot.ClientEndpoint = client.String()
	owner := inc.getLoopOf(plan.Key.ConnectionKey)
	term, err := owner.StoreRecovered(plan.Key, plan.Record.Term, snapshot)
	if err != nil {
		return err
	}
	decision := make(chan error, 1)
	isCommitting = true
	go func() {
		outcome, err := exchange.commitRecovery(inc.streams.ctx, plan, term)
		owner.DecideRecovered(plan.Key, outcome)
		endRecovery()
		decision <- err
	}()
	return inc.waitForDecision(decision, location)
}

// waitForDecision releases the client while the VM's host is silent. If the commit was lost, another gateway can take the
// session. If it is granted later, that gateway redirects the client.
func (inc *incarnation) waitForDecision(decision <-chan error, location model.Location) error {
	for {
		select {
		case err := <-decision:
			return err
		case <-time.After(deferralInterval):
			if inc.isHostSilent(location) {
				return errHostSilent
			}
		}
	}
}

// isHostSilent reports whether the VM that was at known runs on a host that does not answer. Another gateway may reach that one.
func (inc *incarnation) isHostSilent(known model.Location) bool {
	location := inc.RefreshLocation(known)
	return location.State == model.StateRunning && !inc.isHostAnswering(location.Host.Name)
}

// deferringWriter sends Deferred frames between the writes to a connection. It is safe for concurrent use.
type deferringWriter struct {
	mutex sync.Mutex
	// conn is nil after stopDeferrals.
	conn  io.Writer
	timer *time.Timer
}

// startDeferrals calls onError if the client has left.
func startDeferrals(conn io.Writer, onError func()) *deferringWriter {
	writer := &deferringWriter{conn: conn}
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.timer = time.AfterFunc(deferralInterval, func() {
		if _, err := writer.Write(frame.AppendHeader(nil, frame.TypeDeferred, 0)); err != nil {
			onError()
		}
	})
	return writer
}

func (writer *deferringWriter) Write(frames []byte) (int, error) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.conn == nil {
		return 0, net.ErrClosed
	}
	writer.timer.Reset(deferralInterval)
	return writer.conn.Write(frames)
}

func (writer *deferringWriter) stopDeferrals() {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.conn = nil
	writer.timer.Stop()
}

// waitForVerdict spares the agents a query for each session until they can answer. lost may be zero.
func (inc *incarnation) waitForVerdict(ctx context.Context, lost model.IncarnationID) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for {
		nextVerdict := inc.recoveries.watchVerdicts()
		if lost == 0 || inc.HasVerdict(lost) {
			return nil
		}
		select {
		case <-nextVerdict:
		case <-ctx.Done():
			return errNoVerdict
		}
	}
}

// requestResend waits for as long as the client keeps sending.
func requestResend(conn net.Conn, writer io.Writer, start, end frame.Offset) (data []byte, err error) {
	if start == end {
		return nil, nil
	}
	_, err = writer.Write(frame.AppendResendRequest(nil, start, end))
	for size := int(end - start); err == nil && len(data) != size; {
		var received frame.Frame
		if err = conn.SetReadDeadline(time.Now().Add(openTimeout)); err == nil {
			received, err = frame.ReadControl(conn, frame.TypeResend)
		}
		if data = append(data, received.Payload...); err == nil && (len(data) > size || len(data) < size && len(received.Payload) < frame.MaxControlSize) {
			err = fmt.Errorf("a frame ends after %d bytes, expected a full one or %d", len(data), size)
		}
	}
	return data, err
}
