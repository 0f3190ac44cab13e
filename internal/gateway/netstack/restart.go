package netstack

import (
	"encoding/binary"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/packet"
	"github.com/ovgate/ovgate/internal/tcp/restart"
)

// restartState applies a restart.Guard to gVisor's packets.
type restartState struct {
	guard  restart.Guard
	isOpen bool
	// The fields of gVisor's last packet replace those of the packets that are replayed or generated.
	acknowledgment seqnum.Value
	window         uint16
	windowScale    uint8
	timestamp      uint32
	hasTimestamps  bool
}

// observeSegment takes each packet from the guest.
func (c *conn) observeSegment(data []byte) {
	var in packet.Packet
	if packet.Parse(data, &in) != nil {
		return
	}
	r, now := &c.restart, c.engine.config.Now()
	sequence, flags := seqnum.Value(in.TCP.SequenceNumber()), in.TCP.Flags()
	switch kind := flags & (header.TCPFlagSyn | header.TCPFlagRst | header.TCPFlagAck); {
	case kind == header.TCPFlagSyn|header.TCPFlagAck && !r.isOpen && seqnum.Value(in.TCP.AckNumber()) == c.sendNext:
		options := header.ParseSynOptions(in.TCP.Options(), true)
		mss := min(int(options.MSS), c.engine.config.MTU-packet.EmptySegmentSize)
		if r.isOpen, r.hasTimestamps, r.acknowledgment = true, options.TS, sequence+1; options.TS {
			mss = max(mss-packet.TimestampOptionSize, 1)
		}
		if options.WS < 0 {
			r.windowScale = 0
		}
		r.guard.Open(sequence, in.TCP.Options(), mss, now)
	case kind&header.TCPFlagRst != 0 && r.guard.IsActive():
		r.guard.Close()
		c.needsReplay = true
		c.engine.markReady(c)
	case kind == header.TCPFlagAck && r.isOpen && !c.hasReceivedFin:
		wasActive := r.guard.IsActive()
		observed := restart.Segment{Sequence: sequence, PayloadSize: len(in.TCP.Payload()), Timestamp: in.GetTimestampValue(), HasFin: flags.Contains(header.TCPFlagFin)}
		if r.guard.Observe(observed, r.acknowledgment, r.acknowledgment.Add(seqnum.Size(r.window)<<r.windowScale), c.isPaused, now); wasActive || r.guard.IsActive() {
			c.engine.markReady(c)
		}
	}
}

// recordFields takes each packet from gVisor.
func (r *restartState) recordFields(segment header.TCP) {
	if segment.Flags().Contains(header.TCPFlagSyn) {
		r.windowScale = uint8(max(0, header.ParseSynOptions(segment.Options(), false).WS))
	} else if segment.Flags().Contains(header.TCPFlagAck) {
		r.acknowledgment, r.window = seqnum.Value(segment.AckNumber()), segment.WindowSize()
		r.timestamp = (&packet.Packet{TCP: segment}).GetTimestampValue()
	}
}

func (c *conn) advanceRestart() {
	r, now := &c.restart, c.engine.config.Now()
	switch r.guard.Advance(now) {
	case restart.ActionNone:
	case restart.ActionProbe:
		c.emitGenerated(c.highestAck-2, 1)
	case restart.ActionUnreachable:
		restart.EmitUnreachable(packet.EmptySegment{
			Source: c.reset.Destination, Destination: c.reset.Source, SourcePort: c.reset.DestinationPort, DestinationPort: c.reset.SourcePort,
			Sequence: uint32(r.guard.GetUnacknowledged()),
		}, c.owner.ReservePacket)
	case restart.ActionAck:
		c.emitGenerated(c.highestAck, 0)
	}
}

// emitGenerated sends an ACK with payloadSize zeros.
func (c *conn) emitGenerated(sequence seqnum.Value, payloadSize int) {
	segment := c.reset
	segment.Sequence, segment.Flags = uint32(sequence), header.TCPFlagAck
	encoded := segment.Encode()
	data := encoded[:]
	if c.restart.hasTimestamps {
		data = append(data, header.TCPOptionNOP, header.TCPOptionNOP, header.TCPOptionTS, header.TCPOptionTSLength)
		data = binary.BigEndian.AppendUint64(data, 0)
		getSegment(data).SetDataOffset(uint8(len(data) - header.IPv4MinimumSize))
	}
	data = append(data, make([]byte, payloadSize)...)
	header.IPv4(data).SetTotalLength(uint16(len(data)))
	c.emitLimited(data)
}

// emitLimited sends a TCP packet with the fields that the active guard allows.
func (c *conn) emitLimited(data []byte) {
	r, output := &c.restart, c.owner.ReservePacket(len(data))
	copy(output, data)
	limited := packet.Packet{Data: output, TCP: getSegment(output)}
	fields := r.guard.LimitAck(r.acknowledgment, r.window, r.windowScale, c.engine.config.Now())
	limited.TCP.SetAckNumber(uint32(fields.Acknowledgment))
	limited.TCP.SetWindowSize(fields.Window)
	limited.SetTimestampValue(r.timestamp)
	limited.SetTimestampEcho(fields.TimestampEcho)
	limited.WriteSegment(output, 0)
	c.scheduleVisit()
}
