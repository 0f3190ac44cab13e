package placement

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

// A host awaits every live gateway for each location, but sends it at once only to
//
//   - the VM's subscribers, which have had a connection, a packet, a probe or a claim for it on this host;
//   - its chainHolderCount chain holders, which keep its grants for an agent that loses its state;
//   - the gateways whose directory feed is behind.
//
// The others get it from the feed, and one heartbeat acknowledges all that the feed has delivered.
// What is left is repeated in answer to a gateway's heartbeats, as far as they allow. So a silent gateway
// gets no repeat, and a returning one sets its own rate. See journal/announcement-audience.md.

const (
	chainHolderCount = 3
	// maxRepeatCount bounds the locations that one heartbeat causes, for subscribed VMs and for others.
	maxRepeatCount = 8
	// maxHeartbeatAge is the time without a heartbeat after which a gateway is silent.
	maxHeartbeatAge = 2500 * time.Millisecond
	// directoryTimeout is the time after which a location that the directory lacks is due at every gateway.
	directoryTimeout = 2 * time.Second
)

// GatewayStatus is what a gateway states in a heartbeat.
type GatewayStatus struct {
	// HasCurrentFeed is set while the gateway can expect locations from the directory feed.
	HasCurrentFeed bool
	// FeedTime is a time before which the gateway has received every change of the directory, or zero.
	FeedTime time.Time
	// RepeatLimit is the number of locations that it accepts now for VMs to which it has not subscribed.
	RepeatLimit int
	// IsHostLate is set if the gateway gets this host's answers late. The host then reads its acknowledgments late too.
	IsHostLate bool
}

// OlderGatewayStatus stands for the heartbeat of a gateway of 19bcf43, which states nothing.
var OlderGatewayStatus = GatewayStatus{RepeatLimit: maxRepeatCount}

type gatewayState struct {
	heardAt    time.Time
	lacksFeed  bool
	isHostLate bool
	// repeatOffset rotates the repeats, so that locations which the gateway refuses do not displace the others.
	repeatOffset int
}

func (table *Table) isHeard(now time.Time, gateway model.IncarnationID) bool {
	return now.Sub(table.gatewayStates[gateway].heardAt) < maxHeartbeatAge
}

// listChainHolders uses rendezvous hashing, so that a VM's hosts choose the same gateways.
func (table *Table) listChainHolders(id model.VMID) []model.IncarnationID {
	vmSeed := binary.BigEndian.Uint64(id[:8]) ^ binary.BigEndian.Uint64(id[8:])
	getRank := func(gateway model.IncarnationID) uint64 { return rand.NewPCG(vmSeed, uint64(gateway)).Uint64() }
	holders := make([]model.IncarnationID, 0, chainHolderCount+1)
	for _, gateway := range table.gateways {
		index, _ := slices.BinarySearchFunc(holders, getRank(gateway), func(holder model.IncarnationID, rank uint64) int { return cmp.Compare(getRank(holder), rank) })
		holders = slices.Insert(holders, index, gateway)
		holders = holders[:min(len(holders), chainHolderCount)]
	}
	return holders
}

// listRecipients returns the gateways that get a new location of record at once, with the subscribers first.
func (table *Table) listRecipients(now time.Time, record *record) []model.IncarnationID {
	var subscribers, others []model.IncarnationID
	holders := table.listChainHolders(record.id)
	for _, gateway := range table.gateways {
		if record.subscribers[gateway] {
			subscribers = append(subscribers, gateway)
		} else if slices.Contains(holders, gateway) || table.gatewayStates[gateway].lacksFeed && table.isHeard(now, gateway) {
			others = append(others, gateway)
		}
	}
	return append(subscribers, others...)
}

// listRepeatRecipients returns the gateways that get the repeats of record's timer.
func (table *Table) listRepeatRecipients(now time.Time, record *record) []model.IncarnationID {
	holders := table.listChainHolders(record.id)
	return slices.DeleteFunc(slices.Clone(record.awaited), func(gateway model.IncarnationID) bool {
		return !record.subscribers[gateway] && (!slices.Contains(holders, gateway) || !table.isHeard(now, gateway) || table.gatewayStates[gateway].isHostLate)
	})
}

