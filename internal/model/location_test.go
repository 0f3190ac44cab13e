package model

import "testing"

func TestSupersedesIsAStrictOrder(t *testing.T) {
	ascending := []Location{
		{},
		{Epoch: 1, State: StateRunning},
		{Epoch: 2, State: StatePaused},
		{Epoch: 2, State: StateRunning},
		{Epoch: 1 << 63, State: StatePaused},
		{Generation: 1, Epoch: 1, State: StateRunning},
		{Epoch: 1, State: StateDeleted},
	}
	for i, a := range ascending {
		for j, b := range ascending {
			if actual := a.Supersedes(b); actual != (i > j) {
				t.Errorf("%+v supersedes %+v: %t, expected %t", a, b, actual, i > j)
			}
		}
	}
}

func TestParseVMID(t *testing.T) {
	id := NewVMID()
	if parsed, err := ParseVMID(id.String()); err != nil || parsed != id {
		t.Errorf("ParseVMID(%s) = %s, %v", id, parsed, err)
	}
	for _, text := range []string{"", "00", id.String() + "00", "zz" + id.String()[2:]} {
		if _, err := ParseVMID(text); err == nil {
			t.Errorf("ParseVMID(%q) succeeded", text)
		}
	}
}
