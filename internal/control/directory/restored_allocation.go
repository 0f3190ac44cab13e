package directory

import "math/rand/v2"

// A restored store does not know what was allocated after its backup, and a host that is cut off
// cannot report it. Those allocations took the next free values, so a restored store skips these.

// maxAddressSkipRange bounds the time for skipping in a large overlay.
const maxAddressSkipRange = 1024

// getSkipCount returns how many of freeCount values an allocation skips: 0 unless the store is restored,
// and then a quarter to three quarters. The fraction differs between restores, also of the same backup.
func (state *State) getSkipCount(freeCount int) int {
	if !state.IsRestored() {
		return 0
	}
	restoredAt := state.GetEntry(restoreKey).Record.GetRestoredUnixUs()
	fraction := 0.25 + rand.New(rand.NewPCG(uint64(restoredAt), 0)).Float64()/2
	return int(fraction * float64(freeCount))
}
