package tap

import (
	"cmp"
	"errors"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// Identity tells the devices apart that exist at one time. Its namespace is 0 for a deleted device, and if the agent may not open that.
type Identity struct {
	namespace uint64
	name      string
	// errno is the reason for which a device that exists has no namespace, or 0.
	errno unix.Errno
}

// Identify returns the identity of the device that config selects.
func Identify(config Config) Identity {
	if config.File != nil {
		return identifyFile(config.File)
	}
	var namespace unix.Stat_t
	if unix.Stat("/proc/thread-self/ns/net", &namespace) != nil {
		return Identity{}
	}
	return Identity{namespace: namespace.Ino, name: config.Name}
}

// HasIdentity reports whether the device has identity now. It may have been renamed or moved since it was opened.
func (device *Device) HasIdentity(identity Identity) bool {
	current := identifyFile(device.file)
	// A device that was opened by name is in the agent's namespace, which an unprivileged agent cannot open in this way.
	current.namespace = cmp.Or(current.namespace, device.identity.namespace)
	return identity.namespace != 0 && current.namespace == identity.namespace && current.name == identity.name
}

// NewMatcher returns a function that reports whether an open device is the one that config selects.
func NewMatcher(config Config) func(*Device) bool {
	getIdentity := sync.OnceValue(func() Identity { return Identify(config) })
	return func(device *Device) bool {
		// A device with one queue has one open file, whatever its name and namespace are now.
		if config.Setup != nil && !config.Setup.isMultiQueue {
			if isSame, err := IsSameOpenFile(config.File, device.file); err == nil {
				return isSame
			}
		}
		return device.HasIdentity(getIdentity())
	}
}

// IsSameOpenFile reports whether two descriptors are duplicates. It fails where kcmp is missing or forbidden.
func IsSameOpenFile(first, second *os.File) (isSame bool, err error) {
	const kcmpFile = 0
	firstRaw, firstErr := first.SyscallConn()
	secondRaw, secondErr := second.SyscallConn()
	if err := cmp.Or(firstErr, secondErr); err != nil {
		return false, err
	}
	firstErr = firstRaw.Control(func(firstDescriptor uintptr) {
		secondErr = secondRaw.Control(func(secondDescriptor uintptr) {
			pid := uintptr(unix.Getpid())
			order, _, errno := unix.Syscall6(unix.SYS_KCMP, pid, pid, kcmpFile, firstDescriptor, secondDescriptor, 0)
			if isSame = order == 0; errno != 0 {
				err = errno
			}
		})
	})
	return isSame, cmp.Or(firstErr, secondErr, err)
}

// Exists reports whether the device has not been deleted.
func (device *Device) Exists() bool { return identifyFile(device.file).name != "" }

// IsMissing reports whether config selects a device by a name that none has.
func IsMissing(config Config) bool {
	if config.File != nil {
		return false
	}
	_, err := net.InterfaceByName(config.Name)
	// An errno means that the devices could not be listed.
	_, hasErrno := errors.AsType[unix.Errno](err)
	return err != nil && !hasErrno
}

func identifyFile(file *os.File) (identity Identity) {
	raw, err := file.SyscallConn()
	if err != nil {
		return Identity{}
	}
	_ = raw.Control(func(descriptor uintptr) {
		var request unix.Ifreq
		if unix.IoctlIfreq(int(descriptor), unix.TUNGETIFF, &request) != nil {
			return
		}
		identity.name = request.Name()
		namespaceDescriptor, err := unix.IoctlRetInt(int(descriptor), unix.TUNGETDEVNETNS)
		if errors.As(err, &identity.errno) {
			return
		}
		defer unix.Close(namespaceDescriptor)
		var namespace unix.Stat_t
		if unix.Fstat(namespaceDescriptor, &namespace) == nil {
			identity.namespace = namespace.Ino
		}
	})
	return identity
}
