package directory

import (
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// maxRemovedIncarnationCount keeps one transaction of a removal within an external etcd's limits on operations and bytes.
const maxRemovedIncarnationCount = 100

// CheckRemoval returns an error unless the named node is known and out of service.
func (state *State) CheckRemoval(name string, drained map[model.IncarnationID]bool) error {
	if !state.isServer(name) && state.Hosts[name] == nil && state.GetEntry(revocationKey+name).Record == nil {
		return NewError(connect.CodeNotFound, "node %.80q has never registered: --force revokes its certificates nevertheless", name)
	}
	for id, vm := range state.VMs {
		// In a blackout, the location names the destination, and the source still owns the VM.
		ownership := state.GetOwnership(id)
		if vm.Location.Host == name || ownership.Location.GetOwner() == name {
			return NewError(connect.CodeFailedPrecondition, "host %q still has VM %q of tenant %q: migrate or delete it first, or use --force", name, vm.Name, vm.Tenant)
		}
		if slices.ContainsFunc(ownership.Chain, func(grant model.Grant) bool { return grant.To == name }) {
			return NewError(connect.CodeFailedPrecondition, "VM %q of tenant %q is offered to host %q: withdraw the offer first, or use --force", vm.Name, vm.Tenant, name)
		}
	}
	for incarnation, gateway := range state.Gateways {
		if gateway.Registration.Name == name && gateway.Verdict == nil && !drained[incarnation] {
			return NewError(connect.CodeFailedPrecondition, "gateway %q is in service: run 'ovgate gateway drain --wait' first, or use --force", name)
		}
	}
	return nil
}

// isServer reports whether name is or may have been that of a gateway or control node.
func (state *State) isServer(name string) bool {
	return state.Controls[name] != nil || state.Drains[name] != nil || state.GetLastGeneration(name) != 0 || state.serverRevocations[name] != nil
}

// RemoveNode deletes the records of the named node, and revokes its certificates from before the Unix
// time issuedBefore. Its VMs stay. A gateway also needs RemoveIncarnations.
func (transaction *Transaction) RemoveNode(name string, issuedBefore int64) {
	transaction.SetRevocation(name, issuedBefore, false)
	for _, key := range []string{hostKey + name, controlKey + name, drainKey + name} {
		if transaction.GetEntry(key).Record != nil {
			transaction.setRecord(key, nil)
		}
	}
}

// ListUnremovedIncarnations returns the incarnations of the named gateway that RemoveIncarnations would change.
func (state *State) ListUnremovedIncarnations(name string) []*ovgatev1.StoredGateway {
	var live, dead []*ovgatev1.StoredGateway
	for _, gateway := range state.Gateways {
		switch {
		case gateway.Registration.Name != name:
		case gateway.Verdict == nil:
			live = append(live, gateway)
		case gateway.Generation != 0:
			dead = append(dead, gateway)
		}
	}
	return append(live, dead...)
}

// RemoveIncarnations stores verdicts on the first of gateways, takes them out of the listings, and reports
// whether none is left. Their records stay until their addresses and verdicts expire.
func (transaction *Transaction) RemoveIncarnations(gateways []*ovgatev1.StoredGateway, drained map[model.IncarnationID]bool, sign SignFunc) (isComplete bool, err error) {
	for _, gateway := range gateways[:min(len(gateways), maxRemovedIncarnationCount)] {
		gateway = proto.CloneOf(gateway)
		gateway.Generation = 0
		if registration := gateway.Registration; gateway.Verdict == nil {
			if gateway.Verdict, err = sign(&ovgatev1.Verdict{
				Incarnation: registration.Incarnation, Gateway: registration.Name, IngressAddress: registration.IngressAddress,
				Retired: drained[model.IncarnationID(registration.Incarnation)],
			}); err != nil {
				return false, err
			}
		}
		transaction.setGateway(gateway)
	}
	return len(gateways) <= maxRemovedIncarnationCount, nil
}

// AuthenticateNode fails if the named node's certificate from issuedAt is revoked. Otherwise the
// transaction commits only if no removal of that node precedes it.
func (transaction *Transaction) AuthenticateNode(name string, issuedAt time.Time) error {
	if transaction.HasRevocation(name, issuedAt.Unix()+1) {
		return NewError(connect.CodeUnauthenticated, "the certificate of %q was revoked when the node was removed", name)
	}
	transaction.addDependency(revocationKey + name)
	return nil
}

// HasRevocation reports whether the named node's certificates from before issuedBefore are revoked.
func (state *State) HasRevocation(name string, issuedBefore int64) bool {
	return state.GetEntry(revocationKey+name).Record.GetRevocation().GetIssuedBeforeUnix() >= issuedBefore
}

// SetRevocation makes HasRevocation true.
func (transaction *Transaction) SetRevocation(name string, issuedBefore int64, wasHost bool) {
	if transaction.HasRevocation(name, issuedBefore) {
		return
	}
	isHost := wasHost || transaction.Hosts[name] != nil || transaction.GetEntry(revocationKey+name).Record.GetRevocation().GetHostOnly()
	revocation := &ovgatev1.Revocation{Name: name, IssuedBeforeUnix: issuedBefore, HostOnly: isHost && !transaction.isServer(name)}
	transaction.setRecord(revocationKey+name, &ovgatev1.Record{Body: &ovgatev1.Record_Revocation{Revocation: revocation}})
}

// ListServerRevocations returns the revocations that clients need, in no particular order.
func (state *State) ListServerRevocations() []*ovgatev1.Revocation {
	return slices.Collect(maps.Values(state.serverRevocations))
}
