// Package mesh connects one incarnation to all others through authenticated Geneve control messages.
// It keeps the peer table, runs the liveness protocol and spreads verdicts, for every role.
//
// Registrations are signed, so two nodes can introduce themselves with a Hello while the control
// plane is down. A node answers a message that it cannot authenticate with a Hello, so senders
// that repeat their messages recover from any restart of the receiver.
package mesh

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/liveness"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// helloRate bounds, per second, the Hellos that a node verifies and those that it sends.
	helloRate        = 5000
	receiveBatchSize = 16
	// dropWrongPort names a message to or from a data port that is not a heartbeat.
	dropWrongPort = "wrong_port"
)

// Callbacks tell the owner about events. Each may be nil, may be called from any goroutine that
// calls into the Mesh, holds no lock of the Mesh, and must not block.
type Callbacks struct {
	PeerAdded func(peer *Peer)
	// PeerHeard is called for the first message of a peer, for the first after a silence, and when
	// a host starts to answer on all ports.
	PeerHeard func(peer *Peer)
	// Verdict is called once for each dead incarnation, which may be the local one.
	Verdict func(verdict *ovgatev1.Verdict, signed *ovgatev1.Signed)
	// Message receives every message that is not part of the liveness protocol.
	Message func(sender *Peer, message *ovgatev1.MeshMessage)
	// GatewayHeartbeat follows the answer to a gateway's heartbeat request. status may be nil.
	GatewayHeartbeat func(gateway *Peer, status *ovgatev1.FeedStatus)
	// ProbeAnswered takes the nonce of a SendProbe, or any other that sender has echoed.
	ProbeAnswered func(sender *Peer, nonce uint64)
	// AddressConflict is called when witness hears another gateway with the local ingress address.
	AddressConflict func(witness *Peer)
	// TraceSessions answers a client's session query. It reports false while the node's list of gateways may be incomplete.
	TraceSessions func(ids []uint64) (traces []uint32, ok bool)
	// Dropped names the reason for which a datagram was dropped.
	Dropped func(reason string)
}

// Config describes the local incarnation.
type Config struct {
	Identity    *Identity
	Credentials *pki.Credentials
	// Registration is the signed form of Identity.NewRegistration.
	Registration *ovgatev1.Signed
	// Socket is bound to the registration's endpoint. The caller owns it.
	Socket *tunnel.Socket
	// DataSockets are a gateway's other sockets, in the order of its registration. Their readers call HandleOnDataPort.
	DataSockets []*tunnel.Socket
	// GetFeedLag is set for a gateway.
	GetFeedLag FeedLagFunc
	Callbacks  Callbacks
}

// Mesh is safe for concurrent use.
type Mesh struct {
	// storedAddresses is a model.AddressFilter.
	storedAddresses atomic.Uint64
	linkHealth      atomic.Pointer[ovgatev1.LinkHealth]
	transferCount   atomic.Uint64
	// sibling is the argument of SetSibling.
	sibling atomic.Uint64
	// transferAnnouncements limits the heartbeats of CountTransfer.
	transferAnnouncements rate.Sometimes

	identity *Identity
	// self is the first registration. A renewal changes only its certificate.
	self         *ovgatev1.Registration
	credentials  *pki.Credentials
	socket       *tunnel.Socket
	dataSockets  []*tunnel.Socket
	getFeedLag   FeedLagFunc
	callbacks    Callbacks
	startTime    time.Time
	registration atomic.Pointer[ovgatev1.Signed]
	helloInput   *rate.Limiter
	helloOutput  *rate.Limiter
	refused      refusedEndpoints
	// These copy the monitor's, for readers that must not wait for the mutex.
	mayBeSuspected, mayBecomeSuspected, isNewlyCutOff atomic.Bool
	hostCount                                         atomic.Int64

	mutex    sync.RWMutex
	peers    peerTable
	monitor  *liveness.Monitor
	verdicts map[model.IncarnationID]*storedVerdict
	// candidates holds at most one unconfirmed successor for each host or control node.
	candidates map[netip.AddrPort]*candidate
}

// New returns a Mesh without peers. The caller must call Run, and either Serve or Handle.
func New(config Config) (*Mesh, error) {
	self, err := config.Credentials.VerifyRegistration(config.Registration)
	if err != nil {
		return nil, fmt.Errorf("join the mesh: %w", err)
	}
	mesh := &Mesh{
		identity:    config.Identity,
		self:        self,
		credentials: config.Credentials,
		socket:      config.Socket,
		dataSockets: config.DataSockets,
		getFeedLag:  config.GetFeedLag,
		callbacks:   config.Callbacks,
		startTime:   time.Now(),
		helloInput:  rate.NewLimiter(helloRate, helloRate),
		helloOutput: rate.NewLimiter(helloRate, helloRate),

		transferAnnouncements: rate.Sometimes{Interval: liveness.PeerInterval},
		peers:                 newPeerTable(),
		monitor:               liveness.NewMonitor(describeNode(self), rand.New(rand.NewPCG(uint64(config.Identity.Incarnation), 0)), 0),
		verdicts:              map[model.IncarnationID]*storedVerdict{},
		candidates:            map[netip.AddrPort]*candidate{},
	}
	mesh.registration.Store(config.Registration)
	return mesh, nil
}

