package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

const (
	diskOld     = "old"
	diskEmpty   = "empty"
	diskCurrent = "current"
	// diskDowntime is from the last time at which a gateway had a verdict and no successor.
	diskDowntime = "downtime"

	hostSnapshotInterval = 2 * time.Second
	// maxSnapshotCount bounds the copies of one node's disk in a long run.
	maxSnapshotCount = 100
)

var diskKinds = []string{diskOld, diskEmpty, diskCurrent}

// disks holds the nodes' data directories and their earlier copies.
type disks struct {
	dataDirectories map[string]string // by node; constant after the setup

	diskMutex sync.Mutex
	snapshots map[string][]string // by node
	diskTurns map[string]int      // by role
	// downtimeIndexes holds the index of each host's diskDowntime in snapshots.
	downtimeIndexes map[string]int
}

// saveDisks copies the data directory of each node, which is frozen meanwhile.
func (r *run) saveDisks() {
	r.snapshots, r.diskTurns = map[string][]string{}, map[string]int{}
	r.downtimeIndexes = map[string]int{}
	for name, directory := range r.dataDirectories {
		r.reportError(os.MkdirAll(directory, 0o700))
		r.requireSim("node", "freeze", name)
		r.reportError(r.saveDisk(name))
		r.requireSim("node", "unfreeze", name)
	}
}

func (r *run) saveDisk(node string) error {
	r.diskMutex.Lock()
	defer r.diskMutex.Unlock()
	if len(r.snapshots[node]) == maxSnapshotCount {
		return nil
	}
	snapshot := fmt.Sprint(r.dataDirectories[node], ".", len(r.snapshots[node]))
	err := replaceDirectory(snapshot, r.dataDirectories[node])
	if err == nil {
		r.snapshots[node] = append(r.snapshots[node], snapshot)
	}
	return err
}

// saveHostDisks copies the disks of two VMs' hosts until ctx ends, so that an old disk holds
// the connections and verdicts of an earlier time.
func (r *run) saveHostDisks(ctx context.Context) {
	for sleepFor(ctx, hostSnapshotInterval) {
		for _, s := range []*slot{r.getBusiestSlot(), r.getQuietestSlot()} {
			_ = r.saveDisk(*s.lastHost.Load()) // A copy fails if the agent renames a file meanwhile.
		}
	}
}

// newRecordedKill kills a gateway, and copies the hosts' disks before its successor starts.
func newRecordedKill() fault {
	kill := getFault(gatewayKill)
	kill.extend = func(r *run, _ *rand.Rand, _ *faultRecord) {
		for _, host := range r.nodeNames["host"] {
			if r.saveDisk(host) == nil {
				r.diskMutex.Lock()
				r.downtimeIndexes[host] = len(r.snapshots[host]) - 1
				r.diskMutex.Unlock()
			}
		}
	}
	return kill
}

// replaceDisk gives the dead node of record an old disk, an empty one or its current one. Unless
// record names the kind, the kinds take turns for each role.
func (r *run) replaceDisk(random *rand.Rand, record *faultRecord) {
	r.diskMutex.Lock()
	defer r.diskMutex.Unlock()
	if role := getRole(record.Node); record.Disk == "" {
		record.Disk = diskKinds[r.diskTurns[role]%len(diskKinds)]
		r.diskTurns[role]++
	}
	directory, snapshots := r.dataDirectories[record.Node], r.snapshots[record.Node]
	switch record.Disk {
	case diskOld:
		// The newest third would differ too little from the current disk.
		index := int(random.Float64() * float64(len(snapshots)) * 2 / 3)
		r.reportError(replaceDirectory(directory, snapshots[index]))
	case diskDowntime:
		r.reportError(replaceDirectory(directory, snapshots[r.downtimeIndexes[record.Node]]))
	case diskEmpty:
		r.reportError(os.RemoveAll(directory))
	}
}

func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	_, err := harness.Run(exec.Command("cp", "-a", "--sparse=always", source, destination))
	return err
}
