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
func (controller *Controller) Serve(listener net.Listener, handle func(*tls.Conn)) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer controller.evictConnections(0)
	for {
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
		conn.entry.value = conn
		controller.addConnection(conn)
		handlers.Go(func() {
			if server := conn.runHandshake(); server != nil {
				handle(server)
			}
		})
	}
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
