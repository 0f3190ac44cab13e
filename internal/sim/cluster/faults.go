package cluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/ovgate/ovgate/internal/sim/fault"
)

// Clients stands in a Partition for every address that is not a node's.
const Clients = "clients"

// Faults are the active faults of a cluster. A node has them from its start.
type Faults struct {
	Network         fault.Network
	LocationUpdates fault.LocationUpdates
	DisabledPaths   fault.DisabledPaths
	Partitions      []Partition
	// LostMachines is maintained by LoseMachine and StartNodes.
	LostMachines []string
}

// Partition silently drops all packets between two sets of nodes. It works by address, so it
// also applies to nodes that share one. Metrics and hypervisors stay reachable.
type Partition struct {
	ID   string
	A, B []string
	// OneWay drops only the packets from A to B.
	OneWay bool
}

// CheckPartitionSupport returns fault.ErrUnsupported if Partition and LoseMachine cannot work.
func CheckPartitionSupport() error { return fault.CheckFirewallSupport() }

// GetFaults returns the active faults.
func (c *Cluster) GetFaults() (Faults, error) { return readJSON[Faults](c.getPath(faultsFile)) }

// UpdateFaults changes the faults, and returns when every affected process has applied them.
// A frozen process applies them when it continues.
func (c *Cluster) UpdateFaults(ctx context.Context, update func(*Faults)) error {
	affectedNames, err := c.storeFaults(update)
	if err != nil {
		return err
	}
	processes, err := c.listProcesses(affectedNames)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentRequests)
	for _, process := range processes {
		if process.PID != 0 && !c.isStandaloneAgent(process) {
			group.Go(func() error { return c.requestReload(ctx, process) })
		}
	}
	return group.Wait()
}

// storeFaults returns the names of the nodes that the update may affect.
func (c *Cluster) storeFaults(update func(*Faults)) ([]string, error) {
	release, err := c.acquireLock(faultsLockFile)
	if err != nil {
		return nil, err
	}
	defer release()
	// Reading twice gives update a deep copy.
	before, beforeErr := c.GetFaults()
	after, afterErr := c.GetFaults()
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return nil, err
	}
	update(&after)
	if err := c.validateFaults(&after); err != nil {
		return nil, err
	}
	return c.listAffectedNodes(&before, &after), writeJSON(c.getPath(faultsFile), after)
}

func (c *Cluster) listAffectedNodes(before, after *Faults) []string {
	if before.Network != after.Network || before.DisabledPaths != after.DisabledPaths {
		return c.Names()
	}
	var names []string
	if !reflect.DeepEqual(before.LocationUpdates, after.LocationUpdates) {
		names = c.Names(RoleGateway)
	}
	if !slices.Equal(before.LostMachines, after.LostMachines) {
		names = append(names, after.LostMachines...)
	}
	if !reflect.DeepEqual(before.Partitions, after.Partitions) {
		for _, partition := range slices.Concat(before.Partitions, after.Partitions) {
			names = slices.Concat(names, partition.A, partition.B)
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == Clients })
}

func (c *Cluster) validateFaults(faults *Faults) error {
	if err := errors.Join(faults.Network.Validate(), faults.LocationUpdates.Validate()); err != nil {
		return err
	}
	for name := range faults.LocationUpdates.ExtraDelay {
		if c.nodesByName[name].Role != RoleGateway {
			return fmt.Errorf("extra delay of location updates: %q is not a gateway", name)
		}
	}
	filteredNames := slices.Clone(faults.LostMachines)
	for _, partition := range faults.Partitions {
		if err := partition.validate(); err != nil {
			return err
		}
		filteredNames = slices.Concat(filteredNames, partition.A, partition.B)
	}
	affectsHosts := faults.Network != fault.Network{} || faults.DisabledPaths.Announcement || faults.DisabledPaths.Forwarding
	for _, name := range filteredNames {
		node, err := c.GetNode(name)
		if err != nil && name != Clients {
			return err
		}
		affectsHosts = affectsHosts || node.Role == RoleHost
	}
	if affectsHosts && c.state.Config.StandaloneAgent != "" {
		return fmt.Errorf("%w: the fault affects hosts, and a standalone agent has no fault injection", fault.ErrUnsupported)
	}
	if len(filteredNames) > 0 {
		return CheckPartitionSupport()
	}
	return nil
}

