package client

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
)

// coalescingConn sends its writes at the next read. So the last flight of a TLS handshake shares
// a segment with the first request, and the server wakes up once for both.
type coalescingConn struct {
	net.Conn
	unsent []byte
}

func (conn *coalescingConn) Write(data []byte) (int, error) {
	conn.unsent = append(conn.unsent, data...)
	return len(data), nil
}

func (conn *coalescingConn) Read(buffer []byte) (int, error) {
	if err := conn.flushWrites(); err != nil {
		return 0, err
	}
	return conn.Conn.Read(buffer)
}

func (conn *coalescingConn) flushWrites() (err error) {
	if conn.unsent != nil {
		_, err = conn.Conn.Write(conn.unsent)
		conn.unsent = nil
	}
	return err
}

// oneShotBody is a response body that owns its connection.
type oneShotBody struct {
	io.Reader
	closeSocket func() error
}

func (body oneShotBody) Close() error { return body.closeSocket() }

// sendOneShot sends request over a connection of its own, on the caller's goroutine. An
// http.Transport would start three goroutines for that connection.
func (pool *brokerPool) sendOneShot(request *http.Request, route route) (response *http.Response, err error) {
	ctx := request.Context()
	conn, err := pool.connectBroker(ctx, route, func(socket net.Conn) net.Conn {
		// Neither end needs TIME-WAIT after a complete response, so a failure here is harmless.
		if options, ok := socket.(tcpOptions); ok {
			_ = options.SetLinger(0)
		}
		return &coalescingConn{Conn: socket}
	})
	if err != nil {
		return nil, err
	}
	socket := conn.NetConn()
	stop := context.AfterFunc(ctx, func() { socket.Close() })
	closeSocket := func() error {
		if !stop() {
			return nil
		}
		return socket.Close()
	}
	request.Close = true
	// The limit applies to the header. The caller limits the body.
	input := &io.LimitedReader{R: conn, N: maxBrokerResponseSize}
	if err = request.Write(conn); err == nil {
		response, err = http.ReadResponse(bufio.NewReader(input), request)
	}
	if err != nil {
		_ = closeSocket() // The request's own error says more.
		return nil, fmt.Errorf("request to %s: %w", route.broker.address, err)
	}
	input.N = math.MaxInt64
	response.Body = oneShotBody{response.Body, closeSocket}
	return response, nil
}
