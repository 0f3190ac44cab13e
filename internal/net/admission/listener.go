//go:build unix

package admission

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"
)

// acceptRetryDelay follows a failed accept, which usually means that no descriptor is free.
const acceptRetryDelay = 10 * time.Millisecond

// Serve accepts connections, and calls handle on a goroutine of its own for each whose handshake
// succeeds. When listener is closed, it closes the connections that were not released and waits for handle.
// The connections must implement syscall.Conn. With TCP_DEFER_ACCEPT on listener, nearly all have
// their ClientHello when they are accepted, and need no goroutine unless they are admitted.
func (controller *Controller) Serve(listener net.Listener, handle func(*tls.Conn)) {
	controller.handle = handle
	defer controller.goroutines.Wait()
	defer controller.evictConnections(0)
	for buffer := make([]byte, helloBufferSize); ; {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			slog.Warn("accept failed", "address", listener.Addr(), "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		conn := &admittedConn{Conn: socket, controller: controller}
		conn.counted.value, conn.waiting.value = conn, conn
		// Evictions go by age alone, or idle connections would displace the handshakes of a NAT.
		conn.waiting.source = getSource(socket.RemoteAddr())
		controller.addConnection(conn)
		if conn.receiveWithoutBlocking(buffer); hasFirstRecord(conn.hello) {
			controller.admitConnection(conn)
			continue
		}
		controller.goroutines.Go(func() {
			if err := conn.receiveFirstRecord(); err != nil {
				conn.failHandshake(err)
				return
			}
			controller.admitConnection(conn)
		})
	}
}

// getSource returns a key for a client's IPv4 address or IPv6 subnet.
func getSource(address net.Addr) string {
	endpoint, ok := address.(*net.TCPAddr)
	if !ok {
		return ""
	}
	if ipv4 := endpoint.IP.To4(); ipv4 != nil {
		return string(ipv4)
	}
	return string(endpoint.IP[:net.IPv6len/2])
}

type listener struct {
	net.Listener
	ctx     context.Context
	cancel  context.CancelFunc
	ready   chan net.Conn // never closed
	serving sync.WaitGroup
}

// Listen runs Serve for a server that needs a net.Listener. The returned listener's Accept returns
// each *tls.Conn whose handshake succeeded. Its Close closes inner and the connections.
func (controller *Controller) Listen(inner net.Listener) net.Listener {
	outer := &listener{Listener: inner, ready: make(chan net.Conn)}
	outer.ctx, outer.cancel = context.WithCancel(context.Background())
	outer.serving.Go(func() {
		defer outer.cancel()
		controller.Serve(inner, func(conn *tls.Conn) {
			select {
			case outer.ready <- conn:
			case <-outer.ctx.Done():
			}
		})
	})
	return outer
}

func (outer *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-outer.ready:
		return conn, nil
	case <-outer.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (outer *listener) Close() error {
	err := outer.Listener.Close()
	outer.cancel()
	outer.serving.Wait()
	return err
}
