package sshconfig

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
)

func readProcess(id int) (process, error) {
	directory := fmt.Sprintf("/proc/%d/", id)
	executable, executableErr := os.Readlink(directory + "exe")
	commandLine, commandLineErr := os.ReadFile(directory + "cmdline")
	_, parentID, statusErr := readStatus(strconv.Itoa(id))
	words := strings.Split(strings.TrimSuffix(string(commandLine), "\x00"), "\x00")
	return process{id: id, parentID: parentID, executable: executable, directory: readOtherDirectory(directory + "cwd"), command: words[0], arguments: words[1:]}, errors.Join(executableErr, commandLineErr, statusErr)
}

// readOtherDirectory returns the target of link with a trailing slash, unless that is this process's working directory.
func readOtherDirectory(link string) string {
	own, ownErr := os.Stat(".")
	other, otherErr := os.Stat(link)
	path, pathErr := os.Readlink(link)
	if errors.Join(ownErr, otherErr, pathErr) != nil || os.SameFile(own, other) {
		return ""
	}
	return path + "/"
}

// readStatus returns the program name and the parent's ID of the process /proc/entry, which every user can read.
func readStatus(entry string) (name string, parentID int, err error) {
	status, err := os.ReadFile("/proc/" + entry + "/stat")
	if err != nil {
		return "", 0, err
	}
	// The state and the parent's ID follow the name, which is in parentheses.
	nameEnd := bytes.LastIndexByte(status, ')')
	var state string
	_, err = fmt.Sscan(string(status[nameEnd+1:]), &state, &parentID)
	_, name, _ = strings.Cut(string(status[:max(nameEnd, 0)]), "(")
	return name, parentID, err
}

// hasUnreachableClient reports whether /proc shows an ancestor named ssh that FindClient cannot reach: a process
// between the two belongs to another user, or /proc is that of an outer PID namespace.
func hasUnreachableClient() bool {
	name, parentID, err := readStatus("self")
	isUnreachable := parentID != os.Getppid()
	for err == nil && name != "ssh" && parentID != 0 {
		_, readErr := readProcess(parentID)
		isUnreachable = isUnreachable || readErr != nil
		name, parentID, err = readStatus(strconv.Itoa(parentID))
	}
	return name == "ssh" && isUnreachable
}

// IsClientHidden reports whether stdin is a pipe or a socket that may lead to a client which FindClient cannot find:
// an unreachable ancestor is one, or the first process of this PID namespace, or one that has entered it, has passed stdin down.
// In a container, stdin from an unreadable ancestor may be such a one.
func IsClientHidden() bool {
	stdin, err := os.Stdin.Stat()
	if err != nil || stdin.Mode()&(os.ModeNamedPipe|os.ModeSocket) == 0 {
		return false
	}
	ancestor := process{parentID: os.Getppid()}
	if ancestor.parentID == 0 || hasUnreachableClient() {
		return true
	}
	isInherited := true
	for ancestor.parentID != 0 {
		if ancestor, err = readProcess(ancestor.parentID); err != nil {
			return isInherited && !isInitialPIDNamespace()
		}
		inherited, err := os.Stat(fmt.Sprintf("/proc/%d/fd/0", ancestor.id))
		isInherited = err == nil && os.SameFile(stdin, inherited)
	}
	return isInherited
}

func isInitialPIDNamespace() bool {
	const initialNamespace = "pid:[4026531836]" // The kernel's PID_NS_INIT_INO.
	namespace, _ := os.Readlink("/proc/self/ns/pid")
	return namespace == initialNamespace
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
