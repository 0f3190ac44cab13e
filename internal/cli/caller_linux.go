package cli

import (
	"os"
	"strconv"
	"strings"
)

// readCallerArguments returns the arguments of the parent process, or of its parent if that is "SHELL -c".
// It returns none if /proc does not show them.
func readCallerArguments() []string {
	processID := strconv.Itoa(os.Getppid())
	arguments := readProcessArguments(processID)
	if len(arguments) != 2 || arguments[0] != "-c" {
		return arguments
	}
	status, _ := os.ReadFile("/proc/" + processID + "/status")
	_, rest, _ := strings.Cut(string(status), "\nPPid:\t")
	processID, _, _ = strings.Cut(rest, "\n")
	if processID == "" {
		return nil
	}
	return readProcessArguments(processID)
}

func readProcessArguments(processID string) []string {
	commandLine, _ := os.ReadFile("/proc/" + processID + "/cmdline")
	return strings.Split(strings.TrimSuffix(string(commandLine), "\x00"), "\x00")[1:]
}
