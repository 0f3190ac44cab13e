package public

import (
	"context"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/protocol/packet"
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

// tickleHandshakes sends a SYN-ACK for each of tuples whose handshake is pending, and returns those.
// A connected client answers with an ACK, to which the kernel replies with a RST.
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
