package loop

import (
	"crypto/ed25519"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestPrepareTimeoutCountsFromTheClientsLastProgress(t *testing.T) {
	const rate, never = 20_000, time.Hour
	for name, c := range map[string]struct {
		// The client acknowledges queuedSize bytes and endless later ones at rate until acknowledgesUntil.
		queuedSize                              int
		acknowledgesUntil, sendsUntil, expected time.Duration
		roundTrip                               time.Duration
	}{
		"offline":                     {queuedSize: 100_000, expected: prepareTimeout},
		"stopped process":             {acknowledgesUntil: never, expected: prepareTimeout},
		"behind a download":           {queuedSize: 5 * rate, acknowledgesUntil: never, expected: 5*time.Second + prepareSampleInterval + prepareTimeout},
		"offline during the download": {queuedSize: 5 * rate, acknowledgesUntil: 3 * time.Second, expected: 3*time.Second + prepareTimeout},
		"behind an upload":            {sendsUntil: 6 * time.Second, expected: 6*time.Second + prepareTimeout},
		"long round trip":             {roundTrip: 3 * time.Second, expected: 3*time.Second + prepareTimeout},
	} {
		var wait prepareWait
		now := prepareSampleInterval
		for ; now < time.Minute; now += prepareSampleInterval {
			info := &unix.TCPInfo{
				Bytes_acked: 1000 + uint64(min(now, c.acknowledgesUntil).Seconds()*rate), Last_data_recv: uint32(max(0, now-c.sendsUntil).Milliseconds()), Rtt: uint32(c.roundTrip.Microseconds()),
			}
			if now >= wait.addSample(info, c.queuedSize, now) {
				break
			}
		}
		if now != c.expected {
			t.Errorf("%s: the client counts as offline after %v, expected %v", name, now, c.expected)
		}
	}
}

// replaceWithTCP makes descriptor one end of a TCP connection, and returns the other.
func replaceWithTCP(t *testing.T, descriptor int) net.Conn {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireSuccess(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp4", listener.Addr().String())
	requireSuccess(t, err)
	t.Cleanup(func() { client.Close() })
	accepted, err := listener.AcceptTCP()
	requireSuccess(t, err)
	defer accepted.Close()
	raw, err := accepted.SyscallConn()
	requireSuccess(t, err)
	requireSuccess(t, raw.Control(func(handle uintptr) { requireSuccess(t, unix.Dup3(int(handle), descriptor, unix.O_CLOEXEC)) }))
	return client
}

func TestActiveClientIsNotMovedWithoutReady(t *testing.T) {
	loop := newTransferLoop(t)
	loop.attachKey = new([ed25519.PublicKeySize]byte)
	s, _ := loop.startSession(t)
	loop.answerPackets()
	client := replaceWithTCP(t, s.client.Descriptor())
	s.prepareTransfer(otherGateway)
	for s.transit != nil && s.transit.phase == phasePreparing {
		_, err := client.Write([]byte("upload"))
		requireSuccess(t, err)
		loop.advanceTime(time.Second)
	}
	if len(loop.fleet.messages) > 0 || !slices.Equal(loop.fleet.results, []TransferResult{TransferCanceled}) {
		t.Errorf("the holder has sent %d messages and the results are %v, expected none and a cancellation", len(loop.fleet.messages), loop.fleet.results)
	}
}
