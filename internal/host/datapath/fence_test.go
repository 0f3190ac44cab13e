package datapath

import (
	"net/netip"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/packet"
)

// adoptedAddress belongs to no gateway that the mesh knows.
var adoptedAddress = netip.MustParseAddr("198.19.240.9")

func (path testPath) claimConnection(claimant model.IncarnationID, address netip.Addr) model.ClaimOutcome {
	claim := model.SessionClaim{Connection: conntrack.Key{Gateway: address.As4(), GatewayPort: 22, GuestPort: 22}, Session: 1, Term: 2}
	results, _ := path.plane.ApplyClaims(claimant, testVM.ID, 1, []model.SessionClaim{claim})
	return results[0].Outcome
}

func (path testPath) sendSegmentAndICMPError(address netip.Addr) {
	message := packet.EmptySegment{Source: address.As4(), Destination: testVM.Address.As4(), SourcePort: 22, DestinationPort: 22, Flags: header.TCPFlagAck}.EncodeUnreachable()
	path.attached.SendPackets([][]byte{newSegment(testVM.Address, address, 1), message[:]})
}

func TestGuestReachesTheHolderAtAnAdoptedAddress(t *testing.T) {
	path, recorder := newRecordedPath(t)
	path.plane.IsDeadAddress = func([4]byte) bool { return false }
	path.claimConnection(path.gateway.Incarnation, adoptedAddress)
	path.sendSegmentAndICMPError(adoptedAddress)
	isAnswered := (&outboundBatch{attached: path.attached}).IsIngressAddress(adoptedAddress.As4())
	if len(recorder.packets) != 2 || !isAnswered {
		t.Fatalf("the holder received %d packets, and ARP is answered: %t; expected 2 and true", len(recorder.packets), isAnswered)
	}
}

func TestFencedConnectionIsNotRoutedByAddress(t *testing.T) {
	path, recorder := newRecordedPath(t)
	path.claimConnection(path.gateway.Incarnation+2, ingressAddress)
	path.sendSegmentAndICMPError(ingressAddress)
	if count := len(recorder.packets); count != 0 {
		t.Fatalf("the address's gateway received %d packets of a connection that another holds", count)
	}
}

// A grant at that time could be missing from the handoff.
func TestDisconnectedVMGrantsNoClaim(t *testing.T) {
	path, _ := newRecordedPath(t)
	path.attached.Disconnect()
	if outcome := path.claimConnection(path.gateway.Incarnation, adoptedAddress); outcome != model.ClaimNotRunning {
		t.Fatalf("the outcome is %d, expected %d", outcome, model.ClaimNotRunning)
	}
}

func BenchmarkAdoptedPacketAndReply(b *testing.B) {
	var port *MemoryPort
	replies := [][]byte{newSegment(testVM.Address, adoptedAddress, 1)}
	port = NewMemoryPort(func([][]byte) { port.Send(replies) })
	path := newTestPath(b, port, nil)
	path.gateway.Registration.AdoptsSessions = true
	path.claimConnection(path.gateway.Incarnation, adoptedAddress)
	datagram := path.encodeDatagram(newSegment(adoptedAddress, testVM.Address, 1))
	for b.Loop() {
		path.receiveDatagram(datagram)
	}
}
