//go:build !linux

package client

import (
	"net"
	"time"
)

// configureRetransmission leaves the operating system's retransmission limits in place.
func configureRetransmission(net.Conn, time.Duration) {}

// countTimeouts and the following functions return 0, since only Linux exposes these values.
func countTimeouts(net.Conn) int { return 0 }

func getRetransmissionTimeout(net.Conn) time.Duration { return 0 }

func getRoundTrip(net.Conn) time.Duration { return 0 }
