package public

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/protocol/packet"
	"github.com/ovgate/ovgate/test/testenv"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

// countDrops returns the number of packets that a socket has dropped.
func countDrops(t *testing.T, descriptor int) uint32 {
	var memory [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(memory))
	if _, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0); errno != 0 {
		t.Fatal(errno)
	}
	return memory[unix.SK_MEMINFO_DROPS]
}

func failOnError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// The listener's filters stand for the outage, and then for the client's wait for its next retransmission.
func TestKnownBugTickleResetsACookieClientWhoseRequestWasLost(t *testing.T) {
	if !testenv.EnterNetworkNamespace(t) {
		return
	}
	const port = 8080
	address := netip.MustParseAddr("127.0.0.1")
	listener, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	failOnError(t, err, os.WriteFile("/proc/sys/net/ipv4/tcp_syncookies", []byte("2"), 0))
	defer unix.Close(listener)
	onlySYNs := newSYNFilter(unix.SockFilter{Code: unix.BPF_LDX | unix.BPF_IMM}, acceptPacket, dropPacket)
	failOnError(t, attachFilter(listener, onlySYNs), unix.Bind(listener, &unix.SockaddrInet4{Addr: address.As4(), Port: port}), unix.Listen(listener, 1))
	client, err := net.Dial("tcp4", netip.AddrPortFrom(address, port).String())
	failOnError(t, err)
	defer client.Close()
	deadline := time.Now().Add(time.Minute)
	_, err = client.Write([]byte("request"))
	failOnError(t, err, client.SetReadDeadline(deadline))
	for ; countDrops(t, listener) < 2; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the listener has not dropped the handshake's ACK and the request")
		}
	}
	failOnError(t, attachFilter(listener, []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: header.TCPFlagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: uint32(header.TCPFlagPsh), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: dropPacket},
		{Code: unix.BPF_RET | unix.BPF_K, K: acceptPacket},
	}))
	server := newBackupServer(1)
	server.address, server.replicator.config = address, &server.config
	server.synSocket, err = openRawSocket(address)
	failOnError(t, err)
	defer server.synSocket.Close()
	server.replicator.log.connections, server.replicator.isAlone, server.replicator.releaseSYN = map[tuple]int{}, true, func(heldSYN) {}
	server.replicator.holdSYNs([]heldSYN{{tuple: newTuple(address.As4(), uint16(client.LocalAddr().(*net.TCPAddr).Port), port)}})
	for range handshakeGenerationDuration / overdueHandshakeInterval {
		server.tickleOverdueHandshakes()
	}
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, unix.ECONNRESET) {
		t.Errorf("the client's read returned %v, expected ECONNRESET; if the bug is fixed, update the known issues", err)
	}
}

// The test runs in a process with its own user and network namespaces. No neighbor on its segment answers ARP.
func TestKnownBugLostClientsFillTheSendBufferInAUserNamespace(t *testing.T) {
	const childVariable, lostClientCount, ticklesPerClient = "PUBLIC_TEST_HAS_USER_NAMESPACE", 64, 300
	if os.Getenv(childVariable) == "" {
		testenv.RequireRoot(t)
		t.Parallel()
		text, _ := os.ReadFile("/proc/sys/net/core/wmem_max") // Without it, the test runs.
		if limit, _ := strconv.Atoi(strings.TrimSpace(string(text))); limit > 4<<20 {
			t.Skipf("net.core.wmem_max is %d, which is the issue's workaround", limit)
		}
		unshare := testenv.RequireProgram(t, "unshare")
		if output, err := exec.CommandContext(t.Context(), unshare, "--map-root-user", "true").CombinedOutput(); err != nil {
			t.Skipf("this machine permits no user namespace: %v: %s", err, output)
		}
		child := exec.CommandContext(t.Context(), unshare, "--map-root-user", "--net", "sh", "-ec",
			`ip link add near type veth peer name far; ip address add 192.0.2.1/24 dev near; ip link set near up; ip link set far up
			ip ntable change name arp_cache dev near retrans 60000; exec "$@"`, "sh", os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1", "GORACE=atexit_sleep_ms=0")
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("the test failed in its namespaces: %v\n%s", err, output)
		}
		return
	}
	address := netip.MustParseAddr("192.0.2.1")
	socket, err := openRawSocket(address)
	failOnError(t, err)
	defer socket.Close()
	r := &resetter{address: address, connections: map[tuple]struct{}{}}
	for index := range lostClientCount * ticklesPerClient {
		r.connections[newTuple([4]byte{192, 0, 2, byte(2 + index%lostClientCount)}, uint16(1024+index), 80)] = struct{}{}
	}
	r.startRound()
	r.sendTickles(socket, header.TCPFlagAck)
	other := [4]byte{192, 0, 2, 254}
	tickle := packet.NewTickle(address.As4(), other, 80, 1024).Encode()
	if err := unix.Sendto(int(socket.Fd()), tickle[:], unix.MSG_DONTWAIT, &unix.SockaddrInet4{Addr: other}); !errors.Is(err, unix.ENOBUFS) && !errors.Is(err, unix.EAGAIN) {
		t.Errorf("another client's tickle returned %v, expected a full buffer; if the bug is fixed, update the known issues", err)
	}
}
