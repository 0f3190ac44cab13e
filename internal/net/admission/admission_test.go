//go:build unix

package admission

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
)

type testServer struct {
	controller *Controller
	address    string
	clientTLS  *tls.Config
	refusals   chan Reason
}

// startServer serves an echo behind a Controller.
func startServer(t *testing.T, config Config) *testServer {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	files, err := authority.Issue(ovgatev1.Role_ROLE_GATEWAY, "gateway-0")
	if err != nil {
		t.Fatal(err)
	}
	keyPair, err := tls.X509KeyPair(files.Certificate, files.Key)
	if err != nil {
		t.Fatal(err)
	}
	verifier, err := pki.NewVerifier(files.CA)
	if err != nil {
		t.Fatal(err)
	}
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &testServer{address: inner.Addr().String(), clientTLS: verifier.NewClientTLS(ovgatev1.Role_ROLE_GATEWAY), refusals: make(chan Reason, 100)}
	config.OnRefusal = func(reason Reason) { server.refusals <- reason }
	server.controller = New(config, &tls.Config{Certificates: []tls.Certificate{keyPair}})
	listener := server.controller.Listen(inner)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer Unwrap(conn.(*tls.Conn)).Close()
				_, _ = io.Copy(conn, conn)
			}()
		}
	}()
	return server
}

func exchangeByte(conn net.Conn) error {
	if _, err := conn.Write([]byte("x")); err != nil {
		return err
	}
	_, err := io.ReadFull(conn, make([]byte, 1))
	return err
}

func (server *testServer) openEcho(tenant string) (*tls.Conn, error) {
	config := server.clientTLS.Clone()
	config.ServerName = FormatServerName(TokenHint([]byte(tenant)), config.ServerName)
	conn, err := tls.Dial("tcp", server.address, config)
	if err != nil {
		return nil, err
	}
	return conn, exchangeByte(conn)
}

func (server *testServer) checkEcho(tenant string) error {
	conn, err := server.openEcho(tenant)
	if conn != nil {
		conn.Close()
	}
	return err
}

