package public

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/internal/protocol/packet"
)

// The SYN gate keeps a client from completing a handshake before a backup can reset it. A listener's
// filter drops each SYN, and a raw socket receives a copy. Once a backup has confirmed the 4-tuple,
// the gateway sends the SYN to itself with releaseMarker, which the filter accepts. A frozen or lost
// gateway therefore completes no handshake that is on no list (journal/syn-gate.md).

const (
	// releaseMarker is the urgent pointer of a released SYN, which TCP ignores without the URG flag.
	// A client that sets it only loses its own protection until its connection is accepted.
	releaseMarker = 0x6f76
	// maxSYNBatchSize is the number of SYNs that share one update to the backups, at most.
	maxSYNBatchSize = 64
	// synBurstSize SYNs may exceed the gateway's admission rate.
	synBurstSize = 8
	// maxBacklogSYNCount SYNs without an empty socket in between mean that they arrive faster than they are read.
	maxBacklogSYNCount = 1 << 14
	// floodBypassDuration is how long a SYN flood leaves all SYNs to the kernel and its SYN cookies.
	floodBypassDuration = 2 * handshakeGenerationDuration

	dropPacket, acceptPacket = 0, math.MaxUint32
)

// newSYNFilter returns a filter that yields synResult for an unreleased SYN, and otherResult for
// any other segment. loadTCPOffset puts the offset of the TCP header into register X.
func newSYNFilter(loadTCPOffset unix.SockFilter, synResult, otherResult uint32) []unix.SockFilter {
	return []unix.SockFilter{
		loadTCPOffset,
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_IND, K: header.TCPFlagsOffset},
		{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: uint32(header.TCPFlagSyn | header.TCPFlagAck | header.TCPFlagRst)},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(header.TCPFlagSyn), Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_IND, K: header.TCPUrgentPtrOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: releaseMarker, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: synResult},
		{Code: unix.BPF_RET | unix.BPF_K, K: otherResult},
	}
}

// getListenerFilter returns the filter of a TCP socket, which sees a segment without its IP header.
func getListenerFilter(isBypassed bool) []unix.SockFilter {
	if isBypassed {
		return []unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K, K: acceptPacket}}
	}
	return newSYNFilter(unix.SockFilter{Code: unix.BPF_LDX | unix.BPF_IMM}, dropPacket, acceptPacket)
}

// getCaptureFilter returns the filter of the raw socket, which passes what getListenerFilter drops.
func getCaptureFilter(isBypassed bool) []unix.SockFilter {
	if isBypassed {
		return []unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K, K: dropPacket}}
	}
	return newSYNFilter(unix.SockFilter{Code: unix.BPF_LDX | unix.BPF_B | unix.BPF_MSH}, acceptPacket, dropPacket)
}

func attachFilter(descriptor int, filter []unix.SockFilter) error {
	return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
}

func replaceFilter(socket *os.File, filter []unix.SockFilter) error {
	raw, err := socket.SyscallConn()
	if err == nil {
		controlErr := raw.Control(func(handle uintptr) { err = attachFilter(int(handle), filter) })
		err = errors.Join(controlErr, err)
	}
	if err != nil {
		return fmt.Errorf("attach a filter to %s: %w", socket.Name(), err)
	}
	return nil
}

// heldSYN is a SYN that waits for a backup. data is the packet to release.
type heldSYN struct {
	tuple    tuple
	sequence uint32
	data     []byte
}

// parseSYN returns a copy of a SYN with releaseMarker and without a payload, which a listener ignores.
func parseSYN(data []byte) (syn heldSYN, ok bool) {
	var received packet.Packet
	if packet.Parse(data, &received) != nil || received.TCP == nil || received.TCP.Flags()&(header.TCPFlagSyn|header.TCPFlagAck) != header.TCPFlagSyn {
		return syn, false
	}
	received.TCP.SetUrgentPointer(releaseMarker)
	syn = heldSYN{newTuple(received.Source, received.TCP.SourcePort(), received.TCP.DestinationPort()), received.TCP.SequenceNumber(), make([]byte, received.GetHeaderSize())}
	received.WriteSegment(syn.data, 0)
	return syn, true
}

