package gateway

import "testing"

func TestOneTenantLeavesSlotsForOtherFailovers(t *testing.T) {
	const limit = 320
	var all recoveries
	count := 0
	for all.addSession(uint64(count), "first", limit) == nil {
		count++
	}
	if err := all.addSession(limit, "second", limit); err != nil || count != ComputeTenantCapacity(limit) {
		t.Errorf("after %d recoveries of one tenant, another's returned %v, expected %d and success", count, err, ComputeTenantCapacity(limit))
	}
	all.removeSession(limit, "second")
	all.removeSession(0, "first")
	if err := all.addSession(0, "first", limit); err != nil {
		t.Errorf("a released slot is not reused: %v", err)
	}
}
