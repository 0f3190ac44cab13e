package client

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// A fallback ticket goes through these steps:
//
//  1. The broker issues it with the session's own tickets, for another gateway.
//  2. The session's gateway adds a TLS session ticket that only that other gateway can read.
//  3. The Conn holds both as a heldFallback, and stores them if the session ends with CodeGatewayLost.
//  4. The next attempt with the same cluster, token and target takes them, and resumes TLS at the
//     other gateway. After a refusal or a timeout it asks the broker.

// fallbackTimeout limits the handshake, unless half of the attempt's time is less.
const fallbackTimeout = 2 * time.Second

var errNotResumed = errors.New("the gateway did not resume the TLS session")

// computeTicketKey identifies everything on which the broker's answer for target depends.
func (client *Client) computeTicketKey(target Target) string {
	hash := sha256.New()
	fmt.Fprintf(hash, "%q %q %q %d %s%s", client.credential.token, client.selectTenant(target), target.Name, target.Port, client.ca, target.TenantID)
	if target.IgnoresCase {
		fmt.Fprint(hash, " ignores case")
	}
	return fmt.Sprintf("%.16x", hash.Sum(nil))
}

// sessionSlot is a tls.ClientSessionCache for one connection.
type sessionSlot struct {
	state atomic.Pointer[tls.ClientSessionState]
}

func (slot *sessionSlot) Get(string) (*tls.ClientSessionState, bool) {
	state := slot.state.Load()
	return state, state != nil
}

func (slot *sessionSlot) Put(_ string, state *tls.ClientSessionState) { slot.state.Store(state) }

// sessionSink fills a sessionSlot, and resumes nothing.
type sessionSink struct{ *sessionSlot }

func (sessionSink) Get(string) (*tls.ClientSessionState, bool) { return nil, false }

// newGatewayTLS returns the configuration of one connection to incarnation. fallback, which may be nil,
// receives the gateway's TLS session ticket.
func (client *Client) newGatewayTLS(plan gatewayPlan, incarnation uint64, fallback *heldFallback) *tls.Config {
	config := client.verifier.NewClientTLS(ovgatev1.Role_ROLE_GATEWAY)
	config.NextProtos = []string{frame.ALPN}
	config.DynamicRecordSizingDisabled = true
	// Go computes P-256 in assembly, which makes this hybrid cheaper than the one with X25519.
	config.CurvePreferences = []tls.CurveID{tls.SecP256r1MLKEM768}
	switch {
	case plan.resumed != nil:
		config.ServerName = frame.FormatFallbackName(incarnation, config.ServerName)
		config.ClientSessionCache = &sessionSlot{}
		config.ClientSessionCache.Put("", plan.resumed)
		// The resumed secret has post-quantum secrecy. A full handshake with this curve would not.
		config.CurvePreferences = []tls.CurveID{tls.CurveP256}
		config.VerifyConnection = func(state tls.ConnectionState) error {
			if !state.DidResume {
				return errNotResumed
			}
			return client.verifier.CheckRevocation(state.PeerCertificates[0])
		}
	case fallback != nil:
		config.ClientSessionCache = &fallback.session
		config.ServerName = frame.FormatFallbackName(fallback.getIncarnation(), config.ServerName)
	}
	config.ServerName = admission.FormatServerName(plan.tickets.GetAdmissionHint(), config.ServerName)
	return config
}

// heldFallback is the fallback ticket of an open session. The methods do nothing for nil.
type heldFallback struct {
	client *Client
	target Target
	// tickets has the fallback as its only offer.
	tickets              *ovgatev1.IssueTicketsResponse
	session              sessionSlot
	latestRevocationUnix int64
	// handshakeTime is that of the session's own gateway. It is set before the session opens.
	handshakeTime time.Duration
	// isOutdated is set once a node may have been removed that the ticket's broker did not know of.
	isOutdated atomic.Bool
}

// holdFallback returns nil if tickets has no fallback for a session at the gateway of offer.
func (client *Client) holdFallback(target Target, tickets *ovgatev1.IssueTicketsResponse, offer *ovgatev1.Offer) *heldFallback {
	if tickets.Fallback == nil || tickets.Fallback.Incarnation == offer.Incarnation {
		return nil
	}
	return &heldFallback{client: client, target: target, latestRevocationUnix: client.getLatestRevocation(), tickets: &ovgatev1.IssueTicketsResponse{
		Offers: []*ovgatev1.Offer{tickets.Fallback}, Witnesses: tickets.Witnesses, AdmissionHint: tickets.AdmissionHint,
	}}
}

func (client *Client) getLatestRevocation() (latestUnix int64) {
	for _, issuedBeforeUnix := range client.verifier.ListRevocations() {
		latestUnix = max(latestUnix, issuedBeforeUnix)
	}
	return latestUnix
}

// recordRevocation takes Witnesses.LatestRevocationUnix.
func (fallback *heldFallback) recordRevocation(latestUnix int64) {
	if fallback != nil && latestUnix > fallback.latestRevocationUnix {
		fallback.isOutdated.Store(true)
	}
}

// renewSession asks a session's successor for a TLS session ticket, since the fallback gateway forgets the key of a previous holder.
func (fallback *heldFallback) renewSession(config *tls.Config, successor uint64) {
	if fallback != nil && fallback.getIncarnation() != successor {
		config.ClientSessionCache = sessionSink{&fallback.session}
		config.ServerName = frame.FormatFallbackName(fallback.getIncarnation(), config.ServerName)
	}
}

