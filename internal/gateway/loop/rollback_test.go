package loop

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/gateway/tcp"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// chainPeer accepts the guest's packets from every host.
type chainPeer struct{ *fuzzPeer }

func (chainPeer) IsChainEndpoint(model.VMID, netip.AddrPort) bool { return true }

// migratingGuest has one open session to a VM that runs on source at epoch 1.
type migratingGuest struct {
	fuzzLoop
	relay               *relay
	leg                 *guestLeg
	source, destination model.Host
}

func startMigratingGuest(t *testing.T, synOptions ...byte) migratingGuest {
	guest := migratingGuest{fuzzLoop: newFuzzLoop(t), destination: model.Host{Name: "destination", Endpoint: netip.MustParseAddrPort("127.0.0.1:9")}}
	guest.config.Gateway = chainPeer{guest.peer}
	guest.relay, _ = guest.startSession(t)
	guest.peer.synOptions = synOptions
	guest.answerPackets()
	guest.leg = guest.relay.guest
	guest.leg.route.location.Host.Name = "source"
	guest.source = guest.leg.route.location.Host
	return guest
}

func (guest migratingGuest) announceRun(host model.Host, epoch, withdrawnEpoch model.Epoch) {
	guest.moveRoute(guest.leg.route, model.Location{VM: fuzzHeader.VM, Epoch: epoch, State: model.StateRunning, Host: host, WithdrawnEpoch: withdrawnEpoch})
}

// sendSegment sends the guest's next sequence number, and reports whether TCP has got the segment.
func (guest migratingGuest) sendSegment(host model.Host, epoch model.Epoch, flags header.TCPFlags) (isAccepted bool) {
	return guest.sendDatagram(host, epoch, encodeGuestDatagram(guest.leg.connection.GatewayPort, flags, 1, guest.peer.firstSequence))
}

func (guest migratingGuest) sendDatagram(host model.Host, epoch model.Epoch, datagram []byte) (isAccepted bool) {
	outer := fuzzHeader
	outer.Epoch = epoch
	outer.Encode(datagram[:tunnel.HeaderSize])
	guest.counters.packetsFromGuests = 0
	guest.handleDatagram(host.Endpoint, datagram)
	return guest.counters.packetsFromGuests == 1
}

func TestRollbackEndsOnlyASessionThatHasAdvanced(t *testing.T) {
	const reservedEpoch, progress = 1001, header.TCPFlagAck | header.TCPFlagFin
	for name, test := range map[string]struct {
		destinationFlags            header.TCPFlags
		missesDestination           bool
		returnEpoch, withdrawnEpoch model.Epoch
		isExpectedOpen              bool
	}{
		"rollback":                        {progress, false, reservedEpoch + 1, reservedEpoch, false},
		"rollback after a lost location":  {progress, true, reservedEpoch + 1, reservedEpoch, false},
		"rollback with a requested grant": {progress, false, reservedEpoch + 5, reservedEpoch, false},
		"rollback of an idle session":     {header.TCPFlagAck, false, reservedEpoch + 1, reservedEpoch, true},
		"migration back":                  {progress, false, 2 * reservedEpoch, 0, true},
		"migration back and cancellation": {progress, false, 3*reservedEpoch + 1, 3 * reservedEpoch, true},
	} {
		t.Run(name, func(t *testing.T) {
			guest := startMigratingGuest(t)
			if !test.missesDestination {
				guest.announceRun(guest.destination, reservedEpoch, 0)
			}
			if !guest.sendSegment(guest.source, 1, header.TCPFlagAck) || !guest.sendSegment(guest.destination, reservedEpoch, test.destinationFlags) {
				t.Fatal("a segment of the migration was dropped")
			}
			// The source's segments overtake its location.
			for _, epoch := range []model.Epoch{1, test.returnEpoch} {
				if isAccepted := guest.sendSegment(guest.source, epoch, header.TCPFlagAck); isAccepted != (test.destinationFlags != progress) {
					t.Errorf("the source's segment at epoch %d: isAccepted is %t after the destination's flags %q", epoch, isAccepted, test.destinationFlags)
				}
			}
			guest.announceRun(guest.source, test.returnEpoch, test.withdrawnEpoch)
			if isOpen := guest.relay.machine.State() == session.Open; isOpen != test.isExpectedOpen {
				t.Fatalf("isOpen is %t, expected %t", isOpen, test.isExpectedOpen)
			}
			if test.isExpectedOpen && !guest.sendSegment(guest.source, test.returnEpoch, header.TCPFlagAck) {
				t.Error("the segment of the VM's host was dropped")
			}
		})
	}
}

