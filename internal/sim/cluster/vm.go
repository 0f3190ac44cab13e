package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/hypervisor"
	"github.com/ovgate/ovgate/internal/sim/linuxvm"
)

// ErrVMNotRunning means that no reachable host has a VM.
var ErrVMNotRunning = errors.New("runs on no reachable host")

// EchoPort is the port of the echo service of every netstack VM.
const EchoPort = 7

// VMRequest describes a VM for CreateVM. Only Name and Overlay are required.
type VMRequest struct {
	Name, Tenant, Overlay, Host, Address string
	Kind                                 hypervisor.Kind
}

// CreateVM registers a VM with the control plane and starts it. The VM is also recorded in the
// state directory, so that it can be found while the control plane is down.
func (c *Cluster) CreateVM(ctx context.Context, request VMRequest) (spec hypervisor.Spec, hostName string, err error) {
	if hostName, err = c.selectHost(request.Host, ""); err != nil {
		return spec, "", err
	}
	response, err := c.Admin().CreateVMs(ctx, &ovgatev1.CreateVMsRequest{Vms: []*ovgatev1.VM{{
		Name: request.Name, Id: model.NewVMID().String(), Tenant: request.Tenant, Overlay: request.Overlay, Address: request.Address, Host: hostName,
	}}})
	if err != nil {
		return spec, "", fmt.Errorf("register VM %q: %w", request.Name, err)
	}
	if spec, err = convertVM(response.Vms[0], request.Kind); err != nil {
		return spec, "", err
	}
	if err = writeJSON(c.getVMPath(spec.ID), spec); err == nil {
		err = c.Hypervisor(hostName).Create(ctx, []hypervisor.Spec{spec})
	}
	if err != nil {
		cleanup, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*attemptTimeout)
		defer cancel()
		err = errors.Join(fmt.Errorf("start VM %q on %s: %w", request.Name, hostName, err), c.DeleteVM(cleanup, spec))
	}
	return spec, hostName, err
}

func convertVM(vm *ovgatev1.VM, kind hypervisor.Kind) (hypervisor.Spec, error) {
	id, idErr := model.ParseVMID(vm.Id)
	address, addressErr := netip.ParseAddr(vm.Address)
	overlay, overlayErr := netip.ParsePrefix(vm.Cidr)
	return hypervisor.Spec{
		ID: id, Name: vm.Name, Tenant: vm.Tenant, Overlay: vm.Overlay, VNI: model.VNI(vm.Vni),
		Address: netip.PrefixFrom(address, overlay.Bits()), Kind: kind,
	}, errors.Join(idErr, addressErr, overlayErr)
}

// WaitUntilConnectable returns when a broker offers a gateway for the VM and no broker denies that it exists.
func (c *Cluster) WaitUntilConnectable(ctx context.Context, spec hypervisor.Spec) error {
	clients, closeClients, err := c.newBrokerClients()
	if err != nil {
		return err
	}
	defer closeClients()
	return pollUntilSuccess(ctx, func(ctx context.Context) error {
		results := make([]error, len(clients))
		var requests sync.WaitGroup
		for index, client := range clients {
			requests.Go(func() {
				_, results[index] = client.broker.IssueTickets(ctx, &ovgatev1.IssueTicketsRequest{Target: spec.Name, Tenant: spec.Tenant, Port: EchoPort})
			})
		}
		requests.Wait()
		isUnknown := slices.ContainsFunc(results, func(err error) bool { return connect.CodeOf(err) == connect.CodeNotFound })
		if slices.Contains(results, nil) && !isUnknown {
			return nil
		}
		return errors.Join(results...)
	})
}

// selectHost checks the requested host. If none is requested, it picks a running one other than excluded.
func (c *Cluster) selectHost(requested, excluded string) (string, error) {
	if requested != "" {
		if c.nodesByName[requested].Role != RoleHost {
			return "", fmt.Errorf("host %q does not exist: see `ovgate-sim node list`", requested)
		}
		return requested, nil
	}
	hostNames := c.Names(RoleHost)
	for _, index := range rand.Perm(len(hostNames)) {
		processes, err := c.Processes(hostNames[index])
		if err != nil {
			return "", err
		}
		isDown := slices.ContainsFunc(processes, func(process Process) bool { return process.PID == 0 || process.record.isStopped() })
		if !isDown && hostNames[index] != excluded {
			return hostNames[index], nil
		}
	}
	return "", errors.New("no running host is available")
}

func (c *Cluster) getVMPath(id model.VMID) string { return c.getPath(vmDirectory, id.String()+".json") }

func (c *Cluster) listVMs() ([]hypervisor.Spec, error) {
	entries, err := os.ReadDir(c.getPath(vmDirectory))
	var specs []hypervisor.Spec
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".json" {
			continue
		}
		// A concurrent DeleteVM may remove the file.
		if spec, readErr := readJSON[hypervisor.Spec](c.getPath(vmDirectory, entry.Name())); readErr == nil {
			specs = append(specs, spec)
		} else if !errors.Is(readErr, os.ErrNotExist) {
			err = errors.Join(err, readErr)
		}
	}
	return specs, err
}

