package model

import "time"

// FailoverTimeout is the time after a gateway's verdict in which a session that allows failover can continue on
// another gateway. The agent postpones its guest's reset for that long.
const FailoverTimeout = 30 * time.Second

// Progress holds the numbers of a guest's TCP connection that change after its handshake.
type Progress struct {
	// Received is at least the highest acknowledgment number that the guest has been given.
	Received uint32
	// Unacknowledged is at most the guest's RCV.NXT. Sent is at least the end of each segment that it has been given.
	Unacknowledged, Sent uint32
	// Timestamp is the highest that the guest has been given, and GuestTimestamp the last that it has sent.
	Timestamp, GuestTimestamp uint32
	// GuestWindow is the window field of the segment that has acknowledged Unacknowledged.
	GuestWindow uint16
}

// FailoverQuery asks a VM's agent for the record of a session whose holder is lost.
type FailoverQuery struct {
	Connection ConnectionKey
	Session    SessionID
	LostHolder IncarnationID
	// Position is the sequence number of the first byte of the guest that the sender lacks.
	Position uint32
	// SkipsBytes asks for none of the guest's bytes. The result then has HasFin only if a gateway has acknowledged the FIN.
	SkipsBytes bool
}

// FailoverCommit claims a session with the results of a FailoverQuery.
type FailoverCommit struct {
	// PreviousTerm and Progress are those of the FailoverResult.
	PreviousTerm, Term Term
	Progress           Progress
}

// FailoverOutcome is an agent's decision on a FailoverQuery or a FailoverCommit. Only FailoverGranted changes the holder.
type FailoverOutcome int32

// The values equal those of the protobuf enum.
const (
	// FailoverAvailable answers a query: the agent or the guest has every byte from its position on.
	FailoverAvailable FailoverOutcome = 1 + iota
	FailoverGranted
	// FailoverNotRunning means that the VM does not run on the host at the query's epoch, or that its records have yet to arrive.
	FailoverNotRunning
	// FailoverHeld means that the agent has no verdict on the session's holder.
	FailoverHeld
	// FailoverOutdated means that the record has changed since the query that a commit relies on.
	FailoverOutdated
	// FailoverNoRecord means that the connection has ended, or that the agent has not tracked it since the holder's last claim. It is final.
	FailoverNoRecord
	// FailoverDataLost means that the guest has discarded a byte that neither the agent nor the sender has. It is final.
	FailoverDataLost
)

// FailoverResult answers a FailoverQuery or a FailoverCommit.
type FailoverResult struct {
	Outcome FailoverOutcome
	// Holder and Term describe the agent's record after the decision.
	Holder IncarnationID
	Term   Term
	// The remaining fields are set with FailoverAvailable. The agent has Size bytes from the
	// query's position on, and HasFin reports that the guest's FIN follows them.
	Progress Progress
	Size     int
	HasFin   bool
}
