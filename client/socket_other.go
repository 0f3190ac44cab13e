//go:build !linux

package client

import (
	"net"
	"time"
)

// configureRetransmission leaves the operating system's retransmission limits in place.
func configureRetransmission(net.Conn, time.Duration) {}

// hasRecentAcknowledgment reports false, since only Linux exposes the time of the last ACK.
func hasRecentAcknowledgment(net.Conn, time.Duration) bool { return false }