func TestLateSegmentOfAHandoffIsAccepted(t *testing.T) {
	guest := startMigratingGuest(t)
	guest.announceRun(guest.destination, 2, 0)
	if !guest.sendSegment(guest.destination, 2, header.TCPFlagAck|header.TCPFlagFin) || !guest.sendSegment(guest.source, 1, header.TCPFlagAck) {
		t.Error("a segment was dropped")
	}
}

// The guest has no timestamps.
func TestPlacementEndsOnlyASessionThatIsAheadOfItsHost(t *testing.T) {
	const progress = header.TCPFlagAck | header.TCPFlagFin
	for name, test := range map[string]struct {
		destinationEpoch                                                       model.Epoch
		destinationFlags                                                       header.TCPFlags
		missesDestination, hasLeft, hasReturned, isOnThirdHost, isExpectedOpen bool
	}{
		"rollback":                          {destinationEpoch: 1001, destinationFlags: progress},
		"rollback after a lost location":    {destinationEpoch: 1001, destinationFlags: progress, missesDestination: true},
		"rollback of two migrations":        {destinationEpoch: 1001, destinationFlags: progress, hasLeft: true},
		"after two migrations and a return": {destinationEpoch: 1001, destinationFlags: progress, hasLeft: true, hasReturned: true, isExpectedOpen: true},
		"after two handoffs":                {destinationEpoch: 2, destinationFlags: progress, hasLeft: true, isExpectedOpen: true},
		"rollback of an idle session":       {destinationEpoch: 1001, destinationFlags: header.TCPFlagAck, isExpectedOpen: true},
		"after a migration back":            {destinationEpoch: 1001, destinationFlags: progress, hasReturned: true, isExpectedOpen: true},
		"on a third host":                   {destinationEpoch: 1001, destinationFlags: progress, isOnThirdHost: true, isExpectedOpen: true},
		"after a handoff":                   {destinationEpoch: 2, destinationFlags: progress, isExpectedOpen: true},
	} {
		t.Run(name, func(t *testing.T) {
			guest := startMigratingGuest(t)
			if !test.missesDestination {
				guest.announceRun(guest.destination, test.destinationEpoch, 0)
			}
			guest.sendSegment(guest.destination, test.destinationEpoch, test.destinationFlags)
			third := model.Host{Name: "third", Endpoint: netip.MustParseAddrPort("127.0.0.1:13")}
			if test.hasLeft {
				guest.announceRun(third, test.destinationEpoch+1, 0)
				guest.sendSegment(third, test.destinationEpoch+1, test.destinationFlags)
			}
			if test.hasReturned {
				guest.announceRun(guest.source, 2002, 0)
			}
			host := guest.source
			if test.isOnThirdHost {
				host = third
			}
			guest.moveRoute(guest.leg.route, model.Location{VM: fuzzHeader.VM, Generation: 1, Epoch: 2, State: model.StateRunning, Host: host})
			if isOpen := guest.relay.machine.State() == session.Open; isOpen != test.isExpectedOpen {
				t.Fatalf("isOpen is %t, expected %t", isOpen, test.isExpectedOpen)
			}
			if test.isExpectedOpen && !guest.sendSegment(host, 2, header.TCPFlagAck) {
				t.Error("the segment of the VM's host was dropped")
			}
		})
	}
}

func TestRollbackDiscardsTheNumbersOfTheTickle(t *testing.T) {
	guest := startMigratingGuest(t)
	guest.announceRun(guest.destination, 1001, 0)
	guest.sendSegment(guest.destination, 1001, header.TCPFlagAck|header.TCPFlagFin)
	guest.announceRun(guest.source, 1002, 1001)
	if guest.leg.conn != nil || guest.leg.route == nil || guest.leg.hasTickleNumbers {
		t.Errorf("the leg has conn %p and route %p, and hasTickleNumbers is %t, expected only a route", guest.leg.conn, guest.leg.route, guest.leg.hasTickleNumbers)
	}
}

func TestRollbackKeepsAnUnansweredDial(t *testing.T) {
	guest := migratingGuest{fuzzLoop: newFuzzLoop(t)}
	guest.relay, _ = guest.startSession(t)
	guest.leg = guest.relay.guest
	// The SYN has gone to the copy of the offer with epoch 1.
	guest.announceRun(model.Host{Name: "source", Endpoint: netip.MustParseAddrPort("127.0.0.1:9")}, 2, 1)
	if !guest.leg.isRelaying() {
		t.Error("the dial has failed, expected it to continue on the source")
	}
}

