package host

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

var errDescriptorDropped = errors.New("the agent had no free descriptor to receive the device's; repeat the call on a new connection")

// descriptorListener accepts connections whose first bytes may carry a file descriptor.
type descriptorListener struct{ *net.UnixListener }

func (listener descriptorListener) Accept() (net.Conn, error) {
	connection, err := listener.AcceptUnix()
	if err != nil {
		return nil, err
	}
	return &receivingConnection{UnixConn: connection}, nil
}

// receivingConnection keeps the first descriptor that it receives, until it is closed.
type receivingConnection struct {
	*net.UnixConn
	mutex sync.Mutex
	file  *os.File
	// vmID names the VM of the first call that has used file.
	vmID string
	// hasLostDescriptor is set once the peer has sent a descriptor other than file. Calls may be pipelined
	// or concurrent, so nothing tells which one a call means.
	hasLostDescriptor bool
	// hasDroppedDescriptor is set if the kernel could not deliver the first descriptor.
	hasDroppedDescriptor bool
}

func (connection *receivingConnection) Read(buffer []byte) (int, error) {
	control := make([]byte, unix.CmsgSpace(4))
	size, controlSize, flags, _, err := connection.ReadMsgUnix(buffer, control)
	if err != nil {
		return 0, unwrapEOF(err)
	}
	if flags&unix.MSG_CTRUNC != 0 {
		connection.mutex.Lock()
		connection.hasLostDescriptor = true
		connection.hasDroppedDescriptor = connection.hasDroppedDescriptor || (connection.file == nil && controlSize == 0)
		connection.mutex.Unlock()
	}
	messages, _ := unix.ParseSocketControlMessage(control[:controlSize])
	for index := range messages {
		descriptors, _ := unix.ParseUnixRights(&messages[index])
		for _, descriptor := range descriptors {
			connection.keepDescriptor(descriptor)
		}
	}
	return size, nil
}

// unwrapEOF returns io.EOF itself, as io.Reader requires, where ReadMsgUnix has wrapped it.
func unwrapEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.EOF
	}
	return err
}

func (connection *receivingConnection) keepDescriptor(descriptor int) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.file != nil {
		connection.hasLostDescriptor = true
		unix.Close(descriptor)
		return
	}
	connection.file = os.NewFile(uintptr(descriptor), "received")
}

// claimFile returns the received descriptor, unless it may be that of another VM than vmID.
func (connection *receivingConnection) claimFile(vmID string) (*os.File, error) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	switch {
	case connection.hasDroppedDescriptor:
		return nil, errDescriptorDropped
	case connection.file == nil:
		return nil, errors.New("device.name is empty, and the connection carried no descriptor")
	case connection.hasLostDescriptor:
		return nil, errors.New("the connection carried several descriptors, expected one; open a connection for each")
	case connection.vmID != "" && connection.vmID != vmID:
		return nil, fmt.Errorf("the connection's descriptor belongs to VM %.80s; open a connection for each descriptor", connection.vmID)
	}
	connection.vmID = vmID
	return connection.file, nil
}

func (connection *receivingConnection) Close() error {
	err := connection.UnixConn.Close()
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.file != nil {
		connection.file.Close()
	}
	return err
}

// sendingConnection attaches a descriptor to its first byte.
type sendingConnection struct {
	*net.UnixConn
	// file is nil once it is sent.
	file *os.File
}

func (connection *sendingConnection) Write(data []byte) (int, error) {
	if connection.file == nil || len(data) == 0 {
		return connection.UnixConn.Write(data)
	}
	raw, err := connection.file.SyscallConn()
	if err != nil {
		return 0, err
	}
	connection.file = nil
	controlErr := raw.Control(func(descriptor uintptr) {
		_, _, err = connection.WriteMsgUnix(data[:1], unix.UnixRights(int(descriptor)), nil)
	})
	if err := errors.Join(controlErr, err); err != nil {
		return 0, err
	}
	size, err := connection.UnixConn.Write(data[1:])
	return 1 + size, err
}
