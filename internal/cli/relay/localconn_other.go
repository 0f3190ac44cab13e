//go:build !linux

package relay

import (
	"syscall"
	"time"
)

// Outside Linux, a socket's errors tell a FIN from a reset. Except during holdSocket, the kernel
// delivers the last output for as long as its timers for a closed socket allow.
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
