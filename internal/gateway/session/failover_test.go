package session

import (
	"testing"

	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// A client, an agent or a successor that cannot skip the discarded bytes needs them in the replay record.
func TestReplayOffsetKeepsTheDiscardedBytesThatASuccessorCanTake(t *testing.T) {
	s := newScript()
	s.OnGuestConnected(s.now)
	s.isDiscarding = true
	for chunk := make([]byte, 1<<10); s.ToClient.Offset() < 2*maxReplayLag; {
		s.OnGuestData(chunk, s.now)
		expected := s.ToClient.Offset()
		if expected <= maxReplayLag {
			expected = frame.Offset(0)
		}
		if offset := s.GetReplayOffset(); offset != expected || s.state != Open {
			t.Fatalf("the replay offset is %d after %d discarded bytes in state %d, expected %d", offset, s.ToClient.Offset(), s.state, expected)
		}
	}
}
