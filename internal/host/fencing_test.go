package host

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/datapath"
	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/packet"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// transferPath has a guest's TCP connection that first has opened. The state of its gateway's end is one TCP
// stack, which sends through holder and receives only what the agent sends to holder.
type transferPath struct {
	t             *testing.T
	cluster       *testCluster
	first, second *testGateway
	holder        atomic.Pointer[testGateway]
	config        Config
	agent         *Agent
	vm            VM
	port          Port
	claim         model.SessionClaim
	// nextSequence is the end of the bytes that the stack has sent.
	nextSequence     atomic.Uint32
	dialed, accepted net.Conn
}

func newTransferPath(t *testing.T, startGuest func(testing.TB) (Port, net.Listener)) *transferPath {
	port, listener := startGuest(t)
	cluster := newTestCluster(t)
	cluster.adoptsSessions = true
	path := &transferPath{t: t, cluster: cluster, config: cluster.newConfig("a"), vm: newTestVM(), port: port}
	path.first, path.second = cluster.startGateway("gateway-0", ingressAddress), cluster.startGateway("gateway-1", ingressAddress.Next())
	path.holder.Store(path.first)
	path.useAgent(cluster.startAgent(&path.config))
	attachVM(t, path.agent, path.vm, 1, port)
	path.waitForLocation(1)

	var initialSequence atomic.Uint32
	tcpStack := startStack(t, ingressAddress, func(data []byte) {
		var segment packet.Packet
		if packet.Parse(data, &segment) != nil || segment.TCP == nil {
			return
		}
		start, end := segment.GetSequenceRange()
		if isSYN := segment.TCP.Flags().Contains(header.TCPFlagSyn); isSYN {
			initialSequence.Store(uint32(start))
			path.nextSequence.Store(uint32(end))
		} else if seqnum.Value(path.nextSequence.Load()).LessThan(end) {
			path.nextSequence.Store(uint32(end))
		}
		if holder := path.holder.Load(); holder != nil {
			path.sendPacket(holder, data)
		}
	})
	var receivers sync.WaitGroup
	t.Cleanup(receivers.Wait)
	for _, gateway := range []*testGateway{path.first, path.second} {
		receivers.Go(func() {
			for {
				select {
				case <-t.Context().Done():
					return
				case received := <-gateway.packets:
					if gateway == path.holder.Load() {
						tcpStack.injectPackets([][]byte{received.data})
					}
				}
			}
		})
	}
	var err error
	path.dialed, err = gonet.DialContextTCP(t.Context(), tcpStack.Stack, tcpip.FullAddress{Addr: tcpip.AddrFrom4(path.vm.Address.As4()), Port: guestPort}, ipv4.ProtocolNumber)
	requireSuccess(t, err)
	path.accepted, err = listener.Accept()
	requireSuccess(t, err)
	t.Cleanup(func() { path.accepted.Close() })
	key := model.ConnectionKey{Gateway: ingressAddress.As4(), GatewayPort: uint16(path.dialed.LocalAddr().(*net.TCPAddr).Port), GuestPort: guestPort}
	path.claim = model.SessionClaim{Connection: key, Session: 77, Term: 2, InitialSequence: initialSequence.Load()}
	path.exchangeBytes()
	return path
}

func (path *transferPath) useAgent(agent *Agent) {
	path.agent = agent
	for _, gateway := range []*testGateway{path.first, path.second} {
		gateway.greet(agent)
		waitUntil(path.t, "the gateway knows the agent's incarnation", func() bool {
			gateway.mesh.Introduce(agent.Host().Endpoint)
			peer := gateway.mesh.GetPeerByEndpoint(agent.Host().Endpoint)
			return peer != nil && proto.Equal(peer.GetSigned(), agent.mesh.GetRegistration())
		})
	}
}

func (path *transferPath) waitForLocation(epoch model.Epoch) {
	path.first.waitForLocation(path.vm, epoch, model.StateRunning, path.agent)
	path.second.waitForLocation(path.vm, epoch, model.StateRunning, path.agent)
}

