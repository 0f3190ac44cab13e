package tunnel

import "testing"

func TestInheritedSocketOutlastsTheOriginal(t *testing.T) {
	for _, address := range []string{"127.0.0.1", "::1"} {
		original, peer := listenAt(t, address, SocketOptions{MostlySends: true}), listenAt(t, address, SocketOptions{})
		socket, err := Inherit(original.Descriptor())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { socket.Close() })
		peer.Send(original.Endpoint(), make([]byte, 7))
		if original.Close(); socket.Endpoint() != original.Endpoint() {
			t.Errorf("the endpoint is %s, expected %s", socket.Endpoint(), original.Endpoint())
		}
		requireSize(t, receiveSizes(socket), 7)
		socket.Send(peer.Endpoint(), make([]byte, 9))
		requireSize(t, receiveSizes(peer), 9)
	}
}
