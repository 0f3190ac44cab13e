// Package netstack is the guest-leg engine that uses gVisor's TCP. It is the reference for the
// native engine. gVisor knows nothing about pauses, so this package keeps a copy of each
// unacknowledged packet and replays the copies at a resume.
package netstack

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"github.com/ovgate/ovgate/internal/gateway/engine"
	"github.com/ovgate/ovgate/internal/packet"
	"github.com/ovgate/ovgate/internal/timerwheel"
)

const nicID = 1

type outgoingPacket struct {
	conn *conn
	data *buffer.View
}

// link is the stack's link endpoint.
type link struct {
	*channel.Endpoint
	engine *netstackEngine
}

// netstackEngine queues the packets and readiness events of gVisor's goroutines until the loop polls.
type netstackEngine struct {
	link       link
	config     engine.Config
	stack      *stack.Stack
	readBuffer []byte
	timers     *timerwheel.Wheel

	mutex    sync.Mutex
	conns    map[uint16]*conn // by local port
	outgoing []outgoingPacket
	ready    []*conn
}

// New is the engine.Factory of this package.
func New(config engine.Config) (engine.Engine, error) {
	e := &netstackEngine{
		config:     config,
		readBuffer: make([]byte, engine.InitialWindow),
		timers:     timerwheel.New(time.Millisecond),
		conns:      map[uint16]*conn{},
		stack: stack.New(stack.Options{
			NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
			TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol},
		}),
	}
	e.link = link{Endpoint: channel.New(0, uint32(config.MTU), ""), engine: e}
	e.link.SupportedGSOKind = stack.GVisorGSOSupported
	for _, option := range []tcpip.SettableTransportProtocolOption{
		new(tcpip.TCPSACKEnabled(true)),
		new(tcpip.TCPMaxRTOOption(engine.MaxRetransmissionTimeout)),
		new(tcpip.TCPMaxRetriesOption(math.MaxUint32)),
		// The maximum sets the window scale, which must be able to express restart.SmallWindow.
		&tcpip.TCPReceiveBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: engine.MaxWindow, Max: engine.MaxWindow},
	} {
		if err := e.stack.SetTransportProtocolOption(tcp.ProtocolNumber, option); err != nil {
			return nil, fmt.Errorf("set netstack option %T: %s", option, err)
		}
	}
	if err := e.stack.CreateNIC(nicID, e.link); err != nil {
		return nil, fmt.Errorf("create netstack NIC: %s", err)
	}
	address := tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: tcpip.AddrFrom4(config.Address.As4()).WithPrefix()}
	if err := e.stack.AddProtocolAddress(nicID, address, stack.AddressProperties{}); err != nil {
		return nil, fmt.Errorf("add netstack address %s: %s", config.Address, err)
	}
	e.stack.SetRouteTable([]tcpip.Route{{Destination: header.IPv4EmptySubnet, NIC: nicID}})
	return e, nil
}

func (e *netstackEngine) Connect(localPort uint16, remote netip.AddrPort, owner engine.Owner) (engine.Conn, error) {
	c := &conn{engine: e, owner: owner, isPaused: true, window: engine.InitialWindow}
	c.reset = packet.EmptySegment{Source: e.config.Address.As4(), Destination: remote.Addr().As4(), SourcePort: localPort, DestinationPort: remote.Port(), Flags: header.TCPFlagRst}
	endpoint, err := e.stack.NewEndpoint(tcp.ProtocolNumber, ipv4.ProtocolNumber, &c.events)
	if err != nil {
		return nil, fmt.Errorf("create netstack endpoint: %s", err)
	}
	c.endpoint = endpoint.(*tcp.Endpoint)
	c.entry = waiter.NewFunctionEntry(waiter.ReadableEvents|waiter.WritableEvents|waiter.EventErr|waiter.EventHUp, func(waiter.EventMask) { e.markReady(c) })
	c.events.EventRegister(&c.entry)
	e.mutex.Lock()
	e.conns[localPort] = c
	e.mutex.Unlock()
	if err = endpoint.Bind(tcpip.FullAddress{Port: localPort}); err == nil {
		err = endpoint.Connect(tcpip.FullAddress{Addr: tcpip.AddrFrom4(remote.Addr().As4()), Port: remote.Port()})
	}
	if _, isStarted := err.(*tcpip.ErrConnectStarted); !isStarted {
		c.Release()
		return nil, fmt.Errorf("connect from port %d to %s: %s", localPort, remote, err)
	}
	return c, nil
}

// WritePackets implements stack.LinkEndpoint. It binds each packet to its connection at once, so
// that a later connection on the same port cannot inherit it.
func (l link) WritePackets(packets stack.PacketBufferList) (int, tcpip.Error) {
	e := l.engine
	e.mutex.Lock()
	for _, packet := range packets.AsSlice() {
		if transport := packet.TransportHeader().Slice(); packet.TransportProtocolNumber == tcp.ProtocolNumber && len(transport) >= header.TCPMinimumSize {
			if c := e.conns[binary.BigEndian.Uint16(transport)]; c != nil {
				e.outgoing = append(e.outgoing, outgoingPacket{c, packet.ToView()})
			}
		}
	}
	e.mutex.Unlock()
	e.config.Wake()
	return packets.Len(), nil
}

func (e *netstackEngine) markReady(c *conn) {
	e.mutex.Lock()
	if !c.isReady {
		c.isReady = true
		e.ready = append(e.ready, c)
	}
	e.mutex.Unlock()
	e.config.Wake()
}

// RunTimers runs the timers of this package. gVisor's run on its own goroutines.
func (e *netstackEngine) RunTimers() { e.timers.Advance(e.config.Now()) }

func (e *netstackEngine) Poll() time.Duration {
	e.mutex.Lock()
	ready := e.ready
	e.ready = nil
	for _, c := range ready {
		c.isReady = false
	}
	e.mutex.Unlock()
	// A restart needs the newest acknowledgment.
	e.emitPackets()
	for _, c := range ready {
		c.processEvents()
	}
	e.emitPackets()
	return e.timers.GetDeadline()
}

func (e *netstackEngine) emitPackets() {
	e.mutex.Lock()
	outgoing := e.outgoing
	e.outgoing = nil
	e.mutex.Unlock()
	for _, packet := range outgoing {
		packet.conn.emitPacket(packet.data)
	}
}

func (e *netstackEngine) Close() { e.stack.Destroy() }
