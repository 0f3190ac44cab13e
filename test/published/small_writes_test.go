package published

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// writePattern is a bulk transfer before a pause, and the messages of a client during it.
type writePattern struct {
	bulkSize, messageSize int
	interval              time.Duration
}

// sendMessages writes data in the pattern's messages.
func (pattern writePattern) sendMessages(conn net.Conn, data []byte) {
	for len(data) > 0 {
		count, err := conn.Write(data[:min(len(data), pattern.messageSize)])
		if err != nil {
			return // The read reports it.
		}
		data = data[count:]
		time.Sleep(pattern.interval)
	}
}

// A dropped segment would leave its client's retransmission timer backed off beyond the resume.
func TestPauseDropsNoAdvertisedBytes(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	c := harness.Start(t, "--publish", "--controls", "1", "--gateways", "1")
	c.RunSim("vm", "create", "server")
	_, endpoints := publishService(t, c, "echo", echoPort, []string{"server"}, 1)
	data := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	requireStream := func(conn net.Conn, pattern writePattern, size int) {
		go pattern.sendMessages(conn, data[:size])
		echo := make([]byte, size)
		if count, err := io.ReadFull(conn, echo); err != nil || !bytes.Equal(echo, data[:size]) {
			t.Errorf("pattern %+v: the echo has %d of %d bytes, or wrong ones: %v", pattern, count, size, err)
		}
	}
	self, clients := strconv.Itoa(os.Getpid()), map[net.Conn]writePattern{}
	// The segment size of a connection stays as it was at the handshake.
	for _, mtu := range []string{"1500", "65536"} {
		runScript(t, c, self, "ip link set lo mtu "+mtu)
		for _, bulkSize := range []int{0, len(data)} {
			for _, messageSize := range []int{100, 200, 330, 600, 1000, 3000} {
				for _, interval := range []time.Duration{0, time.Duration(messageSize) * 10 * time.Microsecond} {
					conn := dialEndpoint(t, endpoints[0])
					requireStream(conn, writePattern{messageSize: len(data)}, bulkSize)
					clients[conn] = writePattern{bulkSize, messageSize, interval}
				}
			}
		}
	}
	var senders sync.WaitGroup
	for conn, pattern := range clients {
		senders.Go(func() {
			time.Sleep(500 * time.Millisecond)
			requireStream(conn, pattern, 400<<10)
		})
	}
	c.RequireMigration("server", 5*time.Second)
	senders.Wait()
	// The clients share the counter, and have unlocked buffers.
	if counter := strings.Fields(runScript(t, c, self, "nstat -asz TcpExtTCPRcvQDrop")); counter[2] != "0" {
		t.Errorf("TCPRcvQDrop is %s, expected 0", counter[2])
	}
}
