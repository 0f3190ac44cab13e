package conntrack

import (
	"slices"

	"github.com/ovgate/ovgate/internal/model"
)

// ListGateways returns the incarnations that have or hold a connection, in no particular order.
func (table *Table) ListGateways() (gateways []model.IncarnationID) {
	addGateway := func(gateway model.IncarnationID) {
		if !slices.Contains(gateways, gateway) {
			gateways = append(gateways, gateway)
		}
	}
	for _, value := range table.entries {
		if !value.isDead() {
			addGateway(value.incarnation)
		}
	}
	for _, present := range table.fences {
		addGateway(present.holder)
	}
	return gateways
}
