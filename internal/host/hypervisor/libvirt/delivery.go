package libvirt

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/host/hypervisor/qemu"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// deliveryTimeout ends the repeats toward a host that confirms nothing. The state file keeps the connections equally long.
	deliveryTimeout = time.Hour
	// A burst fills a quarter of the receiver's queue, which empties within the interval.
	deliveryBurstSize     = messageQueueSize / 4
	deliveryBurstInterval = 20 * time.Millisecond
)

// requestSet holds the request IDs that await a receipt. It is safe for concurrent use.
type requestSet struct {
	mutex sync.Mutex
	ids   map[uint64]bool
}

// addRequest returns a new ID, which is nonzero and which only the request's receiver learns.
func (set *requestSet) addRequest() uint64 {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.ids == nil {
		set.ids = map[uint64]bool{}
	}
	id := rand.Uint64() | 1
	set.ids[id] = true
	return id
}

func (set *requestSet) removeRequest(id uint64) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	delete(set.ids, id)
}

func (set *requestSet) hasRequest(id uint64) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return set.ids[id]
}

// connectionDelivery takes the connections of a guest that has left to its present host, which needs them to reset those of a dead gateway.
type connectionDelivery struct {
	unconfirmed *requestSet
	// parts omits those whose receipt sendRound has seen.
	parts []*ovgatev1.DomainConnections
}

func newConnectionDelivery(unconfirmed *requestSet, ended exit, connections []byte) *connectionDelivery {
	delivery := &connectionDelivery{unconfirmed, splitConnections(connections)}
	for _, part := range delivery.parts {
		part.VmId, part.RunId, part.RequestId = ended.vm[:], ended.record.Domain.GetRunId(), unconfirmed.addRequest()
	}
	return delivery
}

// sendRound passes each unconfirmed part to send, and reports whether all are confirmed. A late receipt counts in the next round.
func (delivery *connectionDelivery) sendRound(ctx context.Context, send func(part *ovgatev1.DomainConnections)) (isConfirmed bool) {
	delivery.removeConfirmedParts()
	for burst := range slices.Chunk(delivery.parts, deliveryBurstSize) {
		for _, part := range burst {
			send(part)
		}
		wait.Sleep(ctx, deliveryBurstInterval)
	}
	delivery.removeConfirmedParts()
	return len(delivery.parts) == 0
}

func (delivery *connectionDelivery) removeConfirmedParts() {
	delivery.parts = slices.DeleteFunc(delivery.parts, func(part *ovgatev1.DomainConnections) bool { return !delivery.unconfirmed.hasRequest(part.RequestId) })
}

func (delivery *connectionDelivery) cancelRequests() {
	for _, part := range delivery.parts {
		delivery.unconfirmed.removeRequest(part.RequestId)
	}
}

// deliverConnections runs one round toward host, which is zero for a deleted VM, and reports whether no further one is needed.
func (manager *Manager) deliverConnections(delivery *connectionDelivery, host model.Host) (isComplete bool) {
	if !host.Endpoint.IsValid() || len(delivery.parts) == 0 {
		return true
	}
	if manager.Mesh.GetPeerByEndpoint(host.Endpoint) == nil {
		manager.Mesh.Introduce(host.Endpoint)
		wait.Sleep(manager.ctx, retryInterval)
	}
	peer := manager.Mesh.GetPeerByEndpoint(host.Endpoint)
	return peer != nil && peer.Name == host.Name && delivery.sendRound(manager.ctx, func(part *ovgatev1.DomainConnections) { manager.sendConnectionPart(peer, part) })
}

// DeliverOfferedConnections is the delivery for a plain QEMU guest, which has stopped here under an offer to destination.
// It returns once that host runs the guest and has them, or the offer is no longer the VM's last event here.
func (manager *Manager) DeliverOfferedConnections(id model.VMID, epoch model.Epoch, destination model.Host, connections []byte) {
	left := exit{vm: id, record: &ovgatev1.QEMURecord{}, time: time.Now()}
	delivery := newConnectionDelivery(&manager.unconfirmed, left, connections)
	defer delivery.cancelRequests()
	for wait.Sleep(manager.ctx, left.getWatchInterval()) && time.Since(left.time) < deliveryTimeout {
		record, entry := manager.Followers.FindRecord(id), manager.Agent.GetEntry(id)
		isCurrent := record.GetDomain() == nil && wire.DecodeHost(record.GetDestination()) == destination &&
			entry.Role != placement.RoleRunning && entry.Location.Epoch <= epoch
		if !isCurrent || manager.deliverConnections(delivery, destination) {
			return
		}
	}
}

// addFinalConnections takes a part of a connectionDelivery. The run's ID shows that sender has had the domain, however
// many migrations ago. The VM's chain does not, since a placement replaces the earlier grants. A plain guest has only its offer.
func (manager *Manager) addFinalConnections(sender *mesh.Peer, follower *qemu.Follower, part *ovgatev1.DomainConnections) error {
	if record, offer := follower.GetRecord(), new(ovgatev1.Transfer); record.Domain == nil {
		isRunning := manager.Agent.GetEntry(follower.ID).Role == placement.RoleRunning
		if !isRunning || proto.Unmarshal(record.ReceivedOffer, offer) != nil || offer.Source.GetName() != sender.Name {
			return fmt.Errorf("VM %s has not arrived from the sender", follower.ID)
		}
	} else if len(part.RunId) == 0 || !bytes.Equal(part.RunId, record.Domain.RunId) {
		return fmt.Errorf("the connections of VM %s name another run", follower.ID)
	}
	if err := follower.AddConnections(slices.Concat(part.Connections, part.Fences), false); err != nil {
		return err
	}
	// In any other role, the guest may be about to leave without them.
	if manager.Agent.GetEntry(follower.ID).Role == placement.RoleRunning {
		manager.sendConnectionPart(sender, &ovgatev1.DomainConnections{ReceiptId: part.RequestId})
	}
	return nil
}
