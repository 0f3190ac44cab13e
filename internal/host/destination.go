package host

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// guestQueries holds a channel for the answer to each GuestQuery in progress.
type guestQueries struct {
	mutex   sync.Mutex
	pending map[guestQueryKey]chan bool
	// searchMutex is held while the answer to another host's query reads the processes.
	searchMutex sync.Mutex
}

type guestQueryKey struct {
	host  string
	nonce uint64
}

// checkDestination refuses the deletion of a VM whose guest may be in a QEMU process on the destination of a migration, which
// announces nothing until the guest runs. isOfferUnused is set if the destination of an outstanding offer has no such process.
func (agent *Agent) checkDestination(ctx context.Context, id model.VMID, known model.Location) (isOfferUnused bool, err error) {
	if agent.isDeleted(id) || (known.State != 0 && known.GetOwner() != agent.self.Name) {
		return false, nil
	}
	// Without the follower's file, only the announced pause names the destination.
	destination, epoch := known.Host, known.Epoch
	offered := agent.followers.FindOutstandingOffer(id)
	if offered != nil {
		destination, epoch = wire.DecodeHost(offered.Destination), model.Epoch(offered.ReservedEpoch)
	}
	if destination.Name == "" || destination.Name == agent.self.Name {
		return false, nil
	}
	switch mayHaveGuest, hasAnswer := agent.askDestination(ctx, destination, id, epoch, offered.GetProcess().GetMac()); {
	case mayHaveGuest:
		return false, fmt.Errorf("delete VM %s: it belongs to host %s if its migration has completed; end the QEMU process there first, or use 'ovgate vm delete': %w",
			id, destination.Name, ErrConflict)
	case !hasAnswer && offered != nil:
		return false, fmt.Errorf("delete VM %s: it belongs to host %s if its migration has completed, and that host does not answer; "+
			"if no QEMU process there has the guest, run 'ovgated host withdraw %s' first: %w", id, destination.Name, id, ErrConflict)
	}
	return offered != nil, nil
}

func (agent *Agent) askDestination(ctx context.Context, destination model.Host, id model.VMID, epoch model.Epoch, mac string) (mayHaveGuest, hasAnswer bool) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	queries, key, answers := &agent.guestQueries, guestQueryKey{destination.Name, rand.Uint64()}, make(chan bool, 1)
	queries.mutex.Lock()
	queries.pending[key] = answers
	queries.mutex.Unlock()
	defer queries.takeChannel(key)
	query := &ovgatev1.GuestQuery{VmId: id[:], Epoch: uint64(epoch), Nonce: key.nonce, Mac: mac}
	for {
		agent.mesh.SendTo(destination.Endpoint, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_GuestQuery{GuestQuery: query}})
		select {
		case mayHaveGuest = <-answers:
			return mayHaveGuest, true
		case <-ctx.Done():
			return false, false
		case <-time.After(inquiryInterval):
		}
	}
}

// takeChannel ends the query, and returns nil if it has ended before.
func (queries *guestQueries) takeChannel(key guestQueryKey) chan<- bool {
	queries.mutex.Lock()
	defer queries.mutex.Unlock()
	answers := queries.pending[key]
	delete(queries.pending, key)
	return answers
}

// handleGuestMessage reports whether message, from a host, is a GuestQuery or its answer.
func (agent *Agent) handleGuestMessage(sender *mesh.Peer, message *ovgatev1.MeshMessage) bool {
	switch body := message.Body.(type) {
	case *ovgatev1.MeshMessage_GuestQuery:
		id, err := model.DecodeVMID(body.GuestQuery.GetVmId())
		if err == nil {
			agent.goroutines.Go(func() { agent.answerGuestQuery(sender, id, body.GuestQuery) })
		}
		return err == nil
	case *ovgatev1.MeshMessage_GuestReply:
		if answers := agent.guestQueries.takeChannel(guestQueryKey{sender.Name, body.GuestReply.GetNonce()}); answers != nil {
			answers <- body.GuestReply.GetMayHaveGuest()
		}
		return true
	}
	return false
}

// answerGuestQuery leaves a query unanswered while another one searches the processes. Its sender repeats it.
func (agent *Agent) answerGuestQuery(sender *mesh.Peer, id model.VMID, query *ovgatev1.GuestQuery) {
	reply := &ovgatev1.GuestReply{Nonce: query.Nonce, MayHaveGuest: agent.mayHaveGuest(id, model.Epoch(query.Epoch), sender.Name)}
	if mac, err := net.ParseMAC(query.Mac); err == nil && !reply.MayHaveGuest {
		if !agent.guestQueries.searchMutex.TryLock() {
			return
		}
		defer agent.guestQueries.searchMutex.Unlock()
		reply.MayHaveGuest = agent.followers.HasUnfollowedDestination(mac)
	}
	agent.mesh.Send(sender, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_GuestReply{GuestReply: reply}})
}

// answerGuestSearch tells a control node whether a guest that has left its owner may be here.
func (agent *Agent) answerGuestSearch(control *mesh.Peer, query *ovgatev1.GuestQuery) {
	id, _ := model.DecodeVMID(query.VmId) // No VM has the zero ID.
	reply := &ovgatev1.GuestReply{Nonce: query.Nonce, MayHaveGuest: (agent.usesLibvirt && agent.domains.MayHaveUnseenArrival()) || agent.followers.GetFollower(id) != nil}
	agent.mesh.Send(control, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_GuestReply{GuestReply: reply}})
}

// mayHaveGuest also counts a guest that has moved on, without running here, under an offer above epoch to another host than asker.
func (agent *Agent) mayHaveGuest(id model.VMID, epoch model.Epoch, asker string) bool {
	if agent.followers.GetFollower(id) != nil || slices.Contains(agent.followers.ListUnfollowed(), id) {
		return true
	}
	offered := agent.followers.FindOutstandingOffer(id)
	return model.Epoch(offered.GetReservedEpoch()) > epoch && offered.Destination.Name != asker
}
