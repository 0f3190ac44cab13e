package libvirt

import (
	"fmt"
	"slices"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/host/hypervisor/qemu"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// The interval between IncomingDomain messages doubles within these limits. The first may only exchange
	// the registrations, and the later ones reach a restarted source and refresh the connections.
	minIncomingInterval = 10 * time.Millisecond
	maxIncomingInterval = time.Second
	// connectionPartSize keeps a DomainConnections within one datagram.
	connectionPartSize = 40 * conntrack.RecordSize
	messageQueueSize   = 256
	// maxBurstSize is half of the destination's queue. Beyond it, a list has only connections, which are its end.
	maxBurstSize = messageQueueSize / 2 * connectionPartSize
)

type peerMessage struct {
	sender  *mesh.Peer
	message *ovgatev1.MeshMessage
}

// followOffer follows the described process if its metadata says which VM it is. That needs no control plane.
func (d *domain) followOffer() error {
	for _, other := range d.manager.Followers.ListFollowers() {
		if record := other.GetRecord(); record.ProcessStart == d.description.processStart && int(record.Process.Pid) == d.description.pid {
			return fmt.Errorf("it is attached through QMP as VM %s, and is followed through libvirt from its next start", other.ID)
		}
	}
	offer := d.description.offer
	if offer == nil || d.endedRunProcess == d.description.processStart {
		return nil
	}
	transfer := proto.CloneOf(offer.Transfer)
	id, err := model.ParseVMID(transfer.Vm.GetId())
	if err != nil {
		return fmt.Errorf("decode the offer in its metadata: %w", err)
	}
	entry, self := d.manager.Agent.GetEntry(id), d.manager.Agent.Host()
	if entry.Deleted {
		d.endedRunProcess = d.description.processStart
		return nil
	}
	record := &ovgatev1.QEMURecord{Vm: transfer.Vm, Domain: &ovgatev1.DomainRecord{RunId: offer.RunId}}
	if offer.ProcessStart == d.description.processStart && transfer.Source.GetName() == self.Name {
		// The agent has lost its files.
		record.Epoch, record.ReservedEpoch = transfer.Epoch-1, transfer.ReservedEpoch
		return d.followProcess(record)
	}
	grant, err := pki.CompleteGrant(offer.Grant, offer.KeySeed, self.Name)
	if err != nil {
		return err
	}
	if record.Domain.SpareGrant, err = pki.CompleteGrant(offer.SpareGrant, offer.SpareKeySeed, self.Name); err != nil {
		return err
	}
	transfer.Grants = append(transfer.Grants, grant)
	transfer.Destination = wire.EncodeHost(self)
	// This host's own offer returns if no agent has seen the domain in between, and `virsh migrate --xml` may bring any earlier one.
	transfer.Epoch = max(transfer.Epoch, uint64(entry.Location.Epoch)+1)
	if record.ReceivedOffer, err = proto.Marshal(transfer); err != nil {
		return err
	}
	record.Epoch = max(transfer.ReservedEpoch, transfer.Epoch)
	record.Domain.Inherited, record.Domain.SpareKeySeed = true, offer.SpareKeySeed
	return d.followProcess(record)
}

// startAnnouncingIncoming tells the source where its guest is going, for as long as follower is prepared.
func (d *domain) startAnnouncingIncoming(follower *qemu.Follower) {
	manager, offer := d.manager, d.description.offer
	if d.announcedFollower == follower || offer == nil {
		return
	}
	d.announcedFollower = follower
	source := wire.DecodeHost(offer.Transfer.Source)
	grant, err := pki.CompleteGrant(offer.Grant, offer.KeySeed, manager.Agent.Host().Name)
	if err != nil || source == manager.Agent.Host() {
		return
	}
	message := &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_IncomingDomain{IncomingDomain: &ovgatev1.IncomingDomain{Grant: grant}}}
	manager.goroutines.Go(func() {
		for interval := minIncomingInterval; !follower.HasEnded() && manager.Agent.GetEntry(follower.ID).Prepared; interval = min(2*interval, maxIncomingInterval) {
			manager.Mesh.SendTo(source.Endpoint, message)
			wait.Sleep(manager.ctx, interval)
		}
	})
}

// announceAbandonment tells the source that the guest of ended, whose process has exited, has never run here.
func (d *domain) announceAbandonment(ended *qemu.Follower) {
	offer := &ovgatev1.Transfer{}
	if !ended.IsAbandoned() || proto.Unmarshal(ended.GetRecord().ReceivedOffer, offer) != nil {
		return
	}
	abandoned := &ovgatev1.AbandonedDomain{Uuid: d.uuid.String(), ReservedEpoch: offer.ReservedEpoch}
	message := &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_AbandonedDomain{AbandonedDomain: abandoned}}
	manager := d.manager
	manager.goroutines.Go(func() {
		// A retry of the migration has another follower.
		for interval := minIncomingInterval; interval < maxIncomingInterval && manager.Followers.GetFollower(ended.ID) == nil; interval *= 2 {
			manager.Mesh.SendTo(wire.DecodeHost(offer.Source).Endpoint, message)
			wait.Sleep(manager.ctx, interval)
		}
	})
}

