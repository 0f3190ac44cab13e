package directory

import (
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

// DeleteHost removes the registration of a host without VMs.
func (transaction *Transaction) DeleteHost(name string) error {
	if transaction.Hosts[name] == nil {
		return newNotFoundError("host", name)
	}
	for _, vm := range transaction.VMs {
		if vm.Location.Host == name {
			return NewError(connect.CodeFailedPrecondition, "host %q still has VM %q of tenant %q: migrate or delete it first", name, vm.Name, vm.Tenant)
		}
	}
	transaction.setRecord(hostKey+name, nil)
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
