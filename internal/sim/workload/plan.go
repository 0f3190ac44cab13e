package workload

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/ovgate/ovgate/internal/model"
)

const (
	// NoIndex is the value of an index field that refers to nothing.
	NoIndex = -1

	maxSmallSubnetVMCount = 13
	minOrdinaryHostBits   = 8
	// Shared prefixes start at 10.0.0.0. The others follow each other from 11.0.0.0, and end below
	// the loopback range and therefore below the default ingress range.
	sharedBaseAddress = 10 << 24
	uniqueBaseAddress = 11 << 24
	addressLimit      = 127 << 24
)

// Plan is the fleet at the start of a run. It is a function of the workload and its seed alone.
type Plan struct {
	Overlays []Overlay // The overlay of rank r has index r-1.
	VMs      []VM
	Pools    []Pool
	HotVMs   []int // The VM index of each element of Skew.HotVMs.
	// PinnedVMs need an open session at all times, so that vm_delete_reuse finds enough VMs.
	PinnedVMs []int
}

// Overlay is a tenant and its only overlay.
type Overlay struct {
	Tenant string
	Name   string
	Prefix netip.Prefix
	VMs    []int
}

// VM is one run of a VM.
type VM struct {
	ID      model.VMID
	Name    string
	Overlay int
	Address netip.Addr
	Host    int     // The index of the host on which it is created.
	Weight  float64 // 0 for a VM without sessions, and for a hot VM, whose sessions are fixed.
	Hot     int     // An index into Skew.HotVMs, or NoIndex.
	Pool    int     // NoIndex if it has no sessions, or the workload has no kind that names a service.
}

// Pool is a service and its backends.
type Pool struct {
	Name    string
	Overlay int
	VMs     []int
}

// NewOverlay returns the overlay with the given index, without VMs.
func NewOverlay(index int, prefix netip.Prefix) Overlay {
	return Overlay{Tenant: fmt.Sprintf("tenant-%d", index), Name: fmt.Sprintf("overlay-%d", index), Prefix: prefix}
}

// SampleVMID draws a VM ID from a seeded stream.
func SampleVMID(random *rand.Rand) model.VMID {
	var id model.VMID
	binary.BigEndian.PutUint64(id[:8], random.Uint64())
	binary.BigEndian.PutUint64(id[8:], random.Uint64())
	return id
}

// NewPlan derives the fleet from workload.
func NewPlan(workload *Workload) (*Plan, error) {
	plan := &Plan{}
	if err := plan.addOverlays(workload); err != nil {
		return nil, err
	}
	if err := plan.markHotVMs(workload); err != nil {
		return nil, err
	}
	if err := plan.pinVMs(workload); err != nil {
		return nil, err
	}
	if err := plan.assignWeights(workload); err != nil {
		return nil, err
	}
	plan.placeVMs(workload)
	plan.addPools(workload)
	return plan, nil
}

// computeOverlaySizes returns the VM count of each rank.
func computeOverlaySizes(vmCount, overlayCount int, exponent float64) []int {
	shares, shareSum := make([]float64, overlayCount), 0.0
	for index := range shares {
		shares[index] = math.Pow(float64(index+1), -exponent)
		shareSum += shares[index]
	}
	sizes, remainder := make([]int, overlayCount), vmCount
	for index, share := range shares {
		sizes[index] = 1 + int(float64(vmCount-overlayCount)*share/shareSum)
		remainder -= sizes[index]
	}
	for index := range remainder {
		sizes[index%overlayCount]++
	}
	return sizes
}

// sampleSubset returns the set of round(fraction * len(candidates)) random candidates.
func sampleSubset(random *rand.Rand, candidates []int, fraction Fraction) map[int]bool {
	subset := map[int]bool{}
	for _, position := range random.Perm(len(candidates))[:int(math.Round(fraction*float64(len(candidates))))] {
		subset[candidates[position]] = true
	}
	return subset
}

