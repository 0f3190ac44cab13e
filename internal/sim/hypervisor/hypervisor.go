// Package hypervisor is the stand-in for a hypervisor inside a simulated host process. It runs VMs,
// reports their events to the host agent's ordinary API, and migrates them to other such processes.
//
// It serves a fixed set of operations with net/rpc, without authentication, so it must listen on a
// trusted network only. It never contacts the control plane.
package hypervisor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/ovgate/ovgate/internal/host"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/guest"
)

// operationTimeout bounds a creation, a deletion, and each step of a migration before its commit.
const operationTimeout = 30 * time.Second

// Config configures a Hypervisor.
type Config struct {
	// Listen is the TCP address for Clients and incoming migrations.
	Listen string
	// Directory holds the sockets on which the TAP devices of linux VMs arrive.
	Directory string
	// Agent is the embedded *host.Agent, or a *host.Client for a standalone agent, which supports
	// only linux VMs. Running VMs are attached again whenever a standalone agent restarts.
	Agent host.API
	// Applications run in every netstack VM. All hosts must have the same list.
	Applications []guest.ApplicationFactory
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Hypervisor owns the VMs of one host.
type Hypervisor struct {
	config   Config
	listener net.Listener
	ctx      context.Context // ends at Close
	cancel   context.CancelFunc
	workers  sync.WaitGroup

	mutex    sync.Mutex
	machines map[model.VMID]*machine
	// reserved holds the VMs that are being created, or are migrating here and not committed yet.
	reserved map[model.VMID]bool
	// departures has a channel for each VM whose commit is in progress. It is closed when this host has handled the answer.
	departures map[model.VMID]chan struct{}
}

// Start returns a Hypervisor that serves config.Listen until Close.
func Start(config Config) (*Hypervisor, error) {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, fmt.Errorf("create hypervisor directory %q: %w", config.Directory, err)
	}
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return nil, fmt.Errorf("start hypervisor: %w", err)
	}
	h := &Hypervisor{
		config: config, listener: listener,
		machines: map[model.VMID]*machine{}, reserved: map[model.VMID]bool{}, departures: map[model.VMID]chan struct{}{},
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.workers.Go(h.acceptConnections)
	if standalone, ok := config.Agent.(*host.Client); ok {
		h.workers.Go(func() { standalone.Watch(h.ctx, h.reattachMachines) })
	}
	return h, nil
}

// Address returns the address on which the hypervisor listens.
func (h *Hypervisor) Address() string { return h.listener.Addr().String() }

// Close ends all operations and destroys the VMs, as a host's power failure would. It does not
// report their deletion to the agent.
func (h *Hypervisor) Close() error {
	h.cancel()
	err := h.listener.Close()
	h.workers.Wait()
	for _, m := range h.listMachines() {
		h.removeMachine(m)
		err = errors.Join(err, m.instance.destroy())
	}
	return err
}

// ForEachGuest calls visit for each netstack VM that this host owns.
func (h *Hypervisor) ForEachGuest(visit func(*guest.VM)) {
	for _, m := range h.listMachines() {
		if netstack, ok := m.instance.(netstackInstance); ok {
			visit(netstack.vm)
		}
	}
}

func (h *Hypervisor) listMachines() []*machine {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Collect(maps.Values(h.machines))
}

func (h *Hypervisor) findMachine(id model.VMID) (*machine, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if m := h.machines[id]; m != nil {
		return m, nil
	}
	return nil, fmt.Errorf("%w: %s", ErrNotFound, id)
}

// checkOwnership fails if m left this host while the caller was acquiring m.operation.
func (h *Hypervisor) checkOwnership(m *machine) error {
	if current, _ := h.findMachine(m.spec.ID); current != m {
		return fmt.Errorf("%w: %s", ErrNotFound, m.spec.ID)
	}
	return nil
}

// beginDeparture makes waitForDeparture block until endDeparture.
func (h *Hypervisor) beginDeparture(id model.VMID) (endDeparture func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	ended := make(chan struct{})
	h.departures[id] = ended
	return func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(h.departures, id)
		close(ended)
	}
}

