package tcpstack

import (
	"fmt"
	"unsafe"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/ports"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
)

// Restore loads checkpoint into a new Stack that has the same address and listeners as the saved
// one. It sends no packet, and returns the sockets of the endpoints that were passed to Save.
//
// gVisor's constructors build each object with its pointers, and the saved scalars then replace
// the initial ones.
func (s *Stack) Restore(checkpoint Checkpoint) ([]Socket, error) {
	if checkpoint.LayoutChecksum != layoutChecksum {
		return nil, fmt.Errorf("checkpoint has layout %08x, expected %08x: it comes from another build", checkpoint.LayoutChecksum, layoutChecksum)
	}
	s.Clock.base = checkpoint.Uptime
	queued, err := s.restoreEndpoints(checkpoint.AcceptQueue)
	if err != nil {
		return nil, err
	}
	for _, socket := range queued {
		listener, err := s.findListener(socket.Endpoint)
		if err != nil {
			return nil, err
		}
		endpointAcceptQueue.in(unsafe.Pointer(listener)).PushBack(socket.Endpoint)
	}
	if _, err := s.restoreEndpoints(checkpoint.Unowned); err != nil {
		return nil, err
	}
	return s.restoreEndpoints(checkpoint.Accepted)
}

func (s *Stack) findListener(endpoint *tcp.Endpoint) (*tcp.Endpoint, error) {
	listener, ok := s.listeners[endpoint.ID.LocalPort]
	if !ok {
		return nil, fmt.Errorf("restore connection: no listener on port %d", endpoint.ID.LocalPort)
	}
	return listener.Endpoint, nil
}

func (s *Stack) restoreEndpoints(states []endpointState) ([]Socket, error) {
	sockets := make([]Socket, len(states))
	for index, state := range states {
		socket, err := s.newSocket()
		if err != nil {
			return nil, err
		}
		if err := s.restoreEndpoint(socket.Endpoint, state); err != nil {
			return nil, err
		}
		sockets[index] = socket
	}
	return sockets, nil
}

func (s *Stack) restoreEndpoint(endpoint *tcp.Endpoint, state endpointState) error {
	object := unsafe.Pointer(endpoint)
	endpointScalars.load(object, state.Scalars)
	for _, unread := range state.Unread {
		appendToSegmentList(endpointUnreadList.in(object), s.restoreReceivedSegment(endpoint, unread))
	}
	if state.Handshake == nil && state.Connection == nil {
		return nil
	}

	id := endpoint.ID
	route, err := s.stack.FindRoute(nicID, id.LocalAddress, id.RemoteAddress, ipv4.ProtocolNumber, false)
	if err != nil {
		return fmt.Errorf("restore connection from %s: find route: %s", id.RemoteAddress, err)
	}
	protocols := []tcpip.NetworkProtocolNumber{ipv4.ProtocolNumber}
	*endpointRoute.in(object), *endpointProtocols.in(object) = route, protocols
	if state.Connection != nil {
		s.restoreConnection(endpoint, state.Connection)
	} else if err := s.restoreHandshake(endpoint, state.Handshake); err != nil {
		return err
	}
	// The constructors have changed the segment size and the timestamp offset.
	endpointScalars.load(object, state.Scalars)
	if err := s.stack.RegisterTransportEndpoint(protocols, tcp.ProtocolNumber, id, endpoint, ports.Flags{}, 0); err != nil {
		return fmt.Errorf("restore connection from %s:%d: register: %s", id.RemoteAddress, id.RemotePort, err)
	}
	return nil
}

func (s *Stack) restoreHandshake(endpoint *tcp.Endpoint, state *handshakeState) error {
	listener, err := s.findListener(endpoint)
	if err != nil {
		return err
	}
	handshake := newHandshake(endpoint)
	handshakeScalars.load(handshake, state.Scalars)
	*handshakeListener.in(handshake) = listener
	(*endpointSYNQueue.in(unsafe.Pointer(listener)))[endpoint] = struct{}{}
	backoff := *handshakeBackoff.in(handshake)
	*backoffTimeout.in(backoff) = state.Backoff
	(*backoffTimer.in(backoff)).Reset(state.Timer.Remaining)
	return nil
}

func (s *Stack) restoreConnection(endpoint *tcp.Endpoint, state *connectionState) {
	object := unsafe.Pointer(endpoint)
	initSender(endpoint, 0, 0, 0, header.TCPDefaultMSS, 0)
	sender := *endpointSender.in(object)
	senderScalars.load(sender, state.SenderScalars)
	for _, written := range state.WriteList {
		segment := s.restoreSegment(endpoint, written)
		appendToWriteList(senderWriteList.in(sender), segment)
		if written.IsWriteNext {
			setWriteNext(sender, segment)
		}
	}
	scoreboard := *endpointScoreboard.in(object)
	for _, block := range state.SACKedBlocks {
		scoreboard.Insert(block)
	}
	scoreboardScalars.load(unsafe.Pointer(scoreboard), state.ScoreboardScalars)

	receiver := newReceiver(endpoint, 0, 0, 0)
	*endpointReceiver.in(object) = receiver
	receiverScalars.load(receiver, state.ReceiverScalars)
	outOfOrder := receiverOutOfOrder.in(receiver)
	for _, received := range state.OutOfOrder {
		*outOfOrder = append(*outOfOrder, s.restoreReceivedSegment(endpoint, received))
	}

	for index, saved := range state.SenderTimers {
		if saved.Enabled {
			enableTCPTimer(senderTimers[index].in(sender), saved.Remaining)
		}
	}
	if saved := state.FinWait2Timer; saved.Enabled {
		*endpointFinWait2Timer.in(object) = s.Clock.AfterFunc(saved.Remaining, func() { expireFinWait2(endpoint) })
	}
	if saved := state.TimeWaitTimer; saved.Enabled {
		*endpointTimeWaitTimer.in(object) = s.Clock.AfterFunc(saved.Remaining, func() { expireTimeWait(endpoint) })
	}
}

func (s *Stack) restoreSegment(endpoint *tcp.Endpoint, state segmentState) unsafe.Pointer {
	segment := newSegment(endpoint.ID, s.Clock, buffer.MakeWithData(state.Payload))
	segmentScalars.load(segment, state.Scalars)
	return segment
}

// restoreReceivedSegment also sets the owner, to whose receive buffer the segment is charged.
func (s *Stack) restoreReceivedSegment(endpoint *tcp.Endpoint, state segmentState) unsafe.Pointer {
	segment := s.restoreSegment(endpoint, state)
	*segmentOwner.in(segment) = endpoint
	return segment
}
