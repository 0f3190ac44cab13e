package datapath

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ovgate/ovgate/internal/host/conntrack"
)

// A verdict leaves under 2 s for the resets, and delivering the segments takes about half of that.
func TestTicklePacingLeavesTimeForAHotVM(t *testing.T) {
	const connectionCount, maxPacingDelay = 18_000, 750 * time.Millisecond
	segmentCount := 0
	path := newTestPath(t, NewMemoryPort(func(packets [][]byte) { segmentCount += len(packets) }), &datagramCounter{})
	tickles := make([]conntrack.Tickle, connectionCount)
	for index := range tickles {
		tickles[index].Key = conntrack.Key{Gateway: ingressAddress.As4(), GatewayPort: uint16(index + 1), GuestPort: 22}
	}
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		path.attached.sendTickles(t.Context(), tickles)
		if delay := time.Since(start); delay > maxPacingDelay || segmentCount != 4*connectionCount {
			t.Errorf("%d segments waited for %s, expected %d segments and at most %s", segmentCount, delay, 4*connectionCount, maxPacingDelay)
		}
	})
}
