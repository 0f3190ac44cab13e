package client

import (
	"fmt"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// Each Ack frame that joins no other frame wakes a thread of the client and the gateway's loop.
func TestDownloadIsAcknowledgedSparsely(t *testing.T) {
	for hasFailover, expected := range map[bool]frame.Offset{false: 1 << 20, true: 256 << 10} {
		t.Run(fmt.Sprint("failover=", hasFailover), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster := newFakeCluster(t)
				results := cluster.startDial(t.Context(), cluster.newClient(Options{Failover: hasFailover}))
				leg := cluster.acceptTicket()
				leg.sendMessage(frame.TypeOpened, &ovgatev1.Opened{SessionId: 1, CanReattach: true})
				result := receive(t, results)
				check(t, result.err)
				conn := result.conn
				defer conn.endSession(nil, endByResult)
				conn.mutex.Lock()
				conn.download.Window.Extend(4 << 20)
				conn.mutex.Unlock()
				data := make([]byte, 16<<10)
				for range (1 << 20) / len(data) {
					leg.send(encodeFrame(frame.TypeData, data))
				}
				offset, err := frame.ParseOffset(leg.waitForFrame(frame.TypeAck))
				if check(t, err); offset != expected {
					t.Errorf("the first Ack has the offset %d, expected %d", offset, expected)
				}
			})
		})
	}
}
