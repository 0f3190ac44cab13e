package admission

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"
)

// acceptRetryDelay follows a failed accept, which usually means that no descriptor is free.
const acceptRetryDelay = 50 * time.Millisecond

type listener struct {
	net.Listener
	controller *Controller
	ctx        context.Context
	cancel     context.CancelFunc
	ready      chan net.Conn // never closed
	goroutines sync.WaitGroup
}

// Listen accepts connections from inner and runs their handshakes. The returned listener's Accept
// returns each *tls.Conn whose handshake succeeded. Its Close closes inner and every connection
// that Accept has not returned.
func (controller *Controller) Listen(inner net.Listener) net.Listener {
	outer := &listener{Listener: inner, controller: controller, ready: make(chan net.Conn)}
	outer.ctx, outer.cancel = context.WithCancel(context.Background())
	outer.goroutines.Go(outer.acceptConnections)
	return outer
}

func (outer *listener) acceptConnections() {
	defer outer.cancel()
	// The margin above MaxPending lets a new connection evict an old one or receive a refusal.
	permits := make(chan struct{}, outer.controller.config.MaxPending+64)
	for {
		select {
		case permits <- struct{}{}:
		case <-outer.ctx.Done():
			return
		}
		conn, err := outer.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			<-permits
			slog.Warn("accept failed", "address", outer.Addr(), "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		outer.goroutines.Go(func() {
			outer.admit(conn)
			<-permits
		})
	}
}

func (outer *listener) admit(conn net.Conn) {
	stop := context.AfterFunc(outer.ctx, func() { conn.Close() })
	server, err := outer.controller.Handshake(conn)
	if !stop() || err != nil {
		return
	}
	select {
	case outer.ready <- server:
	case <-outer.ctx.Done():
		conn.Close()
	}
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
	outer.goroutines.Wait()
	return err
}
