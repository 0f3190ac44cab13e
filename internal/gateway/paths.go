package gateway

import (
	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// updateFleetLoopCount tells the loops when the number of loops in all gateways has changed.
func (inc *incarnation) updateFleetLoopCount() {
	count := len(inc.loops)
	for _, peer := range inc.mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY) {
		count += len(peer.DataEndpoints)
	}
	for _, loop := range inc.loops {
		if loop.fleetLoopCount != count {
			loop.fleetLoopCount = count
			loop.SetFleetLoopCount(count)
		}
	}
}

// congestionDecay halves the congestion rate in 3 s. Pacing makes a saturated link's queue come and go faster.
const congestionDecay = 0.89

// updateCongestionRate runs in each maintenanceInterval. Brokers give a gateway with a high rate fewer new sessions.
func (inc *incarnation) updateCongestionRate() {
	count := 0
	for _, loop := range inc.loops {
		count += loop.TakeCongestedReceiptCount()
	}
	rate := max(float64(count)/maintenanceInterval.Seconds(), congestionDecay*float64(inc.congestionRate.Load()))
	inc.congestionRate.Store(uint32(rate))
}
