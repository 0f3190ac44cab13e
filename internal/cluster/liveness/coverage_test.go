package liveness

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

const coveredHostID = 7

// coverageFixture is a gateway with one host.
type coverageFixture struct {
	*Monitor
	now time.Duration
	// maxSilence is the longest time between two answers.
	lastAnswer, maxSilence time.Duration
	// isHostSending makes the host send heartbeats unasked.
	isHostSending bool
}

func newCoverageFixture(dataPortCount int) *coverageFixture {
	monitor := NewMonitor(Node{Role: ovgatev1.Role_ROLE_GATEWAY, DataPortCount: dataPortCount}, rand.New(rand.NewPCG(1, 1)), 0)
	monitor.Add(Node{ID: coveredHostID, Role: ovgatev1.Role_ROLE_HOST}, 0)
	return &coverageFixture{Monitor: monitor}
}

// runTicks answers each request from a port outside blocked, and returns the number of requests.
func (f *coverageFixture) runTicks(duration time.Duration, blocked ...PortIndex) (requestCount int) {
	for end := f.now + duration; f.now < end; f.now += observerTick {
		for actions := f.Tick(nil, f.now, f.now); len(actions) > 0; actions = actions[1:] {
			action := actions[0]
			if action.To != coveredHostID {
				if !slices.Contains(blocked, ControlPort) {
					f.Hear(action.To, f.now)
				}
				continue
			}
			requestCount++
			if !slices.Contains(blocked, action.Port) {
				f.Hear(coveredHostID, f.now)
				actions = append(actions, f.RecordHeartbeatAnswer(coveredHostID, action.Port, action.CheckIndex, f.now)...)
				f.lastAnswer = f.now
			}
		}
		if f.isHostSending {
			f.Hear(coveredHostID, f.now)
		}
		f.maxSilence = max(f.maxSilence, f.now-f.lastAnswer)
	}
	return requestCount
}

func TestHostMustAnswerOnEveryDataPort(t *testing.T) {
	f := newCoverageFixture(4)
	for _, step := range []struct {
		name        string
		duration    time.Duration
		blocked     []PortIndex
		isAnswering bool
	}{
		{"one port is blocked from the start", 10 * time.Second, []PortIndex{3}, false},
		{"it opens", time.Second, nil, true},
		{"all ports lose the requests of one second", time.Second, []PortIndex{1, 2, 3, 4}, true},
		{"the loss continues", 1500 * time.Millisecond, []PortIndex{1, 2, 3, 4}, false},
		{"it ends", time.Second, nil, true},
		{"one port is blocked later", 6 * time.Second, []PortIndex{4}, false},
		{"the other ports do not hide that", 10 * time.Second, []PortIndex{4}, false},
	} {
		f.runTicks(step.duration, step.blocked...)
		if isAnswering := f.IsAnswering(coveredHostID, f.now); isAnswering != step.isAnswering {
			t.Fatalf("%s: IsAnswering is %t, expected %t", step.name, isAnswering, step.isAnswering)
		}
		if f.maxSilence > repeatThreshold {
			t.Fatalf("%s: the host was silent for %v, expected at most %v", step.name, f.maxSilence, repeatThreshold)
		}
	}
}

func TestHeardHostMustAnswerOnTheControlPort(t *testing.T) {
	const timeout = HeardThreshold + 7*HostInterval
	for start := time.Second; start < 10*time.Second; start += 250 * time.Millisecond {
		f := newCoverageFixture(4)
		f.isHostSending = true
		f.runTicks(start)
		wasAnswering := f.IsAnswering(coveredHostID, f.now)
		f.runTicks(timeout, ControlPort)
		if isAnswering := f.IsAnswering(coveredHostID, f.now); !wasAnswering || isAnswering {
			t.Errorf("IsAnswering is %t at %v and %t after a block of %v, expected true and false", wasAnswering, start, isAnswering, timeout)
		}
	}
}

func TestSilentObserversAdvanceTheCheckOfTheControlPort(t *testing.T) {
	for start := time.Second; start < 10*time.Second; start += 250 * time.Millisecond {
		f := newCoverageFixture(4)
		f.Add(Node{ID: 1, Role: ovgatev1.Role_ROLE_CONTROL}, 0)
		f.runTicks(start)
		wasAnswering := f.IsAnswering(coveredHostID, f.now)
		f.runTicks(3*time.Second, ControlPort)
		if isAnswering := f.IsAnswering(coveredHostID, f.now); !wasAnswering || isAnswering {
			t.Errorf("IsAnswering is %t at %v and %t after a block of 3 s, expected true and false", wasAnswering, start, isAnswering)
		}
	}
}

func TestContactVersionChangesExactlyWithTheState(t *testing.T) {
	f := newCoverageFixture(1)
	for index, step := range []struct {
		blocked       []PortIndex
		expectsChange bool
	}{{nil, true}, {nil, false}, {[]PortIndex{1}, true}, {[]PortIndex{ControlPort, 1}, true}, {[]PortIndex{ControlPort, 1}, false}, {nil, true}} {
		version := f.GetContactVersion()
		f.runTicks(5*time.Second, step.blocked...)
		if hasChanged := f.GetContactVersion() != version; hasChanged != step.expectsChange {
			t.Errorf("step %d: the version has changed: %t, expected %t", index, hasChanged, step.expectsChange)
		}
	}
}

func TestAnsweringHostCostsNineExchangesInEightSeconds(t *testing.T) {
	for _, dataPortCount := range []int{1, 64} {
		f := newCoverageFixture(dataPortCount)
		f.runTicks(2 * time.Second)
		requestCount := f.runTicks(80 * time.Second)
		if isAnswering := f.IsAnswering(coveredHostID, f.now); requestCount != 90 || !isAnswering {
			t.Errorf("%d data ports: 80 s took %d requests and IsAnswering is %t, expected 90 and true", dataPortCount, requestCount, isAnswering)
		}
	}
}

func TestFreezeOfTheGatewayEndsNoCoverage(t *testing.T) {
	f := newCoverageFixture(1)
	f.runTicks(2 * time.Second)
	for f.runTicks(observerTick, 1) == 0 {
		continue
	}
	f.now += time.Minute
	f.runTicks(observerTick, 1)
	if !f.IsAnswering(coveredHostID, f.now) {
		t.Fatal("IsAnswering is false after two requests, expected true")
	}
}
