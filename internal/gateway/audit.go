package gateway

import (
	"fmt"
	"log/slog"
	"net/netip"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/wire"
)

// auditAttempt logs the result of a client's attempt to open a session.
func auditAttempt(ticket *ovgatev1.Ticket, client netip.AddrPort, failure *ovgatev1.Failure) {
	target, result := "service/"+ticket.Service, "accepted"
	if ticket.Service == "" {
		target = ""
		if len(ticket.Targets) > 0 {
			target = ticket.Targets[0].Name
		}
	}
	if failure != nil {
		result = wire.FormatErrorCode(failure.Code) + ": " + failure.Message
	}
	slog.Info("audit", "event", "session_attempt", "session", fmt.Sprintf("%016x", ticket.Id), "tenant", ticket.Tenant, "user", ticket.User,
		"target", target, "port", ticket.Port, "client", client, "result", result)
}

// auditClose logs the end of a session.
func auditClose(s *ovgatev1.Session, reason string) {
	slog.Info("audit", "event", "session_close", "session", s.Id, "tenant", s.Tenant, "user", s.User, "vm", s.Vm, "port", s.Port,
		"client", s.ClientEndpoint, "ingress", s.IngressEndpoint, "reason", reason, "duration_ms", s.AgeMs, "migration_count", s.MigrationCount,
		"bytes_to_guest", s.ToGuest.ByteCount, "bytes_to_client", s.ToClient.ByteCount)
}
