package tunnel

import (
	"encoding/binary"
	"math"
	"net/netip"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

// ProbeSize is the size of a Probe without padding.
const ProbeSize = 40

// ProbePurpose tells the gateway what to do with a receipt.
type ProbePurpose uint8

const (
	// PurposeWindow is that of a path's ordinary probes.
	PurposeWindow ProbePurpose = iota
	// PurposeMTU is that of a padded probe, which tests whether the path carries its size.
	PurposeMTU
	// PurposeMTUCheck marks a receipt without a request, with which an agent asks for such a test.
	PurposeMTUCheck
)

const (
	protocolProbe = 0x88B6
	probeHeader   = (flagControl<<16 | protocolProbe) << 32
	kindRequest   = 1
	kindReceipt   = 2
	flagCongested = 1
)

// Probe travels between a gateway's data port and a host, in the same queues as the data packets.
// The agent returns it as a receipt after it has delivered the packets that preceded it.
//
//	 0  Geneve header: O bit set, protocol type 0x88B6, no option
//	 8  gateway incarnation (8 bytes)
//	16  position (8)
//	24  send time (8)
//	32  size (2)
//	34  kind (1): 1 for a request, 2 for a receipt
//	35  busy time in milliseconds (1)
//	36  path MTU (2)
//	38  purpose (1)
//	39  flags (1): 1 for congestion
//	40  zeros up to size, then optional padding
type Probe struct {
	IsReceipt   bool
	Purpose     ProbePurpose
	Incarnation model.IncarnationID
	// Position and SentAt have a meaning only for the gateway.
	Position uint64
	SentAt   time.Duration
	// Size is that of the datagram in both directions, and at least ProbeSize.
	Size uint16
	// BusyTime is, in a receipt, the time since the agent's socket was empty. It is at most 255 ms.
	BusyTime time.Duration
	// PathMTU is the size of the largest outer IP packet that the agent may send on this path, or zero.
	PathMTU uint16
	// IsCongested states that the network of this path is saturated.
	IsCongested bool
}

// Encode overwrites buffer[:probe.Size].
func (probe *Probe) Encode(buffer []byte) {
	clear(buffer[:probe.Size])
	binary.BigEndian.PutUint64(buffer, probeHeader)
	binary.BigEndian.PutUint64(buffer[8:], uint64(probe.Incarnation))
	binary.BigEndian.PutUint64(buffer[16:], probe.Position)
	binary.BigEndian.PutUint64(buffer[24:], uint64(probe.SentAt))
	binary.BigEndian.PutUint16(buffer[32:], probe.Size)
	buffer[35] = byte(min(probe.BusyTime.Milliseconds(), math.MaxUint8))
	binary.BigEndian.PutUint16(buffer[36:], probe.PathMTU)
	buffer[38] = byte(probe.Purpose)
	if probe.IsCongested {
		buffer[39] = flagCongested
	}
	buffer[34] = kindRequest
	if probe.IsReceipt {
		buffer[34] = kindReceipt
	}
}

// ParseProbe decodes datagram if it is a complete Probe. Parse fails for every such datagram.
func ParseProbe(datagram []byte) (probe Probe, isProbe bool) {
	if len(datagram) < ProbeSize || binary.BigEndian.Uint64(datagram) != probeHeader {
		return Probe{}, false
	}
	kind := datagram[34]
	probe = Probe{
		IsReceipt:   kind == kindReceipt,
		Incarnation: model.IncarnationID(binary.BigEndian.Uint64(datagram[8:])),
		Position:    binary.BigEndian.Uint64(datagram[16:]),
		SentAt:      time.Duration(binary.BigEndian.Uint64(datagram[24:])),
		Size:        binary.BigEndian.Uint16(datagram[32:]),
		BusyTime:    time.Duration(datagram[35]) * time.Millisecond,
		PathMTU:     binary.BigEndian.Uint16(datagram[36:]),
		Purpose:     ProbePurpose(datagram[38]),
		IsCongested: datagram[39]&flagCongested != 0,
	}
	isKnownKind := kind == kindRequest || kind == kindReceipt
	return probe, isKnownKind && probe.Size >= ProbeSize && int(probe.Size) <= len(datagram)
}

// QueueProbe adds probe behind the queued datagrams. A padded one leaves at once as a message of its
// own, because the kernel refuses a whole message if its segments exceed the interface's MTU.
func (sender *Sender) QueueProbe(destination netip.AddrPort, probe *Probe) {
	isPadded := probe.Size > ProbeSize
	if isPadded {
		sender.Flush()
	}
	probe.Encode(sender.Reserve(destination, int(probe.Size)))
	if isPadded {
		sender.Flush()
	}
}
