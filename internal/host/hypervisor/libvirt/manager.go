// Package libvirt follows the domains of a libvirt daemon, without a QMP socket. hook.go only protects their devices.
//
// libvirt tells the source of a migration nothing in advance, but it copies the domain's live
// metadata to the destination. So the owner keeps a standing offer there:
//
//	source:      writes an offer with a grant to a one-time key, and that key    offer.go
//	destination: finds it in an incoming domain, and prepares a qemu.Follower     incoming.go
//	destination: completes the grant with its name, and sends it to the source    incoming.go
//	source:      signs an ordinary grant, and pauses the VM when the guest stops  package qemu
//	destination: announces the VM at the guest's first frame                      package qemu
//	the owner:   writes the next offer, and only then withdraws the old one       offer.go
//
// The completed grant suffices if the source takes no part. If the domain moves on before its offer is
// replaced, the host that does replace it uses the offer's spare grant.
//
// A run lasts from a domain's start to its stop, and has one VM ID: report.go obtains that from the
// directory, and exit.go ends it.
package libvirt

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/host/hypervisor/qemu"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	reconnectInterval = 250 * time.Millisecond
	// trigger names this package in a follower's logs and metrics.
	trigger = "libvirt"
)

var errDisconnected = errors.New("the agent is not connected to libvirt")

// Agent is the host agent, as far as a Manager uses it.
type Agent interface {
	qemu.Agent
	// WaitForAcceptance waits briefly for another node to accept the VM's location, which corrects its generation and epoch.
	WaitForAcceptance(ctx context.Context, id model.VMID)
	// GetGuestMAC returns the address to which the agent sends the VM's packets, or nil unless the VM is connected.
	GetGuestMAC(id model.VMID) net.HardwareAddr
	// GetClaim returns this host's location of the VM with its grants. The location is zero if the host has none.
	GetClaim(id model.VMID) model.Claim
	// GetSavedConnections returns the connections that an earlier agent has saved for a VM that has not been connected since.
	GetSavedConnections(id model.VMID) []byte
	// StopVM ends a VM ID whose process has exited. placement.ErrConflict and placement.ErrNotFound are refusals.
	StopVM(ctx context.Context, id model.VMID) error
}

// Config holds the dependencies of a Manager.
type Config struct {
	SocketPath  string
	Agent       Agent
	Followers   *qemu.Set
	Mesh        *mesh.Mesh
	Controls    *feed.Client
	Credentials *pki.Credentials
	Logger      *slog.Logger
}

// Manager follows the domains of one libvirt daemon. It is safe for concurrent use.
type Manager struct {
	Config
	ctx        context.Context
	goroutines sync.WaitGroup
	// messages is never closed. A message that does not fit is repeated by its sender.
	messages chan peerMessage
	// jobCalls is a semaphore of the size maxJobCallCount.
	jobCalls chan struct{}
	// unconfirmed holds the requests of every connectionDelivery.
	unconfirmed requestSet

	mutex sync.Mutex
	// connection is nil without one, and connectionErr then has the reason once Run has started.
	connection    *connection
	connectionErr error
	// isListed is set while domains has every domain of the daemon.
	isListed bool
	domains  map[uuid.UUID]*domain
	// absent holds the arguments of NoteAbsentVM.
	absent map[model.Location]bool
	// inventoryAt is the time of the last NoteInventory.
	inventoryAt time.Time
}

// NewManager returns a Manager that does nothing until Run.
func NewManager(ctx context.Context, config Config) *Manager {
	return &Manager{
		Config: config, ctx: ctx, messages: make(chan peerMessage, messageQueueSize), jobCalls: make(chan struct{}, maxJobCallCount),
		domains: map[uuid.UUID]*domain{}, absent: map[model.Location]bool{},
	}
}

// Run follows the domains until the context of NewManager ends. exited is the result of qemu.Set.RestoreFollowers.
func (manager *Manager) Run(exited []*ovgatev1.QEMURecord) {
	defer manager.goroutines.Wait()
	manager.restoreDomains(exited)
	for isRunning := true; isRunning; isRunning = wait.Sleep(manager.ctx, reconnectInterval) {
		err := manager.followConnection()
		if isNew := manager.setConnection(nil, err); isNew && manager.ctx.Err() == nil {
			manager.Logger.Warn("libvirt is not connected; the attached domains keep their sessions", "error", err)
		}
		for _, d := range manager.listDomains() {
			d.setFollowerState(qemu.StateUnknown)
		}
	}
}

func (manager *Manager) restoreDomains(exited []*ovgatev1.QEMURecord) {
	restored := map[uuid.UUID]*domain{}
	getDomain := func(record *ovgatev1.QEMURecord) *domain {
		id, _ := uuid.Parse(record.Domain.Uuid) // libvirt has no domain with the zero UUID.
		if restored[id] == nil {
			restored[id] = newDomain(manager, id)
		}
		return restored[id]
	}
	for _, record := range exited {
		getDomain(record).addExit(record, causeUnknown)
	}
	for _, follower := range manager.Followers.ListFollowers() {
		if record := follower.GetRecord(); record.Domain != nil {
			getDomain(record).follower.Store(follower)
		}
	}
	manager.mutex.Lock()
	defer manager.mutex.Unlock()
	manager.domains = restored
	for _, d := range restored {
		manager.goroutines.Go(d.run)
	}
}

// setConnection reports whether the previous state was no error.
func (manager *Manager) setConnection(opened *connection, err error) bool {
	manager.mutex.Lock()
	defer manager.mutex.Unlock()
	hadNoError := manager.connectionErr == nil
	manager.connection, manager.connectionErr, manager.isListed = opened, err, false
	return hadNoError
}