// FindVM returns a VM that CreateVM has created. An empty tenant matches any.
func (c *Cluster) FindVM(name, tenant string) (hypervisor.Spec, error) {
	specs, err := c.listVMs()
	specs = slices.DeleteFunc(specs, func(spec hypervisor.Spec) bool { return spec.Name != name || tenant != "" && spec.Tenant != tenant })
	switch {
	case err != nil:
		return hypervisor.Spec{}, err
	case len(specs) == 0:
		return hypervisor.Spec{}, fmt.Errorf("VM %q does not exist: create it with `ovgate-sim vm create`", name)
	case len(specs) > 1:
		return hypervisor.Spec{}, fmt.Errorf("%d VMs are named %q: select one with --tenant", len(specs), name)
	}
	return specs[0], nil
}

// LocateVM asks the hypervisors, not the control plane, which host has the VM.
func (c *Cluster) LocateVM(ctx context.Context, spec hypervisor.Spec) (string, error) {
	// A VM that migrates between two hosts' answers can be missing from both.
	const attemptCount = 3
	for range attemptCount {
		if hostName := c.searchHosts(ctx, spec.ID); hostName != "" {
			return hostName, nil
		}
	}
	return "", errors.Join(fmt.Errorf("VM %q %w", spec.Name, ErrVMNotRunning), ctx.Err())
}

func (c *Cluster) searchHosts(ctx context.Context, id model.VMID) string {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var once sync.Once
	var owner string
	var group errgroup.Group
	group.SetLimit(maxConcurrentRequests)
	for _, hostName := range c.Names(RoleHost) {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			attempt, cancelAttempt := context.WithTimeout(ctx, attemptTimeout)
			defer cancelAttempt()
			statuses, _ := c.Hypervisor(hostName).List(attempt)
			if slices.ContainsFunc(statuses, func(status hypervisor.VMStatus) bool { return status.Spec.ID == id }) {
				once.Do(func() { owner = hostName })
				cancel()
			}
			return nil
		})
	}
	_ = group.Wait()
	return owner
}

// Migration is the result of MigrateVM.
type Migration struct {
	Source, Destination string
	hypervisor.MigrateResult
}

// MigrateVM moves a VM, and returns when it has resumed. An empty destination picks a running host.
func (c *Cluster) MigrateVM(ctx context.Context, spec hypervisor.Spec, destination string, blackout time.Duration, abort hypervisor.Abort) (migration Migration, err error) {
	if migration.Source, err = c.LocateVM(ctx, spec); err != nil {
		return migration, err
	}
	if migration.Destination, err = c.selectHost(destination, migration.Source); err != nil {
		return migration, fmt.Errorf("migrate VM %q: %w", spec.Name, err)
	}
	if migration.Destination == migration.Source {
		return migration, fmt.Errorf("VM %q already runs on %s", spec.Name, destination)
	}
	migration.MigrateResult, err = c.Hypervisor(migration.Source).Migrate(ctx, hypervisor.MigrateRequest{
		VM: spec.ID, Destination: c.HypervisorAddress(migration.Destination), Blackout: blackout, Abort: abort,
	})
	if err == nil && migration.Failure != "" {
		err = fmt.Errorf("the VM stays on its host: %s", migration.Failure)
	}
	if err != nil {
		err = fmt.Errorf("migrate VM %q from %s to %s: %w", spec.Name, migration.Source, migration.Destination, err)
	}
	return migration, err
}

// DeleteVM destroys a VM, which may have been lost with its host, and reports that to the control plane.
func (c *Cluster) DeleteVM(ctx context.Context, spec hypervisor.Spec) error {
	for {
		hostName, err := c.LocateVM(ctx, spec)
		if err == nil {
			_, err = c.Hypervisor(hostName).Delete(ctx, spec.ID)
		}
		if err == nil || errors.Is(err, ErrVMNotRunning) {
			break
		} else if !errors.Is(err, hypervisor.ErrNotFound) { // Otherwise it has just migrated.
			return fmt.Errorf("delete VM %q on %s: %w", spec.Name, hostName, err)
		}
	}
	if err := destroyIfLinux(spec); err != nil {
		return err
	}
	if _, err := c.Admin().DeleteVMs(ctx, &ovgatev1.DeleteVMsRequest{Ids: []string{spec.ID.String()}}); err != nil {
		return fmt.Errorf("VM %q is destroyed but still registered, so repeat the deletion: %w", spec.Name, err)
	}
	return os.RemoveAll(c.getVMPath(spec.ID))
}

// destroyIfLinux removes what a linux VM leaves behind when its host process dies.
func destroyIfLinux(spec hypervisor.Spec) error {
	if spec.Kind != hypervisor.KindLinux {
		return nil
	}
	return linuxvm.Destroy(spec.ID)
}

func (c *Cluster) destroyLinuxVMs() error {
	specs, err := c.listVMs()
	for _, spec := range specs {
		err = errors.Join(err, destroyIfLinux(spec))
	}
	return err
}
