//go:build !linux && !darwin

package cli

// Only the processes of Linux and macOS are read.

func readParentID(int) int              { return 0 }
func readProcessArguments(int) []string { return nil }
