package datapath

import (
	"testing"
	"testing/synctest"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/protocol/packet"
)

// isLateSegmentCopied reports whether the agent copies the guest's segment at offset, five minutes after a handshake without timestamps.
// Unless hasSeenSYN, the connection has opened on another host.
func isLateSegmentCopied(t *testing.T, hasSeenSYN bool, offset uint32) (isCopied bool) {
	const gatewayStart, guestStart = 1000, 5000
	encode := func(isFromGuest bool, flags header.TCPFlags, sequence, ack uint32) []byte {
		segment := packet.EmptySegment{
			Source: ingressAddress.As4(), Destination: testVM.Address.As4(), SourcePort: 22, DestinationPort: 22, Sequence: sequence, Acknowledgment: ack, Flags: flags,
		}
		if isFromGuest {
			segment.Source, segment.Destination = segment.Destination, segment.Source
		}
		data := segment.Encode()
		return data[:]
	}
	synctest.Test(t, func(t *testing.T) {
		path, _ := newRecordedPath(t)
		if hasSeenSYN {
			path.receiveDatagram(path.encodeDatagram(encode(false, header.TCPFlagSyn, gatewayStart-1, 0)))
			path.attached.SendPackets([][]byte{encode(true, header.TCPFlagSyn|header.TCPFlagAck, guestStart-1, gatewayStart)})
		}
		for range 5 * time.Minute / conntrack.SweepInterval {
			path.receiveDatagram(path.encodeDatagram(encode(false, header.TCPFlagAck, gatewayStart, guestStart)))
			path.attached.SendPackets([][]byte{encode(true, header.TCPFlagAck, guestStart, gatewayStart)})
			time.Sleep(conntrack.SweepInterval)
			path.plane.SweepConnections(t.Context())
		}
		data := header.IPv4(append(encode(true, header.TCPFlagAck|header.TCPFlagPsh, guestStart+offset, gatewayStart), "data"...))
		data.SetTotalLength(uint16(len(data)))
		path.attached.SendPackets([][]byte{data})
		path.attached.mutex.Lock()
		defer path.attached.mutex.Unlock()
		isCopied = !path.attached.retransmitter.cache.IsEmpty()
	})
	return isCopied
}

// A guest with a SYN cookie has no RTT sample until then, and would retransmit after 3 s.
func TestFirstSegmentWithoutTimestampsIsCopiedAtAnyAge(t *testing.T) {
	if isFirstCopied, isSecondCopied := isLateSegmentCopied(t, true, 0), isLateSegmentCopied(t, true, 4); !isFirstCopied || isSecondCopied {
		t.Errorf("the first segment has a copy: %t, and the second: %t; expected only the first", isFirstCopied, isSecondCopied)
	}
}

func TestKnownBugLateFirstSegmentHasNoCopyAfterAMigration(t *testing.T) {
	if isLateSegmentCopied(t, false, 0) {
		t.Error("the segment has a copy; if the bug is fixed, update the known issues")
	}
}