// captureSYNs runs until server.synSocket is closed.
func (server *Server) captureSYNs() {
	raw, err := server.synSocket.SyscallConn()
	buffer, batch, backlogCount := make([]byte, 1<<16), []heldSYN(nil), 0
	limiter := rate.NewLimiter(rate.Inf, synBurstSize)
	for err == nil {
		err = raw.Read(func(handle uintptr) (isBatchFull bool) {
			batch, isBatchFull = batch[:0], true
			for range maxSYNBatchSize {
				size, readErr := unix.Read(int(handle), buffer)
				if errors.Is(readErr, unix.EAGAIN) {
					backlogCount, isBatchFull = 0, false
					break
				}
				backlogCount++
				if syn, ok := parseSYN(buffer[:max(0, size)]); ok {
					batch = append(batch, syn)
				}
			}
			if !server.replicator.holdSYNs(server.refuseExcessSYNs(server.selectServedSYNs(batch), limiter)) || backlogCount > maxBacklogSYNCount {
				server.isFlooded.Store(true)
				server.RequestReview()
			}
			return isBatchFull
		})
	}
}

// selectServedSYNs removes the SYNs for other ports, which the kernel has answered.
func (server *Server) selectServedSYNs(syns []heldSYN) []heldSYN {
	now := server.config.GetTime()
	return slices.DeleteFunc(syns, func(syn heldSYN) bool {
		_, _, port := syn.tuple.getParts()
		return !server.listeners.isGated(port, now)
	})
}

// refuseExcessSYNs removes the SYNs beyond their tenant's admission rate. It answers them like a
// closed port, which makes a client try the next address of its DNS answer.
func (server *Server) refuseExcessSYNs(syns []heldSYN, limiter *rate.Limiter) []heldSYN {
	return slices.DeleteFunc(syns, func(syn heldSYN) bool {
		clientAddress, clientPort, publicPort := syn.tuple.getParts()
		// The tenant of a connection to the shared port is limited once its ClientHello has arrived.
		if server.isRoutedByName(publicPort) || admission.AllowAtRate(limiter, server.config.Gateway.GetAdmissionRate(server.getPortTenant(publicPort))) {
			return false
		}
		sendSegment(server.synSocket, packet.EmptySegment{
			Source: server.address.As4(), Destination: clientAddress, SourcePort: publicPort, DestinationPort: clientPort,
			Acknowledgment: syn.sequence + 1, Flags: header.TCPFlagRst | header.TCPFlagAck,
		})
		server.config.Gateway.CountRefusal(string(admission.ReasonOverloaded))
		return true
	})
}

// getPortTenant returns the tenant of the service on a public port, or "".
func (server *Server) getPortTenant(port uint16) string {
	if service := server.findService(port); service != nil {
		return service.pool.Load().record.Tenant
	}
	return ""
}

func (server *Server) releaseSYN(syn heldSYN) {
	server.cookies.recordSYN(syn.tuple, syn.sequence, server.config.GetTime())
	sendPacket(server.synSocket, syn.data, server.address.As4())
}

// reviewBypass starts or ends the bypass of the gate.
func (server *Server) reviewBypass(now time.Duration) {
	wasBypassed := server.isBypassed
	if server.isFlooded.Swap(false) && !wasBypassed {
		slog.Warn("SYN flood: public connections are replicated after their handshake", "address", server.address, "duration", floodBypassDuration)
		server.config.Gateway.CountSYNFlood()
		server.bypassEnd = now + floodBypassDuration
	}
	isBypassed := now < server.bypassEnd
	if isBypassed == wasBypassed {
		return
	}
	server.isBypassed = isBypassed
	// The raw socket captures before the first listener drops, and until the last one accepts.
	err := errors.Join(replaceFilter(server.synSocket, getCaptureFilter(false)), server.listeners.replaceFilters(getListenerFilter(isBypassed)))
	if err == nil {
		err = replaceFilter(server.synSocket, getCaptureFilter(isBypassed))
	}
	if err != nil {
		slog.Error("SYN filters not changed", "error", err)
	}
}
