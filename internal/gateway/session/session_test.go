package session

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/tcp"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

const (
	clientTimeout     = 2 * time.Minute
	idleClientTimeout = time.Hour
)

var (
	stateNames = []string{"Connecting", "Open", "Delivering", "Orphaned", "ClientReset", "Flushing", "GuestReset", "GuestClosing", "ClientClosing", "Failed", "Closed"}
	vmGone     = &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_VM_GONE}
)

// script is the Client and the Owner of a Session, and records what the session does to them.
type script struct {
	Session
	now, timerAt time.Duration
	actions      []string

	targetCount, backendCount int
	guestStatus               GuestStatus
	// unreachableSince is zero while the client answers.
	unreachableSince time.Duration
	queuedSize       int
	// Each query of a queue moves one of arrivingSize bytes from queuedSize to peerUnreadSize.
	arrivingSize, peerUnreadSize int
	summaryCount                 int
	requestCount                 int
	endRequestCount              int
	freeSessionCount             int

	isPlain, isBlocked, isDraining bool
	isGuestClosed, isClientClosed  bool
	hasUnreadFin, isStreamEmpty    bool
	keepsConnection                bool
}

func newScript() *script {
	s := &script{now: time.Second, targetCount: 1, freeSessionCount: 1}
	limits := &Limits{ClientTimeout: clientTimeout, IdleClientTimeout: idleClientTimeout, IsDraining: func() bool { return s.isDraining }}
	limits.ReattachTimeout = 10 * time.Second
	limits.HostTimeout, limits.CountFreeSessions = 5*time.Minute, func() int { return s.freeSessionCount }
	s.Start(s, s, limits.GetAccount("tenant"), ConnectTimeout, s.now)
	return s
}

func (s *script) recordUnless(isClosed bool, action string) {
	if !isClosed {
		s.actions = append(s.actions, action)
	}
}

func (s *script) SendData([]byte)                { s.recordUnless(s.isClientClosed, "data") }
func (*script) QueueAck(frame.Offset)            {}
func (s *script) RequestAck()                    { s.recordUnless(s.isClientClosed, "ack-request") }
func (s *script) SendFin(frame.Offset)           { s.recordUnless(s.isClientClosed, "fin") }
func (*script) SendCredit(int, int)              {}
func (s *script) RequestCredit(int)              { s.requestCount++ }
func (s *script) RequestEnd()                    { s.endRequestCount++ }
func (*script) ReclaimCredit(int) bool           { return false }
func (s *script) GetQueuedSize() int             { return s.finishQuery(s.queuedSize) }
func (s *script) GetPeerUnreadSize() (int, bool) { return s.finishQuery(s.peerUnreadSize), false }
func (s *script) IsStreamEmpty() bool            { return s.isStreamEmpty }
func (s *script) CanEnd() bool                   { return !s.isPlain || s.queuedSize == 0 }

func (s *script) finishQuery(size int) int {
	if s.arrivingSize > 0 {
		s.arrivingSize, s.queuedSize, s.peerUnreadSize = s.arrivingSize-1, s.queuedSize-1, s.peerUnreadSize+1
	}
	return size
}

func (s *script) GetSilence() (time.Duration, bool) {
	if s.unreachableSince == 0 {
		return 0, false
	}
	return s.now - s.unreachableSince, true
}

func (s *script) End(failure *ovgatev1.Failure, _ frame.Offset) bool {
	if failure == nil {
		s.recordUnless(s.isClientClosed, "success")
	} else {
		s.recordUnless(s.isClientClosed, wire.FormatErrorCode(failure.Code))
	}
	return !s.isPlain && !s.isClientClosed
}

func (s *script) CloseAfterFin() bool {
	s.isClientClosed = s.isPlain && (s.hasUnreadFin || s.ToGuest.HasFin())
	return s.isClientClosed
}

func (s *script) CloseAfterInput() int {
	s.Close()
	return 0
}

func (s *script) Close() { s.isClientClosed = true }

