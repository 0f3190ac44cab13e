package process

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
)

// ReadArguments returns the command line of the process pid, or nil if that has exited.
func ReadArguments(pid int) []string {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return strings.FieldsFunc(string(content), func(character rune) bool { return character == 0 })
}

// HasProcess reports whether a process in the caller's network namespace has arguments that match, or in one that the caller may not inspect.
func HasProcess(matches func(pid int, arguments []string) bool) bool {
	ownNamespace, _ := os.Readlink("/proc/self/ns/net")
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err != nil || !matches(pid, ReadArguments(pid)) {
			continue
		}
		if namespace, err := os.Readlink("/proc/" + entry.Name() + "/ns/net"); namespace == ownNamespace || errors.Is(err, fs.ErrPermission) {
			return true
		}
	}
	return false
}