func (path *transferPath) sendPacket(gateway *testGateway, data []byte) {
	location := gateway.getLocation(path.vm.ID)
	gateway.data.Send(location.Host.Endpoint, encodeDatagram(gateway.newHeader(path.vm, location.Epoch), data))
}

// exchangeBytes verifies 64 KiB in each direction.
func (path *transferPath) exchangeBytes() {
	path.t.Helper()
	for _, ends := range [][2]net.Conn{{path.dialed, path.accepted}, {path.accepted, path.dialed}} {
		sent, received := make([]byte, 64<<10), make([]byte, 64<<10)
		_, _ = rand.NewChaCha8([32]byte{byte(path.nextSequence.Load() >> 16)}).Read(sent)
		requireSuccess(path.t, ends[1].SetReadDeadline(time.Now().Add(testTimeout)))
		var writer sync.WaitGroup
		writer.Go(func() { _, _ = ends[0].Write(sent) })
		if _, err := io.ReadFull(ends[1], received); err != nil || !bytes.Equal(sent, received) {
			path.t.Fatalf("the bytes from %s differ, or failed with %v", ends[0].LocalAddr(), err)
		}
		writer.Wait()
	}
}

func (path *transferPath) expectOutcome(gateway *testGateway, epoch model.Epoch, claim model.SessionClaim, expected model.ClaimOutcome) model.ClaimResult {
	path.t.Helper()
	message := &ovgatev1.SessionClaims{VmId: path.vm.ID[:], Epoch: uint64(epoch), Claims: []*ovgatev1.SessionClaim{wire.EncodeSessionClaim(claim)}}
	gateway.mesh.SendTo(path.agent.Host().Endpoint, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_SessionClaims{SessionClaims: message}})
	result := wire.DecodeClaimResult(receiveValue(path.t, gateway.claimResults).Results[0])
	if result.Claim != claim || result.Outcome != expected {
		path.t.Fatalf("the result is %+v, expected outcome %d for %+v", result, expected, claim)
	}
	return result
}

func (path *transferPath) transferSession(epoch model.Epoch) {
	path.t.Helper()
	path.holder.Store(path.second)
	path.expectOutcome(path.second, epoch, path.claim, model.ClaimGranted)
}

// sendReset has gateway send a RST that the guest would accept.
func (path *transferPath) sendReset(gateway *testGateway) {
	key := path.claim.Connection
	reset := packet.EmptySegment{
		Source: key.Gateway, Destination: path.vm.Address.As4(), SourcePort: key.GatewayPort, DestinationPort: key.GuestPort,
		Sequence: path.nextSequence.Load(), Flags: header.TCPFlagRst,
	}.Encode()
	path.sendPacket(gateway, reset[:])
}

func (path *transferPath) newGuestSegment() packet.EmptySegment {
	key := path.claim.Connection
	return packet.EmptySegment{Source: path.vm.Address.As4(), Destination: key.Gateway, SourcePort: key.GuestPort, DestinationPort: key.GatewayPort}
}

func (path *transferPath) expectFenced(gateway *testGateway) {
	path.t.Helper()
	message := path.newGuestSegment().EncodeUnreachable()
	expected := getMetric(path.t, path.agent, "dropped_packets_total", "not_holder") + 2
	path.sendReset(gateway)
	path.sendPacket(gateway, message[:])
	waitUntil(path.t, "the RST and the ICMP error are dropped", func() bool { return getMetric(path.t, path.agent, "dropped_packets_total", "not_holder") >= expected })
}

func (path *transferPath) expectReset() {
	path.t.Helper()
	requireSuccess(path.t, path.accepted.SetDeadline(time.Now().Add(testTimeout)))
	if _, err := path.accepted.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "reset") {
		path.t.Fatalf("the guest's Read returned %v, expected a reset", err)
	}
}

