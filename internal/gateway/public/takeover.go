package public

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/protocol/packet"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// tickleInterval exceeds Linux's tcp_invalid_ratelimit of 500 ms. After fastRoundCount rounds,
	// only clients whose network is down remain.
	tickleInterval     = 600 * time.Millisecond
	slowTickleInterval = 5 * time.Second
	fastRoundCount     = 10
	// A round pauses for a millisecond after each tickleBatchSize packets, so that no queue overflows.
	tickleBatchSize     = 128
	rawSocketBufferSize = 4 << 20
	// rawSendBufferSize is a limit, not an allocation. A packet that waits for an ARP reply counts against it, so it exceeds
	// the queues of a full neighbor table: 1,024 times 208 KiB by default. Lost neighbors would otherwise block all other packets.
	rawSendBufferSize = 512 << 20
)

// enlargeReceiveBuffer exceeds net.core.rmem_max, unless the process is in a user namespace.
func enlargeReceiveBuffer(descriptor int) {
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, rawSocketBufferSize)
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, rawSocketBufferSize)
}

// openRawSocket returns a socket that sends whole IPv4 packets and receives a copy of each TCP segment for address.
func openRawSocket(address netip.Addr) (*os.File, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.IPPROTO_TCP)
	if err != nil {
		return nil, fmt.Errorf("open a raw socket, which needs CAP_NET_RAW: %w", err)
	}
	enlargeReceiveBuffer(descriptor)
	// In a user namespace, only the first succeeds, up to net.core.wmem_max.
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, rawSendBufferSize)
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, rawSendBufferSize)
	if err := errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_IP, unix.IP_HDRINCL, 1),
		// The route lookup must accept a source address that another gateway holds.
		unix.SetsockoptInt(descriptor, unix.SOL_IP, unix.IP_TRANSPARENT, 1),
		unix.Bind(descriptor, &unix.SockaddrInet4{Addr: address.As4()}),
	); err != nil {
		unix.Close(descriptor)
		return nil, fmt.Errorf("configure a raw socket for %s: %w", address, err)
	}
	return os.NewFile(uintptr(descriptor), "raw:"+address.String()), nil
}

// openCaptureSocket returns a socket that receives a copy of each TCP segment for address. It precedes the
// machine's firewall, whose connection tracking has never seen a dead gateway's connections.
func openCaptureSocket(address netip.Addr) (*os.File, error) {
	const protocolOffset, destinationOffset = 9, 16
	descriptor, err := openPacketSocket(unix.ETH_P_IP, []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: destinationOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: binary.BigEndian.Uint32(address.AsSlice()), Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: protocolOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.IPPROTO_TCP, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: acceptPacket},
		{Code: unix.BPF_RET | unix.BPF_K, K: dropPacket},
	})
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), "packet:"+address.String()), nil
}

// resetter ends the connections of a dead gateway. A tickle makes the client state the sequence
// number that a RST needs. The kernel that holds the address sends that RST, unless it still has
// the dead process's socket or its firewall drops the answer; so the resetter sends one too.
type resetter struct {
	address     netip.Addr
	verdictTime time.Time
	// hasSuccessor leaves the RSTs to the kernel while a live gateway has the address.
	// That gateway may have accepted a listed tuple again, with a SYN that the resetter has not seen.
	hasSuccessor atomic.Bool
	hasEnded     atomic.Bool
	// confirmationSequence is the acknowledgment number of each SYN-ACK tickle, and so the sequence number of a RST for it.
	confirmationSequence uint32

	mutex       sync.Mutex
	connections map[tuple]struct{}
	// unanswered holds the connections whose client has sent nothing in the current round.
	unanswered map[tuple]struct{}
}

// run returns when every client has confirmed that it has no connection, or when ctx ends.
func (r *resetter) run(ctx context.Context, clientTimeout time.Duration) {
	defer r.hasEnded.Store(true)
	for hasLogged := false; r.startRound(); hasLogged = true {
		err := r.runRounds(ctx, clientTimeout)
		if err != nil && !hasLogged {
			slog.Error("public connections not reset yet", "address", r.address, "error", err)
		}
		if err == nil || !wait.Sleep(ctx, tickleInterval) {
			return
		}
	}
}

