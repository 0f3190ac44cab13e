//go:build !linux

package cli

// readCallerArguments is implemented only for Linux.
func readCallerArguments() []string { return nil }
