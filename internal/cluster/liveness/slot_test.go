package liveness

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// recordHeartbeats runs a gateway from start to end with hosts 1 to hostCount, which all answer.
// It returns the monotonic times of the heartbeats for each host.
func recordHeartbeats(hostCount int, start, end time.Duration, getWallTime func(now time.Duration) time.Duration) map[model.IncarnationID][]time.Duration {
	monitor := NewMonitor(Node{Role: ovgatev1.Role_ROLE_GATEWAY, DataPortCount: 2}, rand.New(rand.NewPCG(1, 1)), start)
	for index := range hostCount {
		monitor.Add(Node{ID: model.IncarnationID(index + 1), Role: ovgatev1.Role_ROLE_HOST}, start)
	}
	times := map[model.IncarnationID][]time.Duration{}
	for now := start; now < end; now += monitor.GetTickDelay(0, getWallTime(now)) {
		for actions := monitor.Tick(nil, now, getWallTime(now)); len(actions) > 0; actions = actions[1:] {
			action := actions[0]
			times[action.To] = slices.Compact(append(times[action.To], now))
			monitor.Hear(action.To, now+time.Microsecond)
			actions = append(actions, monitor.RecordHeartbeatAnswer(action.To, action.Port, action.CheckIndex, now+time.Microsecond)...)
		}
	}
	return times
}

func TestGatewaysSendToAHostTogether(t *testing.T) {
	const hostCount = 40
	getWallTime := func(now time.Duration) time.Duration { return now + 1234567*time.Microsecond }
	first := recordHeartbeats(hostCount, 0, 10*time.Second, getWallTime)
	second := recordHeartbeats(hostCount, 1337*time.Millisecond, 10*time.Second, getWallTime)
	hostCountByTime := map[time.Duration]int{}
	for host, times := range first {
		times = times[len(times)-5:]
		if other := second[host]; !slices.Equal(times, other[len(other)-5:]) || times[4]-times[0] != 4*HostInterval {
			t.Errorf("host %d: heartbeats at %v and %v, expected the same last five, one each second", host, times, other)
		}
		hostCountByTime[times[0]]++
	}
	if expected := int(HostInterval / observerTick); len(hostCountByTime) != expected {
		t.Errorf("the hosts use %d slots, expected %d", len(hostCountByTime), expected)
	}
}

func TestWallClockDelaysNoHeartbeat(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for name, getWallTime := range map[string]func(time.Duration) time.Duration{
		"stopped":   func(time.Duration) time.Duration { return 0 },
		"backwards": func(now time.Duration) time.Duration { return -now },
		"random":    func(time.Duration) time.Duration { return time.Duration(random.Int64N(int64(time.Hour))) },
	} {
		for host, times := range recordHeartbeats(20, 0, 30*time.Second, getWallTime) {
			times = append(times, 30*time.Second)
			for index := range len(times) - 1 {
				if gap := times[index+1] - times[index]; gap > HostInterval+observerTick/2 {
					t.Errorf("%s wall clock: host %d received no heartbeat for %v, expected at most %v", name, host, gap, HostInterval+observerTick/2)
				}
			}
		}
	}
}
