package broker

import (
	"slices"

	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	// localOfferCount offers prefer the VM's zone: the session's own, and the one of its fallback ticket.
	// The last offer serves a client that cannot reach that zone.
	localOfferCount = 2
)

// findTargetZone returns the zone of the VM that a session tries first, or "".
func findTargetZone(state *directory.State, target destination, candidates []*Gateway) string {
	for _, vm := range target.vms {
		if slices.ContainsFunc(candidates, func(gateway *Gateway) bool { return gateway.hearsHosts(vm.Location) }) {
			return state.Hosts[vm.Location.Host].GetRegistration().GetZone()
		}
	}
	return ""
}

// narrowByZone returns the prefix of the reordered candidates from which the offer after selected is drawn.
//
// A session whose gateway is in its VM's zone is unaffected by the loss of any other. An offer that
// cannot be there goes to a zone without one, so that no loss of another zone takes two offers.
func narrowByZone(candidates, selected []*Gateway, vmZone string) []*Gateway {
	isLocal := func(gateway *Gateway) bool { return vmZone != "" && gateway.getZone() == vmZone }
	if len(selected) < localOfferCount && slices.ContainsFunc(candidates, isLocal) {
		// A gateway without a zone may be in the VM's, and keeps its share while zones are introduced.
		isRemote := func(gateway *Gateway) bool { return gateway.getZone() != "" && !isLocal(gateway) }
		minHeadroom := model.MinHeadroomRatio * computeMeanHeadroom(candidates, isRemote)
		if preferred, isNarrowed := narrowCandidates(candidates, func(gateway *Gateway) bool {
			return !isRemote(gateway) && gateway.getHeadroom() >= minHeadroom
		}); isNarrowed {
			return preferred
		}
	}
	candidates, _ = narrowCandidates(candidates, func(gateway *Gateway) bool { return !slices.ContainsFunc(selected, gateway.hasSameZone) })
	return candidates
}

// narrowCandidates moves the eligible candidates to the front and returns them. If there is none, it returns all.
func narrowCandidates(candidates []*Gateway, isEligible func(*Gateway) bool) (narrowed []*Gateway, hasEligible bool) {
	eligibleCount := 0
	for index, candidate := range candidates {
		if isEligible(candidate) {
			candidates[eligibleCount], candidates[index] = candidate, candidates[eligibleCount]
			eligibleCount++
		}
	}
	if eligibleCount == 0 {
		return candidates, false
	}
	return candidates[:eligibleCount], true
}

// computeMeanHeadroom returns zero if no gateway is included.
func computeMeanHeadroom(gateways []*Gateway, isIncluded func(*Gateway) bool) float64 {
	sum, count := 0.0, 0
	for _, gateway := range gateways {
		if isIncluded(gateway) {
			sum, count = sum+gateway.getHeadroom(), count+1
		}
	}
	return sum / float64(max(count, 1))
}

// getHeadroom returns the gateway's weight as a share of the one that it has when idle.
func (gateway *Gateway) getHeadroom() float64 {
	return float64(gateway.getWeight()) / (float64(gateway.Report.SessionCapacity) * maxWeightDivisor)
}

func (gateway *Gateway) getZone() string { return gateway.Record.Registration.Zone }

func (gateway *Gateway) hasSameZone(other *Gateway) bool {
	return gateway.getZone() != "" && gateway.getZone() == other.getZone()
}
