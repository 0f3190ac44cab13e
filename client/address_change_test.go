package client

import (
	"testing"
	"time"
)

func TestOnlyALostAddressResetsASessionThatCannotReattach(t *testing.T) {
	const start = time.Minute
	for name, test := range map[string]struct {
		localAddress, clientAddress string
		isRetransmitting            bool
		expectedDelay               time.Duration
	}{
		"new local address":          {"192.0.2.2", "198.51.100.1", false, addressChangeDelay},
		"new NAT address":            {"192.0.2.1", "198.51.100.2", true, addressChangeDelay},
		"NAT pool after an outage":   {"192.0.2.1", "198.51.100.2", false, time.Minute},
		"outage of only the session": {"192.0.2.1", "198.51.100.1", true, time.Minute},
	} {
		timeoutCount, elapsed := 7, time.Duration(0)
		check := &addressCheck{localAddress: "192.0.2.1", clientAddress: "198.51.100.1", countTimeouts: func() int { return timeoutCount }}
		for ; elapsed < time.Minute && !check.hasMoved(start+elapsed, queryPath{start + elapsed, test.localAddress, test.clientAddress}); elapsed += time.Second {
			if test.isRetransmitting {
				timeoutCount++
			}
		}
		if elapsed != test.expectedDelay {
			t.Errorf("%s: the wait ended after %v, expected %v", name, elapsed, test.expectedDelay)
		}
	}
}
