//go:build !linux

package client

import (
	"net"
	"time"
)

// configureRetransmission leaves the operating system's retransmission limits in place.
func configureRetransmission(net.Conn, time.Duration) {}

// countTimeouts returns 0, since only Linux exposes the count.
func countTimeouts(net.Conn) int { return 0 }
