package host

import (
	"context"
	"fmt"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/statefile"
	"github.com/ovgate/ovgate/internal/util/atomicfile"
)

func (agent *Agent) loadState(config Config) error {
	if err := atomicfile.CreateDirectory(config.DataDirectory); err != nil {
		return fmt.Errorf("data-dir: %w", err)
	}
	if config.APISocket != "" {
		agent.state.UsedReplaysPath = config.APISocket + ".replays"
	}
	gateways, err := agent.state.Load()
	if err != nil {
		agent.logger.Warn("continuing with the readable part of the state file", "error", err)
	}
	agent.addGateways(gateways)
	agent.loadFinalReplays()
	return nil
}

func (agent *Agent) listConnections() (vms []*ovgatev1.VMConnections) {
	for _, attached := range agent.plane.ListAttachments() {
		id := attached.VM().ID
		vms = append(vms, &ovgatev1.VMConnections{VmId: id[:], Connections: attached.EncodeConnections()})
	}
	return vms
}

func (agent *Agent) runStateWriter(ctx context.Context) {
	source := statefile.Source{ListConnections: agent.listConnections, EncodeGateways: agent.encodeGateways}
	agent.state.Run(ctx, source, func(err error) {
		agent.logger.Warn("state file not written; after a restart, idle guest connections may miss their reset", "error", err)
		agent.metrics.stateErrors.Inc()
	})
}
