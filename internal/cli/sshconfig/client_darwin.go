package sshconfig

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sys/unix"
)

func readProcess(id int) (process, error) {
	info, infoErr := unix.SysctlKinfoProc("kern.proc.pid", id)
	// The value has the argument count, the executable's path, padding of NUL bytes, the arguments and the environment.
	value, valueErr := unix.SysctlRaw("kern.procargs2", id)
	if err := errors.Join(infoErr, valueErr); err != nil {
		return process{}, err
	}
	var count uint32
	countSize, err := binary.Decode(value, binary.NativeEndian, &count)
	executable, rest, _ := strings.Cut(string(value[countSize:]), "\x00")
	words := strings.Split(strings.TrimLeft(rest, "\x00"), "\x00")
	if err != nil || count == 0 || int(count) > len(words) {
		return process{}, fmt.Errorf("kern.procargs2 of process %d has %d bytes, expected %d arguments", id, len(value), count)
	}
	return process{id: id, parentID: int(info.Eproc.Ppid), executable: executable, command: words[0], arguments: words[1:count]}, nil
}

// IsClientHidden returns false, because only Linux has PID namespaces.
func IsClientHidden() bool { return false }

// WriteStderr drops the message, because macOS gives no access to another process's descriptors.
func (Client) WriteStderr([]byte) {}
