package overload

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"testing"

	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/test/harness"
)

const (
	// connectionLimit is the documented number of connections without a session at one server.
	connectionLimit = 4096
	// otherDescriptorCount bounds the descriptors of a node that belong to no client.
	otherDescriptorCount = 256
	maxMemoryGrowthMiB   = 512
)

func TestFloods(t *testing.T) {
	c := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "1", "--gateway-cores", "1")
	restartNode(t, c, "control-0", "export GOMAXPROCS=1")
	flooding, quiet := createTenant(t, c, "flooding"), createTenant(t, c, "quiet")
	floodingServers, quietServers := flooding.recordServers(t), quiet.recordServers(t)
	established := quiet.openSessions(t, 1)[0]
	for name, target := range floodingServers {
		t.Run(name+"/handshake burst", func(t *testing.T) { testHandshakeBurst(t, target, quietServers[name]) })
		t.Run(name+"/slow handshakes", func(t *testing.T) { testSlowHandshakes(t, c.GetNode(name), target, quiet) })
	}
	t.Run("oversized input", func(t *testing.T) { testOversizedInput(t, floodingServers["control-0"], floodingServers["gateway-0"]) })
	check(t, checkEcho(established))
}

// testHandshakeBurst mixes a few handshakes of the quiet tenant into a burst of the flooding one.
// A server that ignored tenants would refuse the same fraction of both.
func testHandshakeBurst(t *testing.T, flooding, quiet server) {
	const connectionCount, quietPeriod = 3000, 100
	selectServer := func(index int) server {
		if index%quietPeriod == quietPeriod-1 {
			return quiet
		}
		return flooding
	}
	var floodingFraction, quietFraction float64
	// A starved test process may send too slowly to overload the server. It then sends another burst.
	harness.WaitUntil(t, testTimeout, func() error {
		conns := make([]net.Conn, connectionCount)
		for index := range conns {
			conns[index] = selectServer(index).openConnection(t, selectServer(index).hello[:1])
			defer conns[index].Close()
		}
		for index, conn := range conns {
			_, _ = conn.Write(selectServer(index).hello[1:]) // The read reports a failure.
		}
		floodingFraction, quietFraction = 0, 0
		for index, conn := range conns {
			header := make([]byte, 5)
			if _, err := io.ReadFull(conn, header); err != nil {
				return fmt.Errorf("connection %d got neither a ServerHello nor a refusal: %w", index, err)
			}
			if !bytes.HasPrefix(header, []byte("OV\x01")) {
				continue
			}
			if delayMillis := int(header[3])<<8 | int(header[4]); delayMillis < 100 || delayMillis > 2000 {
				t.Fatalf("retry delay is %d ms, expected 100 to 2000", delayMillis)
			}
			if index%quietPeriod == quietPeriod-1 {
				quietFraction += float64(quietPeriod) / connectionCount
			} else {
				floodingFraction += 1.0 / connectionCount
			}
		}
		if floodingFraction < 0.2 {
			return fmt.Errorf("the burst had a refusal fraction of %.2f, expected at least 0.2", floodingFraction)
		}
		return nil
	})
	t.Logf("refusal fractions: %.2f of the flooding tenant, %.2f of the quiet one", floodingFraction, quietFraction)
	if quietFraction > floodingFraction/2 {
		t.Error("the quiet tenant's refusal fraction is above half of the flooding tenant's")
	}
}

// requireClosed fails the test unless the server closes conn before the deadline of conn.
func requireClosed(t *testing.T, conn net.Conn) {
	t.Helper()
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the server has kept the connection for %v", testTimeout)
	}
}

func testSlowHandshakes(t *testing.T, node harness.Node, target server, quiet tenant) {
	const heapMetric = "go_memstats_heap_inuse_bytes"
	initialHeap := readMetric(t, node, heapMetric)
	conns := make([]net.Conn, connectionLimit*3/2)
	for index := range conns {
		conns[index] = target.openConnection(t, target.hello[:len(target.hello)-1])
	}
	check(t, quiet.checkAttempt(t.Context()))
	descriptorCount, growthMiB := readMetric(t, node, "process_open_fds"), (readMetric(t, node, heapMetric)-initialHeap)/(1<<20)
	t.Logf("%d slow handshakes: %.0f descriptors, heap growth of %.0f MiB", len(conns), descriptorCount, growthMiB)
	if descriptorCount > connectionLimit+otherDescriptorCount || growthMiB > maxMemoryGrowthMiB {
		t.Errorf("expected at most %d descriptors and %d MiB", connectionLimit+otherDescriptorCount, maxMemoryGrowthMiB)
	}
	for _, conn := range conns {
		requireClosed(t, conn)
	}
}

// openTLS verifies no certificate, since the tests send nothing secret.
func (server server) openTLS(t *testing.T, protocol string) *tls.Conn {
	conn := tls.Client(server.openConnection(t, nil), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol}})
	check(t, conn.Handshake())
	return conn
}

// testOversizedInput sends without end after each prefix. The server must close the connection
// before it has taken more than the kernel's socket buffers hold.
func testOversizedInput(t *testing.T, broker, gateway server) {
	const (
		maxAcceptedSize = 15 << 20
		requestLine     = "POST /ovgate.v1.BrokerService/IssueTickets HTTP/1.1\r\nHost: broker\r\nContent-Type: application/proto\r\n"
		// helloPrefix starts a record with a ClientHello of 16 MiB.
		helloPrefix = "\x16\x03\x01\x40\x00\x01\xff\xff\xff"
	)
	for name, input := range map[string]struct {
		conn   net.Conn
		prefix string
	}{
		"ClientHello to the broker":  {broker.openConnection(t, nil), helloPrefix},
		"ClientHello to the gateway": {gateway.openConnection(t, nil), helloPrefix},
		"request header":             {broker.openTLS(t, "http/1.1"), requestLine + "Padding: "},
		"request body":               {broker.openTLS(t, "http/1.1"), requestLine + "Content-Length: 1000000000\r\n\r\n"},
		"Open frame":                 {gateway.openTLS(t, frame.ALPN), string(frame.AppendHeader(nil, frame.TypeOpen, 1<<24-1))},
	} {
		_, err := input.conn.Write(append([]byte(input.prefix), bytes.Repeat([]byte{'x'}, maxAcceptedSize)...))
		if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: writing %d bytes returned %v, expected a reset", name, maxAcceptedSize, err)
		}
	}
}
