package directory

import (
	"cmp"
	"math/rand/v2"
)

// A restored store does not know what was allocated after its backup, and a host that is cut off
// cannot report it. Those allocations took the next free values, so a restored store skips these.
// A store that may have an old disk does so while a host is silent.

// maxAddressSkipRange bounds the time for skipping in a large overlay.
const maxAddressSkipRange = 1024

// getSkipCount returns how many of freeCount values an allocation skips: 0, or after a rollback a quarter
// to three quarters. The fraction differs between rollbacks, also to the same state.
func (transaction *Transaction) getSkipCount(freeCount int) int {
	restoredAt := cmp.Or(transaction.SilentSinceUnixUs, transaction.GetEntry(restoreKey).Record.GetRestoredUnixUs())
	if restoredAt == 0 && !transaction.IsRestored() {
		return 0
	}
	fraction := 0.25 + rand.New(rand.NewPCG(uint64(restoredAt), 0)).Float64()/2
	return int(fraction * float64(freeCount))
}
