package fault

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/test/testenv"
)

// silenceTime is how long a test waits for something that must not arrive.
const silenceTime = 300 * time.Millisecond

var (
	serverAddress    = netip.MustParseAddr("127.0.0.10")
	blockedAddress   = netip.MustParseAddr("127.0.0.21")
	reachableAddress = netip.MustParseAddr("127.0.0.23")
)

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp4", serverAddress.String()+":0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func dialFrom(source netip.Addr, listener net.Listener, timeout time.Duration) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: source.AsSlice()}, Timeout: timeout}
	return dialer.Dial("tcp4", listener.Addr().String())
}

func connectPair(t *testing.T, source netip.Addr, listener net.Listener) (client, server *net.TCPConn) {
	t.Helper()
	dialed, err := dialFrom(source, listener, 10*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return dialed.(*net.TCPConn), accepted.(*net.TCPConn)
}

func writeByte(t *testing.T, connection net.Conn) {
	t.Helper()
	if _, err := connection.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
}

func readByte(connection net.Conn, timeout time.Duration) error {
	_ = connection.SetReadDeadline(time.Now().Add(timeout))
	_, err := connection.Read(make([]byte, 1))
	return err
}

func requireTimeout(t *testing.T, operation string, err error) {
	t.Helper()
	if !os.IsTimeout(err) {
		t.Fatalf("%s returned %v, expected a timeout", operation, err)
	}
}

func TestBlockDropsOnlyBlockedSourcesUntilHealed(t *testing.T) {
	testenv.RequireRoot(t)
	listener, exemptListener := listen(t), listen(t)
	blockedClient, blockedServer := connectPair(t, blockedAddress, listener)
	firewall := NewFirewall(uint16(exemptListener.Addr().(*net.TCPAddr).Port))
	if err := firewall.Block(NewAddressSet([]netip.Addr{blockedAddress.Next(), blockedAddress, reachableAddress.Next()}, false)); err != nil {
		t.Fatal(err)
	}
	writeByte(t, blockedClient)
	requireTimeout(t, "a read from a blocked peer", readByte(blockedServer, silenceTime))
	_, err := dialFrom(blockedAddress, listener, silenceTime)
	requireTimeout(t, "a dial from a blocked address", err)
	connectPair(t, reachableAddress, listener)
	connectPair(t, blockedAddress, exemptListener)

	if err := firewall.Block(NewAddressSet([]netip.Addr{serverAddress, blockedAddress}, true)); err != nil {
		t.Fatal(err)
	}
	_, err = dialFrom(reachableAddress, listener, silenceTime)
	requireTimeout(t, "a dial from outside an inverted set", err)
	connectPair(t, blockedAddress, listener)

	if err := firewall.Block(AddressSet{}); err != nil {
		t.Fatal(err)
	}
	connectPair(t, reachableAddress, listener)
	if err := readByte(blockedServer, 10*time.Second); err != nil {
		t.Fatalf("the retransmission after the partition did not arrive: %v", err)
	}
}

func TestBlockKeepsTheSocketsOwnFilter(t *testing.T) {
	testenv.RequireRoot(t)
	client, server := connectPair(t, blockedAddress, listen(t))
	controlSocket(t, server, func(descriptor int) error {
		return attachFilter(descriptor, []unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K}})
	})
	firewall := NewFirewall()
	for _, blocked := range []netip.Addr{reachableAddress, blockedAddress, reachableAddress} {
		if err := firewall.Block(NewAddressSet([]netip.Addr{blocked}, false)); err != nil {
			t.Fatal(err)
		}
	}
	if err := firewall.Block(AddressSet{}); err != nil {
		t.Fatal(err)
	}
	writeByte(t, client)
	requireTimeout(t, "a read at a socket whose own filter drops everything", readByte(server, silenceTime))
}

// loseSocket is LoseMachine for one socket, because its peer is in this process too.
func loseSocket(t *testing.T, socket syscall.Conn) {
	t.Helper()
	firewall := &Firewall{isLost: true, blocked: AddressSet{Inverted: true}}
	firewall.prefix, _ = compilePrefix(firewall.blocked)
	controlSocket(t, socket, func(descriptor int) error {
		_, err := firewall.updateSocket(descriptor)
		return err
	})
}

func TestLostListenerAnswersNoSYN(t *testing.T) {
	testenv.RequireRoot(t)
	listener := listen(t)
	connectPair(t, reachableAddress, listener)
	loseSocket(t, listener.(*net.TCPListener))
	_, err := dialFrom(reachableAddress, listener, silenceTime)
	requireTimeout(t, "a dial to the lost listener", err)
}

func TestLostSocketSendsNoAcknowledgmentOrFIN(t *testing.T) {
	testenv.RequireRoot(t)
	client, server := connectPair(t, reachableAddress, listen(t))
	loseSocket(t, server)
	writeByte(t, client)
	requireTimeout(t, "a read at the lost socket", readByte(server, silenceTime))
	controlSocket(t, client, func(descriptor int) error {
		if count, err := unix.IoctlGetInt(descriptor, unix.SIOCOUTQ); count != 1 {
			return errors.Join(errors.New("the lost socket acknowledged a byte"), err)
		}
		return nil
	})
	writeByte(t, server)
	if err := errors.Join(server.CloseWrite(), server.Close()); err != nil {
		t.Fatal(err)
	}
	requireTimeout(t, "a read at the peer", readByte(client, silenceTime))
}

func controlSocket(t *testing.T, connection syscall.Conn, use func(descriptor int) error) {
	t.Helper()
	raw, err := connection.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	var useErr error
	err = raw.Control(func(descriptor uintptr) { useErr = use(int(descriptor)) })
	if err := errors.Join(err, useErr); err != nil {
		t.Fatal(err)
	}
}

func TestConnectionToAnExemptPortSurvivesAScanBeforeItsConnect(t *testing.T) {
	testenv.RequireRoot(t)
	listener := listen(t)
	firewall := NewFirewall(uint16(listener.Addr().(*net.TCPAddr).Port))
	t.Cleanup(func() { _ = firewall.Block(AddressSet{}) })
	dialer := net.Dialer{Timeout: 5 * time.Second, Control: func(string, string, syscall.RawConn) error {
		return firewall.Block(NewAddressSet([]netip.Addr{serverAddress}, false))
	}}
	connection, err := dialer.Dial("tcp4", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	connection.Close()
}
