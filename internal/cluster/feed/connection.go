package feed

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
)

const (
	// dialTimeout is short so that a healed partition does not wait for the kernel's SYN backoff.
	dialTimeout      = time.Second
	handshakeTimeout = 10 * time.Second
	idleTimeout      = time.Minute
)

// connection is one HTTP/2 connection to one control node, dialed on demand.
type connection struct {
	endpoint string
	node     ovgatev1connect.NodeServiceClient
	feed     ovgatev1connect.FeedServiceClient

	mutex  sync.Mutex
	socket net.Conn // the most recently dialed one
}

// newConnections returns one connection for each control node.
func newConnections(owner *Client) []*connection {
	connections := make([]*connection, len(owner.config.Controls))
	for index, endpoint := range owner.config.Controls {
		connections[index] = newConnection(owner, endpoint)
	}
	return connections
}

func newConnection(owner *Client, endpoint string) *connection {
	config, conn := owner.config, &connection{endpoint: endpoint}
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	transport := &http.Transport{
		Protocols:           &protocols,
		TLSClientConfig:     config.TLS.Clone(),
		TLSHandshakeTimeout: handshakeTimeout,
		IdleConnTimeout:     idleTimeout,
		MaxConnsPerHost:     1,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, dialTimeout)
			defer cancel()
			socket, err := config.DialContext(ctx, network, address)
			if err == nil {
				conn.mutex.Lock()
				conn.socket = socket
				conn.mutex.Unlock()
			}
			return socket, err
		},
	}
	client := &http.Client{Transport: historyTransport{verifyingTransport{transport, conn}, owner}}
	conn.node = ovgatev1connect.NewNodeServiceClient(client, "https://"+endpoint)
	conn.feed = ovgatev1connect.NewFeedServiceClient(client, "https://"+endpoint)
	return conn
}

// closeSocket makes the next call dial again. After a partition, a new connection works at once,
// whereas the old one would wait for its retransmission timer.
func (conn *connection) closeSocket() {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	if conn.socket != nil {
		conn.socket.Close()
		conn.socket = nil
	}
}

// callWithTimeout runs call, and discards the socket if the control node does not answer in time.
func (conn *connection) callWithTimeout(ctx context.Context, timeout time.Duration, call nodeCall) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := call(ctx, conn.node)
	if err != nil && (errors.Is(ctx.Err(), context.DeadlineExceeded) || connect.CodeOf(err) == connect.CodeDeadlineExceeded) {
		conn.closeSocket()
	}
	return err
}

func closeSockets(connections []*connection) {
	for _, conn := range connections {
		conn.closeSocket()
	}
}
