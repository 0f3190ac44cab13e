package datapath

import (
	"time"

	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
)

func (attached *Attachment) listGateways() []model.IncarnationID {
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	return attached.connections.ListGateways()
}

// subscribeGateways makes gateways recipients of the VM's locations. The caller must not hold Attachment.mutex.
func (attached *Attachment) subscribeGateways(gateways []model.IncarnationID) {
	if len(gateways) == 0 {
		return
	}
	attached.plane.UpdateTable(func(table *placement.Table, now time.Time) {
		for _, gateway := range gateways {
			table.Subscribe(now, attached.vm.ID, gateway)
		}
	})
}

// AddConnections takes encoded connections from the VM's previous host, which may have missed a verdict.
func (attached *Attachment) AddConnections(encoded []byte) error {
	attached.mutex.Lock()
	previousCount, previousFenceCount := attached.connections.Len(), attached.connections.CountUnverifiedFences()
	held := attached.holdAllFlowsLocked()
	err := attached.connections.AddUnverified(encoded)
	attached.releaseFlowsLocked(held)
	hasNewConnection := attached.connections.Len() > previousCount || attached.connections.CountUnverifiedFences() > previousFenceCount
	attached.mutex.Unlock()
	if err == nil && hasNewConnection {
		attached.plane.State.AddConnections(attached.vm.ID, encoded)
		attached.plane.HandleVerdict()
		attached.subscribeGateways(attached.listGateways())
	}
	return err
}
