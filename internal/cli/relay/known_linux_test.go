package relay

import (
	"io"
	"testing"
	"time"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

// It must not be parallel, because the limit belongs to the process.
func TestKnownBugClosedProgramLosesBytesBeyondTheReadAheadLimit(t *testing.T) {
	readAheadSize.Add(maxReadAheadSize)
	defer readAheadSize.Add(-maxReadAheadSize)
	peer, local := connectLoopback(t, "127.0.0.1:0")
	sent := writeUntilBlocked(t, peer)
	if err := peer.Close(); err != nil {
		t.Fatal(err)
	}
	time.Sleep(8 * time.Second)
	if received, err := io.ReadAll(local); err == nil || len(received) >= len(sent) {
		t.Errorf("read %d of %d bytes with error %v, expected a reset before the last; if the bug is fixed, update the known issues", len(received), len(sent), err)
	}
}
