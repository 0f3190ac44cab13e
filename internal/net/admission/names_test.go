//go:build unix

package admission

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
)

func fragmentHello(hello []byte, fragmentSize int) (records []byte) {
	for fragment := range slices.Chunk(hello[recordHeaderSize:], fragmentSize) {
		records = slices.Concat(records, hello[:3], []byte{byte(len(fragment) >> 8), byte(len(fragment))}, fragment)
	}
	return records
}

func TestClientHelloIsCompleteWithItsLastByte(t *testing.T) {
	hello := recordHello("web.example.com")
	for _, fragmentSize := range []int{1, 3, 100, len(hello)} {
		var assembler helloAssembler
		input := fragmentHello(hello, fragmentSize)
		for size := range len(input) + 1 {
			if isComplete, err := assembler.addInput(input[:size]); err != nil || isComplete != (size == len(input)) {
				t.Fatalf("%d of %d bytes in fragments of %d: complete is %t, with error %v", size, len(input), fragmentSize, isComplete, err)
			}
		}
		if name := parseMessageServerName(assembler.message); name != "web.example.com" {
			t.Errorf("the server name in fragments of %d is %q", fragmentSize, name)
		}
	}
}

// FuzzAssembleHello expects a result that does not depend on how the input arrives.
func FuzzAssembleHello(f *testing.F) {
	f.Add(fragmentHello(recordHello("web.example.com"), 500), uint16(503))
	f.Add([]byte("GET / HTTP/1.1\r\n"), uint16(0))
	f.Fuzz(func(t *testing.T, input []byte, split uint16) {
		var whole, parts helloAssembler
		expectedIsComplete, expectedErr := whole.addInput(input)
		isComplete, err := parts.addInput(input[:min(int(split), len(input))])
		if !isComplete && err == nil {
			isComplete, err = parts.addInput(input)
		}
		if isComplete != expectedIsComplete || !errors.Is(err, expectedErr) || !bytes.Equal(parts.message, whole.message) {
			t.Fatalf("a split at %d gave %t and %v, expected %t and %v", split, isComplete, err, expectedIsComplete, expectedErr)
		}
		parseMessageServerName(whole.message)
	})
}

// testRouter passes "passed" through, and takes any other name for the tenant of a terminated service.
type testRouter struct{ passed chan []byte }

func (testRouter) SelectRoute(_ net.Conn, serverName string) Route {
	return Route{Tenant: serverName, IsPassthrough: serverName == "passed"}
}

func (router testRouter) TakePassthrough(conn net.Conn, input []byte) {
	router.passed <- input
	conn.Close()
}

func (testRouter) TakeTerminated(conn *tls.Conn) { Unwrap(conn).Close() }

func TestStalledClientsDisplaceOnlyEachOther(t *testing.T) {
	serverTLS := startServer(t, Config{}).controller.tlsConfig
	synctest.Test(t, func(t *testing.T) {
		const connectionLimit = 16
		router := testRouter{make(chan []byte, 1)}
		names := NewNameController(Config{MaxConnections: connectionLimit}, serverTLS, router)
		defer names.Close()
		// connect returns a channel that is closed with the connection.
		connect := func(input []byte) chan struct{} {
			client, server := net.Pipe()
			names.AddConnection(server)
			closed := make(chan struct{})
			go func() {
				defer close(closed)
				_, _ = client.Write(input) // A failure ends the copy too.
				_, _ = io.Copy(io.Discard, client)
			}()
			synctest.Wait()
			return closed
		}
		slowClient, hostileHello := connect(recordHello("other")), recordHello("hostile")
		for index := range 10 * connectionLimit {
			connect(hostileHello[:len(hostileHello)-index%2])
			if count := names.CountConnections(); count > connectionLimit {
				t.Fatalf("%d connections are open, expected at most %d", count, connectionLimit)
			}
		}
		hello := recordHello("passed")
		if connect(hello); len(router.passed) == 0 || !bytes.Equal(<-router.passed, hello) {
			t.Error("a new client was not routed with its ClientHello")
		}
		select {
		case <-slowClient:
			t.Error("another tenant's handshake was evicted")
		default:
		}
	})
}
