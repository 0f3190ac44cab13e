// Package handover passes messages with descriptors between two processes of one user, over an abstract Unix socket.
// Such a socket belongs to a network namespace, as the ports that it passes do, and leaves nothing behind.
package handover

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"
)

const (
	// MaxDescriptorCount is the kernel's limit for one message, SCM_MAX_FD.
	MaxDescriptorCount = 253
	headerSize         = 4
	maxMessageSize     = 128 << 20
)

// ErrDescriptorsLost comes with a complete message. The channel stays usable.
var ErrDescriptorsLost = errors.New("the process has no free descriptor for those of a message")

// Channel is one end of a connection. Any goroutines may send while one receives.
type Channel struct {
	*net.UnixConn
	// PeerPID is zero if the other process is in a PID namespace that this one cannot see.
	PeerPID int
	// peer refers to the process itself, whatever later gets its ID. It is nil if PeerPID is zero.
	peer    *os.Process
	control []byte
	// sendMutex keeps the parts of a message together.
	sendMutex sync.Mutex
}

func getAddress(name string) *net.UnixAddr {
	return &net.UnixAddr{Net: "unix", Name: fmt.Sprintf("@ovgate/%x", sha256.Sum256([]byte(name)))}
}

// Listen opens the socket for name, which may have any length.
func Listen(name string) (*net.UnixListener, error) { return net.ListenUnix("unix", getAddress(name)) }

// Dial connects to the socket for name. The error is ECONNREFUSED if no process has that.
func Dial(name string) (*Channel, error) {
	conn, err := net.DialUnix("unix", nil, getAddress(name))
	if err != nil {
		return nil, err
	}
	return NewChannel(conn)
}

// NewChannel takes over conn. It fails if the other process has another user, since an abstract socket has no permissions.
func NewChannel(conn *net.UnixConn) (*Channel, error) {
	var peer *unix.Ucred
	err := useDescriptor(conn, func(descriptor int) (err error) {
		peer, err = unix.GetsockoptUcred(descriptor, unix.SOL_SOCKET, unix.SO_PEERCRED)
		return err
	})
	if err == nil && int(peer.Uid) != os.Geteuid() {
		err = fmt.Errorf("process %d has user ID %d, expected %d like this one", peer.Pid, peer.Uid, os.Geteuid())
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	channel := &Channel{UnixConn: conn, PeerPID: int(peer.Pid), control: make([]byte, unix.CmsgSpace(4*MaxDescriptorCount))}
	if channel.PeerPID != 0 {
		channel.peer, _ = os.FindProcess(channel.PeerPID) // It never fails on Linux.
	}
	return channel, nil
}

// KillPeer sends SIGKILL to the other process. It also works after Close.
func (channel *Channel) KillPeer() error {
	if channel.peer == nil {
		return errors.New("the other process is in another PID namespace")
	}
	return channel.peer.Kill()
}

// Send does not close descriptors.
func (channel *Channel) Send(message proto.Message, descriptors ...int) error {
	encoded, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, headerSize), message)
	if err != nil {
		return err
	}
	binary.BigEndian.PutUint32(encoded, uint32(len(encoded)-headerSize))
	var control []byte
	if len(descriptors) > 0 {
		control = unix.UnixRights(descriptors...)
	}
	channel.sendMutex.Lock()
	defer channel.sendMutex.Unlock()
	count, _, err := channel.WriteMsgUnix(encoded, control, nil)
	if err == nil && count < len(encoded) {
		_, err = channel.Write(encoded[count:])
	}
	return err
}

// Receive fills message, and returns its descriptors, which the caller must close. After an error there are none.
func (channel *Channel) Receive(message proto.Message) (descriptors []int, err error) {
	defer func() {
		if err != nil {
			CloseAll(descriptors)
			descriptors = nil
		}
	}()
	// The descriptors arrive with the first byte of their message, and no read goes beyond a message's end.
	header := make([]byte, headerSize)
	count, controlSize, flags, _, err := channel.ReadMsgUnix(header, channel.control)
	if err != nil {
		return nil, err
	}
	if controls, _ := unix.ParseSocketControlMessage(channel.control[:controlSize]); len(controls) > 0 {
		descriptors, _ = unix.ParseUnixRights(&controls[0]) // No other kind is enabled.
	}
	if _, err := io.ReadFull(channel, header[count:]); err != nil {
		return descriptors, err
	}
	size := binary.BigEndian.Uint32(header)
	if size > maxMessageSize {
		return descriptors, fmt.Errorf("a message has %d bytes, expected at most %d", size, maxMessageSize)
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(channel, encoded); err != nil {
		return descriptors, err
	}
	if err = proto.Unmarshal(encoded, message); err == nil && flags&unix.MSG_CTRUNC != 0 {
		err = ErrDescriptorsLost
	}
	return descriptors, err
}

// Duplicate returns a further descriptor for the socket of descriptor.
func Duplicate(descriptor int) (int, error) {
	return unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
}

// DuplicateAll returns a descriptor for each source, or none.
func DuplicateAll(sources ...syscall.Conn) (descriptors []int, err error) {
	for _, source := range sources {
		if err := useDescriptor(source, func(descriptor int) error {
			duplicate, err := Duplicate(descriptor)
			if err == nil {
				descriptors = append(descriptors, duplicate)
			}
			return err
		}); err != nil {
			CloseAll(descriptors)
			return nil, err
		}
	}
	return descriptors, nil
}

// CloseAll skips negative descriptors.
func CloseAll(descriptors []int) {
	for _, descriptor := range descriptors {
		if descriptor >= 0 {
			unix.Close(descriptor)
		}
	}
}

// NewListener returns a listener of type T on a duplicate of descriptor.
func NewListener[T net.Listener](descriptor int) (typed T, err error) {
	duplicate, err := Duplicate(descriptor)
	if err != nil {
		return typed, err
	}
	file := os.NewFile(uintptr(duplicate), "inherited listener")
	defer file.Close()
	listener, err := net.FileListener(file)
	if err != nil {
		return typed, err
	}
	typed, isExpected := listener.(T)
	if !isExpected {
		listener.Close()
		return typed, fmt.Errorf("the inherited listener is a %T, expected a %T", listener, typed)
	}
	return typed, nil
}

// DuplicateListener returns a listener on the same socket, which can be closed by itself.
func DuplicateListener(listener *net.UnixListener) (duplicate *net.UnixListener, err error) {
	err = useDescriptor(listener, func(descriptor int) error {
		duplicate, err = NewListener[*net.UnixListener](descriptor)
		return err
	})
	return duplicate, err
}

// ClaimListener makes this process the peer of later connections. Until then, that is the process that created the socket.
func ClaimListener(listener *net.UnixListener) error {
	return useDescriptor(listener, func(descriptor int) error { return unix.Listen(descriptor, unix.SOMAXCONN) })
}

func useDescriptor(source syscall.Conn, use func(descriptor int) error) error {
	raw, err := source.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(handle uintptr) { err = use(int(handle)) })
	return errors.Join(controlErr, err)
}