// restartAgent gives the new agent stateFile, unless that is nil.
func (path *transferPath) restartAgent(stateFile []byte) {
	requireSuccess(path.t, path.agent.Close())
	if stateFile != nil {
		requireSuccess(path.t, os.WriteFile(filepath.Join(path.config.DataDirectory, "state"), stateFile, 0o600))
	}
	path.useAgent(path.cluster.startAgent(&path.config))
	attachVM(path.t, path.agent, path.vm, 1, path.port)
}

func (path *transferPath) denyQuery(gateway *testGateway, adopters ...uint64) {
	denial := &ovgatev1.HolderDenial{Denied: receiveValue(path.t, gateway.holderQueries), Adopters: adopters}
	gateway.mesh.SendTo(path.agent.Host().Endpoint, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_HolderDenial{HolderDenial: denial}})
}

// waitForRounds returns after the agent has had two more rounds of resets, in each of which it has asked gateway.
func (path *transferPath) waitForRounds(gateway *testGateway) {
	for range len(gateway.holderQueries) + 2 {
		receiveValue(path.t, gateway.holderQueries)
	}
}

func runForGuests(t *testing.T, run func(path *transferPath)) {
	t.Parallel()
	for kind, startGuest := range guestStarters {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			run(newTransferPath(t, startGuest))
		})
	}
}

func TestSuccessorTakesOverAConnection(t *testing.T) {
	runForGuests(t, func(path *transferPath) {
		t := path.t
		if !path.second.mesh.GetPeerByEndpoint(path.agent.Host().Endpoint).Registration.FencesSessions {
			t.Fatal("the agent's registration lacks fences_sessions")
		}
		path.expectFenced(path.second)
		path.transferSession(1)
		path.expectFenced(path.first)
		path.exchangeBytes()

		path.restartAgent(nil)
		earlier := path.claim
		earlier.Term = model.FirstTerm
		if result := path.expectOutcome(path.first, 1, earlier, model.ClaimSuperseded); result.Holder != path.second.incarnation || result.Term != 2 {
			t.Fatalf("the refusal is %+v, expected the holder %s at term 2", result, path.second.incarnation)
		}
		path.expectFenced(path.first)
		path.expectFenced(path.second)
		path.transferSession(1)
		path.exchangeBytes()

		// The handoff needs no further claim.
		source := path.agent
		path.useAgent(path.cluster.startHost("b"))
		migrateVM(t, source, path.agent, path.vm, path.port)
		path.waitForLocation(2)
		path.expectFenced(path.first)
		path.exchangeBytes()

		requireSuccess(t, path.agent.mesh.AddVerdict(path.first.verdict))
		path.exchangeBytes()
		requireSuccess(t, path.agent.mesh.AddVerdict(path.second.verdict))
		path.expectReset()
		waitForConnectionCount(t, path.agent, path.vm, 0)
	})
}

func TestSuccessorResetsItsConnection(t *testing.T) {
	runForGuests(t, func(path *transferPath) {
		path.transferSession(1)
		path.sendReset(path.second)
		path.expectReset()
	})
}

func TestClaimNeverCrossesAMigration(t *testing.T) {
	runForGuests(t, func(path *transferPath) {
		t, source, destination := path.t, path.agent, path.cluster.startHost("b")
		handoff, epoch := pauseVM(t, source, destination, path.vm)
		path.expectOutcome(path.second, 1, path.claim, model.ClaimNotRunning)
		path.useAgent(destination)
		path.expectOutcome(path.second, epoch, path.claim, model.ClaimNotRunning)
		resumeVM(t, destination, handoff, path.port)
		path.waitForLocation(epoch)
		path.expectOutcome(path.second, 1, path.claim, model.ClaimNotRunning)
		path.expectFenced(path.second)
		path.exchangeBytes()
	})
}

