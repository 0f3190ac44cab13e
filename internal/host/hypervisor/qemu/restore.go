package qemu

import (
	"fmt"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// A process that is attached in place of an earlier one may run a guest from a state file. Without a new
// location, the gateways would take that for a restart of the agent, and not check the guest's TCP state.

// getAttachEpoch returns the epoch that only the attach command stands behind. No migration leads to it.
func getAttachEpoch(record *ovgatev1.QEMURecord) uint64 { return max(1, record.RestoredEpoch) }

// findRestoredEpoch returns the VM's next epoch if process replaces another one on the host that owns the VM, and otherwise 0.
// It waits for the other nodes.
func (set *Set) findRestoredEpoch(id model.VMID, process *ovgatev1.QEMUProcess) (model.Epoch, error) {
	f, previous := set.GetFollower(id), set.FindRecord(id)
	if previous == nil || f != nil && !f.HasEnded() && previous.Process.GetPid() == process.GetPid() {
		return 0, nil
	}
	known, err := set.Agent.FindLocation(set.ctx, id)
	if err != nil {
		return 0, fmt.Errorf("attach VM %s in place of process %d: %w", id, previous.Process.GetPid(), err)
	}
	if known.GetOwner() != set.Agent.Host().Name {
		return 0, nil
	}
	return known.Epoch + 1, nil
}
