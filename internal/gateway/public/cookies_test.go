package public

import (
	"math"
	"testing"
	"time"
)

func TestCookieMustBeginAtItsSYNAndComeOnce(t *testing.T) {
	const initial = math.MaxUint32 - 1
	client := newTuple([4]byte{192, 0, 2, 1}, 1000, 80)
	for shift, isAdmitted := range map[uint32]bool{0: true, 1: false, 2: false, 3: false, 4: true} {
		var guard cookieGuard
		guard.recordSYN(client, initial, 0)
		if guard.admitCookie(client, initial+shift, 0) != isAdmitted {
			t.Errorf("a cookie that is %d bytes late: admitted is %t", shift, !isAdmitted)
		}
		if guard.admitCookie(client, initial+shift, cookieLifetime) {
			t.Errorf("a cookie that is %d bytes late was admitted again", shift)
		}
		if !guard.admitCookie(client, 1<<20, cookieLifetime) {
			t.Error("the tuple's next connection was refused")
		}
	}
}

func TestSequenceTableIsBounded(t *testing.T) {
	var table sequenceTable
	for index := range 3 * maxSequenceCount {
		table.setSequence(newTuple([4]byte{byte(index >> 16)}, uint16(index), 80), 1, 0)
	}
	if count := len(table.generations[0]) + len(table.generations[1]); count != 2*maxSequenceCount {
		t.Errorf("the table has %d tuples, expected %d", count, 2*maxSequenceCount)
	}
}

func TestSuccessorRefusesACookieOfItsPredecessor(t *testing.T) {
	var predecessor, successor Server
	successor.config.GetTime = func() time.Duration { return time.Second }
	client := newTuple([4]byte{192, 0, 2, 1}, 1000, 80)
	predecessor.cookies.admitCookie(client, 77, 0)
	successor.ImportCookies(predecessor.ExportCookies())
	if successor.cookies.admitCookie(client, 77, time.Second) {
		t.Error("the successor has admitted the same connection again")
	}
}
