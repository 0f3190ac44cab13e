package directory

import (
	"maps"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// RegisterNode stores the verified registration of a host or control node.
func (transaction *Transaction) RegisterNode(node *ovgatev1.StoredNode) {
	key := hostKey + node.Registration.Name
	if node.Registration.Role == ovgatev1.Role_ROLE_CONTROL {
		key = controlKey + node.Registration.Name
	}
	if !proto.Equal(transaction.GetEntry(key).Record.GetNode(), node) {
		transaction.setRecord(key, &ovgatev1.Record{Body: &ovgatev1.Record_Node{Node: node}})
	}
}

// RemoveNode deletes the records of the node that revocation names, and stores revocation.
// The records of a gateway's incarnations stay until their addresses and verdicts expire.
func (transaction *Transaction) RemoveNode(revocation *ovgatev1.Revocation) error {
	name := revocation.Name
	if err := transaction.checkNode(name); err != nil {
		return err
	}
	for _, vm := range transaction.VMs {
		if vm.Location.Host == name {
			return NewError(connect.CodeFailedPrecondition, "host %q still has VM %q of tenant %q: migrate or delete it first", name, vm.Name, vm.Tenant)
		}
	}
	for _, gateway := range slices.Collect(maps.Values(transaction.Gateways)) {
		if gateway.Registration.Name != name || gateway.Generation == 0 {
			continue
		}
		if gateway.Verdict == nil {
			return NewError(connect.CodeFailedPrecondition, "gateway %q is in service: run 'ovgate gateway drain --wait' first", name)
		}
		gateway = proto.CloneOf(gateway)
		gateway.Generation = 0
		transaction.setGateway(gateway)
	}
	for _, key := range []string{hostKey + name, controlKey + name, drainKey + name} {
		if transaction.GetEntry(key).Record != nil {
			transaction.setRecord(key, nil)
		}
	}
	transaction.setRecord(revocationKey+name, &ovgatev1.Record{Body: &ovgatev1.Record_Revocation{Revocation: revocation}})
	return nil
}

// checkNode returns an error unless some record has a node with the given name. A removed node has one.
func (state *State) checkNode(name string) error {
	for _, prefix := range []string{hostKey, controlKey, drainKey, revocationKey} {
		if state.GetEntry(prefix+name).Record != nil {
			return nil
		}
	}
	if state.GetLastGeneration(name) == 0 {
		return newNotFoundError("node", name)
	}
	return nil
}

// ListBrokers returns the sorted client endpoints of the control nodes.
func (state *State) ListBrokers() []string {
	endpoints := make([]string, 0, len(state.Controls))
	for _, node := range state.Controls {
		endpoints = append(endpoints, node.Registration.ClientEndpoint)
	}
	slices.Sort(endpoints)
	return endpoints
}

// SetDrain stores the drain state of a gateway node that has registered before.
func (transaction *Transaction) SetDrain(drain *ovgatev1.Drain) error {
	if transaction.Drains[drain.Gateway] == nil && transaction.GetLastGeneration(drain.Gateway) == 0 {
		return newNotFoundError("gateway", drain.Gateway)
	}
	transaction.setRecord(drainKey+drain.Gateway, &ovgatev1.Record{Body: &ovgatev1.Record_Drain{Drain: drain}})
	return nil
}

// GetLastGeneration returns the generation of the node's newest incarnation, or zero if it has none.
func (state *State) GetLastGeneration(gatewayName string) (generation uint64) {
	for _, gateway := range state.Gateways {
		if gateway.Registration.Name == gatewayName {
			generation = max(generation, gateway.Generation)
		}
	}
	return generation
}
