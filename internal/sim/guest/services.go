package guest

import (
	"crypto/sha256"
	"encoding"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
)

// The ports of the services that every VM runs.
const (
	// EchoPort returns what it reads, and closes after the client's EOF.
	EchoPort = 7
	// DigestPort reads to EOF, replies with the hexadecimal SHA-256 and a newline, and closes.
	DigestPort = 9
	// GreetingPort sends the line "NAME TENANT PEER_ADDRESS", then behaves like EchoPort.
	GreetingPort = 79
)

// services is the Application behind the built-in ports. All its state is in its handlers.
type services struct{ vm *VM }

func newServices(vm *VM, _ []byte) (Application, error) { return services{vm}, nil }

func (services) Ports() []uint16    { return []uint16{EchoPort, DigestPort, GreetingPort} }
func (services) Resume(ResumeEvent) {}
func (services) Save() []byte       { return nil }

func (s services) Accept(connection *Connection) Handler {
	switch connection.LocalPort() {
	case DigestPort:
		return &digestHandler{connection: connection, digest: sha256.New().(savableHash)}
	case GreetingPort:
		greeting := fmt.Appendf(nil, "%s %s %s\n", s.vm.identity.Name, s.vm.identity.Tenant, connection.Peer().Addr())
		return &echoHandler{connection: connection, unsent: greeting}
	}
	return &echoHandler{connection: connection}
}

func (services) RestoreHandler(connection *Connection, state []byte) (Handler, error) {
	if connection.LocalPort() != DigestPort {
		return &echoHandler{connection: connection, unsent: state}, nil
	}
	digest := sha256.New().(savableHash)
	return &digestHandler{connection: connection, digest: digest}, digest.UnmarshalBinary(state)
}

type echoHandler struct {
	connection *Connection
	unsent     []byte // read, but not accepted by the send buffer yet
}

func (handler *echoHandler) Save() []byte { return handler.unsent }

func (handler *echoHandler) Ready() {
	if err := handler.copyData(); !errors.Is(err, ErrWouldBlock) {
		handler.connection.Close()
	}
}

// copyData echoes until an operation returns an error.
func (handler *echoHandler) copyData() error {
	connection := handler.connection
	if len(handler.unsent) > 0 {
		count, err := connection.Write(handler.unsent)
		if handler.unsent = handler.unsent[count:]; err != nil {
			return err
		}
		handler.unsent = nil
	}
	for buffer := connection.vm.Buffer(); ; {
		readCount, err := connection.Read(buffer)
		if err != nil {
			return err
		}
		if writeCount, err := connection.Write(buffer[:readCount]); err != nil {
			handler.unsent = slices.Clone(buffer[writeCount:readCount])
			return err
		}
	}
}

type savableHash interface {
	hash.Hash
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

type digestHandler struct {
	connection *Connection
	digest     savableHash
}

func (handler *digestHandler) Save() []byte {
	state, _ := handler.digest.MarshalBinary() // SHA-256's MarshalBinary returns no error.
	return state
}

func (handler *digestHandler) Ready() {
	connection := handler.connection
	for buffer := connection.vm.Buffer(); ; {
		count, err := connection.Read(buffer)
		handler.digest.Write(buffer[:count])
		switch {
		case err == nil:
			continue
		case errors.Is(err, ErrWouldBlock):
			return
		case errors.Is(err, io.EOF):
			// The send buffer is empty, so the write is complete unless the connection has failed.
			_, _ = connection.Write(fmt.Appendf(nil, "%x\n", handler.digest.Sum(nil)))
		}
		connection.Close()
		return
	}
}
