package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// acceptRetryDelay follows a failed accept, which usually means that no descriptor is free.
	acceptRetryDelay = 250 * time.Millisecond
	// maxAbortedSessions is the number of sessions that wait to deliver the bytes before a local reset, at which a
	// Forwarder opens no more. A program that retries during a pause would otherwise use up its tenant's sessions.
	maxAbortedSessions = 64
)

// Forwarder carries each connection to one local port as its own session.
type Forwarder struct {
	OpenSession func(context.Context) (*client.Conn, error)
	// ClientTimeout is the time without progress after which the bytes before a local reset are discarded.
	// It also limits holdSocket.
	ClientTimeout time.Duration
	ReportError   func(error)
	// Slots are shared by all Forwarders of the process.
	Slots SessionSlots

	abortedCount atomic.Int64
}

// Serve accepts connections until ctx ends, and then resets the open sessions.
func (forwarder *Forwarder) Serve(ctx context.Context, listener *net.TCPListener) {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		socket, err := listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			forwarder.ReportError(err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		forwarder.waitUntilBelowLimit(ctx)
		hasSlot := forwarder.Slots.acquireSlot(ctx, forwarder.ReportError)
		sessions.Go(func() {
			if hasSlot {
				defer forwarder.Slots.releaseSlot()
			}
			// A local program that resets its own connection needs no message.
			if err := forwarder.forwardConnection(ctx, socket); client.GetCode(err) != "" {
				forwarder.ReportError(err)
			}
		})
	}
}

// waitUntilBelowLimit delays the accepted connection, and leaves further ones in the listener's backlog.
func (forwarder *Forwarder) waitUntilBelowLimit(ctx context.Context) {
	if count := forwarder.abortedCount.Load(); count >= maxAbortedSessions {
		message := fmt.Sprintf("new connections wait until the guest takes the last bytes of %d connections that were reset", count)
		forwarder.ReportError(&client.Error{Code: client.CodeResourceExhausted, Message: message})
	}
	for forwarder.abortedCount.Load() >= maxAbortedSessions {
		if wait.SleepOrFail(ctx, idlePollInterval) != nil {
			return
		}
	}
}

// forwardConnection returns context.Canceled if ctx or a reset of socket ended the session.
func (forwarder *Forwarder) forwardConnection(ctx context.Context, socket *net.TCPConn) error {
	defer socket.Close()
	// Until the orderly end, every way of closing the socket sends a reset, even this process's death.
	if err := socket.SetLinger(0); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	local, err := newLocalConn(socket, resetPolicy{clientTimeout: forwarder.ClientTimeout, ownsInput: true, abort: cancel, reportWait: func() {
		forwarder.abortedCount.Add(1)
		context.AfterFunc(ctx, func() { forwarder.abortedCount.Add(-1) })
	}})
	if err != nil {
		return err
	}
	defer local.releaseMemory()
	conn, err := forwarder.OpenSession(ctx)
	if err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	defer context.AfterFunc(ctx, func() {
		conn.Abort()
		socket.Close()
	})()
	if err := relayStreams(conn, local.newEnd()); err != nil {
		resetIfAcknowledged(local.raw)
		return cmp.Or(ctx.Err(), err)
	}
	holdSocket(ctx, local.raw, forwarder.ClientTimeout)
	return nil
}

// holdSocket delays the close of a socket that has sent its FIN until the peer has acknowledged all output, for at
// most timeout, because a kernel may discard the queue of a closed socket. On Linux, CloseWrite has already waited.
func holdSocket(ctx context.Context, raw syscall.RawConn, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for interval := time.Millisecond; hasPendingOutput(raw) && wait.Sleep(ctx, interval); {
		interval = min(2*interval, resetPollInterval)
	}
}
