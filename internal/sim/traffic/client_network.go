package traffic

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/sim/fault"
	"github.com/ovgate/ovgate/internal/sim/workload"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// maxDelayedBytes bounds what one socket has on its way. A write waits beyond it.
const maxDelayedBytes = 4 << 20

// userNetwork is the network between one user and the fleet. It delays and interrupts the user's sockets inside
// the process, so it needs no privilege and affects no other program.
type userNetwork struct {
	// delay applies in each direction.
	delay time.Duration
	dial  func(ctx context.Context, network, address string) (net.Conn, error)

	mutex   sync.Mutex
	sockets map[*impairedSocket]struct{}
}

// interruptibleConnection is a session whose user has a userNetwork.
type interruptibleConnection struct {
	*client.Conn
	network *userNetwork
}

func (network *userNetwork) dialSocket(ctx context.Context, protocol, address string) (net.Conn, error) {
	// This round trip is TCP's handshake. The server thus sees the connection one delay late, together with its first bytes.
	if protocol != "udp" {
		if err := wait.SleepOrFail(ctx, 2*network.delay); err != nil {
			return nil, err
		}
	}
	conn, err := network.dial(ctx, protocol, address)
	if err != nil {
		return nil, err
	}
	socket := &impairedSocket{Conn: conn, network: network, isStream: protocol != "udp"}
	socket.drained.L = &socket.mutex
	if socket.raw, err = conn.(syscall.Conn).SyscallConn(); err == nil {
		err = socket.control(func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
		})
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	network.mutex.Lock()
	defer network.mutex.Unlock()
	network.sockets[socket] = struct{}{}
	return socket, nil
}

// interruptSockets applies a client fault to the sockets that exist now.
func (network *userNetwork) interruptSockets(faultType workload.FaultType) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	for socket := range network.sockets {
		// Either call fails only for a connection that has ended.
		if faultType == workload.FaultClientAddressChange {
			socket.isCutOff.Store(true)
			_ = socket.control(fault.DropAllInput)
		} else if socket.isStream {
			_ = socket.control(fault.ResetConnection)
		}
	}
}

// delayedWrite closes the socket if data is nil.
type delayedWrite struct {
	dueTime time.Time
	data    []byte
}

// impairedSocket is a TCP or UDP socket of a userNetwork. It has a goroutine only while writes are on their way.
type impairedSocket struct {
	net.Conn
	raw      syscall.RawConn
	network  *userNetwork
	isStream bool
	isCutOff atomic.Bool

	mutex sync.Mutex
	// drained is signaled when delayedBytes falls.
	drained      sync.Cond
	writes       []delayedWrite
	delayedBytes int
	// err is the result of later writes.
	err      error
	isClosed bool
}

func (socket *impairedSocket) control(call func(descriptor int) error) (err error) {
	return errors.Join(socket.raw.Control(func(descriptor uintptr) { err = call(int(descriptor)) }), err)
}

// Read returns data one delay after the kernel has received its last byte.
func (socket *impairedSocket) Read(buffer []byte) (int, error) {
	if socket.network.delay == 0 {
		return socket.Conn.Read(buffer)
	}
	var count, controlSize int
	var peekError error
	var control [64]byte
	err := socket.raw.Read(func(descriptor uintptr) bool {
		count, controlSize, _, _, peekError = unix.Recvmsg(int(descriptor), buffer, control[:], unix.MSG_PEEK)
		return !errors.Is(peekError, unix.EAGAIN)
	})
	if err == nil {
		age := time.Duration(0)
		if header, data, _, _ := unix.ParseOneSocketControlMessage(control[:]); count > 0 && controlSize > 0 && header.Type == unix.SO_TIMESTAMPNS {
			age = max(0, time.Since(time.Unix((*unix.Timespec)(unsafe.Pointer(&data[0])).Unix())))
		}
		time.Sleep(socket.network.delay - age)
	}
	switch {
	case socket.hasClosed():
		return 0, net.ErrClosed
	case err != nil:
		return 0, err
	case peekError != nil:
		return 0, &net.OpError{Op: "read", Net: socket.LocalAddr().Network(), Err: os.NewSyscallError("read", peekError)}
	}
	return socket.Conn.Read(buffer[:min(max(count, 1), len(buffer))])
}

func (socket *impairedSocket) hasClosed() bool {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	return socket.isClosed
}

func (socket *impairedSocket) Write(data []byte) (int, error) {
	if socket.network.delay == 0 {
		return socket.sendData(data)
	}
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	for socket.err == nil && socket.delayedBytes >= maxDelayedBytes {
		socket.drained.Wait()
	}
	if socket.err != nil {
		return 0, socket.err
	}
	if len(data) > 0 {
		socket.queueWrite(bytes.Clone(data))
	}
	return len(data), nil
}

func (socket *impairedSocket) sendData(data []byte) (int, error) {
	if socket.isCutOff.Load() {
		return len(data), nil
	}
	return socket.Conn.Write(data)
}

// queueWrite requires the mutex.
func (socket *impairedSocket) queueWrite(data []byte) {
	socket.delayedBytes += len(data)
	if socket.writes = append(socket.writes, delayedWrite{time.Now().Add(socket.network.delay), data}); len(socket.writes) == 1 {
		time.AfterFunc(socket.network.delay, socket.sendDelayedWrites)
	}
}

func (socket *impairedSocket) sendDelayedWrites() {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	for len(socket.writes) > 0 {
		next := socket.writes[0]
		socket.mutex.Unlock()
		time.Sleep(time.Until(next.dueTime))
		var err error
		if next.data == nil {
			err = socket.Conn.Close()
		} else {
			_, err = socket.sendData(next.data)
		}
		socket.mutex.Lock()
		if socket.isStream && socket.err == nil {
			socket.err = err
		}
		socket.writes[0] = delayedWrite{}
		socket.writes, socket.delayedBytes = socket.writes[1:], socket.delayedBytes-len(next.data)
		socket.drained.Broadcast()
	}
}

// Close takes effect in this process at once, and at the peer after the earlier writes.
func (socket *impairedSocket) Close() error {
	socket.network.mutex.Lock()
	delete(socket.network.sockets, socket)
	socket.network.mutex.Unlock()
	if socket.network.delay == 0 {
		return socket.Conn.Close()
	}
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if socket.isClosed {
		return net.ErrClosed
	}
	socket.isClosed, socket.err = true, net.ErrClosed
	socket.drained.Broadcast()
	socket.queueWrite(nil)
	// The deadline of writes frees a queue that waits for a peer which does not read.
	return errors.Join(socket.SetReadDeadline(time.Now()), socket.SetWriteDeadline(time.Now().Add(time.Second+socket.network.delay)))
}

// SyscallConn, SetLinger and SetKeepAlive let package client configure the socket as usual.
func (socket *impairedSocket) SyscallConn() (syscall.RawConn, error) { return socket.raw, nil }

func (socket *impairedSocket) SetLinger(seconds int) error {
	return socket.control(func(descriptor int) error {
		return unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: int32(min(seconds+1, 1)), Linger: int32(max(seconds, 0))})
	})
}

// SetKeepAlive has nothing to do: the dialer has turned keepalives off, and package client never turns them on.
func (socket *impairedSocket) SetKeepAlive(bool) error { return nil }
