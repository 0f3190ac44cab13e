package public

import (
	"context"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/protocol/packet"
)

// A pending handshake gets a tickle at each age from firstTickleAge to lastTickleAge, in units of overdueHandshakeInterval.
// A client with data must retransmit first, since its answer to a tickle does not match the cookie and draws a RST.
const (
	overdueHandshakeInterval      = time.Second
	firstTickleAge, lastTickleAge = 7, 9
)

// resetAbortedHandshakes resets the clients whose handshakes ended with the listeners of closedPorts.
// The kernel discards those without a RST, although the client may have its SYN-ACK and wait for a
// greeting.
func (server *Server) resetAbortedHandshakes(ctx context.Context) {
	if len(server.listeners.closedPorts) == 0 {
		return
	}
	// The first round is sent here, since an exiting gateway sends no other.
	tuples := server.tickleHandshakes(server.replicator.listHandshakes(server.listeners.closedPorts))
	clear(server.listeners.closedPorts)
	server.workers.Go(func() {
		// The handshakes' expiry ends the loop.
		for interval := tickleInterval; len(tuples) > 0; interval *= 2 {
			select {
			case <-ctx.Done():
				return
			case <-time.After(interval):
				tuples = server.tickleHandshakes(tuples)
			}
		}
	})
}

// tickleOverdueHandshakes stands in for the repeated SYN-ACKs that a handshake with a SYN cookie lacks. If its ACK was
// lost, or dropped at a full accept queue, a client that waits for a greeting would send no other.
func (server *Server) tickleOverdueHandshakes() {
	ages, overdue := map[tuple]int{}, []tuple(nil)
	for _, t := range server.replicator.listHandshakes(nil) {
		age, isNew := server.handshakeAges[t], ages[t] == 0
		if ages[t] = age + 1; isNew && age >= firstTickleAge && age <= lastTickleAge {
			overdue = append(overdue, t)
		}
	}
	server.handshakeAges = ages
	server.tickleHandshakes(overdue)
}

// tickleHandshakes sends a SYN-ACK for each of tuples whose handshake is pending, and returns those.
// A connected client answers with an ACK, which completes the handshake or draws a RST.
func (server *Server) tickleHandshakes(tuples []tuple) []tuple {
	tuples = slices.DeleteFunc(tuples, func(t tuple) bool { return !server.replicator.isHandshakePending(t) })
	for _, t := range tuples {
		clientAddress, clientPort, publicPort := t.getParts()
		tickle := packet.NewTickle(server.address.As4(), clientAddress, publicPort, clientPort)
		tickle.Flags = header.TCPFlagSyn | header.TCPFlagAck
		sendSegment(server.synSocket, tickle)
	}
	return tuples
}
