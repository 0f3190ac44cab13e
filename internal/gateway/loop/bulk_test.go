package loop

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/tcp"
)

// plainClient is the client of an open plain session.
type plainClient struct {
	session    *relay
	descriptor int
}

func (plainClient) SelectTargets() []Target { return nil }
func (plainClient) OnOpen(*Target)          {}
func (plainClient) OnEnd()                  {}

func (loop fuzzLoop) openPlainClient(t *testing.T) plainClient {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	requireSuccess(t, err)
	request := loop.newRequest()
	request.Plain = &Plain{Observer: plainClient{}}
	s := loop.newPlainSession(request, descriptors[0])
	s.start()
	loop.answerPackets()
	t.Cleanup(func() {
		s.client.Close()
		unix.Close(descriptors[1])
	})
	return plainClient{s, descriptors[1]}
}

func (client plainClient) sendFromGuest(data []byte) {
	for segment := range slices.Chunk(data, 1372) {
		client.session.guest.OnData(segment)
	}
}

func (client plainClient) readAvailable() []byte {
	buffer := make([]byte, 2*tcp.InitialWindow)
	count, _ := unix.Read(client.descriptor, buffer)
	return buffer[:max(count, 0)]
}

func newWindowPayload() []byte {
	payload := make([]byte, tcp.InitialWindow)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	return payload
}

func TestSmallMessagesOvertakeBulkTransfers(t *testing.T) {
	const turnsPerIteration = iterationBulkSize / tcp.InitialWindow
	loop, payload := newFuzzLoop(t), newWindowPayload()
	interactive := loop.openPlainClient(t)
	var downloads []plainClient
	for range 3 * turnsPerIteration {
		downloads = append(downloads, loop.openPlainClient(t))
	}
	loop.finishIteration(0)
	for _, client := range downloads {
		client.sendFromGuest(payload)
	}
	for iteration, size := range []int{1, 3000, maxSmallSize} {
		interactive.sendFromGuest(payload[:size])
		loop.finishIteration(0)
		if actual := interactive.readAvailable(); !bytes.Equal(actual, payload[:size]) {
			t.Fatalf("iteration %d: the interactive client got %d bytes, expected the message of %d", iteration, len(actual), size)
		}
		for index, client := range downloads {
			var expected []byte
			if index/turnsPerIteration == iteration {
				expected = payload
			}
			if actual := client.readAvailable(); !bytes.Equal(actual, expected) {
				t.Fatalf("iteration %d: download %d got %d bytes, expected the first %d of the payload", iteration, index, len(actual), len(expected))
			}
		}
	}
}

func TestUploadContinuesWithoutFurtherEvents(t *testing.T) {
	loop, payload := newFuzzLoop(t), newWindowPayload()
	client := loop.openPlainClient(t)
	loop.finishIteration(0)
	// The other half of a plain leg's window belongs to its socket.
	payload = payload[:len(payload)/2]
	_, err := unix.Write(client.descriptor, payload)
	requireSuccess(t, err)
	client.session.client.HandleEvents(unix.EPOLLIN)
	if count := client.session.machine.ToGuest.Queued(); count != maxSmallSize {
		t.Fatalf("the event relayed %d bytes, expected %d", count, maxSmallSize)
	}
	loop.finishIteration(1)
	loop.answerPackets()
	if !bytes.Equal(loop.peer.written, payload) {
		t.Fatalf("the guest got %d bytes, expected the payload of %d", len(loop.peer.written), len(payload))
	}
}

func TestBytesWaitingForATurnPrecedeAReset(t *testing.T) {
	loop, payload := newFuzzLoop(t), newWindowPayload()
	client := loop.openPlainClient(t)
	client.sendFromGuest(payload)
	client.session.resetLegs(ovgatev1.ErrorCode_ERROR_CODE_VM_GONE, "deleted")
	if actual := client.readAvailable(); !bytes.Equal(actual, payload) {
		t.Fatalf("the client got %d bytes, expected the payload of %d", len(actual), len(payload))
	}
}

func TestTurnsAreShortAfterAKeystroke(t *testing.T) {
	loop := newFuzzLoop(t)
	client := loop.openPlainClient(t)
	client.sendFromGuest([]byte("$ "))
	client.session.OnClientData([]byte("l"))
	for elapsed, expected := range map[time.Duration]int{0: shortTurnWriteSize, interactivePeriod: turnWriteSize} {
		if _, actual := loop.bulk.getTurnSizes(loop.now + elapsed); actual != expected {
			t.Errorf("a turn writes %d bytes %s after a keystroke, expected %d", actual, elapsed, expected)
		}
	}
}