// startAdvancedGuest returns a session whose upload only the destination's copy has acknowledged.
func startAdvancedGuest(t *testing.T) migratingGuest {
	guest := startMigratingGuest(t)
	guest.sendSegment(guest.source, 1, header.TCPFlagAck|header.TCPFlagFin)
	guest.leg.Write([]byte("upload"))
	guest.flushTunnel()
	guest.leg.conn.Transmit(tcp.Allowance{DataSize: 100})
	guest.announceRun(guest.destination, 1001, 0)
	guest.sendAck(guest.destination, 1001, len("upload"))
	return guest
}

// sendAck follows the guest's FIN, and reports whether TCP has got the segment.
func (guest migratingGuest) sendAck(host model.Host, epoch model.Epoch, receivedSize int) (isAccepted bool) {
	return guest.sendDatagram(host, epoch, encodeGuestDatagram(guest.leg.connection.GatewayPort, header.TCPFlagAck, 2, guest.peer.firstSequence+uint32(receivedSize)))
}

func TestUnannouncedMoveEndsOnlyASessionWhoseGuestIsBehind(t *testing.T) {
	third := model.Host{Name: "third", Endpoint: netip.MustParseAddrPort("127.0.0.1:13")}
	for name, test := range map[string]struct {
		location   model.Location
		isOnSource bool
	}{
		"placement on a third host":           {location: model.Location{Generation: 1, Epoch: 1, Host: third}},
		"placement on the destination":        {location: model.Location{Generation: 1, Epoch: 1}},
		"return without a withdrawn epoch":    {location: model.Location{Epoch: 1002}, isOnSource: true},
		"migration after an unknown rollback": {location: model.Location{Epoch: 2002, Host: third}},
	} {
		for _, receivedSize := range []int{0, len("upload")} {
			t.Run(fmt.Sprint(name, " after ", receivedSize, " bytes"), func(t *testing.T) {
				guest, location := startAdvancedGuest(t), test.location
				location.VM, location.State, location.Host = fuzzHeader.VM, model.StateRunning, cmp.Or(location.Host, guest.destination)
				if test.isOnSource {
					location.Host = guest.source
				}
				guest.now += minRestoreDuration
				guest.moveRoute(guest.leg.route, location)
				guest.runLineageProbes()
				if location.Host != guest.destination && guest.sendAck(guest.destination, 1001, len("upload")) {
					t.Error("the previous copy has answered the check")
				}
				guest.sendAck(location.Host, location.Epoch, receivedSize)
				if isExpected := receivedSize != 0; guest.leg.isRelaying() != isExpected || isExpected && guest.leg.conn.IsCheckingLineage() {
					t.Errorf("isRelaying is %t, expected %t and the end of the check", guest.leg.isRelaying(), isExpected)
				}
			})
		}
	}
}

func TestAnnouncedMoveNeedsNoCheck(t *testing.T) {
	guest := startAdvancedGuest(t)
	guest.moveRoute(guest.leg.route, model.Location{VM: fuzzHeader.VM, Epoch: 1002, State: model.StatePaused, Host: guest.source, Source: guest.destination.Name})
	if guest.announceRun(guest.source, 2001, 0); guest.leg.conn.IsCheckingLineage() {
		t.Error("the connection waits for a check")
	}
}

// A gateway that has got the session by a transfer knows no former host.
func TestOutdatedSegmentOfAnotherHostIsDropped(t *testing.T) {
	guest := startAdvancedGuest(t)
	guest.leg.route.formerRun = guestRun{}
	if guest.sendAck(guest.source, 3, 0) {
		t.Error("the segment of the earlier copy was accepted")
	}
}

func TestRollbackEndsASessionThatHasAdvancedOnlyBeforeTheAnnouncement(t *testing.T) {
	for _, isLocationFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("isLocationFirst=", isLocationFirst), func(t *testing.T) {
			guest := startMigratingGuest(t)
			guest.moveRoute(guest.leg.route, model.Location{VM: fuzzHeader.VM, Epoch: 2, State: model.StatePaused, Host: guest.destination, Source: guest.source.Name})
			if isLocationFirst {
				guest.announceRun(guest.destination, 1001, 0)
			}
			guest.sendSegment(guest.destination, 0, header.TCPFlagAck|header.TCPFlagFin)
			if !isLocationFirst {
				guest.announceRun(guest.destination, 1001, 0)
			}
			if guest.announceRun(guest.source, 1002, 1001); guest.leg.isRelaying() {
				t.Error("the session continues, expected a reset")
			}
		})
	}
}