func (s *script) CountNextTargets() int       { return s.targetCount - 1 }
func (s *script) GetGuestStatus() GuestStatus { return s.guestStatus }
func (s *script) WriteToGuest([]byte)         { s.recordUnless(s.isGuestClosed, "guest-data") }
func (s *script) SendFinToGuest()             { s.recordUnless(s.isGuestClosed, "guest-fin") }
func (*script) GrantGuestWindow(int)          {}
func (*script) GetGuestWindowStep() int       { return tcp.WindowUnit }
func (*script) ShrinkGuestWindow(int) bool    { return true }
func (s *script) RecordSummary()              { s.summaryCount++ }
func (s *script) Release(reason string)       { s.actions = append(s.actions, "release:"+reason) }

func (s *script) EndReattachment(failure *ovgatev1.Failure) {
	s.recordUnless(failure == nil, "keep:"+wire.FormatErrorCode(failure.GetCode()))
}

func (s *script) RenewTargets() {
	if s.backendCount > 1 {
		s.targetCount += s.backendCount
	}
}

func (s *script) ConnectNextTarget() {
	s.targetCount--
	s.isGuestClosed = false
	s.actions = append(s.actions, "next-target")
}

func (*script) DiagnoseConnectTimeout() *ovgatev1.Failure {
	return &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_CONNECTION_REFUSED}
}

func (s *script) AbortGuest() {
	s.recordUnless(s.isGuestClosed, "guest-rst")
	s.isGuestClosed = true
}

func (s *script) AdmitOutput(size int) int {
	if s.isBlocked {
		return 0
	}
	return size
}

func (s *script) ScheduleTimer(due time.Duration) {
	if s.timerAt == 0 || due < s.timerAt {
		s.timerAt = due
	}
}

// advanceTime calls OnTimer as the event loop does.
func (s *script) advanceTime(duration time.Duration) {
	end := s.now + duration
	for s.state != Closed && s.timerAt <= end {
		s.now = max(s.now, s.timerAt)
		s.timerAt = s.now + 2*time.Second
		s.CheckConnection(s.now)
		s.OnTimer(s.now)
	}
	s.now = end
}

func (s *script) closeGuest(isReset bool) {
	s.isGuestClosed = true
	s.OnGuestClosed(isReset, s.now)
}

// events holds the steps of a script. Any other step is a duration.
var events = map[string]func(*script){
	"connected":    func(s *script) { s.OnGuestConnected(s.now) },
	"guest-data":   func(s *script) { s.OnGuestData([]byte("reply"), s.now) },
	"guest-bulk":   func(s *script) { s.OnGuestData(make([]byte, s.ToClient.Window.Size()), s.now) },
	"guest-fin":    func(s *script) { s.OnGuestFin(s.now) },
	"ack-data":     func(s *script) { s.OnGuestAcknowledged(s.ToGuest.Queued(), false, s.now) },
	"ack-all":      func(s *script) { s.OnGuestAcknowledged(s.ToGuest.Queued(), s.ToGuest.HasFin(), s.now) },
	"guest-closed": func(s *script) { s.closeGuest(false) },
	"guest-rst":    func(s *script) { s.closeGuest(true) },
	"data":         func(s *script) { s.OnClientData([]byte("request"), s.now) },
	"fin": func(s *script) {
		s.OnClientFin(frame.AppendOffset(nil, frame.TypeFin, s.ToGuest.Offset())[frame.HeaderSize:], s.now)
	},
	"close":     func(s *script) { s.OnClientClose(s.now) },
	"release":   func(s *script) { s.OnClientRelease(frame.InitialCredit+1, s.now) },
	"bulk-data": func(s *script) { s.OnClientData(make([]byte, frame.InitialCredit/4), s.now) },
	"violation": func(s *script) { s.OnClientError(errors.New("malformed frame"), s.now) },
	"eof":       func(s *script) { s.OnClientLoss(LossEOF, s.now) },
	"rst":       func(s *script) { s.OnClientLoss(LossReset, s.now) },
	"abort":     func(s *script) { s.OnClientLoss(LossAbort, s.now) },
	"timed-out": func(s *script) { s.OnClientLoss(LossTimeout, s.now) },
	"fail":      func(s *script) { s.FailAttempt(vmGone, s.now) },
	"evict":     func(s *script) { s.Evict(vmGone, time.Second, s.now) },
	"stop":      func(s *script) { s.Evict(vmGone, 0, s.now) },
	"credit": func(s *script) {
		s.isBlocked = false
		s.OnClientCredit(1, s.now)
	},

	// The client answers a request for credit, although it does not read.
	"remainder": func(s *script) {
		if s.requestCount == 1 {
			s.isBlocked = false
			s.OnClientCredit(1, s.now)
		}
	},

	"reattachable":    func(s *script) { s.EnableReattachment() },
	"end":             func(s *script) { s.OnClientLoss(LossEnd, s.now) },
	"ack":             func(s *script) { s.OnClientAck(s.output.SentOffset(), s.now) },
	"attach":          func(s *script) { s.attachAt(s.output.SentOffset()-frame.Offset(s.output.UnconfirmedSize()), false) },
	"attach-with-all": func(s *script) { s.attachAt(s.output.SentOffset(), s.output.HasSentFin()) },
	"attach-at-start": func(s *script) { s.attachAt(0, false) },
	"short-fin":       func(s *script) { s.OnClientFin(make([]byte, 8), s.now) },

	"keeps-connection": func(s *script) { s.keepsConnection = true },

	"plain":        func(s *script) { s.isPlain = true },
	"empty-stream": func(s *script) { s.isStreamEmpty = true },
	"full":         func(s *script) { s.freeSessionCount = 0 },
	"unread-fin":   func(s *script) { s.hasUnreadFin = true },
	"queued-more":  func(s *script) { s.queuedSize = 2 },
	"blocked":      func(s *script) { s.isBlocked = true },
	"queued":       func(s *script) { s.queuedSize = 1 },
	"arriving":     func(s *script) { s.queuedSize, s.arrivingSize = 3, 2 },
	"peer-read":    func(s *script) { s.peerUnreadSize-- },
	"delivered":    func(s *script) { s.queuedSize = 0 },
	"unreachable":  func(s *script) { s.unreachableSince = s.now },
	"reachable":    func(s *script) { s.unreachableSince = 0 },
	"draining":     func(s *script) { s.isDraining = true },
	"backends":     func(s *script) { s.targetCount = 4 },
	"two-backends": func(s *script) { s.targetCount, s.backendCount = 2, 2 },
	"new-backend":  func(s *script) { s.backendCount = 2 },
	"published":    func(s *script) { s.WaitForGuest(s.now) },
	"paused":       func(s *script) { s.guestStatus = GuestPaused },
	"host-silent":  func(s *script) { s.guestStatus = GuestHostSilent },
	"running":      func(s *script) { s.guestStatus = GuestRunning },
}

