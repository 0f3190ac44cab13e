package logqueue

import (
	"io"
	"testing"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

func TestKnownBugReaderThatFallsBehindLosesRecords(t *testing.T) {
	reader, output := io.Pipe()
	writer := New(output)
	record := make([]byte, 1<<20)
	for range 25 {
		_, _ = writer.Write(record) // It does not fail.
	}
	if count := writer.GetLostCount(); count != 1 {
		t.Errorf("%d of 25 records of 1 MiB are lost, expected 1; if the bug is fixed, update the known issues", count)
	}
	reader.Close()
	waitForOutput(writer)
}
