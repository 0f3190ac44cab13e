// Package session relays the two byte streams of one session, without I/O: credit, back pressure,
// half-close and the propagation of resets.
package session

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/ovgate/ovgate/internal/bytequeue"
	"github.com/ovgate/ovgate/internal/frame"
	"github.com/ovgate/ovgate/internal/tcp"
)

// guaranteedWindow is the size to which a window may grow when the Budget is exhausted.
const guaranteedWindow = 256 << 10

var errAfterFin = errors.New("the client sent data or FIN after its FIN")

// Client is the leg toward the client. No method may call back into the Stream.
type Client interface {
	// SendData does not retain data.
	SendData(data []byte)
	SendFin()
	SendCredit(increment int)
	// Admit returns how many of size bytes the next SendData may have. If that is zero, the
	// leg's owner calls Stream.Flush once it takes more.
	Admit(size int) int
}

// Guest is the leg toward the guest.
type Guest interface {
	Write(data []byte)
	CloseWrite()
	GrantWindow(increment int)
}

// Budget limits the sum of all window growth in a gateway. It is safe for concurrent use.
type Budget struct {
	available atomic.Int64
}

// NewBudget returns a Budget of size bytes.
func NewBudget(size int64) *Budget {
	budget := &Budget{}
	budget.available.Store(size)
	return budget
}

// consumeWindow is frame.Window.Consume within the budget.
func (budget *Budget) consumeWindow(window *frame.Window, count int, now time.Duration, maxSize int) int {
	size := window.Size()
	limit := min(int64(maxSize), max(guaranteedWindow, int64(size)+budget.available.Load()))
	increment := window.Consume(count, now, int(limit))
	if growth := window.Size() - size; growth != 0 {
		budget.available.Add(int64(-growth))
	}
	return increment
}

// Direction counts the progress of one byte stream.
type Direction struct {
	window frame.Window
	// ByteCount is the number of bytes that the receiving leg has taken.
	ByteCount uint64
	// LastProgress is the time at which ByteCount last grew.
	LastProgress time.Duration
	// HasEnded is set once the sender's FIN has arrived.
	HasEnded bool
}

// Queued returns the number of bytes that the gateway holds.
func (direction *Direction) Queued() int { return direction.window.Buffered() }

// Stream is the state of an open session. It is not safe for concurrent use.
type Stream struct {
	client Client
	guest  Guest
	budget *Budget

	ToGuest, ToClient Direction
	// clientCredit is the number of bytes that the client can still take.
	clientCredit int
	// backlog holds the guest's bytes while the client has no credit or its leg admits none.
	backlog    bytequeue.Queue
	hasSentFin bool
}

// Open starts the stream at the monotonic time now.
func (stream *Stream) Open(client Client, guest Guest, budget *Budget, now time.Duration) {
	*stream = Stream{client: client, guest: guest, budget: budget, clientCredit: frame.InitialCredit}
	stream.ToGuest.LastProgress, stream.ToClient.LastProgress = now, now
}

// Close frees the stream's buffer and its share of the budget.
func (stream *Stream) Close() {
	stream.backlog.Clear()
	stream.budget.available.Add(int64(stream.ToGuest.window.Size() + stream.ToClient.window.Size() - 2*frame.InitialCredit))
}

// ClientCredit returns the number of bytes that the client can still take.
func (stream *Stream) ClientCredit() int { return stream.clientCredit }

// IsFlushed reports whether the client's leg has taken everything that the guest sent.
func (stream *Stream) IsFlushed() bool { return stream.backlog.Len() == 0 }

// OnClientData relays data to the guest. An error is a protocol violation of the client.
func (stream *Stream) OnClientData(data []byte) error {
	if stream.ToGuest.HasEnded {
		return errAfterFin
	}
	if err := stream.ToGuest.window.Receive(len(data)); err != nil {
		return err
	}
	stream.guest.Write(data)
	return nil
}

// OnClientFin half-closes the guest's connection. An error is a protocol violation of the client.
func (stream *Stream) OnClientFin() error {
	if stream.ToGuest.HasEnded {
		return errAfterFin
	}
	stream.ToGuest.HasEnded = true
	stream.guest.CloseWrite()
	return nil
}

// OnClientCredit lets increment more bytes go to the client.
func (stream *Stream) OnClientCredit(increment int, now time.Duration) {
	stream.clientCredit = min(stream.clientCredit+increment, 1<<40)
	stream.Flush(now)
}

// OnGuestAcknowledged returns credit to the client for count bytes that the guest has taken.
func (stream *Stream) OnGuestAcknowledged(count int, now time.Duration) {
	stream.ToGuest.ByteCount += uint64(count)
	stream.ToGuest.LastProgress = now
	increment := stream.budget.consumeWindow(&stream.ToGuest.window, count, now, frame.MaxWindow)
	if increment > 0 && !stream.ToGuest.HasEnded {
		stream.client.SendCredit(increment)
	}
}

// OnGuestData relays data to the client, or holds it. It fails if data exceeds the granted window.
func (stream *Stream) OnGuestData(data []byte, now time.Duration) error {
	if err := stream.ToClient.window.Receive(len(data)); err != nil {
		return err
	}
	// Nothing else flushes a backlog until the client returns credit, which it may have no reason to do.
	for count := 1; count > 0 && stream.IsFlushed(); data = data[count:] {
		count = stream.sendToClient(data, now)
	}
	stream.backlog.Append(data)
	return nil
}

// OnGuestFin ends the client's stream after the held bytes.
func (stream *Stream) OnGuestFin(now time.Duration) {
	stream.ToClient.HasEnded = true
	stream.Flush(now)
}

// Flush sends as much of the held data as the client can take.
func (stream *Stream) Flush(now time.Duration) {
	for !stream.IsFlushed() {
		count := stream.sendToClient(stream.backlog.Peek(0), now)
		if count == 0 {
			return
		}
		stream.backlog.Discard(count)
	}
	if stream.ToClient.HasEnded && !stream.hasSentFin {
		stream.hasSentFin = true
		stream.client.SendFin()
	}
}

// sendToClient returns the number of bytes of data that the client's leg took.
func (stream *Stream) sendToClient(data []byte, now time.Duration) int {
	count := min(len(data), stream.clientCredit, frame.MaxDataSize)
	if count > 0 {
		count = stream.client.Admit(count)
	}
	if count == 0 {
		return 0
	}
	stream.client.SendData(data[:count])
	stream.clientCredit -= count
	stream.ToClient.ByteCount += uint64(count)
	stream.ToClient.LastProgress = now
	if increment := stream.budget.consumeWindow(&stream.ToClient.window, count, now, tcp.MaxWindow); increment > 0 {
		stream.guest.GrantWindow(increment)
	}
	return count
}