func (manager *Manager) getClient() (*golibvirt.Libvirt, error) {
	opened, err := manager.getConnection()
	if err != nil {
		return nil, err
	}
	return opened.client, nil
}

func (manager *Manager) getConnection() (*connection, error) {
	manager.mutex.Lock()
	defer manager.mutex.Unlock()
	if manager.connection == nil {
		return nil, errDisconnected
	}
	return manager.connection, nil
}

// followConnection handles the events of one connection, and returns the error that ends it.
func (manager *Manager) followConnection() error {
	opened, err := openConnection(manager.ctx, manager.SocketPath, manager.handleEvent)
	if err != nil {
		return err
	}
	defer opened.close()
	manager.setConnection(opened, nil)
	// The listing follows the subscriptions, so that no change falls between them.
	listed, _, err := opened.client.ConnectListAllDomains(1, 0)
	if err != nil {
		return fmt.Errorf("list domains: %w", err)
	}
	for _, reference := range listed {
		manager.updateDomain(reference, func(*domain) {})
	}
	for _, d := range manager.listDomains() {
		d.markChanged()
	}
	manager.mutex.Lock()
	manager.isListed = true
	manager.mutex.Unlock()
	manager.Logger.Info("libvirt is connected", "domain_count", len(listed))
	opened.waitForEnd(manager.ctx)
	return errors.New("the daemon has closed the connection")
}

func (manager *Manager) handleEvent(event any) {
	switch event := event.(type) {
	case *golibvirt.DomainEventCallbackLifecycleMsg:
		manager.updateDomain(event.Msg.Dom, func(d *domain) { d.handleLifecycleEvent(event.Msg) })
	case *golibvirt.DomainEventCallbackMigrationIterationMsg:
		manager.updateDomain(event.Dom, func(d *domain) {
			d.isOfferDisclosed.Store(true)
			if event.Iteration == 1 {
				d.abandonment.Store(nil)
			}
		})
	case *golibvirt.DomainEventCallbackDeviceAddedMsg:
		manager.updateDomain(event.Dom, func(*domain) {})
	case *golibvirt.DomainEventCallbackDeviceRemovedMsg:
		manager.updateDomain(event.Msg.Dom, func(*domain) {})
	case *golibvirt.DomainEventCallbackMetadataChangeMsg:
		manager.updateDomain(event.Dom, func(*domain) {})
	}
}

// updateDomain calls update, and then makes the domain's goroutine read the domain again.
func (manager *Manager) updateDomain(reference golibvirt.Domain, update func(d *domain)) {
	id := uuid.UUID(reference.UUID)
	manager.mutex.Lock()
	d := manager.domains[id]
	if d == nil {
		d = newDomain(manager, id)
		manager.domains[id] = d
		manager.goroutines.Go(d.run)
	}
	// Under the mutex, this keeps removeDomain from succeeding.
	d.isChanged.Store(true)
	manager.mutex.Unlock()
	update(d)
	d.markChanged()
}

func (manager *Manager) markDomainChanged(id uuid.UUID) {
	manager.mutex.Lock()
	defer manager.mutex.Unlock()
	if d := manager.domains[id]; d != nil {
		d.markChanged()
	}
}

// removeDomain forgets d, unless an event has arrived for it.
func (manager *Manager) removeDomain(d *domain) (isRemoved bool) {
	manager.mutex.Lock()
	defer manager.mutex.Unlock()
	if d.isChanged.Load() {
		return false
	}
	delete(manager.domains, d.uuid)
	return true
}

func (manager *Manager) listDomains() []*domain {
	manager.mutex.Lock()
	defer manager.mutex.Unlock()
	return slices.Collect(maps.Values(manager.domains))
}

// WaitForDomain implements qemu.Config.WaitForDomain. libvirt holds a domain's lock while it runs tc, and every query takes that lock.
func (manager *Manager) WaitForDomain(encodedUUID string) {
	id, _ := uuid.Parse(encodedUUID)
	if client, err := manager.getClient(); err == nil {
		_, _, _ = client.DomainGetState(newReference(id), 0)
		// A new bandwidth limit has no event.
		manager.markDomainChanged(id)
	}
}

// CountActiveDomains returns the number of domains that may have a process, attached or not, and whether there can be no others.
func (manager *Manager) CountActiveDomains() (count int, isComplete bool) {
	manager.mutex.Lock()
	defer manager.mutex.Unlock()
	for _, d := range manager.domains {
		if d.isChanged.Load() || !d.isInactive.Load() {
			count++
		}
	}
	return count, manager.isListed
}

// MayHaveUnseenArrival reports whether a domain with an offer may lack its follower.
func (manager *Manager) MayHaveUnseenArrival() bool {
	manager.mutex.Lock()
	defer manager.mutex.Unlock()
	for _, d := range manager.domains {
		if (d.isChanged.Load() || d.isReconciling.Load()) && d.follower.Load() == nil {
			return true
		}
	}
	return !manager.isListed
}

// ListProblems describes why libvirt or a domain is not followed.
func (manager *Manager) ListProblems() (problems []string) {
	manager.mutex.Lock()
	defer manager.mutex.Unlock()
	if manager.connectionErr != nil {
		return []string{fmt.Sprintf("not connected; check that libvirtd runs, and libvirt-socket: %s", manager.connectionErr)}
	}
	for _, d := range manager.domains {
		if problem := d.problem.Load(); problem != nil {
			problems = append(problems, *problem)
		}
	}
	slices.Sort(problems)
	return problems
}
