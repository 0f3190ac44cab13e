package datapath

import (
	"net/netip"
	"slices"

	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// receipt is the answer to a gateway's probe. It waits until its batch has been delivered.
type receipt struct {
	destination netip.AddrPort
	tunnel.Probe
}

// handleProbe takes a datagram that is neither a data packet nor a control message.
func (batch *inboundBatch) handleProbe(source netip.AddrPort, datagram []byte) (dropReason string) {
	probe, isProbe := tunnel.ParseProbe(datagram)
	if !isProbe || probe.IsReceipt {
		return "malformed_tunnel"
	}
	gateway, dropReason := batch.findGateway(probe.Incarnation, source)
	if gateway == nil {
		return dropReason
	}
	if !slices.Contains(gateway.DataEndpoints, source) {
		return "unregistered_endpoint" // Hosts forward data packets, but no probes.
	}
	batch.plane.applyPathMTU(source, &probe)
	if probe.IsCongested {
		batch.plane.congested.markCongested(probe.Incarnation, batch.plane.getUptime())
	}
	if int(probe.Size) > tunnel.HeaderSize+batch.plane.InnerMTU {
		return "too_large"
	}
	probe.IsReceipt = true
	batch.receipts = append(batch.receipts, receipt{source, probe})
	return ""
}

func (batch *inboundBatch) sendReceipts() {
	if len(batch.receipts) == 0 {
		return
	}
	sender := batch.plane.acquireSender()
	for _, pending := range batch.receipts {
		pending.BusyTime = batch.receiver.GetBusyTime()
		sender.QueueProbe(pending.destination, &pending.Probe)
	}
	batch.plane.releaseSender(sender)
	batch.receipts = batch.receipts[:0]
}