// runRounds fails if it cannot open its sockets. From clientTimeout after the verdict on, its rounds are as far apart as the
// keepalives of a live gateway.
func (r *resetter) runRounds(ctx context.Context, clientTimeout time.Duration) error {
	socket, err := openRawSocket(r.address)
	if err != nil {
		return err
	}
	defer socket.Close()
	if err := replaceFilter(socket, getCaptureFilter(true)); err != nil {
		return err
	}
	capture, err := openCaptureSocket(r.address)
	if err != nil {
		return err
	}
	r.confirmationSequence = rand.Uint32()
	var reader sync.WaitGroup
	defer reader.Wait()
	defer capture.Close()
	reader.Go(func() {
		for buffer := make([]byte, 1<<16); ; {
			size, err := capture.Read(buffer)
			if errors.Is(err, os.ErrClosed) {
				return
			}
			if reset, ok := r.handleSegment(buffer[:size]); ok {
				sendSegment(socket, reset)
			}
		}
	})
	for round, interval := 0, tickleInterval; ; round++ {
		if !r.startRound() {
			return nil
		}
		r.sendTickles(socket, header.TCPFlagAck)
		// A client's stateful firewall or NAT drops an ACK outside its window. It passes a SYN-ACK,
		// which the client answers with a challenge ACK (RFC 5961, section 4.2).
		r.sendTickles(socket, header.TCPFlagSyn|header.TCPFlagAck)
		if round == fastRoundCount {
			interval = slowTickleInterval
		}
		if time.Since(r.verdictTime) > clientTimeout {
			interval = max(interval, clientTimeout/keepaliveProbeCount)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(interval):
		}
	}
}

// startRound reports whether any connection remains.
func (r *resetter) startRound() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unanswered = maps.Clone(r.connections)
	return len(r.connections) > 0
}

// sendTickles sends a segment with flags to each client that has not answered in this round.
func (r *resetter) sendTickles(socket *os.File, flags header.TCPFlags) {
	r.mutex.Lock()
	unanswered := slices.Collect(maps.Keys(r.unanswered))
	r.mutex.Unlock()
	for batch := range slices.Chunk(unanswered, tickleBatchSize) {
		for _, t := range batch {
			clientAddress, clientPort, publicPort := t.getParts()
			tickle := packet.NewTickle(r.address.As4(), clientAddress, publicPort, clientPort)
			tickle.Flags = flags
			if flags.Contains(header.TCPFlagSyn) {
				tickle.Acknowledgment = r.confirmationSequence
			}
			sendSegment(socket, tickle)
		}
		time.Sleep(time.Millisecond)
	}
}

// handleSegment returns the RST for a client's segment on a listed connection. A SYN, or a RST for a
// SYN-ACK tickle, shows that the client no longer has that connection. Another RST shows nothing: a NAT
// or a firewall sends one for a tickle ACK outside its window.
func (r *resetter) handleSegment(data []byte) (reset packet.EmptySegment, ok bool) {
	var received packet.Packet
	if packet.Parse(data, &received) != nil || received.TCP == nil || received.Destination != r.address.As4() {
		return reset, false
	}
	segment := received.TCP
	if segment.Flags().Contains(header.TCPFlagRst) && segment.SequenceNumber() != r.confirmationSequence {
		return reset, false
	}
	t := newTuple(received.Source, segment.SourcePort(), segment.DestinationPort())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if segment.Flags().Intersects(header.TCPFlagRst | header.TCPFlagSyn) {
		delete(r.connections, t)
	}
	delete(r.unanswered, t)
	_, isListed := r.connections[t]
	return packet.EmptySegment{
		Source: received.Destination, Destination: received.Source, SourcePort: segment.DestinationPort(), DestinationPort: segment.SourcePort(),
		Sequence: segment.AckNumber(), Flags: header.TCPFlagRst,
	}, isListed && !r.hasSuccessor.Load() && segment.Flags().Contains(header.TCPFlagAck)
}

func sendSegment(socket *os.File, segment packet.EmptySegment) {
	data := segment.Encode()
	sendPacket(socket, data[:], segment.Destination)
}

// sendPacket ignores errors: the next round of tickles, or the client's next SYN, repeats the exchange.
func sendPacket(socket *os.File, data []byte, destination packet.Address) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(handle uintptr) {
			_ = unix.Sendto(int(handle), data, 0, &unix.SockaddrInet4{Addr: destination})
		})
	}
}
