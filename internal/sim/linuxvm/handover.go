package linuxvm

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// handoverTimeout bounds the wait for a descriptor that the other process says it has sent.
const handoverTimeout = 5 * time.Second

// DeviceReceiver is a unix datagram socket on which another process sends a TAP descriptor.
type DeviceReceiver struct {
	path   string
	socket *net.UnixConn
}

// useSocketAddress calls function with an address for path that fits in sockaddr_un, however long
// the name of its directory is.
func useSocketAddress(path string, function func(address string) error) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	return function(fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), filepath.Base(path)))
}

// ListenForDevice creates a DeviceReceiver at path, replacing one that a killed process has left.
func ListenForDevice(path string) (*DeviceReceiver, error) {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	receiver := &DeviceReceiver{path: path}
	err := useSocketAddress(path, func(address string) (err error) {
		receiver.socket, err = net.ListenUnixgram("unixgram", &net.UnixAddr{Name: address})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w", path, err)
	}
	return receiver, nil
}

// Receive returns the device that SendDevice has sent.
func (receiver *DeviceReceiver) Receive() (*os.File, error) {
	if err := receiver.socket.SetReadDeadline(time.Now().Add(handoverTimeout)); err != nil {
		return nil, err
	}
	control := make([]byte, unix.CmsgLen(4))
	_, controlLength, _, _, err := receiver.socket.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return nil, fmt.Errorf("receive TAP descriptor on %s: %w", receiver.path, err)
	}
	if controlLength == len(control) {
		if header, data, _, err := unix.ParseOneSocketControlMessage(control); err == nil {
			if descriptors, err := unix.ParseUnixRights(&unix.SocketControlMessage{Header: header, Data: data}); err == nil && len(descriptors) == 1 {
				return os.NewFile(uintptr(descriptors[0]), interfaceName), nil
			}
		}
	}
	return nil, fmt.Errorf("receive TAP descriptor on %s: the message holds no descriptor", receiver.path)
}

// Close closes and removes the socket.
func (receiver *DeviceReceiver) Close() error {
	return errors.Join(receiver.socket.Close(), os.Remove(receiver.path))
}

// SendDevice sends a duplicate of device's descriptor to the DeviceReceiver at path.
func SendDevice(path string, device *os.File) error {
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("create unix socket: %w", err)
	}
	defer unix.Close(socket)
	// File.Fd would clear O_NONBLOCK on the open file, which the host agent shares.
	rawDevice, err := device.SyscallConn()
	if err != nil {
		return err
	}
	err = useSocketAddress(path, func(address string) error {
		var sendError error
		controlError := rawDevice.Control(func(descriptor uintptr) {
			sendError = unix.Sendmsg(socket, []byte{0}, unix.UnixRights(int(descriptor)), &unix.SockaddrUnix{Name: address}, unix.MSG_DONTWAIT)
		})
		return errors.Join(controlError, sendError)
	})
	if err != nil {
		return fmt.Errorf("send TAP descriptor to %s, which must be on this machine: %w", path, err)
	}
	return nil
}
