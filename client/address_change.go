package client

import (
	"net"
	"time"
)

// addressChangeDelay is the time for which a connection must stay silent while its gateway answers at another address.
const addressChangeDelay = 5 * time.Second

// queryPath describes the last query that a watched gateway has answered itself.
type queryPath struct {
	answeredAt time.Duration // a value of readClock
	// clientAddress is the source IP address that the gateway has seen, or empty.
	localAddress, clientAddress string
}

// addressCheck notices that a session on a gateway of 19bcf43, which cannot reattach, has lost its address.
type addressCheck struct {
	localAddress, clientAddress string
	countTimeouts               func() int
	// changedAt is 0, or the time since which every answer has shown another address. timeoutCount is the count at that time.
	changedAt    time.Duration
	timeoutCount int
}

func newAddressCheck(socket net.Conn, clientAddress string) *addressCheck {
	return &addressCheck{localAddress: getLocalAddress(socket), clientAddress: clientAddress, countTimeouts: func() int { return countTimeouts(socket) }}
}

func getLocalAddress(socket net.Conn) string {
	address, _, _ := net.SplitHostPort(socket.LocalAddr().String()) // A custom dialer's socket may have none.
	return address
}

// hasMoved reports false for nil. A NAT with several addresses can give the queries another one than the
// session, so its address counts only while the kernel retransmits in vain.
func (check *addressCheck) hasMoved(now time.Duration, path queryPath) bool {
	if check == nil {
		return false
	}
	isLocalChange := path.localAddress != check.localAddress
	isRemoteChange := path.clientAddress != "" && path.clientAddress != check.clientAddress
	switch {
	case path.answeredAt == 0 || now-path.answeredAt > 2*pollInterval || (!isLocalChange && !isRemoteChange):
		check.changedAt = 0
		return false
	case check.changedAt == 0:
		check.changedAt, check.timeoutCount = now, check.countTimeouts()
	}
	return now-check.changedAt >= addressChangeDelay && (isLocalChange || check.countTimeouts()-check.timeoutCount >= minTimeoutCount)
}
