package datapath

import (
	"testing"
	"testing/synctest"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/packet"
)

// deadGateways has a verdict on every incarnation.
type deadGateways struct{}

func (deadGateways) HasVerdict(model.IncarnationID) bool { return true }
func (deadGateways) IsHeard(model.IncarnationID) bool    { return false }
func (deadGateways) IsAddressUnused([4]byte) bool        { return true }
func (deadGateways) ListPossibleHolders([4]byte, model.IncarnationID) []model.IncarnationID {
	return nil
}
func (deadGateways) ListAdopters() []model.IncarnationID                     { return nil }
func (deadGateways) ListClaimants(model.ConnectionKey) []model.IncarnationID { return nil }
func (deadGateways) HasCurrentFeed() bool                                    { return true }
func (deadGateways) SendQueries()                                            {}

// tickledGuest has connections from a handoff, whose gateway is dead. It receives none of the agent's RSTs.
type tickledGuest struct {
	testPath
	// tickles has the gateway port of each tickle that the guest has received.
	tickles chan uint16
}

// startTickledGuest runs in a synctest bubble. The guest answers each tickle with answerFlags, unless that is 0.
func startTickledGuest(t *testing.T, connectionCount int, answerFlags header.TCPFlags) *tickledGuest {
	guest := &tickledGuest{tickles: make(chan uint16, 100*connectionCount)}
	guest.testPath = newTestPath(t, NewMemoryPort(func(packets [][]byte) {
		for _, data := range packets {
			port := header.TCP(header.IPv4(data).Payload()).SourcePort()
			if guest.tickles <- port; answerFlags != 0 {
				guest.sendAnswer(port, answerFlags)
			}
		}
	}), &datagramCounter{})
	var handoff []byte
	for port := range uint16(connectionCount) {
		handoff = conntrack.AppendConnection(handoff, conntrack.Key{Gateway: ingressAddress.As4(), GatewayPort: port, GuestPort: 22}, guest.gateway.Incarnation)
	}
	requireSuccess(t, guest.attached.connections.Decode(handoff))
	guest.plane.NewEvidence = func(model.VMID) Evidence { return deadGateways{} }
	go guest.plane.runResetter(t.Context())
	return guest
}

func (guest *tickledGuest) sendAnswer(gatewayPort uint16, flags header.TCPFlags) {
	data := packet.EmptySegment{Source: testVM.Address.As4(), Destination: ingressAddress.As4(), SourcePort: 22, DestinationPort: gatewayPort, Flags: flags}.Encode()
	guest.attached.SendPackets([][]byte{data[:]})
}

func TestOnlyASocketsAnswerSparesTheOtherTickles(t *testing.T) {
	const connectionCount = 8 * TickleBurstSize
	for answerFlags, expectedCount := range map[header.TCPFlags]int{header.TCPFlagAck: 1, header.TCPFlagRst: 4, 0: 4} {
		synctest.Test(t, func(t *testing.T) {
			guest := startTickledGuest(t, connectionCount, answerFlags)
			time.Sleep(conntrack.ResetInterval)
			if count := len(guest.tickles); count != expectedCount*connectionCount {
				t.Errorf("answerFlags %q: the first round has %d tickles, expected %d", answerFlags, count, expectedCount*connectionCount)
			}
		})
	}
}

func TestAnswerAfterTheLastRoundRestartsTheRoundsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guest := startTickledGuest(t, 1, 0)
		for answerIndex, isExpected := range []bool{true, false} {
			time.Sleep(20 * conntrack.ResetInterval)
			previousCount := len(guest.tickles)
			guest.sendAnswer(0, header.TCPFlagAck)
			time.Sleep(2 * conntrack.ResetInterval)
			if hasTickle := len(guest.tickles) > previousCount; hasTickle != isExpected {
				t.Errorf("answer %d: hasTickle is %t, expected %t", answerIndex, hasTickle, isExpected)
			}
		}
	})
}

func TestSuspendedGuestIsResetAtItsResume(t *testing.T) {
	for _, suspension := range []time.Duration{conntrack.SweepInterval, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			guest := startTickledGuest(t, 1, 0)
			applyEvent := func(event func(table *placement.Table, now time.Time)) {
				guest.plane.UpdateTable(func(table *placement.Table, now time.Time) {
					event(table, now)
					guest.plane.UpdateEpochs(table)
				})
			}
			applyEvent(func(table *placement.Table, now time.Time) { table.Suspend(now, testVM.ID) })
			for range suspension / conntrack.SweepInterval {
				time.Sleep(conntrack.SweepInterval)
				guest.plane.SweepConnections(t.Context())
				for len(guest.tickles) > 0 {
					<-guest.tickles // The device's queue is full.
				}
			}
			applyEvent(func(table *placement.Table, now time.Time) { table.EndSuspension(now, testVM.ID) })
			// The first round may still find the queue full.
			synctest.Wait()
			firstCount := len(guest.tickles)
			time.Sleep(2 * conntrack.ResetInterval)
			if firstCount == 0 || len(guest.tickles) == firstCount {
				t.Errorf("after %s: %d tickles at the resume and %d in all, expected one round at once and a further one", suspension, firstCount, len(guest.tickles))
			}
		})
	}
}