func TestHeldPacketOfAnEarlierHolderIsDropped(t *testing.T) {
	runForGuests(t, func(path *transferPath) {
		t, source, destination := path.t, path.agent, path.cluster.startHost("b")
		path.transferSession(1)
		path.useAgent(destination)
		handoff, epoch := pauseVM(t, source, destination, path.vm)
		path.first.waitForLocation(path.vm, epoch, model.StatePaused, destination)
		path.sendReset(path.first)
		waitUntil(t, "the destination holds the RST", func() bool { return getMetric(t, destination, "buffered_bytes", "") > 0 })
		resumeVM(t, destination, handoff, path.port)
		waitForDrop(t, destination, "not_holder")
		path.waitForLocation(epoch)
		path.exchangeBytes()
	})
}

func TestVerdictDuringAPauseSparesTheWaitingSuccessor(t *testing.T) {
	runForGuests(t, func(path *transferPath) {
		t, source := path.t, path.agent
		path.useAgent(path.cluster.startHost("b"))
		handoff, epoch := pauseVM(t, source, path.agent, path.vm)
		path.expectOutcome(path.second, epoch, path.claim, model.ClaimNotRunning)
		requireSuccess(t, path.agent.mesh.AddVerdict(path.first.verdict))
		resumeVM(t, path.agent, handoff, path.port)
		path.waitForRounds(path.second)
		path.second.waitForLocation(path.vm, epoch, model.StateRunning, path.agent)
		path.transferSession(epoch)
		path.exchangeBytes()
	})
}

// announceTransfer returns once the agent has the first gateway's notice.
func (path *transferPath) announceTransfer(isCanceled bool) {
	claim := wire.EncodeSessionClaim(path.claim)
	notice := &ovgatev1.TransferNotice{Successor: uint64(path.second.incarnation), Connection: claim.Connection, SessionId: claim.SessionId, Term: claim.Term, IsCanceled: isCanceled}
	path.first.mesh.SendTo(path.agent.Host().Endpoint, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_SessionClaims{SessionClaims: &ovgatev1.SessionClaims{VmId: path.vm.ID[:], Notice: notice}}})
	waitUntil(path.t, "the agent has the notice", func() bool {
		return (len(path.agent.plane.ListClaimants(path.vm.ID, path.claim.Connection)) == 0) == isCanceled
	})
}

func TestVerdictBeforeTheFirstClaimSparesAnAnnouncedSuccessor(t *testing.T) {
	runForGuests(t, func(path *transferPath) {
		path.announceTransfer(false)
		requireSuccess(path.t, path.agent.mesh.AddVerdict(path.first.verdict))
		path.waitForRounds(path.second)
		path.transferSession(1)
		path.exchangeBytes()
	})
}

func TestCanceledTransferDelaysNoReset(t *testing.T) {
	runForGuests(t, func(path *transferPath) {
		path.announceTransfer(false)
		path.announceTransfer(true)
		requireSuccess(path.t, path.agent.mesh.AddVerdict(path.first.verdict))
		path.expectReset()
	})
}

func TestUncommittedTransferIsResetAfterTheSuccessorsDenial(t *testing.T) {
	runForGuests(t, func(path *transferPath) {
		path.announceTransfer(false)
		requireSuccess(path.t, path.agent.mesh.AddVerdict(path.first.verdict))
		path.denyQuery(path.second)
		path.expectReset()
	})
}

// The second gateway answers nothing, so a reset shows that the agent has not waited for it.
func TestSessionWithoutATransferIsResetWithoutAQuery(t *testing.T) {
	runForGuests(t, func(path *transferPath) {
		source := path.agent
		path.useAgent(path.cluster.startHost("b"))
		migrateVM(path.t, source, path.agent, path.vm, path.port)
		requireSuccess(path.t, path.agent.mesh.AddVerdict(path.first.verdict))
		path.expectReset()
		path.expectOutcome(path.second, 2, path.claim, model.ClaimEnded)
		if count := len(path.second.holderQueries); count > 0 {
			path.t.Fatalf("the agent sent %d queries, expected none", count)
		}
	})
}

