package gateway

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/gateway/locator"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

func (l *locations) getOwnership(vm model.VMID) model.Ownership {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.table.GetOwnership(vm)
}

func (l *locations) hasUsers(vm model.VMID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.table.HasUsers(vm)
}

func (inc *incarnation) getHostRegistration(name string) model.HostRegistration {
	host := inc.mesh.GetHost(name)
	if host == nil {
		return model.HostRegistration{}
	}
	return wire.DecodeHostRegistration(host.Registration)
}

// handleLocationUpdate applies a host's claim, and answers with the location that the gateway has afterwards.
func (inc *incarnation) handleLocationUpdate(host *mesh.Peer, update *ovgatev1.LocationUpdate) {
	claim, err := wire.DecodeClaim(host.Name, update.Location)
	if err != nil || len(claim.Grants) > 1 {
		inc.metrics.relay.CountDrop("invalid_location")
		return
	}
	vm := claim.Location.VM
	if update.Optional && !inc.locations.hasUsers(vm) {
		return
	}
	// Outside the lock, which the event loops share. A repeated grant costs no second signature check.
	claim.Grants = slices.DeleteFunc(claim.Grants, func(grant model.Grant) bool {
		return !inc.locations.getOwnership(vm).NeedsGrant(grant) || inc.credentials.VerifyGrant(grant) != nil
	})
	var ownership model.Ownership
	inc.locations.updateTable(func(table *locator.Table, now time.Duration) {
		err = table.ApplyClaim(claim, inc.getHostRegistration, now)
		ownership = table.GetOwnership(vm)
	})
	if ownership.Location.State == 0 {
		// Before the first snapshot every VM is unknown, and the host has to repeat its update.
		if inc.gate.getStatus().isReady {
			inc.sendLocationAck(host, &ovgatev1.LocationAck{Location: wire.EncodeLocation(claim.Location), Unknown: true})
		}
		return
	}
	if err != nil && !errors.Is(err, model.ErrOutdated) {
		inc.metrics.relay.CountDrop("refused_location")
	}
	if update.RequestsGrants {
		for _, grant := range ownership.Chain {
			message := wire.EncodeClaim(model.Claim{Location: ownership.Location, Grants: []model.Grant{grant}})
			inc.sendLocationAck(host, &ovgatev1.LocationAck{Location: message})
		}
	}
	inc.sendLocationAck(host, &ovgatev1.LocationAck{Location: wire.EncodeLocation(ownership.Location), HasSessions: inc.locations.hasUsers(vm)})
}

// answerLocationProbe tells a host where a VM is, before that host deletes it.
func (inc *incarnation) answerLocationProbe(host *mesh.Peer, probe *ovgatev1.LocationProbe) {
	vm, err := model.DecodeVMID(probe.VmId)
	if err != nil {
		inc.metrics.relay.CountDrop("invalid_location")
		return
	}
	location := inc.locations.getOwnership(vm).Location
	location.VM = vm
	inc.sendLocationAck(host, &ovgatev1.LocationAck{Location: wire.EncodeLocation(location), Unknown: location.State == 0})
}

// keepFallbackGrant does not verify signed, which has no effect until a host presents it with a claim.
func (inc *incarnation) keepFallbackGrant(host *mesh.Peer, signed *ovgatev1.Signed) {
	grant, err := wire.DecodeGrant(signed)
	if err != nil || grant.From != host.Name {
		inc.metrics.relay.CountDrop("invalid_location")
		return
	}
	var isKept bool
	inc.locations.updateTable(func(table *locator.Table, _ time.Duration) { isKept = table.SetFallbackGrant(grant) })
	// The acknowledgment lets the owner revoke the previous offer.
	if isKept {
		inc.mesh.Send(host, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_FallbackAck{FallbackAck: &ovgatev1.FallbackAck{VmId: grant.VM[:], Signature: signed.Signature}}})
	}
}

func (inc *incarnation) answerGrantRequest(host *mesh.Peer, request *ovgatev1.GrantRequest) {
	vm, _ := model.DecodeVMID(request.GetVmId()) // No VM has the zero ID.
	var grant model.Grant
	var isReleased bool
	inc.locations.updateTable(func(table *locator.Table, now time.Duration) { grant, isReleased = table.RequestFallbackGrant(vm, now) })
	if isReleased {
		inc.mesh.Send(host, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_FallbackGrant{FallbackGrant: wire.EncodeGrants(grant)[0]}})
	}
}

func (inc *incarnation) sendLocationAck(host *mesh.Peer, ack *ovgatev1.LocationAck) {
	inc.mesh.Send(host, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_LocationAck{LocationAck: ack}})
}

// IsChainEndpoint implements loop.Gateway.
func (inc *incarnation) IsChainEndpoint(vm model.VMID, endpoint netip.AddrPort) bool {
	host := inc.mesh.GetPeerByEndpoint(endpoint)
	return host != nil && host.Role == ovgatev1.Role_ROLE_HOST && inc.locations.getOwnership(vm).AcceptsPackets(host.Name)
}