func (mesh *Mesh) getTime() time.Duration { return time.Since(mesh.startTime) }

func getWallTime() time.Duration { return time.Duration(time.Now().UnixNano()) }

// Run sends heartbeats and queries until ctx ends.
func (mesh *Mesh) Run(ctx context.Context) {
	var actions []liveness.Action
	var publishedVersion uint64
	checks := newCheckSender(mesh)
	for {
		mesh.mutex.Lock()
		actions = mesh.monitor.Tick(actions[:0], mesh.getTime(), getWallTime())
		mesh.mayBeSuspected.Store(mesh.monitor.MayBeSuspected())
		mesh.isNewlyCutOff.Store(mesh.monitor.IsNewlyCutOff())
		mesh.mayBecomeSuspected.Store(mesh.monitor.MayBecomeSuspected())
		mesh.hostCount.Store(int64(len(mesh.peers.byRole[ovgatev1.Role_ROLE_HOST])))
		repeated := mesh.tickVerdictsLocked()
		version := mesh.monitor.GetContactVersion()
		mesh.mutex.Unlock()
		if version != publishedVersion {
			publishedVersion = version
			mesh.publishSilentAddresses()
		}
		actions = slices.DeleteFunc(actions, checks.queueRequest)
		mesh.performActions(actions)
		checks.flushRequests()
		for _, signed := range repeated {
			mesh.broadcastVerdict(signed)
		}
		if !wait.Sleep(ctx, mesh.monitor.GetTickDelay(mesh.identity.Incarnation, getWallTime())) {
			return
		}
	}
}

// Send transmits message once, without a delivery guarantee. A nil peer is ignored.
func (mesh *Mesh) Send(peer *Peer, message *ovgatev1.MeshMessage) {
	if peer != nil {
		mesh.sendMessage(mesh.socket, peer, peer.Endpoint, message)
	}
}

func (mesh *Mesh) sendMessage(socket *tunnel.Socket, peer *Peer, destination netip.AddrPort, message *ovgatev1.MeshMessage) {
	if datagram := mesh.sealMessage(&sealBuffers{}, peer, message); datagram != nil {
		socket.Send(destination, datagram)
	}
}

type sealBuffers struct{ body, datagram []byte }

// sealMessage returns a datagram that is valid until the next use of buffers, or nil after logging an error.
func (mesh *Mesh) sealMessage(buffers *sealBuffers, peer *Peer, message *ovgatev1.MeshMessage) []byte {
	body, encodeErr := proto.MarshalOptions{}.MarshalAppend(buffers.body[:0], message)
	channel, channelErr := peer.getChannel()
	if err := errors.Join(encodeErr, channelErr); err != nil {
		slog.Warn("control message not sent", "peer", peer.Name, "error", err)
		return nil
	}
	buffers.body = body
	buffers.datagram = channel.appendSealed(buffers.datagram[:0], mesh.identity.Incarnation, body)
	return buffers.datagram
}

// SendTo is Send for the peer at endpoint. If none is known there, it sends a Hello instead,
// so that a repetition succeeds.
func (mesh *Mesh) SendTo(endpoint netip.AddrPort, message *ovgatev1.MeshMessage) {
	if peer := mesh.GetPeerByEndpoint(endpoint); peer != nil {
		mesh.Send(peer, message)
	} else {
		mesh.Introduce(endpoint)
	}
}

// Introduce starts an exchange of registrations with the node at endpoint.
func (mesh *Mesh) Introduce(endpoint netip.AddrPort) {
	if mesh.helloOutput.Allow() {
		mesh.sendHello(endpoint, true)
	}
}

func (mesh *Mesh) encodeHello(replyRequested bool) ([]byte, error) {
	prefix := append(tunnel.AppendControlHeader(nil), protocolVersion, kindHello)
	return proto.MarshalOptions{}.MarshalAppend(prefix, &ovgatev1.Hello{Registration: mesh.GetRegistration(), ReplyRequested: replyRequested})
}

func (mesh *Mesh) sendHello(endpoint netip.AddrPort, replyRequested bool) {
	if datagram, err := mesh.encodeHello(replyRequested); err != nil {
		slog.Warn("hello not sent", "endpoint", endpoint, "error", err)
	} else {
		mesh.socket.Send(endpoint, datagram)
	}
}

func (mesh *Mesh) reportDrop(reason string) {
	if mesh.callbacks.Dropped != nil {
		mesh.callbacks.Dropped("control_" + reason)
	}
}

