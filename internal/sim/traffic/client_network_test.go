package traffic

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/sim/workload"
)

func connectThroughUserNetwork(t *testing.T, delay time.Duration) (network *userNetwork, user, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	network = &userNetwork{delay: delay, dial: new(net.Dialer).DialContext, sockets: map[*impairedSocket]struct{}{}}
	if user, err = network.dialSocket(t.Context(), "tcp", listener.Addr().String()); err == nil {
		server, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = errors.Join(user.Close(), server.Close()) })
	return network, user, server
}

func TestUserNetworkDelaysEachDirection(t *testing.T) {
	const delay = 30 * time.Millisecond
	_, user, server := connectThroughUserNetwork(t, delay)
	for _, ends := range [][2]net.Conn{{server, user}, {user, server}} {
		start, buffer := time.Now(), make([]byte, 5)
		_, writeError := ends[0].Write([]byte("hello"))
		if ends[0] == user {
			writeError = errors.Join(writeError, user.Close())
		}
		if _, err := io.ReadFull(ends[1], buffer); errors.Join(writeError, err) != nil || string(buffer) != "hello" || time.Since(start) < delay {
			t.Errorf("read %q after %s with the errors %v and %v, expected \"hello\" after %s", buffer, time.Since(start), writeError, err, delay)
		}
	}
}

func TestClientFaultsReachBothEnds(t *testing.T) {
	for faultType, expected := range map[workload.FaultType]error{workload.FaultClientConnectionReset: syscall.ECONNRESET, workload.FaultClientAddressChange: os.ErrDeadlineExceeded} {
		for _, delay := range []time.Duration{0, time.Millisecond} {
			network, user, server := connectThroughUserNetwork(t, delay)
			network.interruptSockets(faultType)
			if faultType == workload.FaultClientAddressChange {
				for _, end := range []net.Conn{user, server} {
					if _, err := end.Write([]byte("lost")); errors.Join(err, end.SetReadDeadline(time.Now().Add(100*time.Millisecond))) != nil {
						t.Fatal(err)
					}
				}
			}
			for _, end := range []net.Conn{user, server} {
				if _, err := end.Read(make([]byte, 4)); !errors.Is(err, expected) {
					t.Errorf("after %s with a delay of %s, a read at %s returned %v, expected %v", faultType, delay, end.LocalAddr(), err, expected)
				}
			}
		}
	}
}
