package tcp

import (
	"testing"
	"time"
)

// docs/known-issues.md has this bug, so the test expects the wrong result. After an echo, both directions
// have carried 20 bytes, so Linux 6.1 takes a segment with the next numbers for the end of a handshake.
func TestKnownBugBareAckAndFinMatchACookie(t *testing.T) {
	const echoSize = 20
	s := connectAtCookie(t)
	s.Write(make([]byte, echoSize))
	s.Flush(s.now)
	s.inject(ack, 0, echoSize, make([]byte, echoSize), nil)
	s.packets, s.events = nil, nil
	s.now += time.Second
	s.RunTimers(s.now)
	s.expect("A 20+0 ack 20")
	s.CloseWrite()
	s.expect("FA 20+0 ack 20")
}