// runSteps returns the actions that steps cause, and then the new state if that has changed.
func (s *script) runSteps(t *testing.T, steps string) string {
	t.Helper()
	s.actions = nil
	previous := s.state
	for step := range strings.FieldsSeq(steps) {
		if event := events[step]; event != nil {
			event(s)
		} else if duration, err := time.ParseDuration(step); err == nil {
			s.advanceTime(duration)
		} else {
			t.Fatalf("step is %q, expected an event or a duration", step)
		}
	}
	if s.summaryCount > 1 || (s.state == Closed && (s.summaryCount == 0 || !s.isGuestClosed || !s.isClientClosed)) {
		t.Errorf("after %q: %d summaries, guest closed %t, client closed %t", steps, s.summaryCount, s.isGuestClosed, s.isClientClosed)
	}
	if count := s.account.overdueCount.Load(); s.state != Connecting && s.state != Failed && count != 0 {
		t.Errorf("after %q: overdueCount is %d, expected 0", steps, count)
	}
	if s.state != previous {
		s.actions = append(s.actions, stateNames[s.state])
	}
	return strings.Join(s.actions, " ")
}

// TestEachEventInEachState expects no effect of an event that a state's row omits.
func TestEachEventInEachState(t *testing.T) {
	const (
		violated  = "guest-rst connection_reset Failed"
		failed    = "guest-rst vm_gone Failed"
		stopped   = "guest-rst vm_gone release:vm_gone Closed"
		reset     = "guest-rst release:client_reset Closed"
		timedOut  = "guest-rst release:client_timeout Closed"
		allEvents = "connected guest-data guest-fin ack-data ack-all guest-rst data fin close credit release violation eof rst abort timed-out fail evict stop 24h"
	)
	for state, row := range [Closed + 1]struct {
		setup string
		// impossible lists the events that no leg causes in the state.
		impossible string
		// The key of an outcome lists its events.
		outcomes map[string]string
	}{
		Connecting: {"", "", map[string]string{
			"connected": "Open", "data fin close credit release violation": violated, "eof rst abort": reset, "timed-out": timedOut,
			"fail evict": failed, "stop": stopped, "24h": "guest-rst connection_refused release:connection_refused Closed",
		}},
		Open: {"connected data", "", map[string]string{
			"guest-data": "data", "guest-fin": "fin", "guest-rst": "connection_reset Failed", "data": "guest-data", "fin": "guest-fin",
			"close": "ClientReset", "release violation": violated, "eof rst abort": reset, "timed-out": timedOut, "fail evict": failed, "stop": stopped,
		}},
		Delivering: {"connected data fin close", "", map[string]string{
			"guest-fin": "fin", "ack-all": "success GuestClosing", "guest-rst": "connection_reset Failed", "data fin release violation": violated,
			"eof": "Orphaned", "rst abort": reset, "timed-out": "Orphaned", "fail evict": failed, "stop": stopped,
		}},
		Orphaned: {"connected data fin eof", "data fin release violation", map[string]string{
			"ack-all": "GuestClosing", "guest-rst": "release:connection_reset Closed", "fail evict stop": "guest-rst release:vm_gone Closed",
		}},
		ClientReset: {"plain published connected data rst", "data fin close release violation", map[string]string{
			"ack-data ack-all 24h": reset, "guest-rst": "release:connection_reset Closed", "fail evict stop": "guest-rst release:vm_gone Closed",
		}},
		Flushing: {"connected blocked guest-data guest-fin fin ack-all guest-closed", "", map[string]string{
			"credit": "data fin success ClientClosing", "close": "success ClientClosing", "data fin release violation": "connection_reset Failed",
			"eof rst abort": "release:client_reset Closed", "timed-out": "release:client_timeout Closed",
			"fail evict": "vm_gone Failed", "stop": "vm_gone release:vm_gone Closed",
		}},
		GuestReset: {"connected blocked guest-data guest-rst", "", map[string]string{
			"credit": "data connection_reset Failed", "close release violation": "connection_reset Failed",
			"eof rst abort": "release:client_reset Closed", "timed-out": "release:client_timeout Closed",
			"fail evict": "vm_gone Failed", "stop": "vm_gone release:vm_gone Closed", "24h": "connection_reset release:connection_reset Closed",
		}},
		GuestClosing: {"connected data fin close ack-all", "violation", map[string]string{
			"guest-data fail": "guest-rst ClientClosing", "guest-rst": "ClientClosing", "evict": "guest-rst Failed", "stop 24h": "guest-rst release:closed Closed",
		}},
		ClientClosing: {"connected fin guest-fin ack-all guest-closed", "", map[string]string{
			"eof rst abort stop 24h": "release:closed Closed", "timed-out": "release:client_timeout Closed", "evict": "Failed",
		}},
		Failed: {"connected data fail", "", map[string]string{"eof rst abort timed-out stop 24h": "release:vm_gone Closed"}},
		Closed: {"connected rst", "", nil},
	} {
		expected := map[string]string{}
		for names, outcome := range row.outcomes {
			for event := range strings.FieldsSeq(names) {
				expected[event] = outcome
			}
		}
		for event := range strings.FieldsSeq(allEvents) {
			if slices.Contains(strings.Fields(row.impossible), event) {
				continue
			}
			t.Run(fmt.Sprint(stateNames[state], "/", event), func(t *testing.T) {
				s := newScript()
				s.runSteps(t, row.setup)
				if s.state != State(state) {
					t.Fatalf("the setup leads to %s", stateNames[s.state])
				}
				if actual := s.runSteps(t, event); actual != expected[event] {
					t.Errorf("the outcome is %q, expected %q", actual, expected[event])
				}
			})
		}
	}
}