func (server *testServer) openSilentConnection(t *testing.T) net.Conn {
	conn, err := net.Dial("tcp", server.address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func (server *testServer) expectRefusal(t *testing.T, expected Reason) {
	t.Helper()
	if reason := <-server.refusals; reason != expected {
		t.Fatalf("refusal reason is %q, expected %q", reason, expected)
	}
}

func TestSilentConnectionHoldsNoSlot(t *testing.T) {
	hints := make(chan string, 3)
	server := startServer(t, Config{MaxActive: 1, Classify: func(hint string) string { hints <- hint; return hint }})
	server.openSilentConnection(t)
	for range 3 {
		if err := server.checkEcho("a"); err != nil {
			t.Fatal(err)
		}
		if hint := <-hints; hint != TokenHint([]byte("a")) {
			t.Fatalf("hint is %q, expected %q", hint, TokenHint([]byte("a")))
		}
	}
}

func TestRefusalCarriesRetryDelay(t *testing.T) {
	for reason, config := range map[Reason]Config{
		ReasonFull:         {IsFull: func() bool { return true }},
		ReasonOverloaded:   {GetRateLimit: func(string) rate.Limit { return 0 }},
		ReasonQueueTimeout: {MaxActive: 1, MaxWait: time.Millisecond},
		ReasonQueueFull:    {MaxActive: 1, MaxConnections: 1},
	} {
		server := startServer(t, config)
		server.controller.mutex.Lock()
		server.controller.activeCount++
		server.controller.mutex.Unlock()
		err := server.checkEcho("a")
		expected := minRetryDelay
		if reason == ReasonOverloaded {
			expected = OverloadRetryDelay
		}
		if delay, ok := ParseRefusal(err); !ok || delay != expected {
			t.Fatalf("%s: error %v has retry delay %v, expected %v", reason, err, delay, expected)
		}
		server.expectRefusal(t, reason)
	}
}

func TestHandshakeTimeout(t *testing.T) {
	server := startServer(t, Config{HandshakeTimeout: 10 * time.Millisecond})
	server.openSilentConnection(t)
	server.expectRefusal(t, ReasonHandshakeTimeout)
}

func TestConnectionLimitEvictsFromTheLargestTenant(t *testing.T) {
	server := startServer(t, Config{MaxConnections: 4, MaxWait: time.Minute})
	var conns []*tls.Conn
	for _, tenant := range []string{"b", "a", "a", "a", "c"} {
		conn, err := server.openEcho(tenant)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conns = append(conns, conn)
	}
	server.expectRefusal(t, ReasonEvicted)
	for index, conn := range conns {
		if err := exchangeByte(conn); (err != nil) != (index == 1) {
			t.Errorf("connection %d has error %v, expected one only on the oldest of tenant a", index, err)
		}
	}
}

func TestOversizedHandshakeIsRefused(t *testing.T) {
	server := startServer(t, Config{HandshakeTimeout: time.Hour})
	// Each record carries one byte of a ClientHello that announces 65,535.
	records := []byte{22, 3, 1, 0, 4, 1, 0, 255, 255}
	for len(records) < 2*maxHandshakeSize {
		records = append(records, 22, 3, 1, 0, 1, 0)
	}
	_, _ = server.openSilentConnection(t).Write(records) // The server may reset the connection before the end.
	server.expectRefusal(t, ReasonHandshakeSize)
}

func TestQueueSharesTurnsAmongTenants(t *testing.T) {
	var queue fairQueue[string]
	for index, tenant := range []string{"c", "a", "a", "a", "a", "b", "a", "b"} {
		queue.push(tenant, &entry[string]{value: fmt.Sprint(tenant, index)})
	}
	order := []string{queue.popNewestOfLargest(), queue.popOldestOfLargest()}
	for queue.length > 0 {
		order = append(order, queue.popNext())
	}
	if expected := []string{"a6", "a1", "c0", "a2", "b5", "a3", "b7", "a4"}; !slices.Equal(order, expected) || len(queue.children)+len(queue.bySize) != 0 {
		t.Fatalf("order is %v with %d classes left, expected %v and none", order, len(queue.children), expected)
	}
}

func TestRetriesAreSpacedAtTheHandshakeRate(t *testing.T) {
	controller := New(Config{MaxActive: 2}, &tls.Config{})
	controller.slotTime = time.Second
	now := time.Now()
	var delays []time.Duration
	for range 6 {
		delays = append(delays, controller.scheduleRetry(now)/time.Millisecond)
	}
	if expected := []time.Duration{100, 600, 1100, 1600, 2000, 2000}; !slices.Equal(delays, expected) {
		t.Fatalf("delays in milliseconds are %d, expected %d", delays, expected)
	}
}

// recordHello returns the first flight of a client.
func recordHello(serverName string) []byte {
	local, remote := net.Pipe()
	defer remote.Close()
	go func() { _ = tls.Client(local, &tls.Config{ServerName: serverName}).Handshake() }()
	buffer := make([]byte, maxHandshakeSize)
	count, _ := remote.Read(buffer)
	return buffer[:count]
}

// FuzzParseServerName compares the parser with crypto/tls, for a ClientHello in one record.
func FuzzParseServerName(f *testing.F) {
	f.Add(recordHello(FormatServerName(TokenHint([]byte("a")), "gateway.ovgate")))
	f.Add(recordHello("127.0.0.1"))
	f.Fuzz(func(t *testing.T, input []byte) {
		name := parseServerName(input)
		if !hasFirstRecord(input) || input[0] != recordTypeHandshake {
			return
		}
		record := input[:recordHeaderSize+int(binary.BigEndian.Uint16(input[3:]))]
		local, _ := net.Pipe()
		local.Close()
		_ = tls.Server(replayConn{local, bytes.NewReader(record)}, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if hello.ServerName != "" && hello.ServerName != name {
				t.Errorf("server name is %q, expected %q", name, hello.ServerName)
			}
			return nil, io.EOF
		}}).Handshake()
	})
}

type replayConn struct {
	net.Conn
	input io.Reader
}

func (conn replayConn) Read(buffer []byte) (int, error) { return conn.input.Read(buffer) }

func FuzzParseRefusal(f *testing.F) {
	f.Add(encodeRefusal(time.Minute))
	f.Fuzz(func(t *testing.T, header []byte) {
		var headerError tls.RecordHeaderError
		copy(headerError.RecordHeader[:], header)
		if delay, _ := ParseRefusal(headerError); delay < 0 || delay > maxRetryDelay {
			t.Fatalf("header %x gives delay %v", header, delay)
		}
	})
}

func FuzzParseHint(f *testing.F) {
	f.Add(FormatServerName(TokenHint([]byte("demo")), "gateway.ovgate"))
	f.Fuzz(func(t *testing.T, serverName string) {
		if hint := parseHint(serverName); hint != "" && (len(hint) != len(TokenHint([]byte(""))) || parseHint(FormatServerName(hint, "gateway.ovgate")) != hint) {
			t.Errorf("server name %q has the hint %q", serverName, hint)
		}
	})
}
