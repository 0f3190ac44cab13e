package client

import (
	"context"
	"fmt"
	"net"
	"strconv"
)

// DialContext is Dial for a connection pool, such as net/http's Transport. address is NAME:PORT, and
// network is ignored.
//
// The result's Close does not wait for the guest's acknowledgment, because a pool calls it under its
// lock. The delivery continues for as long as the process runs.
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
	return poolConn{conn}, nil
}

type poolConn struct{ *Conn }

func (conn poolConn) Close() error {
	if !conn.startClose() {
		return net.ErrClosed
	}
	return conn.Err()
}
