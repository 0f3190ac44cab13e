package tcp_test

import (
	"bytes"
	"errors"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/gateway/tcp"
	"github.com/ovgate/ovgate/internal/protocol/packet"
	"github.com/ovgate/ovgate/test/testenv"
)

func (d *driver) controlListener(control func(descriptor int) error) {
	d.t.Helper()
	raw, err := d.peer.listener.(*net.TCPListener).SyscallConn()
	if err != nil {
		d.t.Fatal(err)
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = control(int(descriptor)) })
	if err := errors.Join(controlErr, err); err != nil {
		d.t.Fatal(err)
	}
}

// getGuestTimeout returns the guest's retransmission timeout.
func (g *pacedGuest) getGuestTimeout() time.Duration {
	raw, err := g.socket.SyscallConn()
	if err != nil {
		g.t.Fatal(err)
	}
	var info *unix.TCPInfo
	controlErr := raw.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if err := errors.Join(controlErr, err); err != nil {
		g.t.Fatal(err)
	}
	return time.Duration(info.Rto) * time.Microsecond
}

// startFirewall makes a Linux peer drop the packets that its connection tracking finds invalid.
func (d *driver) startFirewall() {
	const rules = "table inet filter { chain input { type filter hook input priority 0; ct state invalid drop; }; }"
	command := exec.Command("nsenter", "--net=/proc/self/fd/3", testenv.RequireProgram(d.t, "nft"), rules)
	d.controlListener(func(descriptor int) error {
		namespace, err := unix.IoctlRetInt(descriptor, unix.SIOCGSKNS)
		if err != nil {
			return err
		}
		command.ExtraFiles = []*os.File{os.NewFile(uintptr(namespace), "namespace")}
		return errors.Join(command.Run(), command.ExtraFiles[0].Close())
	})
}

// Between the SYN-ACK and its ACK, a late RST and a duplicate of the SYN arrive. The
// listener drops that SYN, as with a full accept queue, so the firewall waits for another SYN-ACK.
func TestHandshakeThatAFirewallHasForgottenIsRepeated(t *testing.T) {
	t.Parallel()
	d := startDriver(t, newLinuxPeerFactory("tcp_syncookies=2"), guestEndpoint.Port())
	d.startFirewall()
	var syn []byte
	d.filter = func(direction int, data []byte) bool {
		if direction == toGuest {
			syn = data
		}
		return true
	}
	d.runUntil(func() bool { return d.isConnected })
	segment := header.TCP(header.IPv4(syn).Payload())
	reset := packet.EmptySegment{
		Source: gatewayAddress.As4(), Destination: guestEndpoint.Addr().As4(), SourcePort: segment.SourcePort(), DestinationPort: guestEndpoint.Port(),
		Flags: header.TCPFlagRst, Sequence: segment.SequenceNumber() + 1,
	}.Encode()
	d.controlListener(func(descriptor int) error {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
		err := unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
		d.peer.deliver(reset[:])
		d.peer.deliver(syn)
		return errors.Join(err, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	})
	d.requireGreetingAndEcho("")
}

// Netfilter passes a data packet whose ACK is a window old without tracking it. It then tracks none of
// the guest's data, which acknowledges that packet, and drops every ACK for that data.
func TestFirewallThatHasMissedADataPacketIsResynchronized(t *testing.T) {
	t.Parallel()
	const startupSize, flightSize, ackDistance = 70_000, 5000, 67_000
	const maxGuestTimeout = 300 * time.Millisecond
	for name, isMiddleOfWrite := range map[string]bool{"middle of a write": true, "start of a write": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startDriver(t, newLinuxPeerFactory(), guestEndpoint.Port())
			d.startFirewall()
			d.useCongestionControl("cubic")
			g := &pacedGuest{driver: d, socket: d.acceptSocket(), grantedSize: tcp.InitialWindow}
			// The repair takes two timeouts of the guest, so they must not include the driver's waits for a CPU.
			for g.writtenSize == 0 || g.getGuestTimeout() > maxGuestTimeout {
				if g.now > testTimeout {
					t.Fatalf("the guest's timeout is %s after %s, expected at most %s", g.getGuestTimeout(), testTimeout, maxGuestTimeout)
				}
				g.writeBytes(startupSize)
				g.receiveUpTo(g.writtenSize)
				if !isMiddleOfWrite {
					g.conn.Write([]byte("a"))
				}
				g.runFor(100 * time.Millisecond)
			}

			var overtaken []byte
			g.filter = func(direction int, data []byte) bool {
				if direction == toGuest && bytes.HasSuffix(data, []byte("late")) {
					overtaken = data
				}
				return direction != toGuest
			}
			// Without ACKs, a guest that times out on a busy machine sends no new data, so these steps wait for none.
			g.writeBytes(flightSize)
			g.runFor(5 * time.Millisecond)
			g.conn.Write([]byte("late"))
			g.runUntil(func() bool { return overtaken != nil })
			var parsed packet.Packet
			if err := packet.Parse(overtaken, &parsed); err != nil {
				t.Fatal(err)
			}
			parsed.TCP.SetAckNumber(parsed.TCP.AckNumber() - ackDistance)
			parsed.WriteSegment(overtaken, 0)
			g.peer.deliver(overtaken)
			g.writeBytes(100)
			g.runFor(5 * time.Millisecond)

			g.filter = nil
			g.conn.GrantWindow(tcp.InitialWindow)
			g.writeBytes(tcp.InitialWindow)
			start := g.idleTime
			g.runUntil(func() bool { return g.getReceivedSize() >= g.writtenSize || g.idleTime-start > stallLimit })
			if stall := g.idleTime - start; stall > stallLimit {
				t.Errorf("%d of %d bytes have arrived after %s", g.getReceivedSize(), g.writtenSize, stall)
			}
		})
	}
}
