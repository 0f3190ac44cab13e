package load

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/cluster/pki"
)

// Transport is a way to open a session.
type Transport string

// The transports.
const (
	// TransportOvgate uses package client.
	TransportOvgate Transport = "ovgate"
	// TransportTLS has the TLS settings and the certificate check of package client.
	TransportTLS Transport = "tls"
	// TransportTCP is plain TCP.
	TransportTCP Transport = "tcp"
	// TransportCommand uses the standard input and output of a new process.
	TransportCommand Transport = "command"
)

// Endpoint leads to one port of one guest.
type Endpoint struct {
	Transport Transport
	// Target is for TransportOvgate.
	Target client.Target
	// Address is for TransportTLS and TransportTCP.
	Address string
	// Command is for TransportCommand.
	Command []string
}

// session is a byte stream whose Close is a reset, so that no port stays in TIME-WAIT.
type session = io.ReadWriteCloser

// dialer opens sessions over any transport.
type dialer struct {
	client    *client.Client
	tlsConfig *tls.Config
}

func newDialer(configFile string, options client.Options) (*dialer, error) {
	config, err := client.LoadConfig(configFile)
	if err != nil {
		return nil, err
	}
	verifier, err := pki.NewVerifier([]byte(config.CA))
	if err != nil {
		return nil, err
	}
	d := &dialer{tlsConfig: verifier.NewClientTLS(ovgatev1.Role_ROLE_GATEWAY)}
	d.tlsConfig.DynamicRecordSizingDisabled = true
	d.client, err = client.New(config, options)
	return d, err
}

func (d *dialer) openSession(endpoint Endpoint) (session, error) {
	switch endpoint.Transport {
	case TransportOvgate:
		conn, err := d.client.Dial(context.Background(), endpoint.Target)
		return ovgateSession{conn}, err
	case TransportTLS:
		socket, err := dialTCP(endpoint.Address)
		if err != nil {
			return nil, err
		}
		s := &tlsSession{socket: &batchingSocket{Conn: socket}}
		s.Conn = tls.Client(s.socket, d.tlsConfig)
		return s, s.Handshake()
	case TransportTCP:
		return dialTCP(endpoint.Address)
	case TransportCommand:
		return startCommandSession(endpoint.Command)
	}
	return nil, fmt.Errorf("transport %q is unknown", endpoint.Transport)
}

func dialTCP(address string) (net.Conn, error) {
	socket, err := (&net.Dialer{KeepAlive: -1}).Dial("tcp4", address)
	if err != nil {
		return nil, err
	}
	return socket, socket.(*net.TCPConn).SetLinger(0)
}

func listenTCP(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp4", address)
}

type ovgateSession struct{ *client.Conn }

func (s ovgateSession) Close() error {
	s.Abort()
	return nil
}

// tlsSession sends all records of one Write in one system call, as package client does.
// Otherwise HAProxy would receive smaller packets than ovgate.
type tlsSession struct {
	*tls.Conn
	socket *batchingSocket
}

func (s *tlsSession) Write(data []byte) (int, error) {
	s.socket.isBatching = true
	byteCount, err := s.Conn.Write(data)
	if err == nil {
		_, err = s.socket.Conn.Write(s.socket.records)
	}
	s.socket.records = s.socket.records[:0]
	return byteCount, err
}

func (s *tlsSession) Close() error { return s.socket.Close() }

// batchingSocket collects what is written after the handshake.
type batchingSocket struct {
	net.Conn
	isBatching bool
	records    []byte
}

func (socket *batchingSocket) Write(record []byte) (int, error) {
	if !socket.isBatching {
		return socket.Conn.Write(record)
	}
	socket.records = append(socket.records, record...)
	return len(record), nil
}

type commandSession struct {
	io.Reader
	io.Writer
	command *exec.Cmd
}

func startCommandSession(arguments []string) (session, error) {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	return commandSession{output, input, command}, command.Start()
}

func (s commandSession) Close() error {
	err := s.command.Process.Kill()
	_ = s.command.Wait() // It reports the signal.
	return err
}
