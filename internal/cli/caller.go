package cli

import (
	"encoding/binary"
	"os"
	"strings"
)

// readCallerArguments returns the arguments of the parent process, or of its parent if that is "SHELL -c".
// It returns none if the system does not show them.
func readCallerArguments() []string {
	arguments := readProcessArguments(os.Getppid())
	if len(arguments) != 2 || arguments[0] != "-c" {
		return arguments
	}
	if processID := readParentID(os.Getppid()); processID > 0 {
		return readProcessArguments(processID)
	}
	return nil
}

// parseProcargs returns the arguments after the program's name in a value of macOS's kern.procargs2. That has
// the argument count, the executable's path with padding, the arguments and the environment.
func parseProcargs(value []byte) []string {
	const countSize = 4
	if len(value) < countSize {
		return nil
	}
	count := int(binary.NativeEndian.Uint32(value))
	_, rest, _ := strings.Cut(string(value[countSize:]), "\x00")
	words := strings.Split(strings.TrimLeft(rest, "\x00"), "\x00")
	if count < 1 || count > len(words) {
		return nil
	}
	return words[1:count]
}
