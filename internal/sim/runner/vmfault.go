package runner

import (
	"context"
	"fmt"
	"math"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/sim/checker"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/schedule"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

const (
	// lossReportDelay is the time from a host's loss to the report of its VMs to the control plane.
	lossReportDelay = 2 * time.Second
	// lastReadingTimeout bounds by how much reading a host's counters delays its loss.
	lastReadingTimeout = 20 * time.Millisecond
)

// rebootHost stops a host, and returns when it runs again if the action restarts it.
func (r *run) rebootHost(ctx context.Context, action schedule.StopHost, stopTime int64) error {
	name := cluster.HostName(action.Host)
	setEnd := r.history.addHostOutage(checker.HostOutage{Host: name, Start: stopTime, End: math.MaxInt64})
	if err := r.stopHost(ctx, action, stopTime); err != nil || !action.Restarts {
		return err
	}
	if err := sleepUntil(ctx, stopTime+int64(action.Downtime)); err != nil {
		return err
	}
	if err := r.cluster.StartNodes(ctx, name); err != nil {
		return err
	}
	setEnd(monotime.Now())
	r.history.setHostStopped(action.Host, false)
	return nil
}

// stopHost kills a host after reading the counters that die with it.
func (r *run) stopHost(ctx context.Context, action schedule.StopHost, stopTime int64) error {
	name := cluster.HostName(action.Host)
	reading, cancel := context.WithTimeout(ctx, lastReadingTimeout)
	defer cancel()
	if action.Lost {
		r.history.addFault(checker.Fault{Type: workload.FaultOldHostLoss, Start: stopTime, End: stopTime})
		statuses, _ := r.getHypervisor(action.Host).List(reading)
		r.history.recordStatistics(statuses...)
		defer r.printf("old_host_loss: %s", name)
	} else {
		r.history.incrementCount("host_reboot_count")
		r.monitor.sampleHostBuffers(reading, name)
	}
	return r.killNodes(name)
}

func (r *run) reportLostVM(ctx context.Context, index int, lossTime int64) error {
	record := r.history.markVMGone(index, lossTime)
	r.history.incrementCount("lost_vm_count")
	r.clients.RemoveVM(index, false)
	if err := sleepUntil(ctx, lossTime+int64(lossReportDelay)); err != nil {
		return err
	}
	return r.unregisterVM(ctx, record.ID)
}

// replaceVM deletes a VM and gives its address to a new one.
func (r *run) replaceVM(ctx context.Context, action schedule.ReplaceVM) (schedule.Position, error) {
	deleteTime := monotime.Now()
	setEnd := r.history.addFault(checker.Fault{Type: workload.FaultVMDeleteReuse, Start: deleteTime, End: deleteTime})
	defer func() { setEnd(monotime.Now()) }()
	r.history.incrementCount("replaced_vm_count")
	r.clients.RemoveVM(action.VM, true)
	old := r.history.markVMGone(action.VM, deleteTime)
	// The call fails if the host has just been lost, which destroys the VM as well.
	if status, err := r.getHypervisor(action.Source).Delete(ctx, old.ID); err == nil {
		r.history.recordStatistics(status)
	} else if !r.history.isHostStopped(action.Source) {
		return schedule.OnSource, fmt.Errorf("delete %s: %w", old.Name, err)
	}
	if err := r.unregisterVM(ctx, old.ID); err != nil {
		return schedule.Nowhere, err
	}
	replacement := r.deriveReplacement(old, action)
	token, err := r.transferOwnership(ctx, old, replacement)
	if err != nil {
		return schedule.Nowhere, err
	}
	if err := sleepUntil(ctx, deleteTime+int64(action.ReuseDelay)); err != nil {
		return schedule.Nowhere, err
	}
	specs, err := r.registerVMs(ctx, replacement.overlay, []workload.VM{replacement.VM})
	if err != nil {
		return schedule.Nowhere, err
	}
	r.history.addVM(action.VM, replacement)
	if err := r.getHypervisor(action.Destination).Create(ctx, specs); err != nil {
		// The scheduler answers with LoseVM, which is a violation unless a fault stopped the host.
		r.printf("start %s: %v", replacement.Name, err)
		return schedule.Nowhere, nil
	}
	err = r.replaceBackend(ctx, old, replacement)
	r.clients.ReplaceVM(action.VM, replacement.describeForTraffic(), token)
	return schedule.OnDestination, err
}

// deriveReplacement returns the VM that takes old's address. Its names and ID are new.
func (r *run) deriveReplacement(old vmRecord, action schedule.ReplaceVM) vmRecord {
	replacement := old
	replacement.generation, replacement.goneTime, replacement.Host = old.generation+1, 0, action.Destination
	suffix := fmt.Sprintf("-%d", replacement.generation)
	replacement.Name = r.plan.VMs[action.VM].Name + suffix
	replacement.ID = workload.SampleVMID(r.workload.NewRandom(replacement.Name))
	if action.NewOwner == workload.OwnerOtherTenant {
		replacement.overlay = r.plan.Overlays[old.Overlay]
		replacement.overlay.Tenant += suffix
		replacement.overlay.Name += suffix
	}
	return replacement
}

// transferOwnership deletes old's overlay and creates replacement's, if they differ. It then returns the new tenant's token.
func (r *run) transferOwnership(ctx context.Context, old, replacement vmRecord) (string, error) {
	admin, tenant := r.cluster.Admin(), old.overlay.Tenant
	if tenant == replacement.overlay.Tenant {
		return "", nil
	}
	if old.service != "" {
		if _, err := callAdmin(ctx, adminTimeout, admin.DeleteService, &ovgatev1.DeleteServiceRequest{Name: old.service, Tenant: tenant}); err != nil {
			return "", err
		}
	}
	if _, err := callAdmin(ctx, adminTimeout, admin.DeleteOverlay, &ovgatev1.DeleteOverlayRequest{Name: old.overlay.Name, Tenant: tenant}); err != nil {
		return "", err
	}
	return r.createOverlay(ctx, replacement.overlay)
}

// replaceBackend puts replacement behind old's service, or behind the new tenant's service of that name.
func (r *run) replaceBackend(ctx context.Context, old, replacement vmRecord) error {
	if old.service == "" {
		return nil
	}
	if old.overlay.Tenant != replacement.overlay.Tenant {
		return r.createService(ctx, replacement.overlay, replacement.service, []string{replacement.Name})
	}
	_, err := callAdmin(ctx, adminTimeout, r.cluster.Admin().UpdateServiceBackends, &ovgatev1.UpdateServiceBackendsRequest{
		Name: old.service, Tenant: old.overlay.Tenant, Add: []string{replacement.Name}, Remove: []string{old.Name},
	})
	return err
}
