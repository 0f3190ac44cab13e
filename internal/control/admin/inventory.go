package admin

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/mirror"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// inventoryInterval is the duration of a round, in which every host is asked once.
	inventoryInterval = 2 * time.Second
	// inventoryStepCount is the number of groups in which a round asks the hosts.
	inventoryStepCount = 40
	// inventoryQuerySize keeps a query within one datagram.
	inventoryQuerySize = 18
	inventoryQueueSize = 1024
	// findingRoundCount is the number of rounds that a finding outlasts, so that one lost datagram does not end it.
	findingRoundCount = 2
	// placementRepeatInterval separates the queries that tell a host of its placement.
	placementRepeatInterval = 50 * time.Millisecond
)

// Inventory compares the directory with the VMs that the hosts have. It is safe for concurrent use.
type Inventory struct {
	mirror *mirror.Mirror
	mesh   *mesh.Mesh
	// replies is never closed. A reply that does not fit is repeated in the next round.
	replies chan inventoryReply

	mutex sync.Mutex // taken after the mirror's lock
	round uint64
	// disowned names the recorded host of a VM, and unplaced another one.
	disowned, unplaced findings
	// placements ends each call of deliverPlacement, by its nonce.
	placements map[uint64]context.CancelFunc
	// searches holds the hosts that have yet to deny each query of IsGuestAbsent, by its nonce.
	searches map[uint64]map[string]bool
}

type inventoryReply struct {
	*ovgatev1.InventoryReply
	host string
}

// finding is one host's uninterrupted statement about a VM.
type finding struct {
	host                  string
	firstRound, lastRound uint64
}

type findings map[model.VMID]finding

func (set findings) addStatement(id model.VMID, host string, round uint64) {
	current := set[id]
	if current.host != host {
		current = finding{host: host, firstRound: round}
	}
	current.lastRound = max(current.lastRound, round)
	set[id] = current
}

// getHost ignores a statement from a single round, which may have overtaken the report of a migration.
func (set findings) getHost(id model.VMID) string {
	if current := set[id]; current.lastRound > current.firstRound {
		return current.host
	}
	return ""
}

// NewInventory returns an Inventory of the records in source. The caller passes it the messages of peers.
func NewInventory(source *mirror.Mirror, peers *mesh.Mesh) *Inventory {
	return &Inventory{
		mirror: source, mesh: peers, replies: make(chan inventoryReply, inventoryQueueSize), disowned: findings{}, unplaced: findings{},
		placements: map[uint64]context.CancelFunc{}, searches: map[uint64]map[string]bool{},
	}
}

// Run asks the hosts until ctx ends.
func (inventory *Inventory) Run(ctx context.Context) {
	for ctx.Err() == nil {
		locations := inventory.startRound()
		hosts := slices.Sorted(maps.Keys(locations))
		for step := range inventoryStepCount {
			for index := step; index < len(hosts); index += inventoryStepCount {
				inventory.askHost(hosts[index], locations[hosts[index]], 0)
			}
			wait.Sleep(ctx, inventoryInterval/inventoryStepCount)
			for range len(inventory.replies) {
				inventory.applyReply(<-inventory.replies)
			}
		}
	}
}

// startRound returns the directory's locations by host, or none if they may be outdated.
func (inventory *Inventory) startRound() map[string][]*ovgatev1.Location {
	inventory.mutex.Lock()
	inventory.round++
	isExpired := func(_ model.VMID, old finding) bool { return inventory.round-old.lastRound > findingRoundCount }
	maps.DeleteFunc(inventory.disowned, isExpired)
	maps.DeleteFunc(inventory.unplaced, isExpired)
	inventory.mutex.Unlock()
	if _, err := inventory.mirror.CheckQuorum(); err != nil {
		return nil
	}
	locations := map[string][]*ovgatev1.Location{}
	var vms []*ovgatev1.StoredVM
	inventory.mirror.Read(func(state *directory.State) {
		for name := range state.Hosts {
			locations[name] = nil
		}
		vms = slices.AppendSeq(make([]*ovgatev1.StoredVM, 0, len(state.VMs)), maps.Values(state.VMs))
	})
	for _, vm := range vms {
		locations[vm.Location.Host] = append(locations[vm.Location.Host], vm.Location)
	}
	return locations
}

