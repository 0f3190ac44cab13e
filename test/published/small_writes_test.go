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

func (pattern writePattern) checkEcho(t *testing.T, conn net.Conn, data []byte) {
	go pattern.sendMessages(conn, data)
	echo := make([]byte, len(data))
	if count, err := io.ReadFull(conn, echo); err != nil || !bytes.Equal(echo, data) {
		t.Errorf("pattern %+v: the echo has %d of %d bytes, or wrong ones: %v", pattern, count, len(data), err)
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
	self, clients := strconv.Itoa(os.Getpid()), map[net.Conn]writePattern{}
	// The segment size of a connection stays as it was at the handshake.
	for _, mtu := range []string{"1500", "65536"} {
		runScript(t, c, self, "ip link set lo mtu "+mtu)
		for _, bulkSize := range []int{0, len(data)} {
			for _, messageSize := range []int{100, 200, 330, 600, 1000, 3000} {
				for _, interval := range []time.Duration{0, time.Duration(messageSize) * 10 * time.Microsecond} {
					conn := dialEndpoint(t, endpoints[0])
					writePattern{messageSize: len(data)}.checkEcho(t, conn, data[:bulkSize])
					clients[conn] = writePattern{bulkSize, messageSize, interval}
				}
			}
		}
	}
	var senders sync.WaitGroup
	for conn, pattern := range clients {
		senders.Go(func() {
			time.Sleep(500 * time.Millisecond)
			pattern.checkEcho(t, conn, data[:400<<10])
		})
	}
	c.RequireMigration("server", 5*time.Second)
	senders.Wait()
	if count := countQueueDrops(t, c); count != 0 {
		t.Errorf("TCPRcvQDrop is %d, expected 0", count)
	}
}

// countQueueDrops returns the gateway's drops. The clients share the counter, but have unlocked buffers.
func countQueueDrops(t *testing.T, c *harness.Cluster) int {
	t.Helper()
	count, err := strconv.Atoi(strings.Fields(runScript(t, c, strconv.Itoa(os.Getpid()), "nstat -asz TcpExtTCPRcvQDrop"))[2])
	if err != nil {
		t.Fatal(err)
	}
	return count
}

func TestPauseWithASpentBudgetDropsFewAdvertisedBytes(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	const clientCount = 400
	c := harness.Start(t, "--publish", "--controls", "1", "--gateways", "1", "--gateway-flag=--memory-mib=256")
	c.RunSim("vm", "create", "server")
	_, endpoints := publishService(t, c, "echo", echoPort, []string{"server"}, 1)
	runScript(t, c, strconv.Itoa(os.Getpid()), "ip link set lo mtu 1500")
	data := make([]byte, 250_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var clients []net.Conn
	for range clientCount {
		conn := dialEndpoint(t, endpoints[0])
		for range 4 {
			writePattern{messageSize: len(data)}.checkEcho(t, conn, data[:100_000])
		}
		clients = append(clients, conn)
	}
	var senders sync.WaitGroup
	for index, conn := range clients {
		messageSize := []int{330, 600, 1000}[index%3]
		senders.Go(func() {
			time.Sleep(500 * time.Millisecond)
			writePattern{messageSize: messageSize, interval: time.Duration(messageSize) * 15 * time.Microsecond}.checkEcho(t, conn, data)
		})
	}
	previousCount := countQueueDrops(t, c)
	c.RequireMigration("server", 6*time.Second)
	count := countQueueDrops(t, c) - previousCount
	senders.Wait()
	// The buffer is still locked for a while, and a few clients fill it in that time.
	if t.Logf("TCPRcvQDrop is %d", count); count > clientCount/20 {
		t.Errorf("expected at most %d drops", clientCount/20)
	}
}
