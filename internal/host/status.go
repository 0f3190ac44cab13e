package host

import (
	"context"
	"slices"

	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
)

// GetStatus implements API.
func (agent *Agent) GetStatus(context.Context) (Status, error) {
	return agent.buildStatus(), nil
}

func (agent *Agent) buildStatus() Status {
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	status := Status{Host: agent.self, RebootSafe: true}
	var awaited []model.IncarnationID
	for _, entry := range agent.table.ListEntries() {
		vm := VMStatus{Location: entry.Location, Role: entry.Role.String(), AwaitedGateways: agent.listGatewayNames(entry.Awaited)}
		vm.Location.VM = entry.VM
		if entry.Prepared {
			vm.Role = "prepared"
		} else if entry.Role == placement.RoleNone {
			continue
		}
		if attached := agent.attachments[entry.VM]; attached != nil {
			vm.ConnectionCount = attached.getConnectionCount()
		}
		if entry.Role == placement.RolePaused || entry.Role == placement.RoleForwarding {
			awaited = append(awaited, entry.Awaited...)
		}
		status.RebootSafe = status.RebootSafe && !entry.BlocksReboot()
		status.VMs = append(status.VMs, vm)
	}
	status.AwaitedGateways = agent.listGatewayNames(awaited)
	return status
}

// listGatewayNames returns the sorted names of the nodes that run the given incarnations.
func (agent *Agent) listGatewayNames(incarnations []model.IncarnationID) (names []string) {
	for _, incarnation := range incarnations {
		if peer := agent.mesh.GetPeer(incarnation); peer != nil {
			names = append(names, peer.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
