//go:build unix

package admission

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"time"
)

const (
	// handshakeHeaderSize covers a handshake message's type and its 24-bit length.
	handshakeHeaderSize    = 4
	messageTypeClientHello = 1
)

var errNoClientHello = errors.New("the input is no ClientHello")

// Route is a Router's decision about a connection.
type Route struct {
	// Refusal, unless empty, closes the connection.
	Refusal       Reason
	Tenant        string
	IsPassthrough bool
}

// Router decides for a NameController. Its methods are called concurrently.
type Router interface {
	// SelectRoute precedes any key exchange. serverName is empty if the ClientHello has none.
	SelectRoute(conn net.Conn, serverName string) Route
	// TakePassthrough takes over conn, from which input has been read and to which nothing has been written.
	TakePassthrough(conn net.Conn, input []byte)
	// TakeTerminated takes over conn after its handshake. Unwrap returns the connection of SelectRoute.
	TakeTerminated(conn *tls.Conn)
}

// NameController applies a Controller's limits to arbitrary TLS clients, which it routes by server name.
// It reads a ClientHello of any number of records, and refuses a client only by closing its connection.
// It does not use Config.Classify, Config.IsContinuation and Config.AnswerPlaintext.
type NameController struct {
	controller *Controller
	router     Router
}

// NewNameController returns a NameController whose handshakes use tlsConfig. The caller must call Close.
func NewNameController(config Config, tlsConfig *tls.Config, router Router) *NameController {
	controller := New(config, tlsConfig)
	controller.omitsRetryDelay = true
	controller.handle = func(conn *tls.Conn) {
		if Release(conn) {
			router.TakeTerminated(conn)
		}
	}
	return &NameController{controller, router}
}

// AddConnection does not block. The connection goes to the Router or is closed.
func (names *NameController) AddConnection(socket net.Conn) {
	conn := &admittedConn{Conn: socket, controller: names.controller}
	conn.counted.value, conn.waiting.value = conn, conn
	conn.waiting.source = getSource(socket.RemoteAddr())
	names.controller.addConnection(conn)
	names.controller.goroutines.Go(func() {
		if serverName, err := conn.receiveClientHello(); err != nil {
			conn.failHandshake(err)
		} else {
			names.routeConnection(conn, serverName)
		}
	})
}

// CountConnections returns the number of connections that are neither closed nor taken by the Router.
func (names *NameController) CountConnections() int {
	names.controller.mutex.Lock()
	defer names.controller.mutex.Unlock()
	return names.controller.connections.length
}

// Close closes those connections and waits for the Router's calls. It must follow the last AddConnection.
func (names *NameController) Close() {
	names.controller.evictConnections(0)
	names.controller.goroutines.Wait()
}

func (names *NameController) routeConnection(conn *admittedConn, serverName string) {
	controller, config := names.controller, &names.controller.config
	switch route := names.router.SelectRoute(conn.Conn, serverName); {
	case route.Refusal != "":
		conn.closeFor(route.Refusal)
	case config.IsFull != nil && config.IsFull():
		conn.closeFor(ReasonFull)
	case config.GetRateLimit != nil && !AllowAtRate(controller.tenantLimiter, config.GetRateLimit(route.Tenant)):
		conn.closeFor(ReasonOverloaded)
	case route.IsPassthrough:
		if controller.removeConnection(conn) {
			names.router.TakePassthrough(conn.Conn, conn.hello)
		}
	default:
		if excess := controller.requestSlot(conn, route.Tenant, controller.getConnectionLimit()); excess != nil {
			excess.refuseSlot(ReasonQueueFull)
		}
	}
}

// receiveClientHello blocks until conn.hello holds a whole ClientHello.
func (conn *admittedConn) receiveClientHello() (serverName string, err error) {
	var assembler helloAssembler
	err = conn.SetDeadline(time.Now().Add(conn.controller.config.HandshakeTimeout))
	for buffer, isComplete := make([]byte, helloBufferSize), false; err == nil && !isComplete; {
		var count int
		if count, err = conn.receiveHandshake(buffer); err == nil {
			conn.hello = append(conn.hello, buffer[:count]...)
			isComplete, err = assembler.addInput(conn.hello)
		}
	}
	return parseMessageServerName(assembler.message), err
}

// helloAssembler joins the fragments of a ClientHello, and visits each record once.
type helloAssembler struct {
	message []byte
	// offset is that of the first record which message lacks.
	offset int
}

// addInput takes all of a connection's input so far, and reports whether the message is complete.
func (assembler *helloAssembler) addInput(input []byte) (isComplete bool, err error) {
	for {
		if message := assembler.message; len(message) >= handshakeHeaderSize {
			switch size := handshakeHeaderSize + int(binary.BigEndian.Uint32(message)&(1<<24-1)); {
			case message[0] != messageTypeClientHello:
				return false, errNoClientHello
			case size > maxHandshakeSize:
				return false, errHandshakeSize
			case len(message) >= size:
				assembler.message = message[:size]
				return true, nil
			}
		}
		record := input[assembler.offset:]
		if !hasFirstRecord(record) {
			return false, nil
		}
		if record[0] != recordTypeHandshake {
			return false, errNoClientHello
		}
		size := recordHeaderSize + int(binary.BigEndian.Uint16(record[3:]))
		assembler.message = append(assembler.message, record[recordHeaderSize:size]...)
		assembler.offset += size
	}
}
