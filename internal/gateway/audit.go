package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// auditAttempt logs the result of a client's attempt to open a session. vmName counts only without request.Service.
func auditAttempt(request *loop.Request, vmName string, failure *ovgatev1.Failure) {
	target, result := vmName, "accepted"
	if request.Service != "" {
		target = "service/" + request.Service
	}
	if failure != nil {
		result = wire.FormatErrorCode(failure.Code) + ": " + failure.Message
	}
	slog.Info("audit", "event", "session_attempt", "session", fmt.Sprintf("%016x", request.ID), "tenant", request.Tenant, "user", request.User,
		"target", target, "port", request.Port, "client", request.Client, "result", result)
}

// closeAuditDelay is the time for which closes are collected. One at a time, their records and the
// wake-ups of the log's writer would take a sixth of a gateway that closes many sessions.
const closeAuditDelay = 10 * time.Millisecond

type sessionClose struct {
	time    time.Time
	summary *ovgatev1.Session
	reason  string
}

// closeAuditor logs the ends of sessions in batches, outside the event loops. It is safe for concurrent use.
type closeAuditor struct {
	handler slog.Handler
	// flushMutex keeps the batches in order.
	flushMutex sync.Mutex

	mutex   sync.Mutex
	pending []sessionClose
}

// addClose retains summary.
func (auditor *closeAuditor) addClose(summary *ovgatev1.Session, reason string) {
	if !auditor.handler.Enabled(context.Background(), slog.LevelInfo) {
		return
	}
	auditor.mutex.Lock()
	defer auditor.mutex.Unlock()
	auditor.pending = append(auditor.pending, sessionClose{time.Now(), summary, reason})
	if len(auditor.pending) == 1 {
		time.AfterFunc(closeAuditDelay, auditor.flushCloses)
	}
}

// flushCloses returns when the handler has the records of all earlier calls of addClose.
func (auditor *closeAuditor) flushCloses() {
	auditor.flushMutex.Lock()
	defer auditor.flushMutex.Unlock()
	auditor.mutex.Lock()
	batch := auditor.pending
	auditor.pending = nil
	auditor.mutex.Unlock()
	for _, closed := range batch {
		s := closed.summary
		record := slog.NewRecord(closed.time, slog.LevelInfo, "audit", 0)
		record.Add("event", "session_close", "session", s.Id, "tenant", s.Tenant, "user", s.User, "vm", s.Vm, "port", s.Port,
			"client", s.ClientEndpoint, "ingress", s.IngressEndpoint, "reason", closed.reason, "duration_ms", s.AgeMs, "migration_count", s.MigrationCount,
			"bytes_to_guest", s.ToGuest.ByteCount, "bytes_to_client", s.ToClient.ByteCount)
		_ = auditor.handler.Handle(context.Background(), record) // The log's queue counts lost records.
	}
}