// abandonment is the content of an AbandonedDomain.
type abandonment struct {
	host          string
	reservedEpoch uint64
}

// setAbandonment takes nil when a migration begins.
func (manager *Manager) setAbandonment(encodedUUID string, value *abandonment) {
	id, _ := uuid.Parse(encodedUUID) // libvirt has no domain with the zero UUID.
	manager.mutex.Lock()
	defer manager.mutex.Unlock()
	if d := manager.domains[id]; d != nil {
		d.abandonment.Store(value)
		d.signal.Notify()
	}
}

// HandleMessage reports whether message, from a host, is for this package. It does not block.
func (manager *Manager) HandleMessage(sender *mesh.Peer, message *ovgatev1.MeshMessage) bool {
	if message.GetIncomingDomain() == nil && message.GetDomainConnections() == nil && message.GetAbandonedDomain() == nil {
		return false
	}
	select {
	case manager.messages <- peerMessage{sender, message}:
	default:
	}
	return true
}

// ProcessMessages runs until the context of NewManager ends. The followers of plain QEMU processes need it too.
func (manager *Manager) ProcessMessages() {
	for {
		select {
		case <-manager.ctx.Done():
			return
		case received := <-manager.messages:
			var err error
			if incoming := received.message.GetIncomingDomain(); incoming != nil {
				err = manager.acceptDestination(received.sender, incoming)
			} else if abandoned := received.message.GetAbandonedDomain(); abandoned != nil {
				manager.setAbandonment(abandoned.Uuid, &abandonment{received.sender.Name, abandoned.ReservedEpoch})
			} else if receiptID := received.message.GetDomainConnections().ReceiptId; receiptID != 0 {
				manager.unconfirmed.removeRequest(receiptID)
			} else {
				err = manager.addConnections(received.sender, received.message.GetDomainConnections())
			}
			if err != nil {
				manager.Logger.Debug("a message about a migration was ignored", "host", received.sender.Name, "error", err)
			}
		}
	}
}

func (manager *Manager) acceptDestination(destination *mesh.Peer, incoming *ovgatev1.IncomingDomain) error {
	grant, err := wire.DecodeGrant(incoming.Grant)
	if err != nil {
		return err
	}
	if grant.From != manager.Agent.Host().Name || grant.To != destination.Name {
		return fmt.Errorf("the grant is from host %q to host %q, expected one from this host to the sender", grant.From, grant.To)
	}
	follower, err := manager.Followers.FindFollower(grant.VM)
	if err != nil {
		return err
	}
	if follower.GetRecord().Domain == nil {
		return fmt.Errorf("VM %s is not a libvirt domain", grant.VM)
	}
	if err := manager.Credentials.VerifyGrant(grant); err != nil {
		return err
	}
	connections, err := follower.AcceptDestination(model.Host{Name: destination.Name, Endpoint: destination.Endpoint}, grant.Epoch)
	if err != nil {
		return err
	}
	manager.setAbandonment(follower.GetRecord().Domain.Uuid, nil)
	manager.SendConnections(destination, grant.VM, connections)
	return nil
}

// SendConnections sends destination the encoded connections of the VM id, once.
func (manager *Manager) SendConnections(destination *mesh.Peer, id model.VMID, connections []byte) {
	for index, part := range splitConnections(connections) {
		part.VmId, part.First = id[:], index == 0
		manager.sendConnectionPart(destination, part)
	}
}

func (manager *Manager) sendConnectionPart(destination *mesh.Peer, part *ovgatev1.DomainConnections) {
	manager.Mesh.Send(destination, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_DomainConnections{DomainConnections: part}})
}

func splitConnections(connections []byte) (answers []*ovgatev1.DomainConnections) {
	connections, fences := conntrack.SplitEncoding(connections)
	for part := range slices.Chunk(conntrack.TrimEncoding(connections, maxBurstSize), connectionPartSize) {
		answers = append(answers, &ovgatev1.DomainConnections{Connections: part})
	}
	for part := range slices.Chunk(fences, connectionPartSize/conntrack.FenceSize*conntrack.FenceSize) {
		answers = append(answers, &ovgatev1.DomainConnections{Fences: part})
	}
	return answers
}

func (manager *Manager) addConnections(source *mesh.Peer, answer *ovgatev1.DomainConnections) error {
	id, err := model.DecodeVMID(answer.VmId)
	if err != nil {
		return err
	}
	follower, err := manager.Followers.FindFollower(id)
	if err != nil {
		return err
	}
	if answer.RequestId != 0 {
		return manager.addFinalConnections(source, follower, answer)
	}
	offer := &ovgatev1.Transfer{}
	if err := proto.Unmarshal(follower.GetRecord().ReceivedOffer, offer); err != nil {
		return err
	}
	// A domain's spare grant outlasts its received offer.
	if spare, _ := wire.DecodeGrant(follower.GetRecord().Domain.GetSpareGrant()); offer.Source.GetName() != source.Name && spare.From != source.Name {
		return fmt.Errorf("VM %s is not arriving from the sender", id)
	}
	return follower.AddConnections(slices.Concat(answer.Connections, answer.Fences), answer.First)
}
