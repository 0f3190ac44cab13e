//go:build !linux

package client

import (
	"net"
	"time"
)

// configureRetransmission leaves the operating system's retransmission limits in place.
func configureRetransmission(net.Conn, time.Duration) {}

func updateRTOCap(net.Conn, bool) (isCapped bool) { return false }

func removeRTOCap(net.Conn) {}

func pushUnsentBytes(net.Conn) {}

// setKeepAliveProbes does nothing, since unanswered keepalives would end the session before the client timeout.
func setKeepAliveProbes(net.Conn, bool) {}

// readTCPState returns false, since only Linux exposes the time of the last ACK.
func readTCPState(net.Conn) (tcpState, bool) { return tcpState{}, false }