// Handle processes the payload of a Geneve control message and does not retain it.
func (mesh *Mesh) Handle(source netip.AddrPort, payload []byte) {
	switch {
	case isEnvelope(payload):
		mesh.handleEnvelope(source, liveness.ControlPort, payload, mesh.handleMessage)
	case len(payload) > prefixSize && payload[0] == protocolVersion && payload[1] == kindHello:
		mesh.handleHello(source, payload[prefixSize:])
	default:
		mesh.reportDrop(errMalformed.Error())
	}
}

func (mesh *Mesh) handleHello(source netip.AddrPort, body []byte) {
	if !mesh.helloInput.Allow() {
		mesh.reportDrop("hello_rate")
		return
	}
	hello := &ovgatev1.Hello{}
	if proto.Unmarshal(body, hello) != nil {
		mesh.reportDrop(errMalformed.Error())
		return
	}
	peer, err := mesh.addRegistration(hello.Registration, source)
	if err != nil {
		slog.Debug("hello refused", "source", source, "error", err)
	}
	if peer == nil || peer.Endpoint != source {
		mesh.refused.addEndpoint(source, mesh.getTime())
		mesh.reportDrop("hello_refused")
		return
	}
	if hello.ReplyRequested {
		mesh.sendHello(source, false)
	}
	if pending := mesh.getCandidate(source, peer.Incarnation); pending != nil {
		mesh.Send(peer, newChallenge(pending.nonce, 0))
	} else {
		mesh.Send(peer, mesh.newHeartbeat(false))
	}
}

func (mesh *Mesh) handleEnvelope(source netip.AddrPort, port liveness.PortIndex, payload []byte, handleOther messageHandler) {
	senderID := getSenderID(payload)
	sender := mesh.GetPeer(senderID)
	var pending *candidate
	if sender == nil {
		if pending = mesh.getCandidate(source, senderID); pending == nil {
			if !mesh.notifyDeadSender(senderID, source) && !mesh.refused.hasEndpoint(source, mesh.getTime()) {
				mesh.Introduce(source)
			}
			mesh.reportDrop("unknown_sender")
			return
		}
		sender = pending.Peer
	}
	channel, err := sender.getChannel()
	isFromDataPort := slices.Contains(sender.DataEndpoints, source)
	if err != nil || (source != sender.Endpoint && !isFromDataPort) {
		mesh.reportDrop("wrong_source")
		return
	}
	if err := channel.authenticatePayload(payload); err != nil {
		if errors.Is(err, errBadMAC) {
			mesh.Introduce(sender.Endpoint) // The sender may have used the key of this node's previous incarnation.
		}
		mesh.reportDrop(err.Error())
		return
	}
	message, err := ParseMessage(payload)
	if err != nil {
		mesh.reportDrop(err.Error())
		return
	}
	if (isFromDataPort || port != liveness.ControlPort) && message.GetHeartbeat() == nil {
		mesh.reportDrop(dropWrongPort)
		return
	}
	if pending != nil && !mesh.confirmCandidate(pending, channel, message.GetChallenge()) {
		mesh.reportDrop("unconfirmed_sender")
		return
	}
	mesh.deliverMessage(sender, source, port, message, handleOther)
}

// deliverMessage handles an authenticated message of a peer.
func (mesh *Mesh) deliverMessage(sender *Peer, source netip.AddrPort, port liveness.PortIndex, message *ovgatev1.MeshMessage, handleOther messageHandler) {
	if message.GetAddressConflict() != nil {
		if mesh.callbacks.AddressConflict != nil {
			mesh.callbacks.AddressConflict(sender)
		}
		return
	}
	isFirst, hasConflict := mesh.recordContact(sender)
	if hasConflict {
		mesh.Send(sender, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_AddressConflict{AddressConflict: &ovgatev1.AddressConflict{}}})
		mesh.reportDrop("address_conflict")
		return
	}
	if isFirst && mesh.callbacks.PeerHeard != nil {
		mesh.callbacks.PeerHeard(sender)
	}
	if heartbeat := message.GetHeartbeat(); heartbeat != nil {
		mesh.handleHeartbeat(sender, source, port, heartbeat)
		return
	}
	if !mesh.handleLiveness(sender, message) {
		handleOther(sender, message)
	}
}

// recordContact reports whether sender was not heard before. A sender with an address conflict stays unheard.
func (mesh *Mesh) recordContact(sender *Peer) (isFirst, hasConflict bool) {
	mesh.mutex.Lock()
	defer mesh.mutex.Unlock()
	if mesh.peers.byIncarnation[sender.Incarnation] == sender && !mesh.claimAddressesLocked(sender) {
		return false, true
	}
	return mesh.monitor.Hear(sender.Incarnation, mesh.getTime()), false
}