// waitForDeparture precedes a VM's return, which its destination can start before this host has read the answer to its commit.
func (h *Hypervisor) waitForDeparture(id model.VMID) {
	h.mutex.Lock()
	ended := h.departures[id]
	h.mutex.Unlock()
	if ended != nil {
		<-ended
	}
}

// reserveID claims id until addMachine or releaseID.
func (h *Hypervisor) reserveID(id model.VMID) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.reserved[id] || h.machines[id] != nil {
		return fmt.Errorf("VM %s is already on this host", id)
	}
	h.reserved[id] = true
	return nil
}

func (h *Hypervisor) releaseID(id model.VMID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.reserved, id)
}

// addMachine turns a reservation into ownership. The caller must unlock the result's operation.
func (h *Hypervisor) addMachine(spec Spec, guestCopy instance, paused bool) *machine {
	m := &machine{spec: spec, instance: guestCopy, paused: paused}
	m.operation.Lock()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.reserved, spec.ID)
	h.machines[spec.ID] = m
	return m
}

func (h *Hypervisor) removeMachine(m *machine) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.machines, m.spec.ID)
}

func (h *Hypervisor) createVM(spec Spec) error {
	if !spec.Address.Addr().Is4() {
		return fmt.Errorf("address is %s, expected an IPv4 address with a prefix length", spec.Address)
	}
	if err := h.reserveID(spec.ID); err != nil {
		return err
	}
	created, err := createInstance(spec, h.config.Applications)
	if err != nil {
		h.releaseID(spec.ID)
		return err
	}
	m := h.addMachine(spec, created, false)
	defer m.operation.Unlock()
	ctx, cancel := context.WithTimeout(h.ctx, operationTimeout)
	defer cancel()
	err = m.connectPort(ctx, func(port host.Port) (model.Epoch, error) { return h.config.Agent.Attach(ctx, m.getAgentVM(), 0, port) })
	if err != nil {
		h.removeMachine(m)
		return errors.Join(fmt.Errorf("attach: %w", err), created.destroy())
	}
	created.start()
	return nil
}

func (h *Hypervisor) deleteVM(id model.VMID) (VMStatus, error) {
	m, err := h.findMachine(id)
	if err != nil {
		return VMStatus{}, err
	}
	m.operation.Lock()
	defer m.operation.Unlock()
	if err := h.checkOwnership(m); err != nil {
		return VMStatus{}, err
	}
	ctx, cancel := context.WithTimeout(h.ctx, operationTimeout)
	defer cancel()
	// The port is disconnected first, so that the FINs of a linux VM's killed processes reach nobody.
	m.attachment.Lock()
	err = retryAgentCall(ctx, func() error { return h.config.Agent.Delete(ctx, id) })
	m.attached = false
	m.attachment.Unlock()
	if errors.Is(err, host.ErrNotFound) {
		err = nil
	}
	status := m.getStatus()
	h.removeMachine(m)
	if err := errors.Join(err, m.instance.destroy()); err != nil {
		return status, fmt.Errorf("delete VM %s: %w", m.spec.Name, err)
	}
	return status, nil
}

// reattachMachines connects the running VMs to a new agent process. The calls are concurrent, because
// each may wait for the other nodes' answers, while the VMs after it would have no network.
func (h *Hypervisor) reattachMachines() {
	var calls sync.WaitGroup
	for _, m := range h.listMachines() {
		calls.Go(func() { h.reattachMachine(m) })
	}
	calls.Wait()
}

func (h *Hypervisor) reattachMachine(m *machine) {
	m.attachment.Lock()
	defer m.attachment.Unlock()
	if m.attached {
		_, err := h.config.Agent.Attach(h.ctx, m.getAgentVM(), m.epoch, m.instance.getPort())
		h.logFailure("attach VM to the restarted agent", m.spec, err)
	}
}

// logFailure records an error that changes no operation's result.
func (h *Hypervisor) logFailure(operation string, spec Spec, err error) {
	if err != nil && h.ctx.Err() == nil {
		h.config.Logger.Warn("hypervisor operation failed", "operation", operation, "vm", spec.Name, "error", err)
	}
}
