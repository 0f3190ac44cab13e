package host

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// answerTimeout bounds the time for which a hypervisor's call waits for the gateways and the directory.
	answerTimeout = time.Second
	// inquiryInterval separates the probes to a gateway that has not answered.
	inquiryInterval = 50 * time.Millisecond
	// maxUnplacedCount keeps an InventoryReply within one datagram.
	maxUnplacedCount = 16
)

// answerWaiters holds the hypervisor's calls that wait for answers of the gateways and the directory.
type answerWaiters struct {
	mutex                  sync.Mutex
	waiters                map[*answerWaiter]bool
	isDirectoryUnavailable bool
}

// answerWaiter is one waiting call. The mutex of answerWaiters guards the fields after signal.
type answerWaiter struct {
	vm     model.VMID
	signal wait.Signal

	newest   model.Location
	gateways map[model.IncarnationID]bool
}

func (set *answerWaiters) addWaiter(id model.VMID) *answerWaiter {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	waiter := &answerWaiter{vm: id, signal: wait.NewSignal(), gateways: map[model.IncarnationID]bool{}}
	set.waiters[waiter] = true
	return waiter
}

func (set *answerWaiters) removeWaiter(waiter *answerWaiter) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	delete(set.waiters, waiter)
}

func (set *answerWaiters) notifyWaiters() {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for waiter := range set.waiters {
		waiter.signal.Notify()
	}
}

// recordAck takes a gateway's location of the VM id, which is zero if the gateway has none.
func (set *answerWaiters) recordAck(gateway model.IncarnationID, id model.VMID, location model.Location) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for waiter := range set.waiters {
		if waiter.vm != id {
			continue
		}
		waiter.gateways[gateway] = true
		if location.Supersedes(waiter.newest) {
			waiter.newest = location
		}
		waiter.signal.Notify()
	}
}

func (set *answerWaiters) hasAck(waiter *answerWaiter, gateway model.IncarnationID) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return waiter.gateways[gateway]
}

// getNewest returns the newest location in the gateways' answers, and whether there was any answer.
func (set *answerWaiters) getNewest(waiter *answerWaiter) (model.Location, bool) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return waiter.newest, len(waiter.gateways) > 0
}

func (set *answerWaiters) setDirectoryUnavailable(isUnavailable bool) {
	set.mutex.Lock()
	set.isDirectoryUnavailable = isUnavailable
	set.mutex.Unlock()
	set.notifyWaiters()
}

func (set *answerWaiters) isDirectoryAvailable() bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return !set.isDirectoryUnavailable
}

// waitForAnswers returns once isDone holds for the VM, no node's answer is outstanding, or answerTimeout has passed.
func (agent *Agent) waitForAnswers(ctx context.Context, id model.VMID, isDone func(placement.Entry) bool) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	waiter := agent.answers.addWaiter(id)
	defer agent.answers.removeWaiter(waiter)
	for {
		entry, _ := agent.getVM(id)
		isOutstanding := entry.AwaitsGateway || (entry.AwaitsDirectory && agent.answers.isDirectoryAvailable())
		if !isOutstanding || isDone(entry) || !waiter.signal.WaitUntil(ctx, time.Time{}) {
			return
		}
	}
}

// confirmEvent fails if the other nodes refuse the location that event has issued. Silence is no refusal.
func (agent *Agent) confirmEvent(ctx context.Context, event string, id model.VMID) error {
	agent.waitForAnswers(ctx, id, func(entry placement.Entry) bool { return entry.Accepted })
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	return agent.table.CheckOwnership(event, id)
}

// findLocation returns the newest location that the directory or any gateway has, which is zero for an unknown VM.
func (agent *Agent) findLocation(ctx context.Context, id model.VMID) (model.Location, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	var recorded []model.Location
	var lookupErr error
	var lookup sync.WaitGroup
	lookup.Go(func() { recorded, lookupErr = agent.controls.LookupLocations(ctx, []model.VMID{id}) })
	newest, hasAnswer := agent.askGateways(ctx, id)
	lookup.Wait()
	if lookupErr != nil && !hasAnswer {
		return newest, fmt.Errorf("no gateway and no control node tells who owns VM %s; repeat the call when this host reaches one: %w", id, lookupErr)
	}
	if len(recorded) > 0 && !newest.Supersedes(recorded[0]) {
		return recorded[0], nil
	}
	return newest, nil
}

