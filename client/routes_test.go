package client

import (
	"math/rand/v2"
	"net/netip"
	"testing"
)

func TestMultipathRouteChangesOnlyWhenItLosesTheSource(t *testing.T) {
	for _, hopCount := range []int{2, 4} {
		var sources []netip.Addr
		for index := range hopCount {
			sources = append(sources, netip.AddrFrom4([4]byte{192, 0, 2, byte(1 + index)}))
		}
		random := rand.New(rand.NewPCG(1, 2))
		watcher := &routeWatcher{
			findSource: func(netip.AddrPort) netip.Addr { return sources[random.IntN(len(sources))] },
			routes:     map[netip.AddrPort]*watchedRoute{{}: {source: sources[0], connections: map[*connection]struct{}{{}: {}}}},
		}
		requireChangeCount := func(step string, expected int) {
			t.Helper()
			changeCount := 0
			for range 1000 {
				changed, _ := watcher.checkRoutes(false)
				changeCount += len(changed)
			}
			if changeCount != expected {
				t.Errorf("%d next hops, %s: %d changes in 1000 checks, expected %d", hopCount, step, changeCount, expected)
			}
		}
		requireChangeCount("stable route", 0)
		remaining := sources[1:]
		sources = remaining
		requireChangeCount("first hop removed", 1)
		sources = []netip.Addr{{}}
		requireChangeCount("no route", 0)
		sources = remaining
		requireChangeCount("route returned", 1)
	}
}
