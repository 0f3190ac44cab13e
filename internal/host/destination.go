package host

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/model"
)

// guestQueries holds a channel for the answer to each GuestQuery in progress.
type guestQueries struct {
	mutex   sync.Mutex
	pending map[guestQueryKey]chan bool
}

type guestQueryKey struct {
	host  string
	nonce uint64
}

func (agent followerAgent) AskDestination(ctx context.Context, destination model.Host, id model.VMID, epoch model.Epoch) (mayHaveGuest, hasAnswer bool) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	queries, key, answers := &agent.guestQueries, guestQueryKey{destination.Name, rand.Uint64()}, make(chan bool, 1)
	queries.mutex.Lock()
	queries.pending[key] = answers
	queries.mutex.Unlock()
	defer queries.takeChannel(key)
	query := &ovgatev1.GuestQuery{VmId: id[:], Epoch: uint64(epoch), Nonce: key.nonce}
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

func (agent *Agent) answerGuestQuery(sender *mesh.Peer, id model.VMID, query *ovgatev1.GuestQuery) {
	reply := &ovgatev1.GuestReply{Nonce: query.Nonce, MayHaveGuest: agent.mayHaveGuest(id, model.Epoch(query.Epoch), sender.Name)}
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
	offered := agent.followers.FindRecord(id)
	return offered.GetDestination() != nil && model.Epoch(offered.ReservedEpoch) > epoch && offered.Destination.Name != asker
}