func (partition Partition) validate() error {
	switch {
	case len(partition.A) == 0 || len(partition.B) == 0:
		return errors.New("each side of a partition needs at least one node")
	case partition.OneWay && slices.Contains(partition.B, Clients):
		return errors.New("a one-way partition cannot end at the clients, because receivers drop the packets")
	}
	for _, name := range partition.A {
		if slices.Contains(partition.B, name) {
			return fmt.Errorf("%q is on both sides of the partition", name)
		}
	}
	return nil
}

// getBlockedAddresses returns the sources whose packets the named node drops.
func (c *Cluster) getBlockedAddresses(faults *Faults, name string) fault.AddressSet {
	isBlocked := map[string]bool{}
	blockSenders := func(senders, receivers []string) {
		if slices.Contains(receivers, name) {
			for _, sender := range senders {
				isBlocked[sender] = true
			}
		}
	}
	for _, partition := range faults.Partitions {
		blockSenders(partition.A, partition.B)
		if !partition.OneWay {
			blockSenders(partition.B, partition.A)
		}
	}
	// If the clients are blocked, the set is that of all addresses except the reachable nodes'.
	var addresses []netip.Addr
	for _, node := range c.nodes {
		if isBlocked[node.Name] != isBlocked[Clients] {
			addresses = append(addresses, node.Address)
		}
	}
	return fault.NewAddressSet(addresses, isBlocked[Clients])
}

// Partition drops all packets between a and b, which hold node names or Clients, until Heal.
func (c *Cluster) Partition(ctx context.Context, a, b []string) (id string, err error) {
	return c.AddPartition(ctx, Partition{A: a, B: b})
}

// AddPartition applies partition under a new ID, which it returns.
func (c *Cluster) AddPartition(ctx context.Context, partition Partition) (id string, err error) {
	partition.ID = strings.ToLower(rand.Text()[:8])
	return partition.ID, c.UpdateFaults(ctx, func(faults *Faults) { faults.Partitions = append(faults.Partitions, partition) })
}

// Heal removes one partition.
func (c *Cluster) Heal(ctx context.Context, id string) error {
	isFound := false
	err := c.UpdateFaults(ctx, func(faults *Faults) {
		count := len(faults.Partitions)
		faults.Partitions = slices.DeleteFunc(faults.Partitions, func(partition Partition) bool { return partition.ID == id })
		isFound = len(faults.Partitions) < count
	})
	if err == nil && !isFound {
		err = fmt.Errorf("partition %q does not exist", id)
	}
	return err
}

// LoseMachine makes a node vanish: its processes stop, and their sockets neither send nor answer
// anything. StartNodes reboots the machine.
func (c *Cluster) LoseMachine(ctx context.Context, name string) error {
	processes, err := c.listProcesses([]string{name})
	if err != nil {
		return err
	}
	if slices.ContainsFunc(processes, func(process Process) bool { return process.PID == 0 || process.record.isStopped() }) {
		return fmt.Errorf("lose machine %s: a process is dead or frozen, and cannot filter its sockets", name)
	}
	if err := c.UpdateFaults(ctx, func(faults *Faults) { faults.LostMachines = append(faults.LostMachines, name) }); err != nil {
		return err
	}
	return c.Signal(syscall.SIGSTOP, name)
}

func (c *Cluster) rebootLostMachines(ctx context.Context, names []string) error {
	faults, err := c.GetFaults()
	isRebooted := func(name string) bool { return slices.Contains(names, name) }
	if err != nil || !slices.ContainsFunc(faults.LostMachines, isRebooted) {
		return err
	}
	if err := c.Kill(slices.DeleteFunc(faults.LostMachines, func(name string) bool { return !isRebooted(name) })...); err != nil {
		return err
	}
	return c.UpdateFaults(ctx, func(faults *Faults) { faults.LostMachines = slices.DeleteFunc(faults.LostMachines, isRebooted) })
}
