package session

import "github.com/ovgate/ovgate/internal/protocol/frame"

// maxReplayLag is the most that a successor reads of a replay record: the client's largest credit, and a gateway's window.
const maxReplayLag = frame.MaxWindow + MaxSteppedWindow

// GetReplayOffset returns the offset of the first of the guest's bytes that a failover may need. That includes the
// discarded bytes while a successor could take them all, because it skips them only if the client and the agent support that.
func (s *Session) GetReplayOffset() frame.Offset {
	if s.isDiscarding && s.ToClient.Offset()-s.GetConfirmedOffset() > maxReplayLag {
		return s.ToClient.Offset()
	}
	return s.GetConfirmedOffset()
}
