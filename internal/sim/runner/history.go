package runner

import (
	"sync"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/checker"
	"github.com/ovgate/ovgate/internal/sim/guest"
	"github.com/ovgate/ovgate/internal/sim/hypervisor"
	"github.com/ovgate/ovgate/internal/sim/traffic"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// vmRecord is one VM that existed during the run.
type vmRecord struct {
	workload.VM
	overlay workload.Overlay
	service string
	// generation counts the VMs that had this one's index before it.
	generation int
	goneTime   int64
}

func (record vmRecord) describeForTraffic() traffic.VM {
	return traffic.VM{Name: record.Name, Tenant: record.overlay.Tenant, Overlay: record.overlay.Name, Service: record.service, Weight: record.Weight}
}

// history records what happened during a run. Its methods are safe for concurrent use.
// Times are CLOCK_MONOTONIC.
type history struct {
	mutex sync.Mutex
	vms   []vmRecord
	// positions maps a VM index to the element of vms that currently has it.
	positions        map[int]int
	statistics       map[model.VMID]guest.Statistics
	pauses           []checker.Pause
	faults           []checker.Fault
	violations       []string
	failedMigrations []checker.FailedMigration
	hostOutages      []checker.HostOutage
	// stoppedHosts are those that a reboot or a fault has stopped and that have not restarted yet.
	stoppedHosts map[int]bool
	// counts are events for the report that are no violation, by their name in the report.
	counts map[string]float64
}

func newHistory() *history {
	return &history{
		positions: map[int]int{}, statistics: map[model.VMID]guest.Statistics{},
		stoppedHosts: map[int]bool{}, counts: map[string]float64{},
	}
}

func (h *history) addVM(index int, record vmRecord) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.positions[index] = len(h.vms)
	h.vms = append(h.vms, record)
}

func (h *history) getVM(index int) vmRecord {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.vms[h.positions[index]]
}

// markVMGone records the VM's first deletion or loss, and returns the VM.
func (h *history) markVMGone(index int, goneTime int64) vmRecord {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	record := &h.vms[h.positions[index]]
	if record.goneTime == 0 {
		record.goneTime = goneTime
	}
	return *record
}

// recordStatistics keeps the latest cumulative statistics of each VM.
func (h *history) recordStatistics(statuses ...hypervisor.VMStatus) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, status := range statuses {
		h.statistics[status.Spec.ID] = status.Statistics
	}
}

func (h *history) addPause(pause checker.Pause) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pauses = append(h.pauses, pause)
}

func (h *history) countPauses() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.pauses)
}

// addFault records a fault, and returns the function that corrects its end time.
func (h *history) addFault(fault checker.Fault) (setEnd func(end int64)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index := len(h.faults)
	h.faults = append(h.faults, fault)
	return func(end int64) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.faults[index].End = end
	}
}

// addHostOutage records an outage, and returns the function that corrects its end time.
func (h *history) addHostOutage(outage checker.HostOutage) (setEnd func(end int64)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index := len(h.hostOutages)
	h.hostOutages = append(h.hostOutages, outage)
	return func(end int64) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.hostOutages[index].End = end
	}
}

func (h *history) addFailedMigration(migration checker.FailedMigration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.failedMigrations = append(h.failedMigrations, migration)
}

func (h *history) addViolation(violation string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.violations = append(h.violations, violation)
}

func (h *history) incrementCount(name string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.counts[name]++
}

func (h *history) setHostStopped(host int, isStopped bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.stoppedHosts[host] = isStopped
}

func (h *history) isHostStopped(host int) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.stoppedHosts[host]
}
