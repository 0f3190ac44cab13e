package directory

import (
	"maps"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// CheckRemoval returns an error unless the named node is known and out of service.
func (state *State) CheckRemoval(name string) error {
	if !state.isServer(name) && state.Hosts[name] == nil && state.GetEntry(revocationKey+name).Record == nil {
		return NewError(connect.CodeNotFound, "node %.80q has never registered: --force revokes its certificates nevertheless", name)
	}
	for _, vm := range state.VMs {
		if vm.Location.Host == name {
			return NewError(connect.CodeFailedPrecondition, "host %q still has VM %q of tenant %q: migrate or delete it first, or use --force", name, vm.Name, vm.Tenant)
		}
	}
	for _, gateway := range state.Gateways {
		if gateway.Registration.Name == name && gateway.Verdict == nil {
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
// time issuedBefore. Its VMs stay. The records of a gateway's incarnations stay until their addresses
// and verdicts expire.
func (transaction *Transaction) RemoveNode(name string, issuedBefore int64) {
	transaction.SetRevocation(name, issuedBefore)
	for _, gateway := range slices.Collect(maps.Values(transaction.Gateways)) {
		if gateway.Registration.Name == name && gateway.Generation != 0 {
			gateway = proto.CloneOf(gateway)
			gateway.Generation = 0
			transaction.setGateway(gateway)
		}
	}
	for _, key := range []string{hostKey + name, controlKey + name, drainKey + name} {
		if transaction.GetEntry(key).Record != nil {
			transaction.setRecord(key, nil)
		}
	}
}

// HasRevocation reports whether the named node's certificates from before issuedBefore are revoked.
func (state *State) HasRevocation(name string, issuedBefore int64) bool {
	return state.GetEntry(revocationKey+name).Record.GetRevocation().GetIssuedBeforeUnix() >= issuedBefore
}

// SetRevocation makes HasRevocation true.
func (transaction *Transaction) SetRevocation(name string, issuedBefore int64) {
	if transaction.HasRevocation(name, issuedBefore) {
		return
	}
	isHost := transaction.Hosts[name] != nil || transaction.GetEntry(revocationKey+name).Record.GetRevocation().GetHostOnly()
	revocation := &ovgatev1.Revocation{Name: name, IssuedBeforeUnix: issuedBefore, HostOnly: isHost && !transaction.isServer(name)}
	transaction.setRecord(revocationKey+name, &ovgatev1.Record{Body: &ovgatev1.Record_Revocation{Revocation: revocation}})
}

// ListServerRevocations returns the revocations that clients need, in no particular order.
func (state *State) ListServerRevocations() []*ovgatev1.Revocation {
	return slices.Collect(maps.Values(state.serverRevocations))
}
