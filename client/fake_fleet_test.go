package client

import (
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

const testSessionID = 0xabc

// fakeFleet is several gateways that answer queries over TCP, and one session that has opened at the first.
type fakeFleet struct {
	*fakeCluster
	gateways []*fakeGateway
	conn     *Conn
	leg      *gatewayLeg
	key      *[ed25519.PublicKeySize]byte
	warnings lineWriter
	// transferLimit, unless it is 0, is the lowest SessionQuery.TransferLimit that the first gateway has not reached.
	transferLimit atomic.Uint64
	hasSinglePage atomic.Bool
	// transferCount is the first gateway's, in the answers to verdict queries.
	transferCount        atomic.Uint64
	isTransferCountFinal atomic.Bool

	mutex    sync.Mutex
	verdicts map[uint64]*ovgatev1.Signed
}

type fakeGateway struct {
	fleet       *fakeFleet
	name        string
	incarnation uint64
	listener    net.Listener
	legs        chan *gatewayLeg
	trace       atomic.Uint32
	// onTrace, if set, runs before each answer about the session. isMute withholds the answers to session queries.
	onTrace atomic.Pointer[func()]
	isMute  atomic.Bool
	// isDown withholds every answer, without a verdict.
	isDown atomic.Bool
	// isCutOff makes the gateway state that the holder has begun no transfer. silenceMs is in its answers to verdict queries.
	isCutOff  atomic.Bool
	silenceMs atomic.Uint32
	// listDelay is the time.Duration before each answer with the list of gateways.
	listDelay atomic.Int64
}

func newFakeFleet(t *testing.T, gatewayCount int) *fakeFleet {
	return newFakeFleetWithOptions(t, gatewayCount, Options{})
}

func newFakeFleetWithOptions(t *testing.T, gatewayCount int, options Options) *fakeFleet {
	fleet := &fakeFleet{fakeCluster: newFakeCluster(t), verdicts: map[uint64]*ovgatev1.Signed{}, warnings: make(lineWriter, 10)}
	witnesses := &ovgatev1.Witnesses{}
	fleet.mutex.Lock()
	for index := range gatewayCount {
		gateway := fleet.startFakeGateway(fmt.Sprint("gateway-", index), uint64(100+index))
		fleet.gateways, witnesses.Endpoints = append(fleet.gateways, gateway), append(witnesses.Endpoints, gateway.getEndpoint())
	}
	fleet.mutex.Unlock()
	first := fleet.gateways[0]
	fleet.offer.Endpoint, fleet.offer.Incarnation = first.getEndpoint(), first.incarnation
	options.Logger = slog.New(slog.NewTextHandler(fleet.warnings, nil))
	results := fleet.startDial(t.Context(), fleet.newClient(options))
	var open ovgatev1.Open
	fleet.leg = first.acceptMessage(frame.TypeOpen, &open)
	fleet.key = (*[ed25519.PublicKeySize]byte)(open.AttachKey)
	fleet.leg.sendMessage(frame.TypeWitnesses, witnesses)
	fleet.leg.sendMessage(frame.TypeOpened, &ovgatev1.Opened{SessionId: testSessionID, CanReattach: true})
	result := receive(t, results)
	check(t, result.err)
	fleet.conn = result.conn
	t.Cleanup(fleet.conn.Abort)
	return fleet
}

func (fleet *fakeFleet) startFakeGateway(name string, incarnation uint64) *fakeGateway {
	gateway := &fakeGateway{fleet: fleet, name: name, incarnation: incarnation, legs: make(chan *gatewayLeg, 64)}
	config := fleet.issue(ovgatev1.Role_ROLE_GATEWAY, name).NewServerTLS(frame.ALPN)
	gateway.listener = admission.New(admission.Config{AnswerPlaintext: gateway.answerQuery}, config).Listen(fleet.listen())
	fleet.t.Cleanup(func() { gateway.listener.Close() })
	go func() {
		for {
			conn, err := gateway.listener.Accept()
			if err != nil {
				return
			}
			gateway.legs <- &gatewayLeg{t: fleet.t, Conn: conn.(*tls.Conn)}
		}
	}()
	return gateway
}

func (gateway *fakeGateway) getEndpoint() string { return gateway.listener.Addr().String() }

func (gateway *fakeGateway) describe(term uint32) *ovgatev1.Redirect {
	return &ovgatev1.Redirect{Gateway: gateway.name, Incarnation: gateway.incarnation, Endpoint: gateway.getEndpoint(), Term: term}
}

// answerQuery lists one gateway in each answer, so that a search needs several pages, unless hasSinglePage is set.
func (gateway *fakeGateway) answerQuery(input []byte, _ net.Addr) []byte {
	query, isSessionQuery := frame.ParseSessionQuery(input)
	if onTrace := gateway.onTrace.Load(); onTrace != nil && len(query.SessionIDs) > 0 {
		(*onTrace)()
	}
	if isSessionQuery && len(query.SessionIDs) == 0 {
		time.Sleep(time.Duration(gateway.listDelay.Load()))
	}
	fleet := gateway.fleet
	fleet.mutex.Lock()
	defer fleet.mutex.Unlock()
	verdict := fleet.verdicts[gateway.incarnation]
	subject, isVerdictQuery := frame.ParseStreamQuery(input)
	switch {
	case !isVerdictQuery && !isSessionQuery:
		return nil
	case verdict != nil, gateway.isDown.Load(), isSessionQuery && gateway.isMute.Load():
		return []byte{}
	case isVerdictQuery:
		encoded, _ := frame.EncodeVerdictAnswer(&ovgatev1.VerdictAnswer{
			Incarnation: uint64(subject), Witness: gateway.incarnation, Verdict: fleet.verdicts[uint64(subject)], SilenceMs: gateway.silenceMs.Load(), TransferCount: fleet.transferCount.Load(),
			IsTransferCountFinal: fleet.verdicts[uint64(subject)] != nil && fleet.isTransferCountFinal.Load(),
		})
		return frame.EncodeStreamAnswer(encoded)
	case fleet.transferLimit.Load() != 0 && query.TransferLimit >= fleet.transferLimit.Load(), gateway.isCutOff.Load() && query.TransferLimit > 0:
		encoded, _ := frame.EncodeSessionAnswer(&ovgatev1.SessionAnswer{Witness: gateway.incarnation, KnowsHolder: true, IsBelowTransferLimit: true})
		return frame.EncodeStreamAnswer(encoded)
	}
	answer := &ovgatev1.SessionAnswer{Witness: gateway.incarnation, KnowsHolder: true, Traces: slices.Repeat([]uint32{gateway.trace.Load()}, len(query.SessionIDs))}
	for _, listed := range fleet.gateways {
		if fleet.verdicts[listed.incarnation] != nil || listed.incarnation == uint64(query.Holder) {
			continue
		}
		if (answer.GatewayCount == uint32(query.GatewayIndex) || fleet.hasSinglePage.Load()) && len(query.SessionIDs) == 0 {
			answer.Gateways = append(answer.Gateways, &ovgatev1.GatewayAddress{Incarnation: listed.incarnation, Endpoint: listed.getEndpoint()})
		}
		answer.GatewayCount, answer.GatewayDigest = answer.GatewayCount+1, 1000*answer.GatewayDigest+listed.incarnation
	}
	encoded, _ := frame.EncodeSessionAnswer(answer)
	return frame.EncodeStreamAnswer(encoded)
}

// issueVerdict keeps the gateway's listener, but ends its answers.
func (gateway *fakeGateway) issueVerdict(isRetired bool) {
	fleet := gateway.fleet
	signed, err := fleet.control.Sign(&ovgatev1.Verdict{Incarnation: gateway.incarnation, Retired: isRetired})
	check(fleet.t, err)
	fleet.mutex.Lock()
	defer fleet.mutex.Unlock()
	fleet.verdicts[gateway.incarnation] = signed
}

// acceptMessage returns the next leg that starts with a frame of the expected type, and decodes that into message.
func (gateway *fakeGateway) acceptMessage(expected frame.Type, message proto.Message) *gatewayLeg {
	for t := gateway.fleet.t; ; {
		leg := receive(t, gateway.legs)
		t.Cleanup(leg.reset)
		if received, err := leg.readFrame(); err == nil && received.Type == expected {
			check(t, proto.Unmarshal(received.Payload, message))
			return leg
		}
	}
}

func (gateway *fakeGateway) acceptAttach() (*gatewayLeg, *ovgatev1.Attach) {
	attach := &ovgatev1.Attach{}
	leg := gateway.acceptMessage(frame.TypeAttach, attach)
	check(leg.t, frame.VerifyAttach(attach, leg.ConnectionState(), gateway.fleet.key))
	return leg, attach
}

func (gateway *fakeGateway) sendAttached(leg *gatewayLeg, attach *ovgatev1.Attach, key *[ed25519.PublicKeySize]byte) {
	leg.sendMessage(frame.TypeAttached, &ovgatev1.Attached{
		Upload: &ovgatev1.ReceiverState{CreditLimit: frame.InitialCredit}, Incarnation: gateway.incarnation, Proof: frame.ComputeAttachedProof(attach, key),
	})
}

// adoptSession accepts the next Attach frame, and requires that the session then reads from this gateway.
func (gateway *fakeGateway) adoptSession() *gatewayLeg {
	leg, attach := gateway.acceptAttach()
	gateway.sendAttached(leg, attach, gateway.fleet.key)
	gateway.requireDownload(leg)
	return leg
}

func (gateway *fakeGateway) requireDownload(leg *gatewayLeg) {
	t, conn := gateway.fleet.t, gateway.fleet.conn
	t.Helper()
	leg.send(encodeFrame(frame.TypeData, []byte(gateway.name)))
	check(t, conn.SetReadDeadline(time.Now().Add(testTimeout)))
	received := make([]byte, len(gateway.name))
	_, err := io.ReadFull(conn, received)
	if info := conn.Info(); err != nil || string(received) != gateway.name || info.Gateway != gateway.name || info.Incarnation != gateway.incarnation {
		t.Fatalf("read %q and error %v from %+v, expected the name of %s", received, err, info, gateway.name)
	}
}

// waitForFrame returns the payload of the leg's next frame of the expected type.
func (leg *gatewayLeg) waitForFrame(expected frame.Type) []byte {
	leg.t.Helper()
	check(leg.t, leg.SetReadDeadline(time.Now().Add(testTimeout)))
	for {
		received, err := leg.readFrame()
		if check(leg.t, err); received.Type == expected {
			return received.Payload
		}
	}
}
