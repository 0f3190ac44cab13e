package host

import (
	"maps"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/datapath"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
)

// The replay records with which a guest is disconnected go to exactly one later attachment: that of the same
// guest on this host, also in the next agent, or that on the migration's destination (journal/final-replay-records.md).

// finalReplayRetention is the time for which final records wait for their attachment, unless the VM is paused here.
const finalReplayRetention = 5 * time.Minute

// guestOrigin says where the previous attachment of a guest was.
type guestOrigin struct {
	datapath.GuestState
	// epoch is the last at which a VM of the hypervisor's API has run, if that was on this host.
	epoch model.Epoch
	// source has the final records, with GuestState.AwaitsReplays.
	source model.Host
}

// finalRecords is an ovgatev1.FinalReplays. The mutex of finalReplays guards expiresAt.
type finalRecords struct {
	epoch                model.Epoch
	process, destination string
	// encode is called once isIncomplete reports false, or at the agent's exit.
	encode func() []byte
	// attached is nil for the records of an earlier agent.
	attached  *datapath.Attachment
	expiresAt time.Time
}

// isIncomplete reports whether the guest was disconnected during a fetch that has not ended yet.
func (final *finalRecords) isIncomplete() bool {
	return final.attached != nil && final.attached.IsAwaitingReplays()
}

// isContinuedBy reports whether the guest of origin has not migrated away and back since the records.
func (final *finalRecords) isContinuedBy(origin guestOrigin) bool {
	return final.process == origin.Process && (final.process != "" || origin.epoch != 0 && origin.epoch <= final.epoch)
}

// finalReplays is safe for concurrent use.
type finalReplays struct {
	mutex sync.Mutex
	// A destination's first request moves the records from byVM to byRequest.
	byVM      map[model.VMID]*finalRecords
	byRequest map[replayFetchKey]*finalRecords
}

// replaceRecords takes nil to remove the VM's records, and returns the previous ones or nil.
func (all *finalReplays) replaceRecords(id model.VMID, final *finalRecords) (previous *finalRecords) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	previous = all.byVM[id]
	if delete(all.byVM, id); final != nil {
		final.expiresAt, all.byVM[id] = time.Now().Add(finalReplayRetention), final
	}
	return previous
}

// findRequested returns nil unless the records of the VM id, which has arrived at epoch, are for key.
func (all *finalReplays) findRequested(key replayFetchKey, id model.VMID, epoch model.Epoch) *finalRecords {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if final := all.byVM[id]; all.byRequest[key] == nil && final != nil && final.destination == key.host && epoch > final.epoch {
		all.byRequest[key] = final
		delete(all.byVM, id)
	}
	return all.byRequest[key]
}

func (all *finalReplays) removeRequested(key replayFetchKey) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	delete(all.byRequest, key)
}

func (all *finalReplays) listRecords() map[model.VMID]*finalRecords {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	return maps.Clone(all.byVM)
}

// keepFinalReplays takes a disconnected attachment. destination may be empty.
func (agent *Agent) keepFinalReplays(attached *datapath.Attachment, destination string) {
	if hasReplays, _ := attached.DescribeReplays(); hasReplays {
		agent.finalReplays.replaceRecords(attached.VM().ID,
			&finalRecords{epoch: attached.Epoch(), process: attached.GetProcess(), destination: destination, encode: attached.CaptureReplays(), attached: attached})
	}
}

// connectGuest is datapath.Plane.Connect with the guest's final records. It requires eventMutex.
func (agent *Agent) connectGuest(vm VM, port Port, origin guestOrigin, apply func(now time.Time) error) (*datapath.Attachment, error) {
	final := agent.finalReplays.replaceRecords(vm.ID, nil)
	addReplays := func(attached *datapath.Attachment) { agent.fetchReplays(attached, origin.source) }
	switch {
	case final == nil || !final.isContinuedBy(origin):
	case final.isIncomplete():
		origin.AwaitsReplays = true
		addReplays = func(attached *datapath.Attachment) {
			for final.isIncomplete() {
				time.Sleep(replayPollInterval) // The fetch ends with the agent.
			}
			attached.AddFinalReplays(final.encode())
		}
	default:
		origin.FinalReplays = final.encode()
	}
	attached, err := agent.plane.Connect(vm, port, origin.GuestState, apply)
	if err != nil {
		agent.finalReplays.replaceRecords(vm.ID, final) // The guest has received no packet.
	} else if origin.AwaitsReplays {
		agent.replayFetches.waitCount.Add(1)
		agent.goroutines.Go(func() {
			defer agent.replayFetches.waitCount.Add(-1)
			defer attached.EndReplayWait()
			addReplays(attached)
		})
	}
	return attached, err
}

func (agent *Agent) removeExpiredReplays(now time.Time) {
	all, isPaused := &agent.finalReplays, map[model.VMID]bool{}
	for id := range all.listRecords() {
		entry, _ := agent.getVM(id)
		isPaused[id] = entry.Role == placement.RolePaused
	}
	all.mutex.Lock()
	defer all.mutex.Unlock()
	for id, final := range all.byVM {
		if isPaused[id] {
			final.expiresAt = now.Add(finalReplayRetention)
		} else if now.After(final.expiresAt) {
			delete(all.byVM, id)
		}
	}
	maps.DeleteFunc(all.byRequest, func(_ replayFetchKey, final *finalRecords) bool { return now.After(final.expiresAt) })
}

// saveFinalReplays follows the end of all goroutines.
func (agent *Agent) saveFinalReplays() {
	var vms []*ovgatev1.FinalReplays
	for id, final := range agent.finalReplays.listRecords() {
		vms = append(vms, &ovgatev1.FinalReplays{VmId: id[:], Epoch: uint64(final.epoch), Process: final.process, Destination: final.destination, Records: final.encode()})
	}
	if agent.followers != nil {
		for id, process := range agent.followers.ListUnconnected() {
			vms = append(vms, &ovgatev1.FinalReplays{VmId: id[:], Process: process, IsUnconnected: true})
		}
	}
	if len(vms) == 0 {
		return
	}
	if err := agent.state.SaveReplays(vms); err != nil {
		agent.logger.Warn("replay records not saved; a session may be unable to fail over after the restart", "error", err)
	}
}

func (agent *Agent) loadFinalReplays() {
	vms, err := agent.state.TakeReplays()
	if err != nil {
		agent.logger.Warn("continuing without the saved replay records", "error", err)
	}
	for _, vm := range vms {
		switch id, err := model.DecodeVMID(vm.VmId); {
		case err != nil:
		case vm.IsUnconnected:
			agent.followers.MarkUnconnected(id, vm.Process)
		default:
			agent.finalReplays.replaceRecords(id,
				&finalRecords{epoch: model.Epoch(vm.Epoch), process: vm.Process, destination: vm.Destination, encode: func() []byte { return vm.Records }})
		}
	}
}
