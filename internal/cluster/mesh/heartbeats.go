package mesh

import (
	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/liveness"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// checkSender sends a tick's requests from the data ports, with one system call for each port and
// without an allocation. There is one request a second for each host. It belongs to Mesh.Run.
type checkSender struct {
	mesh *Mesh
	// senders has one element for each data port.
	senders []*tunnel.Sender
	message *ovgatev1.MeshMessage
	buffers sealBuffers
}

func newCheckSender(mesh *Mesh) *checkSender {
	checks := &checkSender{mesh: mesh, message: mesh.newHeartbeat(true)}
	for _, socket := range mesh.dataSockets {
		checks.senders = append(checks.senders, socket.NewSender())
	}
	return checks
}

// queueRequest reports false if action needs Mesh.performActions instead.
func (checks *checkSender) queueRequest(action liveness.Action) bool {
	if action.Port == liveness.ControlPort {
		return false
	}
	// A Sender pads several datagrams for one endpoint, which a control message does not allow.
	host := checks.mesh.GetPeer(action.To)
	if host == nil || checks.mesh.GetPeerByEndpoint(host.Endpoint) != host {
		return false
	}
	checks.message.GetHeartbeat().CheckIndex = action.CheckIndex
	checks.message.GetHeartbeat().StoredAddresses = checks.mesh.storedAddresses.Load()
	checks.mesh.fillFeedStatus(checks.message.GetHeartbeat(), host, action.SparesHost)
	if datagram := checks.mesh.sealMessage(&checks.buffers, host, checks.message); datagram != nil {
		copy(checks.senders[action.Port-1].Reserve(host.Endpoint, len(datagram)), datagram)
	}
	return true
}

func (checks *checkSender) flushRequests() {
	for _, sender := range checks.senders {
		sender.Flush()
	}
}
