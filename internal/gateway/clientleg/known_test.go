package clientleg

import (
	"crypto/tls"
	"testing"

	"golang.org/x/sys/unix"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

// The partial record stays in the buffer of crypto/tls.
func TestKnownBugTLSStateOfATerminatedLegIsNotReserved(t *testing.T) {
	recorder, _, socket := startTerminatedLeg(t, tls.VersionTLS13)
	leg := recorder.leg.(*terminatedLeg)
	leg.Open(nil)
	_, err := socket.Write(append([]byte("\x17\x03\x03\x40\x00"), make([]byte, 1000)...))
	requireNoError(t, err)
	waitForEvent(t, leg, unix.POLLIN)
	leg.HandleEvents(unix.EPOLLIN)
	leg.ContinueInput(MaxSmallSize)
	if leg.Records.remainingSize == 0 || recorder.reservedSize != int(leg.buffer.overhead) {
		t.Errorf("the record lacks %d bytes, and %d are reserved, expected a partial record and only the socket's %d; if the bug is fixed, update the known issues",
			leg.Records.remainingSize, recorder.reservedSize, leg.buffer.overhead)
	}
}
