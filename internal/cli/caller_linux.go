package cli

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

func readParentID(processID int) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	_, rest, _ := strings.Cut(string(status), "\nPPid:\t")
	field, _, _ := strings.Cut(rest, "\n")
	parentID, _ := strconv.Atoi(field)
	return parentID
}

func readProcessArguments(processID int) []string {
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", processID))
	return strings.Split(strings.TrimSuffix(string(commandLine), "\x00"), "\x00")[1:]
}
