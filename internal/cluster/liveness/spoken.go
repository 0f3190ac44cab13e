package liveness

import "github.com/ovgate/ovgate/internal/model"

// HasSpoken reports whether any message from the peer has arrived.
func (monitor *Monitor) HasSpoken(id model.IncarnationID) bool {
	found := monitor.peers[id]
	return found != nil && found.hasSpoken
}