// SelectIndexes returns the indexes below count that satisfy condition.
func SelectIndexes(count int, condition func(index int) bool) []int {
	var indexes []int
	for index := range count {
		if condition(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (plan *Plan) addOverlays(workload *Workload) error {
	random, skew := workload.NewRandom("overlays"), workload.Skew
	sizes := computeOverlaySizes(workload.Fleet.VMCount, workload.Fleet.OverlayCount, skew.OverlaySizeZipfExponent)
	shared := sampleSubset(random, random.Perm(len(sizes)), skew.SharedPrefixFraction)
	small := sampleSubset(random, SelectIndexes(len(sizes), func(index int) bool {
		return sizes[index] <= maxSmallSubnetVMCount
	}), skew.SmallSubnetFraction)
	nextUniqueBase := uniqueBaseAddress
	for index, size := range sizes {
		// A prefix with n host bits has 2^n - 2 usable addresses.
		hostBits := max(bits.Len(uint(2*size+1)), minOrdinaryHostBits)
		if small[index] {
			hostBits = bits.Len(uint(size + skew.SmallSubnetFreeAddresses.SampleCount(random) + 1))
		}
		base, addressCount := sharedBaseAddress, 1<<hostBits
		if !shared[index] {
			base = (nextUniqueBase + addressCount - 1) / addressCount * addressCount
			nextUniqueBase = base + addressCount
		}
		if addressCount > uniqueBaseAddress-sharedBaseAddress || nextUniqueBase > addressLimit {
			return fmt.Errorf("fleet.overlay_count: no room for a /%d prefix for the overlay of rank %d", 32-hostBits, index+1)
		}
		var baseBytes [4]byte
		binary.BigEndian.PutUint32(baseBytes[:], uint32(base))
		overlay := NewOverlay(index, netip.PrefixFrom(netip.AddrFrom4(baseBytes), 32-hostBits))
		address := overlay.Prefix.Addr().Next() // The first address is conventionally the router's.
		for range size {
			address = address.Next()
			overlay.VMs = append(overlay.VMs, len(plan.VMs))
			plan.VMs = append(plan.VMs, VM{
				ID: SampleVMID(random), Name: fmt.Sprintf("vm-%d", len(plan.VMs)),
				Overlay: index, Address: address, Hot: NoIndex, Pool: NoIndex,
			})
		}
		plan.Overlays = append(plan.Overlays, overlay)
	}
	return nil
}

func (plan *Plan) markHotVMs(workload *Workload) error {
	for hotIndex, hot := range workload.Skew.HotVMs {
		vms := plan.Overlays[hot.OverlayRank-1].VMs
		position := slices.IndexFunc(vms, func(vm int) bool { return plan.VMs[vm].Hot == NoIndex })
		if position < 0 {
			return fmt.Errorf("skew.hot_vms[%d].overlay_rank: all %d VMs of the overlay of rank %d are already hot", hotIndex, len(vms), hot.OverlayRank)
		}
		plan.VMs[vms[position]].Hot = hotIndex
		plan.HotVMs = append(plan.HotVMs, vms[position])
	}
	return nil
}

// IsAloneInOverlay reports whether vm is the only VM of its overlay.
func (plan *Plan) IsAloneInOverlay(vm int) bool {
	return len(plan.Overlays[plan.VMs[vm].Overlay].VMs) == 1
}

// pinVMs selects up to twice the VMs that the vm_delete_reuse faults delete, because some may be
// migrating or lost at the time of the fault.
func (plan *Plan) pinVMs(workload *Workload) error {
	random := workload.NewRandom("pinned")
	for _, owner := range []NewOwner{OwnerOtherTenant, OwnerSameOverlay} {
		candidates := SelectIndexes(len(plan.VMs), func(vm int) bool {
			return plan.VMs[vm].Hot == NoIndex && (owner == OwnerSameOverlay || plan.IsAloneInOverlay(vm))
		})
		deletedCount := 0
		for index, fault := range workload.Faults {
			if fault.Type != FaultVMDeleteReuse || fault.NewOwner != owner {
				continue
			}
			if fault.VMCount > len(candidates) {
				return fmt.Errorf("faults[%d].vm_count: value is %d, but the fleet has %d VMs for new_owner %s", index, fault.VMCount, len(candidates), owner)
			}
			deletedCount += fault.VMCount
		}
		for _, position := range random.Perm(len(candidates))[:min(2*deletedCount, len(candidates))] {
			if !slices.Contains(plan.PinnedVMs, candidates[position]) {
				plan.PinnedVMs = append(plan.PinnedVMs, candidates[position])
			}
		}
	}
	return nil
}

func (plan *Plan) assignWeights(workload *Workload) error {
	random, skew := workload.NewRandom("weights"), workload.Skew
	weight := skew.VMSessionWeight
	if !weight.IsSet() {
		weight = NewConstant(1)
	}
	// The fraction is of all VMs, but hot and pinned VMs have sessions.
	candidates := SelectIndexes(len(plan.VMs), func(vm int) bool {
		return plan.VMs[vm].Hot == NoIndex && !slices.Contains(plan.PinnedVMs, vm)
	})
	fraction := min(skew.VMWithoutSessionsFraction*float64(len(plan.VMs))/float64(max(len(candidates), 1)), 1)
	withoutSessions := sampleSubset(random, candidates, fraction)
	weightSum := 0.0
	for index := range plan.VMs {
		if vm := &plan.VMs[index]; vm.Hot == NoIndex && !withoutSessions[index] {
			vm.Weight = weight.Sample(random)
			weightSum += vm.Weight
		}
	}
	weightedSessionCount := workload.Sessions.ConcurrentCount
	for _, hot := range skew.HotVMs {
		for _, count := range hot.Sessions {
			weightedSessionCount -= count
		}
	}
	if weightSum == 0 && weightedSessionCount > 0 {
		return fmt.Errorf("skew.vm_session_weight: every VM has weight 0, but %d sessions need a VM", weightedSessionCount)
	}
	return nil
}

// placeVMs puts each VM on a uniformly random host with capacity. The empty hosts have the last indexes.
func (plan *Plan) placeVMs(workload *Workload) {
	random, fleet := workload.NewRandom("placement"), workload.Fleet
	hosts := random.Perm(fleet.HostCount - fleet.EmptyHostCount)
	vmCounts := make([]int, len(hosts))
	for index := range plan.VMs {
		position := random.IntN(len(hosts))
		host := hosts[position]
		plan.VMs[index].Host = host
		if vmCounts[host]++; vmCounts[host] == fleet.MaxVMsPerHost {
			hosts = slices.Delete(hosts, position, position+1)
		}
	}
}

func (plan *Plan) addPools(workload *Workload) {
	if !slices.ContainsFunc(workload.Sessions.Kinds, func(kind Kind) bool { return kind.IngressType.NamesService() }) {
		return
	}
	for _, vm := range plan.HotVMs {
		plan.addPool([]int{vm})
	}
	for _, overlay := range plan.Overlays {
		weighted := slices.DeleteFunc(slices.Clone(overlay.VMs), func(vm int) bool { return plan.VMs[vm].Weight == 0 })
		for vms := range slices.Chunk(weighted, workload.Sessions.LoadBalancerPoolSize) {
			plan.addPool(vms)
		}
	}
}

func (plan *Plan) addPool(vms []int) {
	for _, vm := range vms {
		plan.VMs[vm].Pool = len(plan.Pools)
	}
	plan.Pools = append(plan.Pools, Pool{Name: fmt.Sprintf("service-%d", len(plan.Pools)), Overlay: plan.VMs[vms[0]].Overlay, VMs: vms})
}
