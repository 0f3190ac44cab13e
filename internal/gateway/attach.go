package gateway

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/netip"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/clientleg"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// attachSession gives conn to the open session that attach names, or refuses the client with that session's
// result. The session was admitted when it opened, so neither a drain nor a full gateway refuses it.
func (inc *incarnation) attachSession(conn *tls.Conn, client netip.AddrPort, attach *ovgatev1.Attach) {
	attachment := inc.attachments.Find(attach.SessionId)
	failure := attachment.Failure
	if attachment.Key == nil || frame.VerifyAttach(attach, conn.ConnectionState(), attachment.Key) != nil || failure == nil && attachment.Presence != loop.PresenceHeld {
		failure = session.NewReset("the gateway no longer has the session")
	}
	if failure != nil {
		inc.metrics.reattachments.WithLabelValues("refused").Inc()
		sendRefusal(conn, failure)
		return
	}
	if !admission.Release(conn) {
		return
	}
	id := fmt.Sprintf("%016x", attach.SessionId)
	tenant, user, err := attachment.Start(attach, conn, admission.Unwrap(conn).(*clientleg.Transport), client)
	if err != nil {
		inc.metrics.reattachments.WithLabelValues("outdated").Inc()
		slog.Debug("connection not attached", "session", id, "client", client, "error", err)
		return
	}
	inc.metrics.reattachments.WithLabelValues("accepted").Inc()
	slog.Info("audit", "event", "session_attach", "session", id, "tenant", tenant, "user", user, "client", client)
}