// askHost sends at least one query, since a host without a recorded VM may have an unplaced one.
func (inventory *Inventory) askHost(name string, locations []*ovgatev1.Location, nonce uint64) {
	host := inventory.mesh.GetHost(name)
	if host == nil {
		return
	}
	inventory.mutex.Lock()
	round := inventory.round
	inventory.mutex.Unlock()
	for first := 0; first < max(len(locations), 1); first += inventoryQuerySize {
		query := &ovgatev1.InventoryQuery{Round: round, Nonce: nonce}
		for _, location := range locations[first:min(first+inventoryQuerySize, len(locations))] {
			query.Locations = append(query.Locations, &ovgatev1.Location{VmId: location.VmId, Generation: location.Generation, Epoch: location.Epoch, State: location.State})
		}
		inventory.mesh.Send(host, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_InventoryQuery{InventoryQuery: query}})
	}
}

// deliverPlacement returns once the host of location has learned it, or after inventoryInterval. The rounds then repeat it.
func (inventory *Inventory) deliverPlacement(ctx context.Context, location *ovgatev1.Location) {
	ctx, cancel := context.WithTimeout(ctx, inventoryInterval)
	nonce := rand.Uint64()
	inventory.mutex.Lock()
	inventory.placements[nonce] = cancel
	inventory.mutex.Unlock()
	defer inventory.endDelivery(nonce)
	for isPending := true; isPending; isPending = wait.Sleep(ctx, placementRepeatInterval) {
		inventory.askHost(location.Host, []*ovgatev1.Location{location}, nonce)
	}
}

func (inventory *Inventory) endDelivery(nonce uint64) {
	inventory.mutex.Lock()
	defer inventory.mutex.Unlock()
	if cancel := inventory.placements[nonce]; cancel != nil {
		cancel()
		delete(inventory.placements, nonce)
	}
}

// HandleMessage takes a host's InventoryReply or GuestReply, and ignores every other message.
func (inventory *Inventory) HandleMessage(sender *mesh.Peer, message *ovgatev1.MeshMessage) {
	if denial := message.GetGuestReply(); denial != nil && !denial.MayHaveGuest && sender.Role == ovgatev1.Role_ROLE_HOST {
		inventory.recordDenial(sender.Name, denial.Nonce)
	}
	reply := message.GetInventoryReply()
	if reply == nil || sender.Role != ovgatev1.Role_ROLE_HOST {
		return
	}
	if reply.Nonce != 0 {
		inventory.endDelivery(reply.Nonce)
	}
	select {
	case inventory.replies <- inventoryReply{reply, sender.Name}:
	default:
	}
}

// applyReply lets a host disown only its own VMs.
func (inventory *Inventory) applyReply(reply inventoryReply) {
	inventory.mirror.Read(func(state *directory.State) {
		inventory.mutex.Lock()
		defer inventory.mutex.Unlock()
		round := min(reply.Round, inventory.round)
		addStatements := func(set findings, ids [][]byte, isRecordedHost bool) {
			for _, encoded := range ids {
				id, err := model.DecodeVMID(encoded)
				if vm := state.VMs[id]; err == nil && vm != nil && (vm.Location.Host == reply.host) == isRecordedHost {
					set.addStatement(id, reply.host, round)
				}
			}
		}
		addStatements(inventory.disowned, reply.DisownedVmIds, true)
		addStatements(inventory.unplaced, reply.UnplacedVmIds, false)
	})
}

// checkVM reports whether the recorded host denies having vm, and names another host that has it attached.
func (inventory *Inventory) checkVM(vm *ovgatev1.StoredVM) (isDisowned bool, unplacedHost string) {
	inventory.mutex.Lock()
	defer inventory.mutex.Unlock()
	id, recordedHost := directory.GetVMID(vm.Location), vm.Location.Host
	if host := inventory.unplaced.getHost(id); host != recordedHost {
		unplacedHost = host
	}
	return recordedHost != "" && inventory.disowned.getHost(id) == recordedHost, unplacedHost
}

// CountMisplacedVMs returns the number of VMs that are disowned, or attached on another host than the recorded one.
func (inventory *Inventory) CountMisplacedVMs(state *directory.State) (count int) {
	inventory.mutex.Lock()
	suspects := maps.Clone(inventory.disowned)
	maps.Copy(suspects, inventory.unplaced)
	inventory.mutex.Unlock()
	for id := range suspects {
		if vm := state.VMs[id]; vm != nil {
			if isDisowned, unplacedHost := inventory.checkVM(vm); isDisowned || unplacedHost != "" {
				count++
			}
		}
	}
	return count
}
