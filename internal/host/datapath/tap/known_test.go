package tap

import (
	"slices"
	"testing"
	"time"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

var twoInterfaces = [][6]byte{guestMAC, {2, 0, 0, 0, 0, 8}}

func TestKnownBugGuestThatAnswersOnlyARPGetsCopiesOnAnotherInterface(t *testing.T) {
	guest := newInterfaceGuest(t, twoInterfaces, guestMAC, true)
	guest.writePacket()
	if destinations := guest.writePacket(); !slices.Contains(destinations, twoInterfaces[1]) {
		t.Errorf("the second packet went to %x, expected a copy for %x; if the bug is fixed, update the known issues", destinations, twoInterfaces[1])
	}
}

func TestKnownBugMovedAddressIsFoundAfterSeveralRetransmissions(t *testing.T) {
	guest := newInterfaceGuest(t, twoInterfaces, guestMAC, true)
	guest.sendPacket(guestMAC)
	guest.accepting = twoInterfaces[1]
	for index := range 4 {
		if slices.Contains(guest.writePacket(), guest.accepting) {
			t.Fatalf("transmission %d has reached the new interface, expected none of the first 4; if the bug is fixed, update the known issues", index)
		}
	}
	guest.expectDelivery(guest.accepting, 2)
}

func TestKnownBugGuestReceivesNothingDuringASlowCheck(t *testing.T) {
	runWithSlowCheck(t, func(device *slowCheckDevice) {
		device.writeNumberedPacket(1, 64)
		time.Sleep(3 * time.Second)
		device.requirePackets() // If the bug is fixed, update the known issues.
		device.results <- true
		device.requirePackets(1)
	})
}
