package client

import (
	"testing"

	"github.com/ovgate/ovgate/internal/protocol/frame"
)

func TestDiscardFrameIsRepeatedOnEachConnection(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 2)
		fleet.conn.ReportDiscardedData()
		fleet.leg.waitForFrame(frame.TypeDiscard)
		fleet.leg.sendMessage(frame.TypeRedirect, fleet.gateways[1].describe(2))
		fleet.gateways[1].adoptSession().waitForFrame(frame.TypeDiscard)
	})
}
