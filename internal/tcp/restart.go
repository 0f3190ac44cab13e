package tcp

import (
	"encoding/binary"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/packet"
	"github.com/ovgate/ovgate/internal/tcp/restart"
)

// observeSegment passes the guest's segment to the restart.Guard, before it is processed.
func (c *Conn) observeSegment(in *incoming, now time.Duration) {
	if c.state != stateSynchronized || c.receive.hasFin || in.flags&(header.TCPFlagSyn|header.TCPFlagRst|header.TCPFlagAck) != header.TCPFlagAck {
		return
	}
	observed := restart.Segment{Sequence: in.sequence, PayloadSize: len(in.payload), Timestamp: in.timestamp, HasFin: in.flags.Contains(header.TCPFlagFin)}
	if c.guard.Observe(observed, c.receive.next, c.receive.edge, c.isPaused, now) {
		c.receive.isAckDue = true
	}
}

// advanceRestart precedes the other output of a Flush.
func (c *Conn) advanceRestart(now time.Duration) {
	switch c.guard.Advance(now) {
	case restart.ActionNone:
	case restart.ActionProbe:
		c.emitSegment(segment{sequence: c.send.unacknowledged - 2, flags: header.TCPFlagAck, payloadSize: 1, isPadding: true}, now)
	case restart.ActionUnreachable:
		lost := packet.EmptySegment{SourcePort: uint16(c.ports), DestinationPort: uint16(c.ports >> 16), Sequence: uint32(c.guard.GetUnacknowledged())}
		binary.BigEndian.PutUint32(lost.Source[:], uint32(c.addresses))
		binary.BigEndian.PutUint32(lost.Destination[:], uint32(c.addresses>>32))
		restart.EmitUnreachable(lost, c.owner.ReservePacket)
	case restart.ActionAck:
		c.receive.isAckDue = true
	}
}
