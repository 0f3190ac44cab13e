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
