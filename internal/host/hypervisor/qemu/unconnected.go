package qemu

import (
	"fmt"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// A migration's source has the current replay records only until an agent connects the guest. A follower's file
// cannot show that, since a crash loses its last write. So an agent that exits in order tells the next one.

func identifyProcess(record *ovgatev1.QEMURecord) string {
	return fmt.Sprint(record.Process.Pid, " ", record.ProcessStart)
}

// ListUnconnected follows Close. It returns the Guest.Process of each arriving guest that no agent has connected.
func (set *Set) ListUnconnected() map[model.VMID]string {
	processes := map[model.VMID]string{}
	for _, f := range set.ListFollowers() {
		f.mutex.Lock()
		if f.isUnconnected && f.record.ReceivedOffer != nil {
			processes[f.ID] = identifyProcess(f.record)
		}
		f.mutex.Unlock()
	}
	return processes
}

// MarkUnconnected precedes RestoreFollowers, with a result of ListUnconnected in the directly preceding agent.
func (set *Set) MarkUnconnected(id model.VMID, process string) {
	set.commandMutex.Lock()
	defer set.commandMutex.Unlock()
	set.unconnected[id] = process
}
