package client

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

func TestSearchFindsTheSessionOfALostGateway(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 4)
		fleet.gateways[1].trace.Store(3)
		fleet.gateways[3].trace.Store(frame.TraceHeld)
		fleet.gateways[0].issueVerdict(true)
		fleet.leg.reset()
		fleet.gateways[3].adoptSession()
	})
}

func TestRetirementWaitsForEveryGatewayAndWarns(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 3)
		fleet.gateways[2].isMute.Store(true)
		fleet.gateways[0].issueVerdict(true)
		fleet.leg.reset()
		if line := receive(t, fleet.warnings); !strings.Contains(line, "a gateway that has taken over") {
			t.Fatalf("logged %q, expected the warning of a search", line)
		}
		check(t, fleet.conn.Err())
		fleet.gateways[2].isMute.Store(false)
		receive(t, fleet.conn.Done())
		expectCode(t, fleet.conn.Err(), CodeConnectionReset)
	})
}

func TestCrashDoesNotWaitForAnUnreachableGateway(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 3)
		fleet.gateways[2].isMute.Store(true)
		fleet.gateways[0].issueVerdict(false)
		fleet.leg.reset()
		receive(t, fleet.conn.Done())
		expectCode(t, fleet.conn.Err(), CodeGatewayLost)
	})
}

// setTransferCount gives the witnesses transferCount for the first gateway, which states 7 to the session.
func (fleet *fakeFleet) setTransferCount(transferCount uint64) {
	fleet.transferLimit.Store(transferCount + 1)
	fleet.leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{Endpoints: []string{fleet.gateways[1].getEndpoint()}, TransferCount: 7})
	fleet.leg.send(encodeFrame(frame.TypeData, []byte("x")))
	_, err := fleet.conn.Read(make([]byte, 1))
	check(fleet.t, err)
}

func TestCrashWithoutANewTransferNeedsNoSearch(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 3)
		var traceCount atomic.Int64
		for _, gateway := range fleet.gateways {
			gateway.onTrace.Store(new(func() { traceCount.Add(1) }))
		}
		fleet.setTransferCount(7)
		fleet.gateways[0].issueVerdict(false)
		fleet.leg.reset()
		receive(t, fleet.conn.Done())
		expectCode(t, fleet.conn.Err(), CodeGatewayLost)
		if count := traceCount.Load(); count != 0 {
			t.Errorf("the gateways received %d queries for the session, expected 0", count)
		}
	})
}

func TestCrashAfterANewTransferStartsASearch(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 3)
		fleet.gateways[2].trace.Store(frame.TraceHeld)
		fleet.setTransferCount(8)
		fleet.gateways[0].issueVerdict(false)
		fleet.leg.reset()
		fleet.gateways[2].adoptSession()
	})
}

// endFirstProcess closes the first gateway's sockets without a verdict. The others have missed its heartbeat.
func (fleet *fakeFleet) endFirstProcess() {
	for _, witness := range fleet.gateways {
		witness.silenceMs.Store(uint32(minWitnessSilence.Milliseconds()))
	}
	fleet.gateways[0].listener.Close()
	fleet.leg.reset()
}

func TestKilledProcessWithoutATransferNeedsNoSearch(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 8)
		var traceCount atomic.Int64
		for _, gateway := range fleet.gateways {
			gateway.onTrace.Store(new(func() { traceCount.Add(1) }))
		}
		fleet.transferLimit.Store(1)
		fleet.endFirstProcess()
		receive(t, fleet.conn.Done())
		expectCode(t, fleet.conn.Err(), CodeGatewayLost)
		if count := traceCount.Load(); count != 0 {
			t.Errorf("the gateways received %d queries for the session, expected 0", count)
		}
	})
}

// The seeds are random, so each of the 20 runs may ask the two witnesses first.
func TestTwoCutOffWitnessesDoNotHideAnExitedGatewaysTransfer(t *testing.T) {
	for index := range 20 {
		runSubtestInBubble(t, fmt.Sprint(index), func(t *testing.T) {
			fleet := newFakeFleet(t, 8)
			fleet.hasSinglePage.Store(true)
			fleet.gateways[1].isCutOff.Store(true)
			fleet.gateways[2].isCutOff.Store(true)
			for _, slow := range fleet.gateways[3:] {
				slow.listDelay.Store(int64(10 * time.Millisecond))
			}
			fleet.gateways[7].trace.Store(frame.TraceHeld)
			fleet.endFirstProcess()
			fleet.gateways[7].adoptSession()
		})
	}
}

func TestSilenceAfterANewTransferStartsASearch(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 3)
		fleet.gateways[2].trace.Store(frame.TraceHeld)
		fleet.setTransferCount(8)
		fleet.gateways[0].isDown.Store(true)
		fleet.leg.reset()
		fleet.gateways[2].adoptSession()
	})
}

func TestRetirementStartsASearchDespiteAStaleTransferCount(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 3)
		fleet.transferLimit.Store(1)
		fleet.gateways[2].trace.Store(frame.TraceHeld)
		fleet.gateways[0].issueVerdict(true)
		fleet.leg.reset()
		fleet.gateways[2].adoptSession()
	})
}

