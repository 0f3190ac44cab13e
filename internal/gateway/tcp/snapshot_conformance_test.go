package tcp_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/gateway/tcp"
	"github.com/ovgate/ovgate/internal/util/timerwheel"
)

func TestEchoThroughSnapshots(t *testing.T) {
	t.Parallel()
	forEachPeer(t, guestEndpoint.Port(), func(t *testing.T, d *driver) {
		d.impairment = impairment{loss: 0.01, duplication: 0.02, reordering: 0.05}
		const size, interval = 1 << 19, 10_000
		moveCount, nextMove := 0, 0
		getTime := func() time.Duration { return d.now }
		d.exchangeEcho(size, func() bool {
			if _, isFinal := d.conn.GetInitialSequence(); !isFinal || len(d.received) < nextMove {
				return true
			}
			moveCount, nextMove = moveCount+1, len(d.received)+interval
			frozenAt := getTime()
			snapshot := d.conn.Export(frozenAt)
			d.conn.Release()
			// Each successor has a clock of its own.
			offset := time.Duration(d.random.Int64N(int64(100 * time.Hour)))
			getTime = func() time.Duration { return d.now + offset }
			d.stack = tcp.NewStack(tcp.StackConfig{MTU: testMTU, Now: getTime})
			d.stack.RunTimers()
			var err error
			d.conn, err = d.stack.Import(netip.AddrPortFrom(gatewayAddress, 40000), guestEndpoint, snapshot, timerwheel.NewShift(int64(frozenAt), getTime()), d)
			if err != nil {
				t.Fatal(err)
			}
			d.conn.Resume()
			return true
		})
		if moveCount < size/tcp.InitialWindow {
			t.Errorf("the connection has moved %d times, expected at least once in each window", moveCount)
		}
	})
}
