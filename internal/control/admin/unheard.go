package admin

import (
	"context"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/ovgate/ovgate/internal/control/broker"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// setUnheardCount tells the client that another control node may give a more complete answer.
func setUnheardCount(ctx context.Context, count int) {
	if call, ok := connect.CallInfoForHandlerContext(ctx); ok && count > 0 {
		call.ResponseHeader().Set(wire.UnheardCountHeader, strconv.Itoa(count))
	}
}

func countUnheardGateways(gateways []broker.Gateway, now time.Time) (count int) {
	for _, gateway := range gateways {
		if gateway.CheckAvailability(now) == broker.ReasonNoReport {
			count++
		}
	}
	return count
}