func TestPlacementOfARunningGuestToleratesALateAck(t *testing.T) {
	guest := startAdvancedGuest(t)
	guest.moveRoute(guest.leg.route, model.Location{VM: fuzzHeader.VM, Generation: 1, Epoch: 1002, State: model.StateRunning, Host: guest.destination})
	guest.sendAck(guest.destination, 1001, 0)
	if guest.sendAck(guest.destination, 1002, len("upload")); !guest.leg.isRelaying() || guest.leg.conn.IsCheckingLineage() {
		t.Error("the session has ended or still waits, expected it to continue")
	}
}

func TestNewProcessEndsOnlyASessionWhoseGuestIsBehind(t *testing.T) {
	for _, receivedSize := range []int{0, len("upload")} {
		guest := startAdvancedGuest(t)
		guest.now += minRestoreDuration
		location := model.Location{VM: fuzzHeader.VM, Epoch: 1002, State: model.StateRunning, Host: guest.destination, RestoredEpoch: 1002}
		guest.moveRoute(guest.leg.route, location)
		if guest.sendAck(guest.destination, 1001, len("upload")) {
			t.Error("a late ACK of the previous process has answered the check")
		}
		guest.sendAck(guest.destination, location.Epoch, receivedSize)
		if isExpected := receivedSize != 0; guest.leg.isRelaying() != isExpected {
			t.Fatalf("after %d bytes, isRelaying is %t, expected %t", receivedSize, !isExpected, isExpected)
		}
		if location.Epoch++; guest.leg.isRelaying() {
			if guest.moveRoute(guest.leg.route, location); guest.leg.conn.IsCheckingLineage() {
				t.Error("a later location of the same process has begun another check")
			}
		}
	}
}

// runLineageProbes sends more probes than a lenient check needs for its decision.
func (guest migratingGuest) runLineageProbes() {
	guest.config.HostTimeout = time.Hour
	for range 5 {
		guest.now += time.Second
		guest.stack.RunTimers()
		guest.leg.conn.Transmit(tcp.Allowance{DataSize: 100})
	}
}

func TestAckFromBeforeTheLocationFailsNoCheck(t *testing.T) {
	for _, lateEpoch := range []model.Epoch{0, 1001} {
		for _, receivedSize := range []int{0, len("upload")} {
			guest := startAdvancedGuest(t)
			guest.moveRoute(guest.leg.route, model.Location{VM: fuzzHeader.VM, Generation: 1, Epoch: 1002, State: model.StateRunning, Host: guest.destination})
			guest.runLineageProbes()
			if guest.sendAck(guest.destination, lateEpoch, 0); !guest.leg.isRelaying() {
				t.Fatalf("a late ACK with epoch %d has ended the session", lateEpoch)
			}
			guest.sendAck(guest.destination, 1002, receivedSize)
			if isExpected := receivedSize != 0; guest.leg.isRelaying() != isExpected {
				t.Errorf("after %d bytes, isRelaying is %t, expected %t", receivedSize, !isExpected, isExpected)
			}
		}
	}
}

// sendProbeAnswer sends an ACK whose D-SACK block is the byte of the probe for epoch 2.
func (guest migratingGuest) sendProbeAnswer(epoch model.Epoch, receivedSize int) {
	first := guest.peer.firstSequence
	datagram := encodeGuestDatagram(guest.leg.connection.GatewayPort, header.TCPFlagAck, 1, first+uint32(receivedSize))
	block := binary.BigEndian.AppendUint64([]byte{header.TCPOptionNOP, header.TCPOptionNOP, header.TCPOptionSACK, 10}, uint64(first-22)<<32|uint64(first-21))
	guest.sendDatagram(guest.source, epoch, appendOptions(datagram, block))
}

// appendOptions takes a result of encodeGuestDatagram.
func appendOptions(datagram, options []byte) []byte {
	datagram = append(datagram, options...)
	inner := header.IPv4(datagram[tunnel.HeaderSize:])
	inner.SetTotalLength(uint16(len(inner)))
	inner.SetChecksum(0)
	inner.SetChecksum(^inner.CalculateChecksum())
	segment := header.TCP(inner.Payload())
	segment.SetDataOffset(uint8(len(segment)))
	segment.SetChecksum(0)
	segment.SetChecksum(^segment.CalculateChecksum(header.PseudoHeaderChecksum(header.TCPProtocolNumber, inner.SourceAddress(), inner.DestinationAddress(), uint16(len(segment)))))
	return datagram
}

