package path

import "time"

// A preload saves one round trip at the resume. But it has a transmission for each write of a client, and the
// agent delivers all of them before the guest runs. Data that waits for the resume leaves in full segments.
const (
	// minPreloadCount transmissions cover a VM with a few sessions, on any path. A loop with a small share gets fewer.
	minPreloadCount = 16
	// deliveryTime is the agent's time for one transmission, including the guest's TCP input.
	deliveryTime = 8 * time.Microsecond
)

// isPreloadFull reports whether the loop has used its share of the transmissions that the agent can
// deliver in one round trip.
func (vm *VM) isPreloadFull() bool {
	share := vm.path.scheduler.restartWindow
	return vm.preloadCount >= min(minPreloadCount, share/TransmissionCost) &&
		vm.preloadCount >= int(vm.path.minRoundTrip/deliveryTime)*share/fleetWindow
}
