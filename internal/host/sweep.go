package host

import (
	"context"
	"time"

	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// runSweeper removes what has expired from every table of the agent.
func (agent *Agent) runSweeper(ctx context.Context) {
	for wait.Sleep(ctx, conntrack.SweepInterval) {
		agent.removeExpiredRecords(time.Now())
		agent.releaseUnexpectedDevices()
		agent.removeUnlistedGateways()
		agent.followers.RemoveExpiredDepartures(time.Now())
		agent.state.RemoveUnclaimed(time.Now())
		agent.removeExpiredReplays(time.Now())
		agent.plane.SweepConnections(ctx)
	}
}

func (agent *Agent) removeExpiredRecords(now time.Time) {
	agent.eventMutex.Lock()
	defer agent.eventMutex.Unlock()
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	agent.table.RemoveExpired(now)
	agent.plane.DropCancelledBuffers(agent.table)
	for id := range agent.handoffs {
		if agent.table.GetEntry(id).Role != placement.RolePaused {
			delete(agent.handoffs, id)
		}
	}
	for incarnation := range agent.gateways.verdicts {
		if agent.mesh.GetVerdict(incarnation) == nil {
			delete(agent.gateways.verdicts, incarnation)
		}
	}
	agent.updateGatewayAddressesLocked(now)
}
