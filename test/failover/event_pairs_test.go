package failover

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

var (
	firstPairSeed = flag.Uint64("first-seed", 0, "first seed of TestPairsOfEvents")
	pairSeedCount = flag.Uint64("seeds", 3, "number of seeds of TestPairsOfEvents")
)

// pairedEvent is something that happens to the sessions of gateway-0. Two events with one subject cannot overlap.
type pairedEvent struct {
	name, subject string
	isCrash       bool
	run           func(fleet failoverFleet, pause time.Duration) error
}

func newSignalEvent(name, gateway string, signal syscall.Signal) pairedEvent {
	return pairedEvent{name, gateway, signal != syscall.SIGTERM, func(fleet failoverFleet, _ time.Duration) error {
		if pid := fleet.GetNode(gateway).PID; pid != 0 {
			_ = syscall.Kill(pid, signal) // A gateway that retires may just have exited.
		}
		return nil
	}}
}

func newMigrationEvent(name string, flags ...string) pairedEvent {
	return pairedEvent{name, "guest", false, func(fleet failoverFleet, pause time.Duration) error {
		_, err := fleet.Migrate(fleet.Guest.Name, pause, flags...)
		return err
	}}
}

var pairedEvents = []pairedEvent{
	newSignalEvent("kill", "gateway-0", syscall.SIGKILL),
	newSignalEvent("freeze", "gateway-0", syscall.SIGSTOP),
	newSignalEvent("retirement", "gateway-0", syscall.SIGTERM),
	newSignalEvent("successor_kill", "gateway-1", syscall.SIGKILL),
	newSignalEvent("successor_freeze", "gateway-1", syscall.SIGSTOP),
	newSignalEvent("successor_retirement", "gateway-1", syscall.SIGTERM),
	newMigrationEvent("migration"),
	newMigrationEvent("aborted_migration", "--abort"),
	{"agent_restart", "guest", false, func(fleet failoverFleet, _ time.Duration) error {
		fleet.stopAgent("host-0", syscall.SIGTERM)
		_, err := harness.Run(fleet.NewSimCommand("node", "start", "host-0"))
		return err
	}},
}

// drawDelay returns a time up to limit, of which each power of ten from a millisecond on is equally likely.
func drawDelay(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(float64(time.Millisecond) * math.Pow(float64(limit/time.Millisecond), random.Float64()))
}

// TestPairsOfEvents gives sessions in each state two events with a delay between them. One with failover continues. Any other
// continues, or a crash resets both of its ends in time. No gateway keeps a session afterwards.
func TestPairsOfEvents(t *testing.T) {
	t.Parallel()
	for seed := *firstPairSeed; seed < *firstPairSeed+*pairSeedCount; seed++ {
		random := rand.New(rand.NewPCG(seed, 0))
		first, second := pairedEvents[random.IntN(len(pairedEvents))], pairedEvents[random.IntN(len(pairedEvents))]
		delay, pause := drawDelay(random, 4*time.Second), drawDelay(random, 4*time.Second)
		t.Run(fmt.Sprintf("%d_%s_%s", seed, first.name, second.name), func(t *testing.T) {
			t.Parallel()
			t.Logf("the delay is %v, and a pause lasts %v", delay, pause)
			runEventPair(t, [2]pairedEvent{first, second}, delay, pause)
		})
	}
}

func runEventPair(t *testing.T, events [2]pairedEvent, delay, pause time.Duration) {
	const resetLimit = 5 * time.Second
	fleet := startFleet(t, 3, "--standalone-agents")
	protected, plain := fleet.OpenEachState("gateway-0"), fleet.Guest.OpenEachState(fleet.NewClient(client.Options{}), "gateway-0")
	fleet.waitForClaims(len(protected))
	start := time.Now()
	var running sync.WaitGroup
	for index, event := range events {
		if index == 1 && event.subject == events[0].subject {
			running.Wait()
		}
		time.Sleep(time.Duration(index) * delay)
		running.Go(func() {
			if err := event.run(fleet, pause); err != nil {
				t.Error(err)
			}
		})
		for _, session := range slices.Concat(protected, plain) {
			session.SendIfActive()
		}
	}
	running.Wait()
	// A second signal ends a gateway as a crash does.
	if events[0].isCrash || events[1].isCrash || events[0].subject == events[1].subject && events[0].subject != "guest" {
		limit := time.Since(start) + resetLimit
		time.Sleep(resetLimit)
		lost := slices.DeleteFunc(slices.Clone(plain), func(session *duplex.Session) bool { return session.CheckOpen() == nil })
		if plain = slices.DeleteFunc(plain, func(session *duplex.Session) bool { return slices.Contains(lost, session) }); len(lost) > 0 {
			duplex.RequireClientResets(t, lost, client.CodeGatewayLost, start, limit)
			duplex.RequireGuestResets(t, lost, start, limit)
		}
	}
	duplex.RequireExchange(t, slices.Concat(protected, plain)...)
	duplex.RequireClose(t, slices.Concat(protected, plain)...)
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if sessions := fleet.ListSessions(); len(sessions) > 0 {
			return fmt.Errorf("the gateways keep the sessions %v", sessions)
		}
		return nil
	})
}
