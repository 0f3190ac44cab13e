package session

import (
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// Client is the leg toward the client. No method may call the Session.
type Client interface {
	// SendData does not retain data. It may change data during the call, so no other goroutine may read that.
	SendData(data []byte)
	SendFin(finalOffset frame.Offset)
	// QueueAck states, with the leg's next output, that the guest has the client's stream up to offset.
	QueueAck(offset frame.Offset)
	RequestAck()
	// SendCredit lets the client send increment more bytes, in a window that now has windowSize bytes.
	SendCredit(increment, windowSize int)
	// ReclaimCredit takes back size bytes of unused credit, which restores the initial window. If it
	// reports false, the client has been asked, and Session.OnClientRelease may follow.
	ReclaimCredit(size int) bool
	// GetQueuedSize returns the number of sent bytes that the client's machine has not acknowledged.
	GetQueuedSize() int
	// GetPeerUnreadSize returns the number of bytes in the receive queue of a plain client on this machine, and otherwise 0.
	// A TCP window opens only in large steps, so it hides slow reads.
	GetPeerUnreadSize() (size int, isLocal bool)
	// GetSilence returns the time for which an answer of the client's machine has been overdue.
	// isUnreachable reports that several transmissions in that time were not acknowledged.
	GetSilence() (silence time.Duration, isUnreachable bool)
	// CanEnd reports whether the bytes sent so far would reach the client before the effect of End.
	CanEnd() bool
	// End tells the client the session's result, which is success if failure is nil. It reports
	// whether the connection must stay open until the client closes it.
	End(failure *ovgatev1.Failure, finalOffset frame.Offset) (mustLinger bool)
	// IsStreamEmpty reports whether a TCP FIN has arrived without any byte. It requires a session that is not open yet.
	IsStreamEmpty() bool
	// CloseAfterFin reports whether a TCP FIN has ended the stream of a lost client. If so, the leg
	// still passes on the rest of that stream as credit arrives, reports no further loss, and then closes.
	CloseAfterFin() bool
	// CloseAfterInput is CloseAfterFin for a stream without a FIN. It returns the number of bytes that the leg still passes on.
	CloseAfterInput() (unreadSize int)
	// Close discards what is still queued. It may be called again, and other methods then have no effect.
	Close()
}

// Owner is the event loop's side of a session: its guest leg, its timer and its bulk turns.
// Only ConnectNextTarget may call the Session.
type Owner interface {
	// CountNextTargets returns the number of backends that remain after the present one.
	CountNextTargets() int
	// RenewTargets makes a published service's current backends the next ones, unless it has no other than the present one.
	RenewTargets()
	// SelectUnpausedTargets makes the service's current backends the next ones. It reports false, and changes nothing, if the best is paused or the present one.
	SelectUnpausedTargets() bool
	ConnectNextTarget()
	// DiagnoseConnectTimeout explains why the present target has not answered.
	DiagnoseConnectTimeout() *ovgatev1.Failure
	GetGuestStatus() GuestStatus

	// WriteToGuest does not retain data. It and the next four methods have no effect once the guest's connection has closed.
	WriteToGuest(data []byte)
	SendFinToGuest()
	GrantGuestWindow(increment int)
	// ShrinkGuestWindow reports whether it has taken back decrement bytes of the window.
	ShrinkGuestWindow(decrement int) bool
	AbortGuest()
	// GetGuestWindowStep is tcp.Conn.GetWindowStep.
	GetGuestWindowStep() int

	// AdmitOutput returns how many of size bytes the next Client.SendData may have. If that is
	// zero, the owner calls Session.Flush once the client leg takes more.
	AdmitOutput(size int) int
	// RequestCredit asks a client that has frames to take size more bytes, whether or not they are read.
	RequestCredit(size int)
	// RequestEnd precedes a result that the session keeps until the client's End frame.
	RequestEnd()
	// ScheduleTimer requests a call of Session.OnTimer at due or earlier.
	ScheduleTimer(due time.Duration)
	// EndReattachment is called once for a session that could reattach. Unless it is nil, failure
	// is the answer to the client's later attempts.
	EndReattachment(failure *ovgatev1.Failure)
	// RecordSummary is called once, before the session gives up its guest leg and its buffered bytes.
	RecordSummary()
	// Release is the last call. Both legs are closed.
	Release(reason string)
}

// GuestStatus tells whether a guest is able to answer.
type GuestStatus uint8

// The host timeout ends a session whose guest does not return to GuestRunning.
const (
	GuestRunning GuestStatus = iota
	GuestPaused
	GuestHostSilent
)

// Loss is the way in which a client's connection has ended.
type Loss uint8

// The kinds of Loss.
const (
	// LossEOF is a TCP FIN on a leg that ends its stream with a frame.
	LossEOF Loss = iota
	// LossReset is a TCP RST, or a failure of the socket.
	LossReset
	// LossAbort is the client's request to reset the session.
	LossAbort
	LossTimeout
	// LossEnd is the client's End frame, after which it does not reattach.
	LossEnd
)
