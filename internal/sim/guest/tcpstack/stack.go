// Package tcpstack runs gVisor's TCP/IP stack without goroutines, and checkpoints its connections.
//
// A Stack is not safe for concurrent use. It does work only inside the caller's calls, so the
// caller pauses it by not calling it. The package reaches into unexported parts of gVisor's tcp
// package (gvisor.go) and is therefore tied to the gVisor version in go.mod.
package tcpstack

import (
	"fmt"
	"net/netip"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"
)

const (
	nicID = 1
	// listenBacklog is large enough that no listener uses SYN cookies, whose secret is not saved.
	listenBacklog = 1 << 16
	// The send buffer grows with the congestion window up to Linux's default maximum.
	initialSendBufferBytes = 256 << 10
	maxSendBufferBytes     = 4 << 20
)

// Socket is a TCP endpoint and the queue on which it signals readiness.
type Socket struct {
	Endpoint *tcp.Endpoint
	Queue    *waiter.Queue
}

// Output receives the packets that a Stack sends.
type Output interface {
	// AllocatePacket returns the buffer that the stack fills with its next packet, of size bytes.
	AllocatePacket(size int) []byte
}

// Stack is an IPv4 host with one address, one interface and passive TCP connections.
// Its TCP has gVisor's defaults: a 200 ms minimum retransmission timeout, SACK, RACK and Reno.
type Stack struct {
	Clock *Clock

	stack       *stack.Stack
	link        link
	workQueue   workQueue
	listeners   map[uint16]Socket
	protocol    packetQueuer
	connections map[uint64]*tcp.Endpoint // by MakeConnectionKey
}

// packetQueuer is the method by which gVisor's demultiplexer passes a packet to its TCP.
type packetQueuer interface {
	QueuePacket(endpoint stack.TransportEndpoint, id stack.TransportEndpointID, packet *stack.PacketBuffer)
}

// New returns a Stack whose Clock is stopped.
func New(address netip.Addr, mtu uint32, output Output) (*Stack, error) {
	if !address.Is4() {
		return nil, fmt.Errorf("address %s is not an IPv4 address", address)
	}
	s := &Stack{Clock: newClock(), link: link{mtu: mtu, output: output}, listeners: map[uint16]Socket{}, connections: map[uint64]*tcp.Endpoint{}}
	s.stack = stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{s.newNetworkProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol},
		Clock:              s.Clock,
	})
	protocol := s.stack.TransportProtocolInstance(tcp.ProtocolNumber)
	s.workQueue, s.protocol = replaceProcessors(protocol), protocol.(packetQueuer)
	sendBuffer := tcpip.TCPSendBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: initialSendBufferBytes, Max: maxSendBufferBytes}
	if err := s.stack.SetTransportProtocolOption(tcp.ProtocolNumber, &sendBuffer); err != nil {
		return nil, fmt.Errorf("set send buffer sizes: %s", err)
	}
	if err := s.stack.CreateNIC(nicID, &s.link); err != nil {
		return nil, fmt.Errorf("create interface: %s", err)
	}
	protocolAddress := tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: tcpip.AddrFrom4(address.As4()).WithPrefix()}
	if err := s.stack.AddProtocolAddress(nicID, protocolAddress, stack.AddressProperties{}); err != nil {
		return nil, fmt.Errorf("add address %s: %s", address, err)
	}
	s.stack.SetRouteTable([]tcpip.Route{{Destination: header.IPv4EmptySubnet, NIC: nicID}})
	return s, nil
}

func (s *Stack) newSocket() (Socket, error) {
	queue := &waiter.Queue{}
	endpoint, err := s.stack.NewEndpoint(tcp.ProtocolNumber, ipv4.ProtocolNumber, queue)
	if err != nil {
		return Socket{}, fmt.Errorf("create TCP endpoint: %s", err)
	}
	return Socket{Endpoint: endpoint.(*tcp.Endpoint), Queue: queue}, nil
}

// Listen returns a socket that listens on port.
func (s *Stack) Listen(port uint16) (Socket, error) {
	socket, err := s.newSocket()
	if err != nil {
		return Socket{}, err
	}
	if err := socket.Endpoint.Bind(tcpip.FullAddress{Port: port}); err != nil {
		return Socket{}, fmt.Errorf("bind port %d: %s", port, err)
	}
	if err := socket.Endpoint.Listen(listenBacklog); err != nil {
		return Socket{}, fmt.Errorf("listen on port %d: %s", port, err)
	}
	s.listeners[port] = socket
	return socket, nil
}

// ProcessSegments runs TCP until no endpoint has a queued segment.
func (s *Stack) ProcessSegments() {
	for endpoint := s.workQueue.dequeue(); endpoint != nil; endpoint = s.workQueue.dequeue() {
		for hasQueuedSegments(endpoint) {
			switch endpoint.EndpointState() {
			case tcp.StateListen:
				handleListen(endpoint)
			case tcp.StateConnecting, tcp.StateSynSent, tcp.StateSynRecv:
				handleConnecting(endpoint)
			case tcp.StateTimeWait:
				handleTimeWait(endpoint)
			case tcp.StateClose, tcp.StateError:
				drainClosingSegmentQueue(endpoint)
			default:
				selectLossDetection(endpoint)
				handleConnected(endpoint)
				selectLossDetection(endpoint)
			}
		}
		stopDisabledTimers(endpoint)
	}
}

// CountOpenConnections returns the number of connections that have not exchanged both FINs or a RST.
func (s *Stack) CountOpenConnections() int {
	count := 0
	for _, registered := range s.stack.RegisteredEndpoints() {
		switch endpoint := registered.(*tcp.Endpoint); endpoint.EndpointState() {
		case tcp.StateListen, tcp.StateTimeWait:
		case tcp.StateFinWait2:
			// gVisor moves from LAST-ACK or CLOSING to FIN-WAIT-1 when it retransmits its FIN, and
			// then lingers in FIN-WAIT-2 although it has received the peer's FIN.
			if !hasReceivedFIN(endpoint) {
				count++
			}
		default:
			count++
		}
	}
	return count
}

// CountTimeouts returns how often this Stack's retransmission timers expired, for zero-window probes too.
func (s *Stack) CountTimeouts() uint64 { return s.stack.Stats().TCP.Timeouts.Value() }

// Close releases all connections without sending a packet.
func (s *Stack) Close() {
	s.link.output = nil
	s.stack.Close()
}
