package directory

import (
	"slices"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// RegisterNode stores the verified registration of a host or control node.
func (transaction *Transaction) RegisterNode(node *ovgatev1.StoredNode) {
	key := formatNodeKey(node.Registration)
	previous := transaction.GetEntry(key).Record.GetNode()
	node = &ovgatev1.StoredNode{Registration: node.Registration, Signed: node.Signed, ReportedUnixUs: previous.GetReportedUnixUs()}
	if !proto.Equal(previous, node) {
		transaction.setRecord(key, &ovgatev1.Record{Body: &ovgatev1.Record_Node{Node: node}})
	}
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

// ListControlZones returns the zone of each control node, sorted.
func (state *State) ListControlZones() (zones []string) {
	for _, node := range state.Controls {
		zones = append(zones, node.Registration.Zone)
	}
	slices.Sort(zones)
	return zones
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