// restartWithStaleRecord transfers the session, and then starts an agent whose file names the first gateway, which retires.
func (path *transferPath) restartWithStaleRecord() {
	path.second.mesh.AddStoredAddress(path.claim.Connection.Gateway)
	path.restartAgent(nil)
	path.exchangeBytes()
	requireSuccess(path.t, path.agent.Close())
	stateFile, err := os.ReadFile(filepath.Join(path.config.DataDirectory, "state"))
	requireSuccess(path.t, err)
	path.restartAgent(nil)
	path.transferSession(1)
	path.exchangeBytes()
	// The stack must send nothing that would prompt a query.
	path.holder.Store(nil)
	path.restartAgent(stateFile)
	path.agent.handleSnapshot()
	requireSuccess(path.t, path.agent.mesh.AddVerdict(path.first.verdict))
}

func TestStaleRecordResetsNoAdoptedSession(t *testing.T) {
	runForGuests(t, func(path *transferPath) {
		path.restartWithStaleRecord()
		path.waitForRounds(path.second)
		// The denial does not count, because the agent has not asked every gateway that its sender knows.
		path.denyQuery(path.second, uint64(model.NewIncarnationID()))
		path.waitForRounds(path.second)
		path.transferSession(1)
		path.exchangeBytes()
	})
}

func TestStaleRecordIsResetAfterEveryDenial(t *testing.T) {
	runForGuests(t, func(path *transferPath) {
		path.restartWithStaleRecord()
		path.waitForRounds(path.second)
		path.denyQuery(path.second, uint64(path.first.incarnation), uint64(path.second.incarnation))
		path.expectReset()
	})
}

func TestClaimRestoresTheFenceAfterAnEmptyDisk(t *testing.T) {
	runForGuests(t, func(path *transferPath) {
		path.transferSession(1)
		path.restartAgent([]byte{})
		path.expectFenced(path.second)
		if query := receiveValue(path.t, path.second.holderQueries); wire.DecodeConnectionKey(query.Connections[0]) != path.claim.Connection {
			path.t.Fatalf("the query is %v, expected the connection %v", query, path.claim.Connection)
		}
		path.transferSession(1)
		path.expectFenced(path.first)
		path.exchangeBytes()
	})
}

func TestHandoffAndOfferHaveFencesInTheirOwnField(t *testing.T) {
	t.Parallel()
	path := newTransferPath(t, startNetstackGuest)
	path.transferSession(1)
	handoff, _ := pauseVM(t, path.agent, path.cluster.startHost("b"), path.vm)
	message := &ovgatev1.Transfer{}
	requireSuccess(t, proto.Unmarshal(handoff, message))
	if _, fences := conntrack.SplitEncoding(message.Connections); message.Version != 1 || fences != nil || len(message.Fences) != conntrack.FenceSize {
		t.Fatalf("the handoff has version %d, connections %x and fences %x, expected version 1 and one separate fence", message.Version, message.Connections, message.Fences)
	}
	message.ReservedEpoch = message.Epoch
	offer, err := proto.Marshal(message)
	received, decodeErr := decodeTransfer(offer)
	requireSuccess(t, errors.Join(err, decodeErr))
	if holder, isFenced := received.connections.GetHolder(path.claim.Connection); holder != 0 || !isFenced {
		t.Fatalf("a QEMU offer gives the holder %s and isFenced %t, expected an unverified fence", holder, isFenced)
	}
}

