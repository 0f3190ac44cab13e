package mesh

import (
	"net/netip"
	"slices"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/liveness"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// HandleOnDataPort is Handle for a control message that arrived at Config.DataSockets[index]. It
// accepts only heartbeats, so it checks no signature on the goroutine of an event loop.
func (mesh *Mesh) HandleOnDataPort(index int, source netip.AddrPort, payload []byte) {
	if isEnvelope(payload) {
		mesh.handleEnvelope(source, liveness.PortIndex(index+1), payload, mesh.handleMessage)
	} else {
		mesh.reportDrop(dropWrongPort)
	}
}

func (mesh *Mesh) getSocket(port liveness.PortIndex) *tunnel.Socket {
	if port == liveness.ControlPort {
		return mesh.socket
	}
	return mesh.dataSockets[port-1]
}

// handleHeartbeat takes a heartbeat that left the sender's endpoint source, and arrived at port.
func (mesh *Mesh) handleHeartbeat(sender *Peer, source netip.AddrPort, port liveness.PortIndex, heartbeat *ovgatev1.Heartbeat) {
	sender.storedAddresses.Or(heartbeat.StoredAddresses)
	sender.hasSentHeartbeat.Store(true)
	if heartbeat.ReplyRequested {
		answer := mesh.newHeartbeat(false)
		answer.GetHeartbeat().CheckIndex = heartbeat.CheckIndex
		answer.GetHeartbeat().ClockNs = uint64(mesh.getTime())
		mesh.sendMessage(mesh.socket, sender, source, answer)
		if sender.Role == ovgatev1.Role_ROLE_GATEWAY && mesh.callbacks.GatewayHeartbeat != nil {
			mesh.callbacks.GatewayHeartbeat(sender, heartbeat.FeedStatus)
		}
		return
	}
	if heartbeat.LinkHealth != nil {
		sender.linkHealth.Store(&receivedHealth{heartbeat.LinkHealth, mesh.getTime()})
	}
	if heartbeat.ClockNs != 0 {
		sender.clockOffset.Store(int64(heartbeat.ClockNs) - int64(mesh.getTime()))
	}
	mesh.mutex.Lock()
	mesh.monitor.SetLacksMajority(sender.Incarnation, heartbeat.LacksMajority)
	now := mesh.getTime()
	sender.transferCount.recordHeartbeat(heartbeat.TransferCount, now)
	wasAnswering := mesh.monitor.IsAnswering(sender.Incarnation, now)
	actions := mesh.monitor.RecordHeartbeatAnswer(sender.Incarnation, port, heartbeat.CheckIndex, now)
	isAnswering := mesh.monitor.IsAnswering(sender.Incarnation, now)
	mesh.mutex.Unlock()
	mesh.performActions(actions)
	if isAnswering && !wasAnswering && mesh.callbacks.PeerHeard != nil {
		mesh.callbacks.PeerHeard(sender)
	}
}

// IsAnswering reports whether host, which may be nil, is heard and answers on all ports of the local gateway.
func (mesh *Mesh) IsAnswering(host *Peer) bool {
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	return host != nil && mesh.monitor.IsAnswering(host.Incarnation, mesh.getTime())
}

// ListAnsweringHosts returns the hosts for which IsAnswering holds, and the number of all hosts.
func (mesh *Mesh) ListAnsweringHosts() (answering []*Peer, hostCount int) {
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	now, hosts := mesh.getTime(), mesh.peers.byRole[ovgatev1.Role_ROLE_HOST]
	return slices.DeleteFunc(slices.Clone(hosts), func(host *Peer) bool { return !mesh.monitor.IsAnswering(host.Incarnation, now) }), len(hosts)
}

// TakeChangedHosts returns the names of the hosts for which GetHost, IsHeard or IsAnswering may have changed since the last call.
func (mesh *Mesh) TakeChangedHosts() map[string]bool {
	mesh.mutex.Lock()
	defer mesh.mutex.Unlock()
	return mesh.monitor.TakeChangedHosts()
}
