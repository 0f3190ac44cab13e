package runner

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"sort"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/sim/topology"
	"github.com/ovgate/ovgate/internal/sim/traffic"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

func (r *run) startClients(tokens map[string]string) error {
	clientConfig, err := client.LoadConfig(r.cluster.AdminConfigFile())
	if err != nil {
		return err
	}
	config := traffic.ClientsConfig{
		Setup: r.setup, Client: clientConfig, Tokens: tokens, Slots: planSlots(r.workload, r.plan),
		SourcePrefix: r.cluster.ClientPrefix(), DescriptorLimit: r.layout.descriptorLimit,
		RoundTrip: workload.Milliseconds(r.workload.ClientNetwork.RoundTripMs), IsInterruptible: slices.ContainsFunc(r.workload.Faults, workload.Fault.InterruptsClients),
		Failover: r.workload.Sessions.Failover,
	}
	config.Public = r.describePublicNetwork()
	if r.share != nil {
		config.SourcePrefix = netip.Prefix{}
		config.MachineIndex, config.MachineCount = r.share.getClientShare()
	}
	for index := range r.plan.VMs {
		config.VMs = append(config.VMs, r.history.getVM(index).describeForTraffic())
	}
	for _, scheduled := range r.workload.Faults {
		config.BurstSessionCount += scheduled.SessionCount
	}
	r.clients, err = traffic.StartClients(config)
	return err
}

func (r *run) hasClients() bool {
	return r.share == nil || slices.Contains(r.share.Machine.Roles, topology.RoleClient)
}

// planSlots gives each of the concurrent sessions its kind and its first VM.
func planSlots(definition *workload.Workload, plan *workload.Plan) []traffic.Slot {
	kinds := definition.Sessions.Kinds
	remainingCounts := make([]int, len(kinds))
	var slots []traffic.Slot
	addSlot := func(slot traffic.Slot) {
		slots = append(slots, slot)
		remainingCounts[slot.Kind]--
	}
	for kind := range kinds {
		remainingCounts[kind] += kinds[kind].SessionCount
		for hotIndex, hot := range definition.Skew.HotVMs {
			for range hot.Sessions[kinds[kind].Name] {
				addSlot(traffic.Slot{Kind: kind, VM: plan.HotVMs[hotIndex], Pinned: true})
			}
		}
	}
	pinnedVMs := plan.PinnedVMs
	for _, kind := range sortKindsForPinning(kinds) {
		for ; len(pinnedVMs) > 0 && remainingCounts[kind] > 0; pinnedVMs = pinnedVMs[1:] {
			addSlot(traffic.Slot{Kind: kind, VM: pinnedVMs[0], Pinned: true})
		}
	}
	cumulativeWeights, weightSum := make([]float64, len(plan.VMs)), 0.0
	for index, vm := range plan.VMs {
		weightSum += vm.Weight
		cumulativeWeights[index] = weightSum
	}
	random := definition.NewRandom("slots")
	for kind := range kinds {
		for remainingCounts[kind] > 0 {
			// The draw is above 0, so the search skips leading VMs of weight 0.
			addSlot(traffic.Slot{Kind: kind, VM: sort.SearchFloat64s(cumulativeWeights, (1-random.Float64())*weightSum)})
		}
	}
	return slots
}

// sortKindsForPinning orders the kinds' indexes by how surely a session keeps a given VM in use:
// first those that name the VM and not a service, and among them the longest lifetime.
func sortKindsForPinning(kinds []workload.Kind) []int {
	getPreference := func(index int) float64 {
		switch kind := kinds[index]; {
		case kind.IngressType.NamesService():
			return 0
		case kind.LifetimeS.IsSet():
			return kind.LifetimeS.Expectation()
		}
		return math.Inf(1)
	}
	indexes := make([]int, len(kinds))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(getPreference(b), getPreference(a)) })
	return indexes
}
