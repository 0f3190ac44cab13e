package host

import (
	"context"
	"maps"
	"slices"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
)

// GetStatus implements API.
func (agent *Agent) GetStatus(context.Context) (Status, error) {
	return agent.buildStatus(), nil
}

func (agent *Agent) buildStatus() Status {
	vmCount, awaited, knowsDomains := agent.findRebootBlockers()
	status := Status{Host: agent.self, RebootSafe: knowsDomains && vmCount == 0 && len(awaited) == 0, AwaitedGateways: agent.listGatewayNames(awaited)}
	qemuStates := map[model.VMID]string{}
	for _, f := range agent.followers.ListFollowers() {
		qemuStates[f.ID] = string(f.GetState())
	}
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	for _, entry := range agent.table.ListEntries(slices.Collect(maps.Keys(qemuStates))...) {
		vm := VMStatus{Location: entry.Location, Role: entry.Role.String(), AwaitedGateways: agent.listGatewayNames(entry.Awaited), QEMUState: qemuStates[entry.VM]}
		vm.Location.VM = entry.VM
		switch {
		case entry.Prepared:
			vm.Role = "prepared"
		case entry.Unplaced:
			vm.Role = "unplaced"
		case entry.Role == placement.RoleNone && vm.QEMUState == "":
			continue
		}
		if attached := agent.plane.GetAttachment(entry.VM); attached != nil {
			vm.ConnectionCount = attached.GetConnectionCount()
		}
		status.VMs = append(status.VMs, vm)
	}
	return status
}

// findRebootBlockers returns the number of VMs that are running, paused or prepared here or have a
// QEMU process here, and the gateways that have not acknowledged a departure. Without knowsDomains, there may be more VMs.
func (agent *Agent) findRebootBlockers() (vmCount int, awaited []model.IncarnationID, knowsDomains bool) {
	domainCount, isComplete := agent.domains.CountActiveDomains()
	unfollowed := agent.followers.ListUnfollowed()
	present := map[model.VMID]bool{}
	for _, id := range unfollowed {
		present[id] = true
	}
	for _, f := range agent.followers.ListFollowers() {
		present[f.ID] = true
	}
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	for _, entry := range agent.table.ListEntries() {
		if entry.IsPresent() {
			present[entry.VM] = true
		}
		if entry.Role == placement.RolePaused || entry.Role == placement.RoleForwarding {
			awaited = append(awaited, entry.Awaited...)
		}
	}
	slices.Sort(awaited)
	return max(len(present), domainCount), slices.Compact(awaited), isComplete || !agent.usesLibvirt
}

func (agent *Agent) answerRebootQuery(control *mesh.Peer, query *ovgatev1.RebootQuery) {
	vmCount, awaited, knowsDomains := agent.findRebootBlockers()
	reply := &ovgatev1.RebootReply{Id: query.Id, VmCount: uint32(vmCount), DomainsUnknown: !knowsDomains}
	if reply.DomainsUnknown {
		reply.VmCount++
	}
	for _, incarnation := range awaited {
		reply.AwaitedGateways = append(reply.AwaitedGateways, uint64(incarnation))
	}
	agent.mesh.Send(control, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_RebootReply{RebootReply: reply}})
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
