package tunnel

import (
	"net/netip"
	"syscall"
	"testing"
	"time"
)

const socketTestTimeout = 10 * time.Second

func listenAt(t *testing.T, address string, options SocketOptions) *Socket {
	t.Helper()
	socket, err := Listen(netip.AddrPortFrom(netip.MustParseAddr(address), 0), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket
}

// receiveSizes returns the sizes of the socket's datagrams. It closes the channel when Receiver.Run has returned.
func receiveSizes(socket *Socket) <-chan int {
	sizes := make(chan int, maxPendingCount)
	go func() {
		defer close(sizes)
		socket.NewReceiver(2).Run(func(_ netip.AddrPort, datagram []byte) { sizes <- len(datagram) }, nil)
	}()
	return sizes
}

// requireSize takes an expected value of 0 for the end of sizes.
func requireSize(t *testing.T, sizes <-chan int, expected int) {
	t.Helper()
	select {
	case size := <-sizes:
		if size != expected {
			t.Fatalf("received a size of %d, expected %d", size, expected)
		}
	case <-time.After(socketTestTimeout):
		t.Fatalf("received nothing in %s, expected a size of %d", socketTestTimeout, expected)
	}
}

func TestMostlySendingSocketReceivesUntilItIsClosed(t *testing.T) {
	socket := listenAt(t, "127.0.0.1", SocketOptions{MostlySends: true})
	sizes := receiveSizes(socket)
	for size := 1; size <= 300; size++ {
		burstSize := 1 + size%5
		for range burstSize {
			socket.Send(socket.Endpoint(), make([]byte, size))
		}
		for range burstSize {
			requireSize(t, sizes, size)
		}
	}
	socket.Close()
	requireSize(t, sizes, 0)
}

type countingConn struct {
	syscall.RawConn
	callCount int
}

func (conn *countingConn) Control(function func(uintptr)) error {
	conn.callCount++
	return conn.RawConn.Control(function)
}

func TestMessagesForSilentMachinesShareASystemCall(t *testing.T) {
	const firstSize, lastSize = maxPaddedSize + 1, maxPaddedSize + 20
	source := listenAt(t, "127.0.0.1", SocketOptions{})
	heard, silent := listenAt(t, "127.0.0.2", SocketOptions{}), listenAt(t, "127.0.0.3", SocketOptions{})
	source.SetSilentAddresses(AddressSet{silent.Endpoint().Addr(): true})
	heardConn, silentConn := &countingConn{RawConn: source.raw}, &countingConn{RawConn: source.silentRaw}
	source.raw, source.silentRaw = heardConn, silentConn
	sender := source.NewSender()
	for size := firstSize; size <= lastSize; size++ {
		clear(sender.Reserve(heard.Endpoint(), size))
		clear(sender.Reserve(silent.Endpoint(), size))
	}
	sender.Flush()
	if heardConn.callCount != 1 || silentConn.callCount != 1 {
		t.Errorf("the descriptors had %d and %d calls, expected 1 each", heardConn.callCount, silentConn.callCount)
	}
	for _, destination := range []*Socket{heard, silent} {
		sizes := receiveSizes(destination)
		for size := firstSize; size <= lastSize; size++ {
			requireSize(t, sizes, size)
		}
	}
}