// The gateway stands in for the destination of a QEMU process.
func TestConnectionListHasWholeFencesInTheirOwnField(t *testing.T) {
	t.Parallel()
	const fenceCount = 50
	path := newTestPath(t, newRecordingGuest())
	var sent, received conntrack.Table
	for port := range uint16(fenceCount) {
		sent.ApplyClaim(1, model.SessionClaim{Connection: model.ConnectionKey{GatewayPort: port}, Term: 2}, 1, 1)
	}
	path.agent.domains.SendConnections(path.agent.mesh.GetPeer(path.gateway.incarnation), path.vm.ID, sent.Encode())
	for index := 0; received.CountUnverifiedFences() < fenceCount; index++ {
		part := receiveValue(t, path.gateway.connectionParts)
		if _, fences := conntrack.SplitEncoding(part.Connections); fences != nil || part.First != (index == 0) {
			t.Fatalf("part %d is %v, expected no fence among its connections, and first only in part 0", index, part)
		}
		requireSuccess(t, received.AddUnverified(part.Fences))
	}
}

func TestInvalidClaimsAreDropped(t *testing.T) {
	t.Parallel()
	path := newTestPath(t, datapath.NewMemoryPort(func([][]byte) {}))
	path.cluster.adoptsSessions = true
	adopter := path.cluster.startGateway("gateway-1", ingressAddress.Next())
	adopter.greet(path.agent)
	valid := []*ovgatev1.SessionClaim{{Term: 2}}
	for index, sent := range []struct {
		gateway *testGateway
		message *ovgatev1.SessionClaims
	}{
		{path.gateway, &ovgatev1.SessionClaims{VmId: path.vm.ID[:], Epoch: 1, Claims: valid}},
		{adopter, &ovgatev1.SessionClaims{Epoch: 1, Claims: valid}},
		{adopter, &ovgatev1.SessionClaims{VmId: path.vm.ID[:], Epoch: 1, Claims: append(valid, &ovgatev1.SessionClaim{})}},
	} {
		sent.gateway.mesh.SendTo(path.agent.Host().Endpoint, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_SessionClaims{SessionClaims: sent.message}})
		waitUntil(t, "the message is dropped", func() bool {
			return getMetric(t, path.agent, "dropped_packets_total", "control_unexpected") == float64(1+index)
		})
	}
	waitForConnectionCount(t, path.agent, path.vm, 0)
}

func TestFencingMessagesFitTheMTUOfControlMessages(t *testing.T) {
	// The IPv4, UDP and Geneve headers, the envelope and its MAC take 70 of 900 bytes.
	const maxSize, adopterCount = 900 - 70, 64
	claim := model.SessionClaim{Connection: model.ConnectionKey{GuestPort: 1}, Session: 1, Term: math.MaxUint32, InitialSequence: 1}
	results := &ovgatev1.ClaimResults{VmId: make([]byte, 16), Epoch: math.MaxUint64}
	for range wire.MaxSessionClaimCount {
		results.Results = append(results.Results, wire.EncodeClaimResult(model.ClaimResult{Claim: claim, Outcome: model.ClaimEnded, Holder: 1, Term: math.MaxUint32}))
	}
	query := &ovgatev1.HolderQuery{VmId: make([]byte, 16), Epoch: math.MaxUint64, Round: math.MaxUint64, Connections: make([]uint64, wire.MaxQueriedConnectionCount)}
	for _, message := range []*ovgatev1.MeshMessage{
		{Body: &ovgatev1.MeshMessage_ClaimResults{ClaimResults: results}},
		{Body: &ovgatev1.MeshMessage_HolderDenial{HolderDenial: &ovgatev1.HolderDenial{Denied: query, Adopters: make([]uint64, adopterCount)}}},
	} {
		if size := proto.Size(message); size > maxSize {
			t.Errorf("%T has %d bytes, expected at most %d", message.Body, size, maxSize)
		}
	}
}

// A restart leaves a gap in the record, so the agent asks every possible holder. This one never answers.
func TestSilentGatewayWithoutTransfersDelaysNoReset(t *testing.T) {
	runForGuests(t, func(path *transferPath) {
		path.restartAgent(nil)
		path.exchangeBytes()
		path.holder.Store(nil)
		path.agent.handleSnapshot()
		requireSuccess(path.t, path.agent.mesh.AddVerdict(path.first.verdict))
		path.expectReset()
	})
}