// Subscribe makes gateway a recipient of the VM's locations for as long as this host has a record of the VM.
func (table *Table) Subscribe(now time.Time, id model.VMID, gateway model.IncarnationID) {
	record := table.records[id]
	if record == nil || record.subscribers[gateway] {
		return
	}
	if record.subscribers == nil {
		record.subscribers = map[model.IncarnationID]bool{}
	}
	record.subscribers[gateway] = true
	isAwaited, wasAddressed := slices.Contains(record.awaited, gateway), slices.Contains(record.addressed, gateway)
	switch {
	case record.role == RoleNone, table.gatewayStates[gateway] == nil:
	case wasAddressed && (!isAwaited || !record.repeatAt.IsZero()):
	case isAwaited, record.isLeaving():
		table.announceLocation(now, record, []model.IncarnationID{gateway}, table.listNewGrants(record))
	}
}

// HandleHeartbeat takes the locations that gateway has from the feed as acknowledged, and repeats some of the others.
// A subscriber always acknowledges by itself, so its sessions never depend on the feed.
func (table *Table) HandleHeartbeat(now time.Time, gateway model.IncarnationID, status GatewayStatus) {
	state := table.gatewayStates[gateway]
	if state == nil {
		return
	}
	state.heardAt, state.lacksFeed, state.isHostLate = now, !status.HasCurrentFeed, status.IsHostLate
	var subscribed, others []*record
	for _, record := range table.announcing {
		isRecorded, age := !record.recordedAt.IsZero(), now.Sub(record.announcedAt)
		switch {
		case !slices.Contains(record.awaited, gateway):
		case record.subscribers[gateway]:
			if record.repeatAt.IsZero() {
				subscribed = append(subscribed, record)
			}
		case isRecorded && record.recordedAt.Before(status.FeedTime):
			record.awaited = removeGateway(record.awaited, gateway)
		case state.lacksFeed && age >= maxRepeatInterval, !isRecorded && age >= directoryTimeout:
			others = append(others, record)
		}
	}
	table.repeatLocations(gateway, subscribed, state.repeatOffset, maxRepeatCount)
	table.repeatLocations(gateway, others, state.repeatOffset, min(status.RepeatLimit, maxRepeatCount))
	state.repeatOffset += min(status.RepeatLimit, 1)
}

// repeatLocations sends up to limit of records, from the index offset*limit on.
func (table *Table) repeatLocations(gateway model.IncarnationID, records []*record, offset, limit int) {
	for index := range min(len(records), limit) {
		record := records[(offset*limit+index)%len(records)]
		table.sendAnnouncements(record, []model.IncarnationID{gateway}, record.chain)
	}
}

// AddGateway adds a live gateway incarnation. It sends only what the gateway has subscribed to, and what the
// directory lacks of the VMs whose chain it holds. Many gateways may start at once, while the directory is behind.
func (table *Table) AddGateway(now time.Time, gateway model.IncarnationID) {
	if table.gatewayStates[gateway] != nil {
		return
	}
	table.gateways = append(table.gateways, gateway)
	table.gatewayStates[gateway] = &gatewayState{heardAt: now}
	for _, id := range sortIDs(table.records) {
		record := table.records[id]
		switch {
		case record.role == RoleNone, !record.isLeaving() && table.unreported[id] == nil:
		case record.subscribers[gateway], record.recordedAt.IsZero() && slices.Contains(table.listChainHolders(id), gateway):
			table.announceLocation(now, record, []model.IncarnationID{gateway}, record.chain)
		default:
			table.awaitGateways(record, gateway)
		}
	}
}

// RemoveGateway stops waiting for a dead gateway incarnation.
func (table *Table) RemoveGateway(gateway model.IncarnationID) {
	table.gateways = removeGateway(table.gateways, gateway)
	delete(table.gatewayStates, gateway)
	for _, record := range table.records {
		record.awaited = removeGateway(record.awaited, gateway)
		record.addressed = removeGateway(record.addressed, gateway)
		delete(record.subscribers, gateway)
	}
}

func removeGateway(gateways []model.IncarnationID, gateway model.IncarnationID) []model.IncarnationID {
	return slices.DeleteFunc(gateways, func(other model.IncarnationID) bool { return other == gateway })
}

// addGateways returns gateways with those of added that it lacks.
func addGateways(gateways, added []model.IncarnationID) []model.IncarnationID {
	known := gateways
	for _, gateway := range added {
		if !slices.Contains(known, gateway) {
			gateways = append(gateways, gateway)
		}
	}
	return gateways
}

// isLeaving reports whether the VM has left this host, or may do so without another location from it.
func (record *record) isLeaving() bool {
	return record.role == RolePaused || record.role == RoleForwarding || record.reservedEpoch != 0
}

// isAnswerOutstanding reports whether a gateway that has been sent the location has yet to acknowledge it.
func (record *record) isAnswerOutstanding() bool {
	return slices.ContainsFunc(record.addressed, func(gateway model.IncarnationID) bool { return slices.Contains(record.awaited, gateway) })
}
