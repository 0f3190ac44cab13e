package client

import (
	"testing"
	"time"
)

// measureResetInBackoff returns the delay from a change of the NAT's address to the reset of a session
// whose kernel retransmits no more, or 0 if there is none in a minute. Answers over transport name the address.
func measureResetInBackoff(transport queryTransport) time.Duration {
	const changeTime = 10 * time.Second
	var now time.Duration
	state := &silence{clientAddress: "192.0.2.1", readTCPState: func() (tcpState, bool) {
		return tcpState{readAt: now, timeoutCount: 2}, true
	}}
	observed := evidence{clientAddress: "192.0.2.2"}
	for now = changeTime; now < changeTime+time.Minute; now += queryInterval {
		observed.answeredAt, observed.gatewayAnsweredAt = now-queryTimeout, now-queryTimeout
		observed.addresses.addSample(observed.clientAddress, transport)
		if state.decideAction(now, observed, new(Options{}.withDefaults())) == actionResetMoved {
			return now - changeTime
		}
	}
	return 0
}

func TestChangedNATAddressResetsASessionInBackoff(t *testing.T) {
	if delay := measureResetInBackoff(transportStream); delay != addressChangeDelay {
		t.Errorf("the reset came after %s (0 is none), expected %s", delay, addressChangeDelay)
	}
}

// A gateway of an earlier release reports the client's address only over UDP.
func TestKnownBugOlderGatewayDelaysTheResetForAChangedNATAddress(t *testing.T) {
	if delay := measureResetInBackoff(transportDatagram); delay != 0 {
		t.Errorf("the reset came after %s, expected none; if the bug is fixed, update the known issues", delay)
	}
}
