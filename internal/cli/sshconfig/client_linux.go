package sshconfig

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
)

func readProcess(id int) (process, error) {
	directory := fmt.Sprintf("/proc/%d/", id)
	executable, executableErr := os.Readlink(directory + "exe")
	commandLine, commandLineErr := os.ReadFile(directory + "cmdline")
	status, statusErr := os.ReadFile(directory + "stat")
	result := process{id: id, executable: executable, arguments: strings.Split(strings.TrimSuffix(string(commandLine), "\x00"), "\x00")[1:]}
	// The state and the parent's ID follow the program's name, which is in parentheses.
	var state string
	_, scanErr := fmt.Sscan(string(status[bytes.LastIndexByte(status, ')')+1:]), &state, &result.parentID)
	return result, errors.Join(executableErr, commandLineErr, statusErr, scanErr)
}

// IsClientHidden reports whether stdin is a pipe or a socket that the first process of this PID namespace, or one
// that has entered it, has passed down. Its other end is outside the namespace, where FindClient cannot look.
func IsClientHidden() bool {
	stdin, err := os.Stdin.Stat()
	if err != nil || stdin.Mode()&(os.ModeNamedPipe|os.ModeSocket) == 0 {
		return false
	}
	ancestor := process{parentID: os.Getppid()}
	if ancestor.parentID == 0 {
		return true
	}
	for ancestor.parentID != 0 {
		if ancestor, err = readProcess(ancestor.parentID); err != nil {
			return false
		}
	}
	inherited, err := os.Stat(fmt.Sprintf("/proc/%d/fd/0", ancestor.id))
	return err == nil && os.SameFile(stdin, inherited)
}

// WriteStderr drops message if the client has exited, or if its stderr is a socket. It does not keep the stream open,
// because a master connection outlives the command, whose caller may wait for the end of that stream.
func (client Client) WriteStderr(message []byte) {
	if current, isFound := FindClient(); !isFound || current.id != client.id {
		return
	}
	if stderr, err := os.OpenFile(fmt.Sprintf("/proc/%d/fd/2", client.id), os.O_WRONLY|os.O_APPEND|syscall.O_NOCTTY|syscall.O_NONBLOCK, 0); err == nil {
		_, _ = stderr.Write(message) // No other stream could report a failure.
		_ = stderr.Close()
	}
}
