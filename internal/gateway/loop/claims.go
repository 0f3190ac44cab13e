package loop

import (
	"fmt"
	"net/netip"
	"slices"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/gateway/transfer"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

func (all *transfers) SendClaim(vm model.VMID, claim model.SessionClaim) {
	all.claims[vm] = append(all.claims[vm], claim)
}

// flushClaims precedes the iteration's packets, which the agent may pass only after a grant.
func (all *transfers) flushClaims() {
	for vm, claims := range all.claims {
		delete(all.claims, vm)
		switch r := all.loop.routes[vm]; {
		case r == nil:
		case r.isRunning() && all.LacksFencing(r.location.Host.Name):
			all.refuseClaims(r, claims)
		default:
			r.visitClaimedHosts(func(host string) { all.sendClaims(host, vm, r.location.Epoch, claims) })
		}
	}
}

// visitClaimedHosts includes a migration's source. A claim makes an agent ask its sender before a reset, and the source runs the VM again after an abort.
func (r *route) visitClaimedHosts(visit func(host string)) {
	visit(r.location.Host.Name)
	if source := r.location.GetOwner(); source != "" && source != r.location.Host.Name {
		visit(source)
	}
}

// announceTransfer precedes the store, and follows a thaw. Without it, the guest would be reset if this gateway's verdict reached the
// agent before the successor's claim.
func (s *relay) announceTransfer(isCanceled bool) {
	key, all := s.holding.key, s.loop.transfers
	_, term := all.table.GetHolder(key)
	notice := &ovgatev1.TransferNotice{
		Successor: uint64(s.transit.peer), Connection: wire.EncodeConnectionKey(key.ConnectionKey), SessionId: uint64(key.Session), Term: uint32(term) + 1, IsCanceled: isCanceled,
	}
	s.guest.route.visitClaimedHosts(func(host string) {
		all.SendToHost(host, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_SessionClaims{SessionClaims: &ovgatev1.SessionClaims{VmId: key.VM[:], Notice: notice}}})
	})
}

func (all *transfers) sendClaims(host string, vm model.VMID, epoch model.Epoch, claims []model.SessionClaim) {
	chunkSize := wire.MaxSessionClaimCount
	if all.addProgress(vm, claims) {
		chunkSize = wire.MaxProgressClaimCount
	}
	for chunk := range slices.Chunk(claims, chunkSize) {
		message := &ovgatev1.SessionClaims{VmId: vm[:], Epoch: uint64(epoch)}
		for _, claim := range chunk {
			message.Claims = append(message.Claims, wire.EncodeSessionClaim(claim))
		}
		all.SendToHost(host, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_SessionClaims{SessionClaims: message}})
	}
}

// refuseClaims answers for an agent without fences, which passes only the packets from a gateway's own address.
func (all *transfers) refuseClaims(r *route, claims []model.SessionClaim) {
	vm := r.location.VM
	for _, claim := range claims {
		h := all.holdings[transfer.Key{Connection: transfer.Connection{VM: vm, ConnectionKey: claim.Connection}, Session: claim.Session}]
		if netip.AddrFrom4(claim.Connection.Gateway) == all.loop.config.IngressAddress {
			all.table.HandleClaimResult(vm, model.ClaimResult{Claim: claim, Outcome: model.ClaimGranted})
		} else if h != nil {
			all.abandonConnection(h, session.NewReset(fmt.Sprintf("the session has moved between gateways, and the agent of host %s is too old for that", r.location.Host.Name)))
		}
	}
}

// reclaimLegs follows each event after which the VM's agent may lack a verified fence.
func (loop *Loop) reclaimLegs(r *route) {
	for _, leg := range r.legs {
		if leg.holding != nil {
			loop.transfers.table.Reclaim(leg.holding.key)
		}
	}
}

// NotifyHostStart takes a new incarnation of the named host.
func (loop *Loop) NotifyHostStart(name string) {
	loop.postTask(func() {
		for _, r := range loop.routes {
			if r.location.Host.Name == name {
				loop.reclaimLegs(r)
			}
		}
	})
}

// HandleClaimResults takes the named host's answers for this loop's ports.
func (loop *Loop) HandleClaimResults(host string, vm model.VMID, epoch model.Epoch, results []model.ClaimResult) {
	loop.postTask(func() {
		for _, result := range results {
			if r := loop.routes[vm]; r != nil && r.location.Host.Name == host && r.location.Epoch == epoch {
				loop.transfers.table.HandleClaimResult(vm, result)
			}
		}
	})
}

// AnswerHolderQuery claims or denies connections, which have this loop's ports. It calls deny on the loop's goroutine, unless
// it denies none. Only a host that may run the VM learns a claim.
func (loop *Loop) AnswerHolderQuery(host model.Host, vm model.VMID, epoch model.Epoch, connections []model.ConnectionKey, deny func([]model.ConnectionKey)) {
	loop.postTask(func() {
		var claims []model.SessionClaim
		var denied []model.ConnectionKey
		for _, key := range connections {
			switch answer, claim := loop.transfers.answerQuery(transfer.Connection{VM: vm, ConnectionKey: key}); answer {
			case transfer.AnswerClaim:
				claims = append(claims, claim)
			case transfer.AnswerDenial:
				denied = append(denied, key)
			}
		}
		if r := loop.routes[vm]; r != nil && (r.location.Host == host || loop.config.Gateway.IsChainEndpoint(vm, host.Endpoint)) {
			loop.transfers.sendClaims(host.Name, vm, epoch, claims)
		}
		if len(denied) > 0 {
			deny(denied)
		}
	})
}

func (all *transfers) answerQuery(connection transfer.Connection) (transfer.Answer, model.SessionClaim) {
	if leg := all.loop.legs[connection]; leg != nil && leg.isRelaying() {
		if _, isFinal := leg.conn.GetInitialSequence(); isFinal {
			all.holdSession(leg.session)
		}
	}
	return all.table.AnswerQuery(connection)
}

// suspendOutput stops the leg until handleGrant.
func (leg *guestLeg) suspendOutput() {
	leg.isSuspended = true
	leg.flow.Reset()
	leg.conn.Pause()
}

// handleGrant repeats what the leg has sent, or has held back, while the agent did not pass its packets.
func (leg *guestLeg) handleGrant() {
	leg.isSuspended = false
	if leg.route.isRunning() {
		leg.resumeConnection()
	}
}
