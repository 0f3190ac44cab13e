package gateway

import (
	"fmt"
	"log/slog"
	"net/netip"

	"github.com/prometheus/client_golang/prometheus"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/wire"
)

type closeRecord struct {
	summary *ovgatev1.Session
	reason  string
}

// auditLog writes one record for each attempt and each close. A close waits in a queue, because an
// event loop must not block on stderr. The queue holds the end of all sessions at once; beyond
// that, records are counted as lost.
type auditLog struct {
	closes chan *closeRecord
	done   chan struct{}
	lost   prometheus.Counter
}

func startAuditLog(lost prometheus.Counter) *auditLog {
	audit := &auditLog{closes: make(chan *closeRecord, loop.MaxSessionCount), done: make(chan struct{}), lost: lost}
	go func() {
		defer close(audit.done)
		for record := range audit.closes {
			s := record.summary
			slog.Info("audit", "event", "session_close", "session", s.Id, "tenant", s.Tenant, "user", s.User, "vm", s.Vm, "port", s.Port,
				"client", s.ClientEndpoint, "ingress", s.IngressEndpoint, "reason", record.reason, "duration_ms", s.AgeMs, "migration_count", s.MigrationCount,
				"bytes_to_guest", s.ToGuest.ByteCount, "bytes_to_client", s.ToClient.ByteCount)
		}
	}()
	return audit
}

func (audit *auditLog) recordAttempt(ticket *ovgatev1.Ticket, client netip.AddrPort, failure *ovgatev1.Failure) {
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

func (audit *auditLog) recordClose(summary *ovgatev1.Session, reason string) {
	select {
	case audit.closes <- &closeRecord{summary, reason}:
	default:
		audit.lost.Inc()
	}
}

// close writes the queued records. No loop may run any more.
func (audit *auditLog) close() {
	close(audit.closes)
	<-audit.done
}
