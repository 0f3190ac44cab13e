//go:build !linux

package relay

import (
	"syscall"
	"time"
)

// Only Linux's TCP state is read. Elsewhere a socket's errors tell a FIN from a reset, and the kernel
// delivers the output of a closed socket for as long as its timers allow.
const canFindFin = false

func hasReceivedFin(syscall.RawConn) bool           { return false }
func hasUnreadInput(syscall.RawConn) bool           { return false }
func readOrphanedInput(syscall.RawConn, int) []byte { return nil }
func enlargeOutput(syscall.RawConn)                 {}
func waitUntilAcknowledged(syscall.RawConn)         {}
func resetIfAcknowledged(syscall.RawConn)           {}

func newProgressClock(syscall.RawConn) func() time.Time {
	return func() time.Time { return time.Time{} }
}
