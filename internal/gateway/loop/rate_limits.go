package loop

import (
	"net/netip"

	"github.com/ovgate/ovgate/internal/gateway/overflow"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// countDatagram attributes a data packet to its VM after the tunnel socket has overflowed.
func (loop *Loop) countDatagram(source netip.AddrPort, outer *tunnel.Header) {
	if loop.limiter.IsCounting() {
		loop.limiter.CountDatagram(overflow.Source{Host: source, VM: outer.VM, VNI: outer.VNI})
	}
}

// updateRateLimitsIfDue needs no timer, because SampleDelay wakes a loop with sessions at the same interval.
func (loop *Loop) updateRateLimitsIfDue() {
	if !loop.limiter.IsIntervalOver(loop.now) {
		return
	}
	hasBacklog := loop.now-loop.tunnelReadUntil > maxTunnelLag
	for _, limit := range loop.limiter.EndInterval(loop.now, loop.config.Socket.GetDropCount(), hasBacklog) {
		loop.config.Metrics.rateLimits.Inc()
		loop.config.Gateway.SendRateLimit(loop.config.Index, limit)
	}
}
