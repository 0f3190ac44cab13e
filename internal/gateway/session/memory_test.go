package session

import "testing"

func TestReceiveWindowsLeaveMemoryForOtherSessions(t *testing.T) {
	const budget = 64 << 20
	limits := newLimits(budget)
	var sessions []*streams
	for _, tenant := range []string{"first", "second", "third", "fourth"} {
		account := limits.GetAccount(tenant)
		for range 100 {
			s := &streams{account: account}
			s.ReserveWindowMemory(1 << 20)
			sessions = append(sessions, s)
		}
		if size := account.reserved.Load(); size == 0 || size > budget/4 || account.getAvailable() < budget/8 {
			t.Errorf("tenant %s has reserved %d bytes and has %d available, expected at most %d and at least %d", tenant, size, account.getAvailable(), budget/4, budget/8)
		}
	}
	if sessions[0].HasSpareWindowMemory() {
		t.Error("window memory is spare although the windows have used their budget")
	}
	for _, s := range sessions {
		s.releaseMemory()
	}
	if !sessions[0].HasSpareWindowMemory() {
		t.Error("no window memory is spare after its release")
	}
	if limits.reserved.Load() != 0 || limits.windowReserved.Load() != 0 {
		t.Errorf("%d bytes stay reserved, %d of them for windows, expected 0", limits.reserved.Load(), limits.windowReserved.Load())
	}
}

func TestSpentAccountHasBoundedMemoryForRounding(t *testing.T) {
	const budget = 70 << 20
	limits := newLimits(budget)
	s := &streams{account: limits.GetAccount("first")}
	s.ReserveInputMemory(budget)
	size := 0
	for range 100 {
		size += s.ReserveRoundingMemory(1 << 20)
	}
	if size < 4<<20 || size > 5<<20 {
		t.Errorf("%d bytes are reserved for rounding, expected 4 to 5 MiB", size)
	}
	if s.releaseMemory(); limits.reserved.Load() != 0 {
		t.Errorf("%d bytes stay reserved, expected 0", limits.reserved.Load())
	}
}
