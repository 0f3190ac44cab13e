package process

import (
	"fmt"
	"os"
	"strings"
)

// ReadArguments returns the command line of the process pid, or nil if that has exited.
func ReadArguments(pid int) []string {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return strings.FieldsFunc(string(content), func(character rune) bool { return character == 0 })
}
