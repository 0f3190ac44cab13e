//go:build !linux

package client

import (
	"net"
	"time"
)

// configureRetransmission leaves the operating system's retransmission limits in place.
func configureRetransmission(net.Conn, time.Duration) {}

// readTCPState returns false, since only Linux exposes the time of the last ACK.
func readTCPState(net.Conn) (tcpState, bool) { return tcpState{}, false }
