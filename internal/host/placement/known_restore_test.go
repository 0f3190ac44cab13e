package placement

import "testing"

func TestKnownBugPausedLocationIsNotReportedAgain(t *testing.T) {
	table := newRunningTable(t, 1)
	countRepeatedReports := func() int {
		recordInDirectory(table, startTime, testVM)
		table.RepeatReports()
		return len(table.ListReports())
	}
	if count := countRepeatedReports(); count != 1 {
		t.Fatalf("a running VM has %d repeated reports, expected 1", count)
	}
	requireResult(t, table.Pause(startTime, testVM, newTestHost(1), 0), nil)
	if count := countRepeatedReports(); count != 0 {
		t.Errorf("a paused VM has %d repeated reports: the bug is fixed, so update this test and docs/known-issues.md", count)
	}
}