func TestScripts(t *testing.T) {
	// A line is "steps => outcome".
	for name, lines := range map[string][]string{
		"the first backend gets 2 s, and the others share the rest of 5 s": {
			"backends 1900ms =>", "100ms => guest-rst next-target", "900ms =>", "100ms => guest-rst next-target", "1s => guest-rst next-target",
			"900ms =>", "100ms => guest-rst connection_refused Failed",
		},
		"a published client waits 2 min for the guest": {"published 119s =>", "1s => guest-rst connection_refused Failed"},
		"a published client waits for a silent host":   {"published host-silent 4m running 119s =>", "connected => Open"},
		"a published client returns to a silent backend": {
			"published two-backends 1900ms =>", "100ms => guest-rst next-target", "1900ms =>", "100ms => guest-rst next-target",
			"fail => guest-rst next-target", "1900ms =>", "connected => Open",
		},
		"a published client returns to a backend that has refused": {
			"published two-backends fail => guest-rst next-target", "2s => guest-rst next-target",
		},
		"a published client tries a new backend":         {"published 9s =>", "new-backend 1s => guest-rst next-target"},
		"a published client waits 5 s at a full gateway": {"published full 4900ms =>", "100ms => guest-rst connection_refused Failed"},
		"a waiting published client yields to later sessions": {
			"plain published 1m =>", "full 250ms => guest-rst connection_refused release:connection_refused Closed",
		},
		"a full gateway keeps the published client of a paused VM": {"published 1m paused full 4m running 4s =>", "connected => Open"},
		"an empty stream holds up no drain":                        {"published empty-stream 1m =>", "draining 250ms => guest-rst connection_refused Failed"},
		"a drain keeps a published client's request":               {"published draining 119s =>", "connected => Open"},
		"a round of refusals resets a published client": {
			"published two-backends 2s fail fail => guest-rst next-target guest-rst next-target guest-rst next-target", "fail => guest-rst vm_gone Failed",
		},
		"a published client tries all silent hosts until the host timeout": {
			"published two-backends host-silent 299s =>" + strings.Repeat(" guest-rst next-target", 149), "1s => guest-rst connection_refused Failed",
		},
		"a refusal moves on to the next backend": {"backends fail => guest-rst next-target", "connected fail => guest-rst vm_gone Failed"},
		"a pause restarts the connect timeout":   {"paused 1m running 4900ms =>", "100ms => guest-rst connection_refused Failed"},
		"a silent host ends the attempt early":   {"host-silent 1900ms =>", "100ms => guest-rst connection_refused Failed"},
		"a slow guest has no timeout while the client waits": {
			"connected guest-fin data fin close => fin guest-data guest-fin Delivering", "24h ack-data 24h =>",
			"ack-all guest-closed => success ClientClosing", "eof => release:closed Closed",
		},
		"a guest whose bytes were discarded is reset after the success": {
			"connected data fin close guest-data => guest-data guest-fin Delivering", "ack-all => success guest-rst ClientClosing",
		},
		"a truncated stream gets no FIN": {"connected fin close guest-data guest-fin => guest-fin Delivering"},
		"a RST may acknowledge the FIN of a closed client": {
			"connected data ack-data fin close => guest-data guest-fin Delivering", "guest-rst => success ClientClosing",
		},
		"progress and pauses restart an orphan's timeout": {
			"connected draining data fin eof => guest-data guest-fin Orphaned", "100s ack-data 100s paused 5m host-silent 5m running 100s =>",
			"20s => guest-rst release:client_timeout Closed",
		},
		"a pause restarts the wait for the guest's FIN": {
			"connected fin close ack-all eof => guest-fin success GuestClosing", "paused 5m running 50s =>", "10s => guest-rst release:closed Closed",
		},
		"an orphan waits for a late reader until a drain": {
			"connected data fin eof 24h => guest-data guest-fin Orphaned", "draining 1s => guest-rst release:client_timeout Closed",
		},
		"an orphan does not wait for a guest that only writes": {
			"connected data fin eof 1h guest-data 119s => guest-data guest-fin Orphaned", "1s => guest-rst release:client_timeout Closed",
		},
		"a complete upload outlasts its client's timeout": {
			"connected data fin unreachable 24h => guest-data guest-fin Orphaned", "ack-all => guest-rst release:client_timeout Closed",
		},
		"a guest that only writes waits for one client timeout": {
			"connected data fin unreachable 1m guest-data 1m => guest-data guest-fin data Orphaned", "guest-data 1s => guest-rst release:client_timeout Closed",
		},
		"a guest that writes and reads gets the upload after the client timeout": {
			"connected data unreachable 1m guest-data 50s ack-data data fin 10s guest-data 100s => guest-data data guest-data guest-fin Orphaned",
		},
		"a guest that the outage has blocked gets time to read": {
			"connected data fin unreachable 1s blocked guest-bulk 3m => guest-data guest-fin Orphaned",
		},
		"a complete upload of an ovgate client holds up a drain for one client timeout": {
			"connected draining data fin unreachable 119s => guest-data guest-fin Open", "2s => guest-rst release:client_timeout Closed",
		},
		"a complete upload outlasts its plain client's timeout": {
			"plain connected data fin unreachable 24h => guest-data guest-fin Orphaned", "ack-all => guest-rst release:client_timeout Closed",
		},
		"a complete upload of a vanished client holds up a drain for one client timeout": {
			"plain connected draining data fin unreachable 119s => guest-data guest-fin Open", "2s => guest-rst release:client_timeout Closed",
		},
		"a complete upload outlasts a plain client's RST": {
			"plain connected data unread-fin rst 24h => guest-data Orphaned",
			"data fin ack-all guest-fin guest-closed => guest-data guest-fin release:closed Closed",
		},
		"a complete upload outlasts a RST before the guest has accepted": {
			"plain paused unread-fin rst 4m =>", "running connected data fin ack-all => guest-data guest-fin GuestClosing",
		},
		"a complete download outlasts the guest's RST": {
			"connected blocked guest-data guest-fin guest-rst 24h => Flushing", "credit => data fin connection_reset Failed",
		},
		"a RST after the guest's FIN reaches an idle client": {"connected guest-fin guest-rst => fin connection_reset Failed"},
		"an abort after the guest's FIN fails a closed client": {
			"connected data ack-data guest-fin fin close guest-rst => guest-data fin guest-fin connection_reset Failed",
		},
		"a RST after both FINs is no success": {
			"connected data ack-data guest-fin fin guest-rst => guest-data fin guest-fin connection_reset Failed",
		},
		"a guest's RST does not wait for a reader": {"connected blocked guest-data guest-rst remainder => data connection_reset Failed"},
		"a lost VM does not wait for a reader": {
			"connected blocked guest-data guest-fin fail remainder => guest-rst data fin vm_gone Failed",
		},
		"an orderly end waits for the reader": {"connected blocked guest-data guest-fin fin ack-all guest-closed remainder => guest-fin Flushing"},
		"undeliverable bytes fail the session after the complete download": {
			"connected blocked guest-data guest-fin guest-rst data 24h => Flushing", "credit => data fin connection_reset Failed",
		},
		"a blocked writer does not wait for the complete download": {
			"connected blocked guest-data guest-fin guest-rst bulk-data 9900ms => GuestReset", "100ms => connection_reset Failed",
		},
		"a complete download outlasts its VM": {
			"connected blocked guest-data guest-fin fail 24h => guest-rst Flushing", "credit => data fin vm_gone Failed",
		},
		"progress restarts the wait after a guest's RST": {
			"plain connected guest-data queued-more guest-rst 9s queued 9900ms => data GuestReset", "400ms => connection_reset release:connection_reset Closed",
		},
		"bytes that arrive between the queries at a guest's RST hide no progress": {
			"plain connected guest-data arriving guest-rst 9s peer-read 9900ms => data GuestReset", "400ms => connection_reset release:connection_reset Closed",
		},
		"further output, such as a heartbeat, does not restart the wait after a guest's RST": {
			"plain connected guest-data queued guest-rst 4s queued-more 4s queued 1900ms => data GuestReset", "100ms => connection_reset release:connection_reset Closed",
		},
		"a published client's RST waits until the client timeout for a running guest": {
			"plain published connected data rst paused 1m running 119700ms => guest-data ClientReset", "300ms => guest-rst release:client_reset Closed",
		},
		"a guest that reads late gets the bytes before a published client's RST": {
			"plain published connected data rst 119s => guest-data ClientReset", "ack-data => guest-rst release:client_reset Closed",
		},
		"a guest that reads late gets the bytes before an abort after writes": {
			"connected data close 119s => guest-data ClientReset", "ack-data => guest-rst release:client_reset Closed",
		},
		"an idle published client's RST does not wait": {"plain published connected rst => guest-rst release:client_reset Closed"},
		"a half-closed client's RST is a reset":        {"connected fin rst => guest-fin guest-rst release:client_reset Closed"},
		"a guest's RST waits 10 s for a client that does not read": {
			"connected blocked guest-data guest-rst 9900ms => GuestReset", "100ms => connection_reset Failed",
		},
		"a guest's RST waits until the client timeout for a remote published client with undeliverable bytes": {
			"plain published connected data guest-data queued guest-rst 119900ms => guest-data data GuestReset", "100ms => connection_reset release:connection_reset Closed",
		},
		"a remote published client's writes do not shorten the wait of a guest's RST": {
			"plain published connected guest-data queued guest-rst 1m data 5s data 54900ms => data GuestReset", "100ms => connection_reset release:connection_reset Closed",
		},
		"a guest's RST waits for any other remote published client until the client timeout": {
			"plain published connected guest-data queued guest-rst 119s => data GuestReset", "1s => connection_reset release:connection_reset Closed",
		},
		"a RST after both FINs follows the whole stream": {
			"connected blocked guest-data guest-fin data fin guest-rst 24h => guest-data guest-fin Flushing", "credit => data fin connection_reset Failed",
		},
		"a client with the guest's whole stream may leave with a RST": {"connected guest-fin data fin rst => fin guest-data guest-fin Orphaned"},
		"a plain client is reset soon after its ACK": {
			"plain connected guest-data queued guest-rst 40ms => data GuestReset", "delivered 10ms => connection_reset release:connection_reset Closed",
		},
		"a slow plain client gets the last bytes": {
			"plain connected fin guest-data guest-fin queued ack-all guest-closed 24h => guest-fin data fin Flushing",
			"delivered 250ms => success release:closed Closed",
		},
		"a stopped client keeps its undelivered result": {
			"connected fin guest-fin queued ack-all guest-closed 24h => guest-fin fin success ClientClosing",
			"unreachable 2m => release:client_timeout Closed",
		},
		"a failure keeps a complete download in the socket": {
			"connected guest-data guest-fin queued fail 24h => data fin guest-rst vm_gone Failed", "delivered 30s => release:vm_gone Closed",
		},
		"a failure waits while the client takes the preceding bytes": {
			"connected guest-data queued-more guest-rst 29s queued 30s => data connection_reset Failed", "1s => release:connection_reset Closed",
		},
		"an eviction shortens the linger": {"connected fail evict 900ms => guest-rst vm_gone Failed", "100ms => release:vm_gone Closed"},
		"a failure waits for an unreachable client": {
			"connected unreachable fail 50m reachable 59s => guest-rst vm_gone Failed", "1s => release:vm_gone Closed",
		},
		"a failure waits no longer than an idle session": {
			"connected unreachable fail 59m59s => guest-rst vm_gone Failed", "1s => release:vm_gone Closed",
		},
		"a drain ends a failure's wait": {
			"connected unreachable fail 5m draining => guest-rst vm_gone Failed", "30s => release:vm_gone Closed",
		},
		"a drain's client timeout includes a failure's wait": {
			"connected draining unreachable 110s fail 9s => guest-rst vm_gone Failed", "3s => release:vm_gone Closed",
		},
		"a drain's client timeout includes the wait after a guest's reset": {
			"connected draining blocked guest-data unreachable 115s guest-rst 4s => GuestReset", "3s => release:client_timeout Closed",
		},
		"an eviction ends a failure's wait": {
			"connected unreachable fail 5m evict => guest-rst vm_gone Failed", "1s => release:vm_gone Closed",
		},
		"an idle session outlasts the client timeout": {
			"connected unreachable 59m reachable 1m unreachable 59m59s => Open", "1s => guest-rst release:client_timeout Closed",
		},
		"undelivered output ends at the client timeout": {
			"connected 30s unreachable 1s guest-data 118s => data Open", "1s => guest-rst release:client_timeout Closed",
		},
		"the guest's FIN ends an idle wait": {"connected unreachable 30m => Open", "guest-fin 1s => fin guest-rst release:client_timeout Closed"},
		"a drain ends an idle wait":         {"connected unreachable 30m => Open", "draining 1s => guest-rst release:client_timeout Closed"},
		"a drain waits for the client timeout": {
			"connected draining unreachable 119s => Open", "1s => guest-rst release:client_timeout Closed",
		},
	} {
		t.Run(name, func(t *testing.T) { runLines(t, lines) })
	}
}

func runLines(t *testing.T, lines []string) {
	s := newScript()
	for _, line := range lines {
		steps, expected, _ := strings.Cut(line, "=>")
		if actual := s.runSteps(t, steps); actual != strings.TrimSpace(expected) {
			t.Fatalf("the outcome of %q is %q", line, actual)
		}
	}
}
