package placement

import (
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// redirectInterval limits the redirects that one VM's packets cause toward one gateway.
const redirectInterval = 5 * time.Millisecond

// Action is what a host does with a data packet.
type Action uint8

// The actions of RoutePacket.
const (
	// ActionUnknown drops the packet and sends UnknownVM.
	ActionUnknown Action = iota
	ActionDeliver
	// ActionBuffer holds the packet until the VM resumes here.
	ActionBuffer
	// ActionForward sends the packet to the returned location's host, with that location's epoch.
	ActionForward
	// ActionDeleted drops the packet. The gateway gets the deletion as a redirect.
	ActionDeleted
)

// RoutePacket decides about a packet from gateway that carries epoch.
//
// Forwarding strictly increases a packet's epoch, so no sequence of migrations can make a loop.
// The epoch also tells a returning VM's packets, which are buffered, from those of a gateway that
// has not learned of its departure, which are forwarded.
func (table *Table) RoutePacket(now time.Time, id model.VMID, epoch model.Epoch, gateway model.IncarnationID) (Action, model.Location) {
	record := table.records[id]
	table.Subscribe(now, id, gateway)
	switch {
	case record == nil:
		return ActionUnknown, model.Location{}
	case record.role == RoleRunning:
		return ActionDeliver, record.location
	case record.preparedEpoch != 0 && epoch >= record.preparedEpoch:
		return ActionBuffer, model.Location{}
	case record.role == RoleDeleted:
		table.redirectGateway(now, record, gateway)
		return ActionDeleted, record.location
	case epoch < record.location.Epoch:
		table.redirectGateway(now, record, gateway)
		return ActionForward, record.location
	}
	return ActionUnknown, model.Location{}
}

func (table *Table) redirectGateway(now time.Time, record *record, gateway model.IncarnationID) {
	if last, found := record.redirectedAt[gateway]; found && now.Sub(last) < redirectInterval {
		return
	}
	if record.redirectedAt == nil {
		record.redirectedAt = map[model.IncarnationID]time.Time{}
	}
	record.redirectedAt[gateway] = now
	table.answerGateway(record, gateway, ovgatev1.LocationCause_LOCATION_CAUSE_REDIRECT)
}

// HandleProbe answers a gateway's LocationProbe. If it returns false, the caller sends UnknownVM.
// A destination that is only prepared sends nothing: it cannot know that the source has paused the VM.
func (table *Table) HandleProbe(now time.Time, gateway model.IncarnationID, id model.VMID) (known bool) {
	table.Subscribe(now, id, gateway)
	record := table.getRecord(id)
	cause := ovgatev1.LocationCause_LOCATION_CAUSE_PROBE_REPLY
	switch record.role {
	case RoleNone:
		return record.preparedEpoch != 0
	case RolePaused, RoleForwarding:
		cause = ovgatev1.LocationCause_LOCATION_CAUSE_REDIRECT
	}
	table.answerGateway(record, gateway, cause)
	return true
}
