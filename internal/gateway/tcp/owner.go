package tcp

import (
	"errors"
	"time"
)

// InitialWindow is the receive window of a new connection, before any Conn.GrantWindow.
const InitialWindow = 64 << 10

// MaxWindow is the largest receive window that an owner grants.
const MaxWindow = 1 << 20

// WindowUnit is the granularity of the receive window that a guest sees.
const WindowUnit = 1 << receiveWindowScale

// MaxRetransmissionTimeout bounds the wait after a path recovers without notice.
const MaxRetransmissionTimeout = 500 * time.Millisecond

// windowUpdateRepeatCount is how often a Conn repeats the ACK that opens a zero window, at most
// MaxRetransmissionTimeout apart, until the guest sends data. Without the repeats, a lost update
// costs the guest's probe interval, which grows to 2 minutes in Linux.
const windowUpdateRepeatCount = 240

// The causes of Owner.OnClosed.
var (
	ErrRefused = errors.New("the guest refused the connection")
	ErrReset   = errors.New("the guest reset the connection")
)

// Statistics describe a Conn for an operator.
type Statistics struct {
	// SendWindow is the guest's receive window in bytes.
	SendWindow          int
	RetransmissionCount uint64
	RoundTrip           time.Duration
}

// Owner receives the packets and events of a Conn. It checks each packet's identity, decides when the
// guest is paused, sizes the receive window and gives up on a guest, which a Conn never does by itself.
// Inside a callback, it may call any method of any Conn except Input.
type Owner interface {
	// ReservePacket returns the buffer for one outgoing IPv4 packet. The Conn fills all of it,
	// checksums included, before it calls any Owner again.
	ReservePacket(size int) []byte
	OnConnected()
	// OnData delivers the next bytes of the stream, within the granted window. It does not retain data.
	OnData(data []byte)
	// OnFin ends the guest's stream.
	OnFin()
	// OnAcknowledged reports that count written bytes have left the send queue.
	OnAcknowledged(count int)
	// AllowProbe is asked before each tail loss probe. If it reports false, the guest is
	// probably busy with other connections, and the Conn waits.
	AllowProbe() bool
	// GetMinTimeout is asked when a timer would retransmit, or the guest has. It returns the time for which a segment and
	// its ACK may wait in a congested network, or zero. One connection has too few samples to know that.
	GetMinTimeout() time.Duration
	// IsInTransit is asked before a guestTimerRepair or a handshake is repeated. It reports whether the packets sent at sentAt
	// may still wait in a queue on their way to the guest's host.
	IsInTransit(sentAt time.Duration) bool
	// OnTimeout reports each expiry of the retransmission timer.
	OnTimeout()
	// OnPacingDelay reports that a Linux guest's pacing timer delays its next data by delay, which is at least 100 ms.
	// It shows only if the guest sends two packets with timestamps in that time. This callback must not call the Conn.
	OnPacingDelay(delay time.Duration)
	// OnClosed is the last event. A nil error means that both FINs were delivered; until Release, the
	// connection then still answers a retransmitted FIN and obeys Pause and Resume (TIME-WAIT).
	OnClosed(err error)
}
