package runner

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/hypervisor"
	"github.com/ovgate/ovgate/internal/sim/workload"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// maxConcurrentWrites keeps the store's group commit full.
	maxConcurrentWrites = 128
	// maxConcurrentHostCalls bounds the calls to hypervisors that concern all hosts.
	maxConcurrentHostCalls = 64
	// maxVMsPerRequest keeps the registration of a large overlay within adminTimeout.
	maxVMsPerRequest = 500
	// settleTime lets every broker receive a report from every gateway after the last overlay.
	settleTime = time.Second
	// listingTimeout allows for every machine asking at the same time.
	listingTimeout = time.Minute
)

// provisionFleet registers the fleet and starts this machine's VMs. It returns each tenant's token.
func (r *run) provisionFleet(ctx context.Context) (map[string]string, error) {
	secrets, specs := make([]string, len(r.plan.Overlays)), make([]hypervisor.Spec, len(r.plan.VMs))
	getFleet := r.registerFleet
	if !r.isFirstMachine() {
		getFleet = r.fetchFleet
	}
	if err := getFleet(ctx, secrets, specs); err != nil {
		return nil, err
	}
	if err := r.startVMs(ctx, specs); err != nil {
		return nil, err
	}
	tokens := map[string]string{}
	for index, overlay := range r.plan.Overlays {
		tokens[overlay.Tenant] = secrets[index]
	}
	if err := r.cluster.WaitUntilConnectable(ctx, specs[len(specs)-1]); err != nil {
		return nil, fmt.Errorf("wait for coverage of %s: %w", specs[len(specs)-1].Name, err)
	}
	return tokens, wait.SleepOrFail(ctx, settleTime)
}

// registerFleet creates the plan's tenants, overlays, VMs and services. It fills in a token for
// each overlay and a spec for each VM.
func (r *run) registerFleet(ctx context.Context, secrets []string, specs []hypervisor.Spec) error {
	plan := r.plan
	r.printf("registering %d overlays, %d VMs and %d services", len(plan.Overlays), len(plan.VMs), len(plan.Pools))
	if err := runConcurrently(ctx, len(plan.Overlays), maxConcurrentWrites, func(ctx context.Context, index int) (err error) {
		overlay := plan.Overlays[index]
		if secrets[index], err = r.createOverlay(ctx, overlay); err != nil {
			return err
		}
		// An overlay's VMs have consecutive indexes.
		for indexes := range slices.Chunk(overlay.VMs, maxVMsPerRequest) {
			registered, err := r.registerVMs(ctx, overlay, plan.VMs[indexes[0]:][:len(indexes)])
			if err != nil {
				return err
			}
			copy(specs[indexes[0]:], registered)
		}
		return nil
	}); err != nil {
		return err
	}
	if err := runConcurrently(ctx, len(plan.Pools), maxConcurrentWrites, func(ctx context.Context, index int) error {
		pool := plan.Pools[index]
		var backends []string
		for _, vm := range pool.VMs {
			backends = append(backends, plan.VMs[vm].Name)
		}
		return r.createService(ctx, plan.Overlays[pool.Overlay], pool.Name, backends)
	}); err != nil || r.share == nil {
		return err
	}
	stop, err := r.serveTokens(secrets)
	if err != nil {
		return err
	}
	// ctx is that of the startup, which is cancelled at the end of the run at the latest.
	context.AfterFunc(ctx, stop)
	return nil
}

// fetchFleet waits until the first machine has finished registerFleet, and fills in the same results.
func (r *run) fetchFleet(ctx context.Context, secrets []string, specs []hypervisor.Spec) error {
	r.printf("waiting for the fleet's registration")
	if err := r.fetchTokens(ctx, secrets); err != nil {
		return err
	}
	response, err := callAdmin(ctx, listingTimeout, r.cluster.Admin().ListOverlays, &ovgatev1.ListOverlaysRequest{})
	if err != nil {
		return err
	}
	vnis := map[string]uint32{}
	for _, overlay := range response.Overlays {
		vnis[overlay.Tenant] = overlay.Vni
	}
	for index, vm := range r.plan.VMs {
		overlay := r.plan.Overlays[vm.Overlay]
		specs[index] = newSpec(overlay, vm, vnis[overlay.Tenant])
	}
	return nil
}

func (r *run) startVMs(ctx context.Context, specs []hypervisor.Spec) error {
	r.printf("starting %d VMs", len(specs))
	specsByHost := make([][]hypervisor.Spec, r.workload.Fleet.HostCount)
	for index, vm := range r.plan.VMs {
		specsByHost[vm.Host] = append(specsByHost[vm.Host], specs[index])
		r.history.addVM(index, r.newVMRecord(vm, r.plan.Overlays[vm.Overlay]))
	}
	return runConcurrently(ctx, len(specsByHost), maxConcurrentHostCalls, func(ctx context.Context, host int) error {
		if !r.isLocalHost(host) {
			return nil
		}
		if err := r.getHypervisor(host).Create(ctx, specsByHost[host]); err != nil {
			return fmt.Errorf("start the VMs of %s: %w", cluster.HostName(host), err)
		}
		return nil
	})
}

func (r *run) newVMRecord(vm workload.VM, overlay workload.Overlay) vmRecord {
	record := vmRecord{VM: vm, overlay: overlay}
	if vm.Pool != workload.NoIndex {
		record.service = r.plan.Pools[vm.Pool].Name
	}
	return record
}

func (r *run) getHypervisor(host int) *hypervisor.Client {
	return r.cluster.Hypervisor(cluster.HostName(host))
}

// runConcurrently calls task for each index below count, at most limit at a time, until one fails.
func runConcurrently(ctx context.Context, count, limit int, task func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for index := range count {
		group.Go(func() error {
			if groupContext.Err() != nil {
				return context.Cause(groupContext)
			}
			return task(groupContext, index)
		})
	}
	return group.Wait()
}
