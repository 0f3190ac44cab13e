package session

import "github.com/ovgate/ovgate/internal/protocol/frame"

// GetReplayOffset returns the offset of the first of the guest's bytes that a failover may need.
func (s *Session) GetReplayOffset() frame.Offset {
	if s.isDiscarding {
		return s.ToClient.Offset()
	}
	return s.GetConfirmedOffset()
}
