package client

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"strings"
)

// DialContext is Dial for a connection pool, such as net/http's Transport. address is NAME:PORT, and
// network is ignored.
//
// The result's Close does not wait for the guest's acknowledgment, because a pool calls it under its
// lock. The delivery continues for as long as the process runs. Its RemoteAddr is VM:PORT or
// service/NAME/VM:PORT, so a database driver that dials it for a cancel request reaches the same server.
func (client *Client) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	name, portText, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return nil, fmt.Errorf("port of address %q: %w", address, err)
	}
	conn, err := client.Dial(ctx, Target{Name: name, Port: uint16(port)})
	if err != nil {
		return nil, err
	}
	if service, isService := strings.CutPrefix(name, "service/"); isService && !strings.Contains(service, "/") {
		name += "/" + conn.Info().VM
	}
	return poolConn{conn, targetAddress(net.JoinHostPort(name, portText))}, nil
}

// targetAddress is an address that DialContext accepts.
type targetAddress string

func (targetAddress) Network() string        { return "tcp" }
func (address targetAddress) String() string { return string(address) }

type poolConn struct {
	*Conn
	address targetAddress
}

func (conn poolConn) RemoteAddr() net.Addr { return conn.address }

func (conn poolConn) Close() error {
	if !conn.startClose() {
		return net.ErrClosed
	}
	return conn.Err()
}
