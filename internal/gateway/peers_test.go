package gateway

import (
	"slices"
	"strings"
	"testing"
)

func TestWitnessesOverlapEveryQuorum(t *testing.T) {
	for nodeCount := 2; nodeCount <= 128; nodeCount++ {
		// A quorum has half of the nodes, and the lost gateway is one of the others.
		lostPeerCount := nodeCount/2 - 1
		if count := len(selectWitnesses(slices.Repeat([]string{"192.0.2.100:7446"}, nodeCount-1))); count <= lostPeerCount {
			t.Errorf("%d gateways list %d witnesses, expected more than %d", nodeCount, count, lostPeerCount)
		}
	}
	if size := len(strings.Join(selectWitnesses(slices.Repeat([]string{strings.Repeat("a", 259)}, 100)), "")); size > maxWitnessListSize {
		t.Errorf("long names take %d bytes, expected at most %d", size, maxWitnessListSize)
	}
}
