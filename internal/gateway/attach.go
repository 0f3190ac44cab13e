package gateway

import (
	"fmt"
	"log/slog"
	"net/netip"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/clientleg"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// deferralInterval separates Deferred frames by less than the silence after which a client gives up the connection.
const deferralInterval = time.Second

// attachSession gives conn to the open session that attach names, or tells the client what has become of it.
// The session was admitted when it opened, so neither a drain nor a full gateway refuses it.
func (inc *incarnation) attachSession(conn *clientleg.Conn, client netip.AddrPort, attach *ovgatev1.Attach) {
	if !inc.waitForExpectedSession(conn, attach) {
		conn.NetConn().Close()
		return
	}
	found := inc.attachments.Find(attach.SessionId)
	if found.Key == nil || frame.VerifyAttach(attach, conn.ConnectionState(), found.Key) != nil {
		found = loop.FoundSession{}
	}
	if found.Presence == loop.PresenceInTransfer && waitForTransfer(conn, found.Changed) {
		found = inc.attachments.Find(attach.SessionId)
	}
	if attach.Failover != nil && inc.needsRecovery(found, attach.Failover) {
		inc.failOverSession(conn, client, attach)
		return
	}
	if found.Presence == loop.PresenceMoved && found.Redirect.Gateway == "" {
		// A client cannot follow that frame. After a denial it searches the other gateways.
		found = loop.FoundSession{}
	}
	countResult := func(result string) { inc.metrics.reattachments.WithLabelValues(result).Inc() }
	switch found.Presence {
	case loop.PresenceHeld:
		if refusal := inc.Authorize(found.GetPrincipal()); refusal != nil {
			countResult("refused")
			sendLastFrame(conn, frame.TypeReset, session.NewReset(refusal.Message))
		} else if admission.Release(conn.Conn) {
			countResult(startAttachment(found, conn, client, attach))
		}
	case loop.PresenceInTransfer:
		countResult("deferred")
		conn.NetConn().Close()
	case loop.PresenceMoved:
		countResult("redirected")
		sendLastFrame(conn, frame.TypeRedirect, found.Redirect)
	case loop.PresenceEnded:
		countResult("refused")
		sendLastFrame(conn, frame.TypeReset, found.Failure)
	default:
		countResult("refused")
		sendLastFrame(conn, frame.TypeDenied, &ovgatev1.Denied{Incarnation: uint64(inc.id)})
	}
}

// waitForTransfer sends Deferred frames until changed is closed. It reports false if the deadline of conn passes first.
func waitForTransfer(conn *clientleg.Conn, changed <-chan struct{}) bool {
	for ticks := time.Tick(deferralInterval); ; {
		select {
		case <-changed:
			return true
		case <-ticks:
			if _, err := conn.Write(frame.AppendHeader(nil, frame.TypeDeferred, 0)); err != nil {
				return false
			}
		}
	}
}

// startAttachment returns the result for the metrics.
func startAttachment(found loop.FoundSession, conn *clientleg.Conn, client netip.AddrPort, attach *ovgatev1.Attach) (result string) {
	id := fmt.Sprintf("%016x", attach.SessionId)
	tenant, user, err := found.Start(attach, conn, client)
	if err != nil {
		slog.Debug("connection not attached", "session", id, "client", client, "error", err)
		return "outdated"
	}
	slog.Info("audit", "event", "session_attach", "session", id, "tenant", tenant, "user", user, "client", client)
	return "accepted"
}

// traceSessions answers a client's search for its sessions. The gateway knows its peers once it has applied the directory.
func (inc *incarnation) traceSessions(ids []uint64) (traces []frame.Trace, isReady bool) {
	for _, id := range ids {
		if inc.isSessionExpected(id) {
			traces = append(traces, frame.TraceHeld)
			continue
		}
		switch found := inc.attachments.Find(id); found.Presence {
		case loop.PresenceUnknown:
			traces = append(traces, frame.TraceNone)
		case loop.PresenceMoved:
			traces = append(traces, found.Redirect.Term)
		default:
			traces = append(traces, frame.TraceHeld)
		}
	}
	return traces, inc.gate.getStatus().isReady
}
