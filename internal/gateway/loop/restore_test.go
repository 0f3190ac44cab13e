package loop

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/gateway/tcp"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// sendTimestampedSegment sends a segment of the VM's host that acknowledges only the SYN.
func (guest migratingGuest) sendTimestampedSegment(flags header.TCPFlags, sequence, timestamp uint32, payload string) {
	datagram := encodeGuestDatagram(guest.leg.connection.GatewayPort, flags, sequence, guest.peer.firstSequence)
	datagram = append(binary.BigEndian.AppendUint64(append(datagram, 1, 1, 8, 10), uint64(timestamp)<<32), payload...)
	ip := header.IPv4(datagram[tunnel.HeaderSize:])
	ip.SetTotalLength(uint16(len(ip)))
	ip.SetChecksum(0)
	ip.SetChecksum(^ip.CalculateChecksum())
	segment := header.TCP(ip.Payload())
	segment.SetDataOffset(uint8(len(segment) - len(payload)))
	segment.SetChecksum(0)
	segment.SetChecksum(^checksum.Checksum(segment, header.PseudoHeaderChecksum(header.TCPProtocolNumber, ip.SourceAddress(), ip.DestinationAddress(), uint16(len(segment)))))
	guest.sendDatagram(guest.leg.route.location.Host, guest.leg.route.location.Epoch, datagram)
}

func TestPauseOnOneHostEndsOnlyASessionThatHasLostOutput(t *testing.T) {
	const output = "output"
	for _, sentSize := range []int{0, len(output)} {
		t.Run(fmt.Sprint("sentSize=", sentSize), func(t *testing.T) {
			guest := migratingGuest{fuzzLoop: newFuzzLoop(t)}
			guest.relay, _ = guest.startSession(t)
			guest.leg = guest.relay.guest
			guest.flushTunnel()
			guest.receiveDatagrams(func(_ netip.AddrPort, datagram []byte) {
				if _, isProbe := tunnel.ParseProbe(datagram); !isProbe {
					guest.peer.receiveSegment(header.IPv4(datagram[tunnel.HeaderSize:]).Payload())
				}
			})
			guest.sendTimestampedSegment(header.TCPFlagSyn|header.TCPFlagAck, 0, 1, "")
			guest.leg.conn.Transmit(tcp.Allowance{DataSize: 100})
			guest.sendTimestampedSegment(header.TCPFlagAck|header.TCPFlagPsh, 1, 2, output)
			host := guest.leg.route.location.Host
			guest.moveRoute(guest.leg.route, model.Location{VM: fuzzHeader.VM, Epoch: 2, State: model.StatePaused, Host: host, Source: host.Name})
			guest.announceRun(host, 2, 0)
			guest.sendTimestampedSegment(header.TCPFlagAck, 1+uint32(sentSize), 3, "")
			if isExpected := sentSize == len(output); guest.leg.isRelaying() != isExpected {
				t.Errorf("isRelaying is %t, expected %t", guest.leg.isRelaying(), isExpected)
			}
		})
	}
}
