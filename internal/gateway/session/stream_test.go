package session

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/frame"
	"github.com/ovgate/ovgate/internal/tcp"
)

// testEnd records one leg. credit is the number of bytes that its far end may send.
type testEnd struct {
	received  []byte
	finCount  int
	credit    int
	isBlocked bool
}

func (end *testEnd) SendData(data []byte)      { end.Write(data) }
func (end *testEnd) SendFin()                  { end.finCount++ }
func (end *testEnd) SendCredit(increment int)  { end.credit += increment }
func (end *testEnd) CloseWrite()               { end.finCount++ }
func (end *testEnd) GrantWindow(increment int) { end.credit += increment }

func (end *testEnd) Admit(size int) int {
	if end.isBlocked {
		return 0
	}
	return min(size, 30000)
}

func (end *testEnd) Write(data []byte) {
	if end.finCount == 0 {
		end.received = append(end.received, data...)
	}
}

func TestStreamRelaysBothDirectionsWithinCredit(t *testing.T) {
	const budgetSize = 1 << 20
	for seed := range byte(20) {
		source := rand.NewChaCha8([32]byte{seed})
		random, payload := rand.New(source), make([]byte, 3<<20)
		_, _ = source.Read(payload)
		client, guest, budget := &testEnd{credit: frame.InitialCredit}, &testEnd{credit: tcp.InitialWindow}, NewBudget(budgetSize)
		var stream Stream
		stream.Open(client, guest, budget, 0)
		upload, download, acknowledged, granted := payload, payload, 0, frame.InitialCredit
		take := func(remaining *[]byte, end *testEnd) []byte {
			data := (*remaining)[:min(len(*remaining), end.credit, random.IntN(50000))]
			*remaining, end.credit = (*remaining)[len(data):], end.credit-len(data)
			return data
		}
		for now := time.Duration(0); client.finCount == 0 || guest.finCount == 0; now += time.Millisecond {
			var err error
			switch step := random.IntN(5); {
			case step == 0 && len(upload) > 0:
				err = stream.OnClientData(take(&upload, client))
			case step == 0 && !stream.ToGuest.HasEnded:
				err = stream.OnClientFin()
			case step == 1 && len(download) > 0:
				err = stream.OnGuestData(take(&download, guest), now)
			case step == 1:
				stream.OnGuestFin(now)
			case step == 2:
				stream.OnGuestAcknowledged(len(guest.received)-acknowledged, now)
				acknowledged = len(guest.received)
			case step == 3:
				increment := random.IntN(40000)
				granted += increment
				stream.OnClientCredit(increment, now)
			case step == 4:
				client.isBlocked = random.IntN(3) == 0
				stream.Flush(now)
			}
			if err != nil || len(client.received) > granted || stream.ToClient.Queued() > tcp.MaxWindow || now > time.Minute {
				t.Fatalf("seed %d at %s: error %v, %d bytes sent with a credit of %d, %d queued", seed, now, err, len(client.received), granted, stream.ToClient.Queued())
			}
		}
		if stream.OnClientData([]byte{1}) == nil || stream.OnClientFin() == nil {
			t.Errorf("seed %d: the client continued after its FIN", seed)
		}
		stream.Close()
		if !bytes.Equal(client.received, payload) || !bytes.Equal(guest.received, payload) || client.finCount != 1 || budget.available.Load() != budgetSize {
			t.Errorf("seed %d: the client has %d bytes and %d FINs, the guest %d bytes, the budget %d bytes",
				seed, len(client.received), client.finCount, len(guest.received), budget.available.Load())
		}
	}
}

func TestStreamRefusesDataBeyondCredit(t *testing.T) {
	var stream Stream
	guest := &testEnd{}
	stream.Open(&testEnd{}, guest, NewBudget(0), 0)
	if err := stream.OnClientData(make([]byte, frame.InitialCredit+1)); err == nil || len(guest.received) > 0 {
		t.Errorf("error %v, and the guest received %d bytes", err, len(guest.received))
	}
}

// The segment that fills a gap makes TCP deliver up to a whole window at once.
func TestStreamHoldsNothingThatTheClientCanTake(t *testing.T) {
	var stream Stream
	client, guest := &testEnd{}, &testEnd{credit: tcp.InitialWindow}
	stream.Open(client, guest, NewBudget(tcp.MaxWindow), 0)
	stream.OnClientCredit(frame.MaxWindow, 0)
	for range 8 {
		size := guest.credit
		guest.credit = 0
		if err := stream.OnGuestData(make([]byte, size), 0); err != nil || !stream.IsFlushed() {
			t.Fatalf("%d of %d bytes are held with error %v, expected none", stream.ToClient.Queued(), size, err)
		}
	}
}