func TestOnlyAnAnswerFromAfterASuspensionShowsARestore(t *testing.T) {
	const size = len("upload")
	type step = func(migratingGuest)
	announce := func(epoch model.Epoch, state model.State) step {
		return func(guest migratingGuest) {
			guest.moveRoute(guest.leg.route, model.Location{VM: fuzzHeader.VM, Epoch: epoch, State: state, Host: guest.source, Source: guest.source.Name})
			guest.leg.conn.Transmit(tcp.Allowance{DataSize: 100})
		}
	}
	answer := func(epoch model.Epoch, receivedSize int) step {
		return func(guest migratingGuest) { guest.sendProbeAnswer(epoch, receivedSize) }
	}
	pause, resume := announce(2, model.StatePaused), announce(2, model.StateRunning)
	for name, test := range map[string]struct {
		steps          []step
		isExpectedOpen bool
	}{
		"earlier copy":                      {[]step{answer(1, size), pause, resume, answer(2, 0)}, false},
		"progress in transit at the pause":  {[]step{pause, answer(1, size), resume, answer(2, 0)}, false},
		"true successor":                    {[]step{answer(1, size), pause, resume, answer(2, size), answer(2, 0)}, true},
		"late answer from before the pause": {[]step{answer(1, size), pause, answer(1, 0), resume, answer(1, 0)}, true},
		"progress before the location":      {[]step{answer(2, size), pause, resume, answer(2, 0)}, true},
		"progress with the former epoch":    {[]step{pause, resume, answer(1, size), answer(2, 0)}, true},
		"progress with a later epoch":       {[]step{pause, resume, answer(3, size), answer(2, 0)}, true},
		"later location":                    {[]step{answer(1, size), pause, announce(3, model.StateRunning), answer(2, 0)}, true},
		"answer without an epoch":           {[]step{answer(1, size), pause, resume, answer(0, 0), answer(2, 0)}, true},
		"no pause":                          {[]step{answer(1, size), resume, answer(2, 0)}, true},
	} {
		guest := startMigratingGuest(t, header.TCPOptionNOP, header.TCPOptionNOP, header.TCPOptionSACKPermitted, 2)
		guest.leg.Write([]byte("up"))
		guest.answerPackets()
		guest.leg.Write([]byte("load"))
		guest.leg.conn.Transmit(tcp.Allowance{DataSize: 100})
		for _, run := range test.steps {
			run(guest)
		}
		if guest.leg.isRelaying() != test.isExpectedOpen {
			t.Errorf("%s: isRelaying is %t, expected %t", name, !test.isExpectedOpen, test.isExpectedOpen)
		}
	}
}

func TestLineageProbeHasNoReplayMark(t *testing.T) {
	guest := startMigratingGuest(t)
	guest.leg.isProtected, guest.leg.holding = true, &holding{}
	t.Cleanup(func() { guest.leg.holding = nil })
	countPackets := func() (markedCount, unmarkedCount int) {
		guest.flushTunnel()
		guest.receiveDatagrams(func(_ netip.AddrPort, datagram []byte) {
			var outer tunnel.Header
			if _, err := tunnel.Parse(datagram, &outer); err == nil && outer.Mark != 0 {
				markedCount++
			} else if err == nil {
				unmarkedCount++
			}
		})
		return markedCount, unmarkedCount
	}
	guest.leg.Write([]byte("upload"))
	guest.answerPackets()
	guest.moveRoute(guest.leg.route, model.Location{VM: fuzzHeader.VM, Generation: 1, Epoch: 2, State: model.StateRunning, Host: guest.source})
	guest.runLineageProbes()
	// The last two attempts have a far probe too.
	if markedCount, unmarkedCount := countPackets(); markedCount != 0 || unmarkedCount != 7 {
		t.Errorf("during the check, markedCount is %d and unmarkedCount %d, expected 0 and 7", markedCount, unmarkedCount)
	}
	guest.sendDatagram(guest.source, 2, encodeGuestDatagram(guest.leg.connection.GatewayPort, header.TCPFlagAck, 1, guest.peer.firstSequence+uint32(len("upload"))))
	guest.leg.Write([]byte("more"))
	guest.leg.conn.Transmit(tcp.Allowance{DataSize: 100})
	if markedCount, unmarkedCount := countPackets(); markedCount == 0 || unmarkedCount != 0 {
		t.Errorf("after the check, markedCount is %d and unmarkedCount %d, expected only marked packets", markedCount, unmarkedCount)
	}
}
