//go:build !linux && !darwin && !windows

package relay

import "syscall"

func hasPendingOutput(syscall.RawConn) bool { return false }
