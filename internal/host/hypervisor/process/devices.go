package process

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// The device number of /dev/net/tun.
const tunMajor, tunMinor = 10, 200

// TAPDescriptor is a descriptor with which a process holds a TAP device.
type TAPDescriptor struct {
	DeviceName string

	process            *Process
	number             int
	filePath, infoPath string
}

// ListTAPDescriptors returns a descriptor for each queue of each TAP device that the process holds.
func (process *Process) ListTAPDescriptors() ([]TAPDescriptor, error) {
	descriptors, err := process.scanDescriptors()
	switch {
	case !process.IsAlive():
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("list the TAP devices of process %d: %w", process.pid, err)
	}
	return descriptors, nil
}

func (process *Process) scanDescriptors() (descriptors []TAPDescriptor, err error) {
	directory := fmt.Sprintf("/proc/%d/", process.pid)
	entries, err := os.ReadDir(directory + "fd")
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		number, _ := strconv.Atoi(entry.Name()) // The directory has only numbers.
		descriptor := TAPDescriptor{process: process, number: number, filePath: directory + "fd/" + entry.Name(), infoPath: directory + "fdinfo/" + entry.Name()}
		isTUN, err := descriptor.isTUNFile()
		if isTUN {
			descriptor.DeviceName, err = descriptor.readDeviceName()
		}
		// The process may close a descriptor during the scan.
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if descriptor.DeviceName != "" {
			descriptors = append(descriptors, descriptor)
		}
	}
	return descriptors, nil
}

func (descriptor TAPDescriptor) isTUNFile() (bool, error) {
	var status unix.Statx_t
	// The descriptor may be that of a disk image on an unreachable file server.
	err := unix.Statx(unix.AT_FDCWD, descriptor.filePath, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &status)
	return err == nil && status.Mode&unix.S_IFMT == unix.S_IFCHR && status.Rdev_major == tunMajor && status.Rdev_minor == tunMinor, err
}

// readDeviceName returns an empty name if the device has been deleted.
func (descriptor TAPDescriptor) readDeviceName() (string, error) {
	info, err := os.ReadFile(descriptor.infoPath)
	_, rest, _ := strings.Cut(string(info), "\niff:\t")
	name, _, _ := strings.Cut(rest, "\n")
	return name, err
}

// IsOpen reports whether the process still has a TUN or TAP file under the descriptor's number. It does not block.
func (descriptor TAPDescriptor) IsOpen() bool {
	isTUN, _ := descriptor.isTUNFile()
	return isTUN && descriptor.process.IsAlive()
}

// HasOtherDevice reports whether the descriptor is seen to hold no device named DeviceName. It waits for the kernel's RTNL lock.
func (descriptor TAPDescriptor) HasOtherDevice() bool {
	name, err := descriptor.readDeviceName()
	return err == nil && name != descriptor.DeviceName
}
