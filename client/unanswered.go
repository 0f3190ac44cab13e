package client

import "slices"

// maxUnansweredCount limits the descriptors that a session keeps for connections whose Attach frame has no answer.
const maxUnansweredCount = 2

// unansweredConnections are those that a session has given up before the answer to an Attach frame with KeepsConnection.
// The gateway may have accepted that frame, and would take a RST for the death of this process. The session's mutex guards them.
type unansweredConnections []*connection

// hasCapacity reports whether the next Attach frame may state KeepsConnection.
func (all *unansweredConnections) hasCapacity() bool {
	*all = slices.DeleteFunc(*all, func(c *connection) bool { return c.hasDisconnected })
	return len(*all) < maxUnansweredCount
}

// addIfUnanswered precedes markLost.
func (all *unansweredConnections) addIfUnanswered(c *connection) {
	if c.state == stateAttaching && c.attach.GetKeepsConnection() {
		*all = append(*all, c)
	}
}

// closeConnections does not block, since a close waits for the socket's reader, which may need the mutex.
func (all *unansweredConnections) closeConnections() {
	for _, c := range *all {
		go c.transport.Close()
	}
	*all = nil
}