func (fallback *heldFallback) getIncarnation() uint64 { return fallback.tickets.Offers[0].Incarnation }

// storeTicket makes the ticket available to the next attempt, unless a transfer has made its gateway the lost one.
func (fallback *heldFallback) storeTicket(lostIncarnation uint64) {
	if fallback == nil || fallback.isOutdated.Load() || fallback.getIncarnation() == lostIncarnation {
		return
	}
	client := fallback.client
	encoded, err := fallback.encodeTicket()
	if err == nil {
		err = client.fallbacks.addEntry(client.computeTicketKey(fallback.target), encoded)
	}
	if err != nil {
		client.options.Logger.Debug("the reconnect will need a broker", "error", err)
	}
}

func (fallback *heldFallback) encodeTicket() ([]byte, error) {
	tlsTicket, state, err := fallback.session.state.Load().ResumptionState()
	stored := &ovgatev1.StoredFallback{
		Tickets: fallback.tickets, TlsTicket: tlsTicket, LatestRevocationUnix: fallback.latestRevocationUnix,
		HandshakeMs: uint32(fallback.handshakeTime.Milliseconds()),
	}
	if state != nil {
		stored.TlsState, err = state.Bytes()
	}
	if err != nil {
		return nil, fmt.Errorf("encode TLS session: %w", err)
	}
	return proto.Marshal(stored)
}

// decodeFallback fails for a damaged entry.
func (client *Client) decodeFallback(encoded []byte) (gatewayPlan, error) {
	var stored ovgatev1.StoredFallback
	if err := proto.Unmarshal(encoded, &stored); err != nil {
		return gatewayPlan{}, err
	}
	plan := gatewayPlan{tickets: stored.Tickets, lastHandshakeTime: time.Duration(stored.HandshakeMs) * time.Millisecond}
	if count := len(plan.tickets.GetOffers()); count != 1 {
		return plan, fmt.Errorf("it has %d offers, expected 1", count)
	}
	if client.getLatestRevocation() > stored.LatestRevocationUnix {
		return plan, errors.New("a node has been removed since its issue")
	}
	if len(stored.TlsState) == 0 {
		return plan, nil // The lost gateway predates TLS session tickets.
	}
	state, err := tls.ParseSessionState(stored.TlsState)
	if err == nil {
		plan.resumed, err = tls.NewResumptionState(stored.TlsTicket, state)
	}
	return plan, err
}

// openFallback presents a stored fallback ticket.
func (client *Client) openFallback(ctx context.Context, encoded []byte, state *dialState) (*Conn, *Error) {
	plan, err := client.decodeFallback(encoded)
	if err != nil {
		return nil, &Error{Code: CodeIngressUnavailable, Step: StepGateway, Message: fmt.Sprintf("load fallback ticket: %v", err)}
	}
	handshakeCtx, cancel := context.WithTimeout(ctx, min(fallbackTimeout, state.getRemainingTime()/2))
	defer cancel()
	offer := plan.tickets.Offers[0]
	// A busy gateway's kernel completes the TCP handshake at once. Without one, the gateway has probably
	// been lost together with the session's own, as in the loss of a zone.
	connectTimer := time.AfterFunc(max(client.gatewayLatency.getHedgeDelay(), 2*plan.lastHandshakeTime), cancel)
	defer connectTimer.Stop()
	conn, err := client.connectGateway(handshakeCtx, offer, plan, func(ctx context.Context) error {
		connectTimer.Stop()
		return ctx.Err()
	})
	if failure, ok := errors.AsType[*Error](err); ok {
		return nil, failure
	}
	return conn, client.presentTicket(ctx, conn, offer.Ticket, plan.tickets.Witnesses, state)
}

// isGuestResult reports whether a conditional ticket's result stands. Any other says nothing about
// the broker's answer: the name may belong to a new VM, or a service may have further backends.
func isGuestResult(failure *Error) bool {
	if failure == nil {
		return true
	}
	switch failure.Code {
	case CodeGatewayLost, CodeClientTimeout, CodeConnectionReset:
		return true // The guest may have received early data.
	}
	return false
}

// attemptSession tries a standby connection, a fallback ticket and a broker, in that order.
func (client *Client) attemptSession(ctx context.Context, target Target, state *dialState) (*Conn, *Error) {
	client.dials.attemptCount.Add(1)
	defer client.dials.attemptCount.Add(-1)
	client.dials.waitForTurn(ctx, state)
	state.attemptDeadline, state.hasRefusal = readClock()+resultTimeout, false
	key := client.computeTicketKey(target)
	if ready := client.standbys.takeStandby(key); ready != nil {
		conn, failure := client.openStandby(ctx, ready, state)
		if isGuestResult(failure) {
			return conn, failure
		}
		client.options.Logger.Debug("standby connection failed", "error", failure)
	}
	encoded := client.fallbacks.takeEntry(key)
	if encoded == nil {
		return client.attemptThroughBroker(ctx, target, state)
	}
	conn, fallbackFailure := client.openFallback(ctx, encoded, state)
	if isGuestResult(fallbackFailure) {
		return conn, fallbackFailure
	}
	client.options.Logger.Debug("fallback ticket failed", "error", fallbackFailure)
	conn, failure := client.attemptThroughBroker(ctx, target, state)
	if failure != nil && failure.isTransient() && fallbackFailure.RetryAfter > 0 {
		// The gateway has not counted the ticket as used. Without it, the next attempt only costs more.
		_ = client.fallbacks.addEntry(key, encoded)
	}
	return conn, failure
}
