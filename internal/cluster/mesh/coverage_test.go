package mesh

import (
	"slices"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func (network *testNetwork) takeDatagram() testDatagram {
	if len(network.queue) != 1 {
		network.t.Fatalf("%d datagrams are queued, expected 1", len(network.queue))
	}
	datagram := network.queue[0]
	network.queue = nil
	return datagram
}

func TestHostAnswersAHeartbeatAtItsSource(t *testing.T) {
	network, gateway, host := startPair(t)
	dataEndpoint := host.GetPeer(gateway.identity.Incarnation).DataEndpoints[0]
	request := &ovgatev1.Heartbeat{ReplyRequested: true, CheckIndex: 5}
	gateway.Send(gateway.GetHost("h"), &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_Heartbeat{Heartbeat: request}})
	host.Handle(dataEndpoint, network.takeDatagram().payload)
	answer := network.takeDatagram()
	message, err := ParseMessage(answer.payload)
	if err != nil || answer.destination != dataEndpoint || message.GetHeartbeat().GetCheckIndex() != request.CheckIndex {
		t.Errorf("the answer is %v to %s (error %v), expected check index 5 to %s", message, answer.destination, err, dataEndpoint)
	}
}

func TestDataPortsCarryNoOtherControlMessage(t *testing.T) {
	network, gateway, host := startPair(t)
	gateway.sendProbe(host)
	host.Handle(host.GetPeer(gateway.identity.Incarnation).DataEndpoints[0], network.takeDatagram().payload)
	host.sendProbe(gateway)
	gateway.HandleOnDataPort(0, host.socket.Endpoint(), network.takeDatagram().payload)
	for name, node := range map[string]*testNode{"gateway": gateway, "host": host} {
		if node.messageCount != 0 || !slices.Equal(node.drops, []string{"control_wrong_port"}) {
			t.Errorf("the %s delivered %d messages and dropped %v, expected 0 and [control_wrong_port]", name, node.messageCount, node.drops)
		}
	}
}
