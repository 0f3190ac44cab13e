package stream

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newPairAt returns both ends of a stream that has carried start bytes.
func newPairAt(start frame.Offset) (*Sender, *Receiver) {
	return &Sender{confirmed: start, addedCredit: int64(start), isRetaining: true}, &Receiver{offset: start}
}

// Each connection is a queue of deliveries in each direction, and loses all of them when it is replaced.
func TestStreamIsExactAcrossConnections(t *testing.T) {
	for seed := range byte(200) {
		source := rand.NewChaCha8([32]byte{seed})
		random, payload := rand.New(source), make([]byte, 400<<10)
		_, _ = source.Read(payload)
		// Half of the streams cross 4 GiB.
		sender, receiver := newPairAt(frame.Offset(seed%2) * (1<<32 - 100<<10))
		var (
			received          []byte
			forward, backward []func()
		)
		deliverNext := func(queue *[]func()) {
			if len(*queue) > 0 {
				(*queue)[0]()
				*queue = (*queue)[1:]
			}
		}
		for unwritten := payload; !receiver.HasFin(); {
			switch choice := random.IntN(100); {
			case choice < 3:
				forward, backward = nil, nil
				requireSuccess(t, sender.Rewind(receiver.State()))
			case choice < 15:
				size := min(len(unwritten), random.IntN(30000))
				sender.Append(unwritten[:size])
				unwritten = unwritten[size:]
			case choice < 35:
				data := sender.PeekNext()
				if data = bytes.Clone(data[:random.IntN(len(data)+1)]); len(data) > 0 {
					sender.MarkSent(len(data))
					forward = append(forward, func() {
						requireSuccess(t, receiver.ReceiveData(len(data)))
						received = append(received, data...)
					})
				}
				if len(unwritten) == 0 && sender.TakeFin() {
					fin := frame.AppendOffset(nil, frame.TypeFin, sender.SentOffset())
					forward = append(forward, func() {
						requireSuccess(t, receiver.VerifyFinalOffset(fin[frame.HeaderSize:]))
						requireSuccess(t, receiver.ReceiveFin())
					})
				}
			case choice < 60:
				deliverNext(&forward)
			case choice < 75:
				offset, increment := receiver.Offset(), receiver.Window.Consume(random.IntN(receiver.Window.Buffered()+1), time.Second, frame.MaxWindow)
				backward = append(backward, func() {
					sender.AddCredit(increment)
					requireSuccess(t, sender.Confirm(offset))
				})
			case choice < 98:
				deliverNext(&backward)
			default:
				sender.Compact()
			}
		}
		requireSuccess(t, sender.Rewind(receiver.State()))
		requireSuccess(t, sender.Confirm(receiver.Offset()))
		if !bytes.Equal(received, payload) || sender.TakeFin() || sender.UnconfirmedSize() != 0 {
			t.Fatalf("seed %d: received %d of %d bytes, or other ones, or the sender still has %d bytes or a FIN to send", seed, len(received), len(payload), sender.UnconfirmedSize())
		}
	}
}

func TestImpossibleStateChangesNothing(t *testing.T) {
	for name, state := range map[string]*ovgatev1.ReceiverState{
		"missing":                    nil,
		"before the confirmed bytes": {Offset: 3, CreditLimit: 100},
		"beyond the sent bytes":      {Offset: 11, CreditLimit: 100},
		"FIN that was not sent":      {Offset: 10, HasFin: true, CreditLimit: 100},
		"credit taken back":          {Offset: 4, CreditLimit: 9},
		"credit beyond any window":   {Offset: 4, CreditLimit: 1 << 63},
	} {
		sender, _ := newPairAt(0)
		sender.AppendSent([]byte("0123456789"))
		requireSuccess(t, sender.Confirm(4))
		before := *sender
		if err := sender.Rewind(state); err == nil || *sender != before {
			t.Errorf("%s: Rewind returned %v and left %+v, expected an error and %+v", name, err, *sender, before)
		}
	}
}

func TestAckCoversOnlyWhatItsConnectionCarried(t *testing.T) {
	sender, _ := newPairAt(0)
	sender.AppendSent([]byte("0123456789"))
	requireSuccess(t, sender.Rewind(&ovgatev1.ReceiverState{Offset: 4, CreditLimit: 100}))
	if err := sender.Confirm(5); err == nil || string(sender.PeekNext()) != "456789" {
		t.Errorf("Confirm returned %v and the next bytes are %q, expected an error and 456789", err, sender.PeekNext())
	}
}

func TestSenderWithoutRetentionHoldsNoSentByte(t *testing.T) {
	var sender Sender
	sender.AppendSent([]byte("direct"))
	sender.Append([]byte("queued"))
	sender.MarkSent(len(sender.PeekNext()))
	if sender.queue.Len() != 0 || sender.SentOffset() != 12 || sender.Credit() != frame.InitialCredit-12 {
		t.Errorf("the sender holds %d bytes at offset %d with a credit of %d", sender.queue.Len(), sender.SentOffset(), sender.Credit())
	}
}

// FuzzPeerInput checks that no state or Ack of a peer makes a Sender skip or invent bytes.
func FuzzPeerInput(f *testing.F) {
	f.Add(uint64(4), uint64(100), uint64(2), false)
	f.Fuzz(func(t *testing.T, offset, limit, ack uint64, hasFin bool) {
		const sent = "0123456789"
		sender, _ := newPairAt(0)
		sender.AppendSent([]byte(sent))
		if sender.Rewind(&ovgatev1.ReceiverState{Offset: offset, CreditLimit: limit, HasFin: hasFin}) != nil {
			offset = uint64(len(sent))
		}
		_ = sender.Confirm(frame.Offset(ack))
		if next := string(sender.PeekNext()); next != sent[offset:] || sender.Credit() < 0 {
			t.Errorf("the next bytes are %q with a credit of %d, expected %q", next, sender.Credit(), sent[offset:])
		}
	})
}
