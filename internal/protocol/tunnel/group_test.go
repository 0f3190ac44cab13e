package tunnel

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
)

// recordingInterceptor takes over every message.
type recordingInterceptor struct {
	datagrams    map[netip.AddrPort][][]byte
	messageCount int
	// maxCount is the largest number of datagrams in one message.
	maxCount int
}

func (r *recordingInterceptor) Intercept(destination netip.AddrPort, message []byte, segmentSize int, _ SendFunc) bool {
	datagrams := slices.Collect(slices.Chunk(bytes.Clone(message), segmentSize))
	r.datagrams[destination] = append(r.datagrams[destination], datagrams...)
	r.messageCount, r.maxCount = r.messageCount+1, max(r.maxCount, len(datagrams))
	return true
}

func TestSmallDatagramsAreGroupedInOrder(t *testing.T) {
	recorder := &recordingInterceptor{datagrams: map[netip.AddrPort][][]byte{}}
	socket, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"), SocketOptions{Interceptor: recorder})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	const datagramCount = 20000
	sender, random, expected := socket.NewSender(), rand.New(rand.NewPCG(1, 2)), map[netip.AddrPort][][]byte{}
	for index := range datagramCount {
		destination, size := netip.AddrPortFrom(socket.Endpoint().Addr(), uint16(1+random.IntN(5))), 1+random.IntN(maxPaddedSize)
		if random.IntN(50) == 0 {
			size += maxPaddedSize
		}
		datagram := bytes.Repeat([]byte{byte(1 + index%255)}, size)
		copy(sender.Reserve(destination, size), datagram)
		expected[destination] = append(expected[destination], datagram)
	}
	sender.Flush()
	for destination, datagrams := range expected {
		isPaddedCopy := func(actual, original []byte) bool {
			return bytes.Equal(bytes.TrimRight(actual, "\x00"), original) && len(actual) <= max(len(original), maxPaddedSize)
		}
		if !slices.EqualFunc(recorder.datagrams[destination], datagrams, isPaddedCopy) {
			t.Errorf("the datagrams for %s differ in content, padding or order", destination)
		}
	}
	if recorder.messageCount > datagramCount/10 || recorder.maxCount > maxSegmentCount {
		t.Errorf("%d datagrams took %d messages, the largest with %d", datagramCount, recorder.messageCount, recorder.maxCount)
	}
}

func TestLargestClientReadLeavesInOneFlush(t *testing.T) {
	recorder := &recordingInterceptor{datagrams: map[netip.AddrPort][][]byte{}}
	socket := listenAt(t, "127.0.0.1", SocketOptions{Interceptor: recorder})
	const readSize, mtu, tcpHeadersSize = 256 << 10, 1500, 52
	sender := socket.NewSender()
	for size := 0; size < readSize; size += mtu - Overhead - tcpHeadersSize {
		sender.Reserve(socket.Endpoint(), mtu-OuterHeaderSize)
	}
	if recorder.messageCount != 0 {
		t.Errorf("%d messages left before Flush, expected 0", recorder.messageCount)
	}
	if sender.Flush(); recorder.messageCount != 5 {
		t.Errorf("the read took %d messages, expected 5", recorder.messageCount)
	}
}
