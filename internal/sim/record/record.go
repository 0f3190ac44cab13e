// Package record stores what both ends of each session sent and received during a workload run.
//
// Each process appends to its own file. A file starts with the line "ovgate-records/1 MACHINE",
// and all its times are CLOCK_MONOTONIC nanoseconds of that machine: a frame's scheduled time is
// stored by its sender and its delivery time by its receiver. Each record is a type byte and a
// body. Frame records consist of varints, and events of a varint length and JSON. A type byte
// of zero ends the file.
package record

import (
	"fmt"
	"net/netip"

	"github.com/ovgate/ovgate/internal/model"
)

const (
	fileHeaderPrefix = "ovgate-records/1 "
	fileSuffix       = ".records"
)

// The type bytes. A Side is added to typeSent and typeDelivered.
const (
	typeEnd       = 0
	typeTruncated = 1 // The writer failed and discarded all later records.
	typeEvent     = 2
	typeSent      = 4
	typeDelivered = 6
)

// SessionID identifies one connection attempt and the session that results from it.
type SessionID struct {
	// Slot is shared by a session and all its replacements and reconnects.
	Slot uint32
	// Generation counts the attempts of the slot from 1. It is 0 for a guest connection whose
	// opening frame has not arrived.
	Generation uint32
}

func (id SessionID) String() string { return fmt.Sprintf("%d.%d", id.Slot, id.Generation) }

// Side is one end of a session. As a direction, it names the sender.
type Side uint8

// The sides. They index arrays of two elements.
const (
	Client Side = 0
	Guest  Side = 1
)

// Peer returns the other side.
func (side Side) Peer() Side { return 1 - side }

func (side Side) String() string {
	if side == Client {
		return "client"
	}
	return "guest"
}

// Sent states that Sender generated a frame. The opening frame has index 0.
type Sent struct {
	Session       SessionID
	Sender        Side
	Index         uint32
	ByteCount     uint32
	EndsMessage   bool
	ScheduledTime int64
	// Lag is the load generator's delay in nanoseconds, without blackouts and back pressure.
	Lag int64
	// PauseTag is the pause's index plus 1 for a deferred probe and its answer, otherwise 0.
	PauseTag uint32
}

// Delivered states that the peer of Sender read and verified a frame.
type Delivered struct {
	Session SessionID
	Sender  Side
	Index   uint32
	Time    int64
}

// EventType says what happened at one side of a session.
type EventType string

// The event types. Each side of an open session ends with at most one of EventClosed to EventMisdelivered.
const (
	EventAttempt      EventType = "attempt"     // A dial returned; see Attempt.
	EventAccept       EventType = "accept"      // A guest read the opening frame; see Accept.
	EventInterrupted  EventType = "interrupted" // A client fault hit the session's sockets.
	EventFINSent      EventType = "fin_sent"
	EventFINReceived  EventType = "fin_received"
	EventClosed       EventType = "closed"       // Both directions ended with a FIN.
	EventAborted      EventType = "aborted"      // The close mode client_reset.
	EventReset        EventType = "reset"        // A read or write failed.
	EventCorrupt      EventType = "corrupt"      // ByteCount received bytes differ from the expected ones.
	EventMisdelivered EventType = "misdelivered" // ByteCount received bytes belong to another VM or tenant.
	EventUnfinished   EventType = "unfinished"   // The client is still open after verification, or at its process's end.
)

// Event is a change in the state of one side of a session.
type Event struct {
	Type      EventType
	Session   SessionID
	Side      Side
	Time      int64
	Detail    string   `json:",omitempty"` // The error, for a failure.
	ByteCount int      `json:",omitempty"`
	Attempt   *Attempt `json:",omitempty"`
	Accept    *Accept  `json:",omitempty"`
}

// Purpose says why a client opens a session.
type Purpose string

// The purposes.
const (
	PurposeConcurrent   Purpose = "concurrent" // One of concurrent_count; it is replaced.
	PurposeBurst        Purpose = "burst"
	PurposeVerification Purpose = "verification"
)

// CodeUnfinished is the Attempt.Code of a dial that had no result at the end of verification.
const CodeUnfinished = "unfinished"

// Attempt describes one dial and its result.
type Attempt struct {
	Purpose       Purpose
	Kind          int  // Index in the workload's kinds; unused for PurposeVerification.
	IsRetry       bool `json:",omitempty"`
	ScheduledTime int64
	StartTime     int64 `json:",omitempty"` // After the generator's own delay.
	CPUWait       int64 `json:",omitempty"` // In nanoseconds, summed over the attempt's steps.
	CloseTime     int64 // Scheduled.
	IsPublished   bool  `json:",omitempty"`
	Tenant        string
	Target        string        // A VM's name or service/NAME.
	GatewayDials  []GatewayDial `json:",omitempty"`
	Code          string        `json:",omitempty"` // The error code; empty for success.

	// Set for success.
	ProductID       string     `json:",omitempty"` // The session ID in the gateway's logs.
	Gateway         string     `json:",omitempty"`
	GatewayEndpoint string     `json:",omitempty"`
	Incarnation     uint64     `json:",omitempty"`
	VM              model.VMID `json:",omitzero"`
}

// GatewayDial is the start of a TCP connection to a gateway that the broker offered.
type GatewayDial struct {
	Endpoint string
	Time     int64
	// ClientEndpoint is the local endpoint, if the connection was established.
	ClientEndpoint string `json:",omitempty"`
	// IsFallback is set if the attempt had not dialed a broker, so the offer is from an earlier session.
	IsFallback bool `json:",omitempty"`
}

// Accept describes a session as its guest sees it.
type Accept struct {
	VM   model.VMID
	Peer netip.AddrPort
}
