package datapath

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/datapath/tap"
)

func TestRateLimitCountsTheDatagramsOfEachFrame(t *testing.T) {
	const frameCount, segmentsPerFrame, rate = 500, 100, 1000
	counter := &datagramCounter{}
	path := newTestPath(t, NewMemoryPort(func([][]byte) {}), counter)
	path.receiveDatagram(path.encodeDatagram(newSegment(ingressAddress, testVM.Address, 1)))
	start, batch := time.Now(), outboundBatch{attached: path.attached}
	for range frameCount {
		requireSuccess(t, path.plane.ApplyRateLimit(path.gateway, &ovgatev1.RateLimit{VmId: testVM.ID[:], DatagramsPerSecond: rate}))
		batch.HandlePacket(guestSegment{payload: strings.Repeat("x", segmentsPerFrame*minSegmentSize)}.encode(), tap.Offload{SegmentSize: minSegmentSize})
	}
	batch.EndBatch()
	if limit := minRateLimitBurst + segmentsPerFrame + int(time.Since(start).Seconds()*rate); counter.count == 0 || counter.count > limit {
		t.Errorf("%d datagrams left, expected 1 to %d", counter.count, limit)
	}
}

func TestRateLimitAppliesToOneLoopUntilItExpires(t *testing.T) {
	limited, other := netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.1:2")
	var limits rateLimits
	limits.setLimit(limited, 1, 0)
	if !limits.admitDatagrams(limited, 1000, 0) || limits.admitDatagrams(limited, 1, rateLimitLifetime-1) {
		t.Error("expected the limit to admit only the first frame")
	}
	if !limits.admitDatagrams(other, 1, 0) {
		t.Error("the limit applies to another loop")
	}
	if !limits.admitDatagrams(limited, 1, rateLimitLifetime) || limits.hasLimits.Load() {
		t.Errorf("the limit outlasts %s", rateLimitLifetime)
	}
}

func TestInvalidRateLimitIsRefused(t *testing.T) {
	path, _ := newRecordedPath(t)
	for _, message := range []*ovgatev1.RateLimit{{}, {VmId: testVM.ID[:], DataPortIndex: 1}} {
		if path.plane.ApplyRateLimit(path.gateway, message) == nil {
			t.Errorf("%v was accepted", message)
		}
	}
}
