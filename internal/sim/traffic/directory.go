package traffic

import (
	"math/rand/v2"
	"slices"
	"sort"
	"sync"

	"github.com/ovgate/ovgate/client"
)

type vmState uint8

const (
	vmRunning vmState = iota
	vmAwaitingReplacement
	vmRemoved
)

// noVM is the index of no VM.
const noVM = -1

// directory holds the VMs that sessions can pick. A replacement takes over the index of the VM
// that it replaces. It is safe for concurrent use.
type directory struct {
	mutex  sync.Mutex
	vms    []VM
	states []vmState
	tokens map[string]string // By tenant.
	// cumulativeWeights holds the partial sums over the eligible VMs, by isLoadBalanced.
	// A change to the VMs clears it.
	cumulativeWeights map[bool][]float64
}

func newDirectory(vms []VM, tokens map[string]string) *directory {
	if tokens == nil {
		tokens = map[string]string{}
	}
	return &directory{vms: slices.Clone(vms), states: make([]vmState, len(vms)), tokens: tokens, cumulativeWeights: map[bool][]float64{}}
}

func (directory *directory) removeVM(index int, willBeReplaced bool) {
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	directory.states[index] = vmRemoved
	if willBeReplaced {
		directory.states[index] = vmAwaitingReplacement
	}
	clear(directory.cumulativeWeights)
}

func (directory *directory) replaceVM(index int, replacement VM, token string) {
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	directory.vms[index], directory.states[index] = replacement, vmRunning
	if token != "" {
		directory.tokens[replacement.Tenant] = token
	}
	clear(directory.cumulativeWeights)
}

// isEligible requires the mutex.
func (directory *directory) isEligible(index int, isLoadBalanced bool) bool {
	return directory.states[index] == vmRunning && (!isLoadBalanced || directory.vms[index].Service != "")
}

// pickVM draws an eligible VM in proportion to its weight, or returns noVM. It requires the mutex.
func (directory *directory) pickVM(isLoadBalanced bool, random *rand.Rand) int {
	sums, found := directory.cumulativeWeights[isLoadBalanced]
	if !found {
		sums = make([]float64, len(directory.vms)+1)
		for index, vm := range directory.vms {
			sums[index+1] = sums[index]
			if directory.isEligible(index, isLoadBalanced) {
				sums[index+1] += vm.Weight
			}
		}
		directory.cumulativeWeights[isLoadBalanced] = sums
	}
	total := sums[len(sums)-1]
	if total == 0 {
		return noVM
	}
	threshold := random.Float64() * total
	return sort.Search(len(directory.vms)-1, func(index int) bool { return sums[index+1] > threshold })
}

// target is the destination of one attempt.
type target struct {
	name   string // A VM's name or service/NAME.
	tenant string
	token  string // Empty for the operator's token.
	// isPublished reaches the service through DNS and plain TCP.
	isPublished bool
	// fallbacks stands for the user's state directory.
	fallbacks *client.FallbackCache
	// retries is nil if the user makes only one attempt.
	retries retryRecorder
}

// resolveTarget returns the destination for a session that prefers the VM at index, which may be
// noVM, and the index to prefer from now on. isAvailable is false if the session has to wait.
func (directory *directory) resolveTarget(index int, isLoadBalanced bool, random *rand.Rand) (result target, newIndex int, isAvailable bool) {
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	if index != noVM && directory.states[index] == vmAwaitingReplacement {
		return target{}, index, false
	}
	if index == noVM || !directory.isEligible(index, isLoadBalanced) {
		if index = directory.pickVM(isLoadBalanced, random); index == noVM {
			return target{}, noVM, false
		}
	}
	vm := directory.vms[index]
	result = target{name: vm.Name, tenant: vm.Tenant, token: directory.tokens[vm.Tenant]}
	if isLoadBalanced {
		result.name = ServicePrefix + vm.Service
	}
	return result, index, true
}

// pickOverlayVMs returns the index of one random running VM for each overlay that has one.
// Equal directories and generators give equal results.
func (directory *directory) pickOverlayVMs(random *rand.Rand) []int {
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	var indexes []int
	isPicked := map[string]bool{}
	for _, index := range random.Perm(len(directory.vms)) {
		if overlay := directory.vms[index].Overlay; directory.states[index] == vmRunning && !isPicked[overlay] {
			isPicked[overlay] = true
			indexes = append(indexes, index)
		}
	}
	return indexes
}