func TestTransferLimitIsZeroIfARedirectMayBeMissing(t *testing.T) {
	const heardAt = time.Minute
	c := &connection{session: &Conn{}, transferCount: 7}
	c.session.holder.Store(&holder{incarnation: 1})
	for name, test := range map[string]struct {
		silence    silence
		hasCrashed bool
		expected   uint64
	}{
		"silence":                 {silence{heardAt: heardAt}, false, 8},
		"crash":                   {silence{heardAt: heardAt, lostAt: heardAt + 4*time.Second}, true, 8},
		"refusal after a silence": {silence{heardAt: heardAt, lostAt: heardAt}, false, 0},
		"absence":                 {silence{heardAt: heardAt, lostAt: heardAt + minAbsence}, true, 0},
		"route change":            {silence{cause: causeRouteChange}, true, 0},
		"reported by a gateway":   {silence{search: searchState{wasFound: true}}, true, 0},
	} {
		if limit := c.getTransferLimit(&watch{holder: holder{incarnation: 1}, hasCrashed: test.hasCrashed}, &test.silence); limit != test.expected {
			t.Errorf("%s: the limit is %d, expected %d", name, limit, test.expected)
		}
	}
}

// The destination answers before the transfer, and the source after it.
func TestSearchFindsASessionThatMovesDuringARound(t *testing.T) {
	t.Parallel()
	for name, sourceExits := range map[string]bool{"tombstone": false, "exit": true} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			fleet := newFakeFleet(t, 3)
			source, destination, denied := fleet.gateways[1], fleet.gateways[2], make(chan struct{})
			isFirst := true
			destination.onTrace.Store(new(func() {
				if !isFirst {
					destination.trace.Store(frame.TraceHeld)
					return
				}
				isFirst = false
				close(denied)
			}))
			source.onTrace.Store(new(sync.OnceFunc(func() {
				select {
				case <-denied:
				case <-t.Context().Done():
				}
				if source.trace.Store(3); sourceExits {
					source.issueVerdict(true)
				}
			})))
			fleet.gateways[0].issueVerdict(true)
			fleet.leg.reset()
			destination.adoptSession()
		})
	}
}

func TestLossOfAHolder(t *testing.T) {
	const reset = time.Minute
	afterReset := silence{cause: causeReset, heardAt: reset, start: reset, addedAt: reset, canReattach: true}
	afterSleep := silence{heardAt: time.Second, start: reset, addedAt: reset, canReattach: true}
	for name, test := range map[string]struct {
		silence             silence
		isRefused, isDenied bool
		evidence            evidence
		expected            action
		expectedDelay       time.Duration
	}{
		"killed process":                  {afterReset, true, true, evidence{missedAt: reset + 1}, actionResetRefused, queryInterval},
		"firewall before one gateway":     {afterReset, true, true, evidence{hearing: hearingReport{heardAt: reset + time.Second}}, actionWait, time.Minute},
		"no witness":                      {afterReset, true, false, evidence{}, actionResetRefused, refusalTimeout},
		"refusal after a silence":         {afterSleep, true, true, evidence{missedAt: reset + 1}, actionWait, time.Minute},
		"crash, and a silent gateway":     {afterReset, false, false, evidence{isDead: true}, actionResetDead, shortSearchTimeout},
		"the same after a sleep":          {afterSleep, false, false, evidence{isDead: true}, actionResetDead, longSearchTimeout},
		"retirement and a silent gateway": {afterSleep, true, false, evidence{isDead: true, isRetired: true}, actionWait, time.Minute},
	} {
		state, options, elapsed := test.silence, Options{}.withDefaults(), time.Duration(0)
		var actual action
		for ; elapsed < time.Minute; elapsed += queryInterval {
			now := reset + elapsed
			if test.isRefused {
				state.recordRefusal(now, now, refusalByKernel)
			}
			if actual = state.decideAction(now, test.evidence, &options); actual != actionWait {
				break
			}
			if state.isSearchDue(now) && test.isDenied {
				state.search.startedAt, state.search.deniedAt = now, now
			}
		}
		if actual != test.expected || elapsed != test.expectedDelay {
			t.Errorf("%s: action %d after %v, expected %d after %v", name, actual, elapsed, test.expected, test.expectedDelay)
		}
	}
}

// The gateway that reports the session refuses TCP connections, and then dies. Another one is unreachable, so no round denies the session.
func TestFailoverResumesOnceASearchNoLongerFindsTheSession(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet, _ := startFailoverFleet(t, 50)
		origin, finder, successor, unreachable := fleet.gateways[0], fleet.gateways[1], fleet.gateways[2], fleet.gateways[3]
		var reportCount atomic.Int64
		finder.trace.Store(frame.TraceHeld)
		finder.onTrace.Store(new(func() { reportCount.Add(1) }))
		time.Sleep(time.Second)
		origin.isDown.Store(true)
		unreachable.isDown.Store(true)
		for _, gateway := range []*fakeGateway{origin, finder, unreachable} {
			gateway.listener.Close()
		}
		fleet.leg.reset()
		if time.Sleep(2 * searchInterval); reportCount.Load() == 0 {
			t.Fatal("no search has found the session")
		}
		origin.issueVerdict(false)
		finder.issueVerdict(false)
		if _, attach := successor.acceptAttach(); attach.Failover == nil {
			t.Errorf("the client sent %v, expected a failover", attach)
		}
	})
}
