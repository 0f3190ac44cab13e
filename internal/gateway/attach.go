package gateway

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/netip"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/clientleg"
	"github.com/ovgate/ovgate/internal/net/admission"
)

// attachSession gives conn to the open session that attach names, or refuses the client with that session's
// result. The session was admitted when it opened, so neither a drain nor a full gateway refuses it.
func (inc *incarnation) attachSession(conn *tls.Conn, client netip.AddrPort, attach *ovgatev1.Attach) {
	attachment, failure := inc.attachments.Authenticate(attach, conn.ConnectionState())
	if failure != nil {
		inc.metrics.reattachments.WithLabelValues("refused").Inc()
		sendRefusal(conn, failure)
		return
	}
	if !admission.Release(conn) {
		return
	}
	id := fmt.Sprintf("%016x", attach.SessionId)
	tenant, user, err := attachment.Start(conn, admission.Unwrap(conn).(*clientleg.Transport), client)
	if err != nil {
		inc.metrics.reattachments.WithLabelValues("outdated").Inc()
		slog.Debug("connection not attached", "session", id, "client", client, "error", err)
		return
	}
	inc.metrics.reattachments.WithLabelValues("accepted").Inc()
	slog.Info("audit", "event", "session_attach", "session", id, "tenant", tenant, "user", user, "client", client)
}