func (agent *Agent) askGateways(ctx context.Context, id model.VMID) (newest model.Location, hasAnswer bool) {
	waiter := agent.answers.addWaiter(id)
	defer agent.answers.removeWaiter(waiter)
	probe := &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_LocationProbe{LocationProbe: &ovgatev1.LocationProbe{VmId: id[:]}}}
	var nextProbe time.Time
	for isRunning := true; isRunning; isRunning = waiter.signal.WaitUntil(ctx, nextProbe) {
		awaited := slices.DeleteFunc(agent.mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY), func(gateway *mesh.Peer) bool {
			return agent.answers.hasAck(waiter, gateway.Incarnation)
		})
		if len(awaited) == 0 {
			break
		}
		if time.Now().Before(nextProbe) {
			continue
		}
		nextProbe = time.Now().Add(inquiryInterval)
		for _, gateway := range awaited {
			agent.mesh.Send(gateway, probe)
		}
	}
	return agent.answers.getNewest(waiter)
}

// handleLocationAck processes a gateway's answer to an update or a probe.
func (agent *Agent) handleLocationAck(gateway *mesh.Peer, ack *ovgatev1.LocationAck) error {
	id, err := model.DecodeVMID(ack.Location.GetVmId())
	if err != nil {
		return err
	}
	var known model.Location
	// The answer to a probe for an unknown VM has only the ID.
	if ack.Location.State != ovgatev1.State_STATE_UNSPECIFIED {
		received, err := wire.DecodeClaim(gateway.Name, ack.Location)
		if err != nil {
			return err
		}
		answer := placement.Answer{Location: received.Location, IsUnknown: ack.Unknown, Grants: received.Grants, HasSessions: ack.HasSessions}
		agent.applyAck(gateway.Incarnation, answer)
		if !ack.Unknown {
			known = received.Location
		}
	}
	agent.answers.recordAck(gateway.Incarnation, id, known)
	return nil
}

func (agent *Agent) applyAck(gateway model.IncarnationID, answer placement.Answer) {
	id := answer.Location.VM
	agent.updateTable(func(now time.Time) {
		wasDeleted := agent.table.GetEntry(id).Role == placement.RoleDeleted
		agent.table.HandleAck(now, gateway, answer)
		if wasDeleted && agent.table.GetEntry(id).Role != placement.RoleDeleted {
			agent.goroutines.Go(func() { agent.removeDeletion(id) })
		}
	})
}

// answerInventoryQuery tells a control node where its directory differs from this host's VMs.
func (agent *Agent) answerInventoryQuery(control *mesh.Peer, query *ovgatev1.InventoryQuery) {
	reply := &ovgatev1.InventoryReply{Round: query.Round, Nonce: query.Nonce}
	var absent []model.Location
	// After a restart, the table has no location for a guest that has not run since.
	hasProcess := func(id model.VMID) bool {
		return agent.followers.GetFollower(id) != nil && agent.table.GetEntry(id).Role == placement.RoleNone
	}
	agent.updateTable(func(now time.Time) {
		for _, message := range query.Locations {
			message.Endpoint = agent.self.Endpoint.String()
			if recorded, err := wire.DecodeLocation(message); err == nil && !agent.table.CheckRecordedLocation(now, recorded) && !hasProcess(recorded.VM) {
				reply.DisownedVmIds = append(reply.DisownedVmIds, message.VmId)
				absent = append(absent, recorded)
			}
		}
		unplaced := agent.table.ListRefusedAttachments()
		for _, id := range unplaced[:min(len(unplaced), maxUnplacedCount)] {
			reply.UnplacedVmIds = append(reply.UnplacedVmIds, id[:])
		}
	})
	agent.domains.NoteInventory(query.Locations)
	for _, location := range absent {
		agent.domains.NoteAbsentVM(location)
	}
	if len(reply.DisownedVmIds) > 0 || len(reply.UnplacedVmIds) > 0 || query.Nonce != 0 {
		agent.mesh.Send(control, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_InventoryReply{InventoryReply: reply}})
	}
}
