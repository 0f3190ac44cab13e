package admission

import (
	"crypto/tls"
	"net"
	"testing"
	"time"
)

// isServedInAFlood fills the queue from sourceCount addresses, and then connects from another one with the same hint.
func isServedInAFlood(t *testing.T, sourceCount int) bool {
	const queueLimit = 8
	server := startServer(t, Config{MaxActive: 1, MaxConnections: 2 * queueLimit, MaxWait: time.Minute, HandshakeTimeout: time.Minute})
	server.controller.mutex.Lock()
	server.controller.activeCount++
	server.controller.mutex.Unlock()
	startHandshake := func(source net.IP) chan error {
		socket, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: source}}).Dial("tcp", server.address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { socket.Close() })
		config, result := server.clientTLS.Clone(), make(chan error, 1)
		config.ServerName = FormatServerName(TokenHint([]byte("tenant")), config.ServerName)
		go func() { result <- tls.Client(socket, config).Handshake() }()
		return result
	}
	for index := range queueLimit + 1 {
		startHandshake(net.IPv4(127, 0, 1, byte(1+index%sourceCount)))
	}
	server.expectRefusal(t, ReasonQueueFull)
	result := startHandshake(net.IPv4(127, 0, 0, 1))
	server.expectRefusal(t, ReasonQueueFull)
	server.controller.releaseSlot(0)
	return <-result == nil
}

func TestCopiedHintTakesNoOtherAddressesTurn(t *testing.T) {
	if !isServedInAFlood(t, 2) {
		t.Error("the tenant's client was refused, expected a handshake")
	}
}

// docs/known-issues.md has this bug, so the refusal is expected.
func TestKnownBugCopiedHintFillsTheQueueFromManyAddresses(t *testing.T) {
	if isServedInAFlood(t, 100) {
		t.Error("the tenant's client was served; if the bug is fixed, update the known issues")
	}
}
