package session

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/gateway/tcp"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/util/timerwheel"
)

// blockGuest lets the guest fill each window for duration while the client takes nothing, and returns its longest wait.
func (x *transfer) blockGuest(duration time.Duration) (maxWait time.Duration) {
	x.isBlocked = true
	for sentAt, end := x.now, x.now+duration; x.now < end; x.now += time.Second {
		if x.OnTimer(x.now); x.downloadWindow > 0 {
			x.sendFromGuest(make([]byte, x.downloadWindow))
			sentAt = x.now
		}
		maxWait = max(maxWait, x.now-sentAt)
	}
	x.isBlocked = false
	return maxWait
}

func TestBlockedGuestProgressesThroughEachOutage(t *testing.T) {
	for _, hasGrown := range []bool{false, true} {
		limits := newLimits(1 << 30)
		x := openTransfer(limits.GetAccount("tenant"))
		if x.OnClientCredit(frame.MaxWindow, x.now); hasGrown {
			x.growWindows()
		}
		for outage := range 4 {
			size := x.ToClient.Window.Size()
			if wait := x.blockGuest(earlyWindowStepDuration - time.Minute); wait > earlyWindowStepInterval {
				t.Fatalf("outage %d: the guest waited %s at first, expected at most %s", outage, wait, earlyWindowStepInterval)
			}
			if wait := x.blockGuest(12 * time.Hour); wait > windowStepInterval {
				t.Fatalf("outage %d: the guest waited %s, expected at most %s", outage, wait, windowStepInterval)
			}
			if newSize := x.ToClient.Window.Size(); x.state != Open || newSize > min(size+windowStepReserve, tcp.MaxWindow) || limits.reserved.Load() != int64(x.countReservedBytes()) {
				t.Fatalf("outage %d: the window grew from %d to %d bytes in state %s, with %d reserved", outage, size, newSize, stateNames[x.state], limits.reserved.Load())
			}
			x.Flush(x.now)
			x.queuedSize = 0
		}
	}
}

const segmentStep = 43 * tcp.WindowUnit

// A guest with a low tcp_rto_max_ms needs the short interval after an outage too.
func TestStepsOfASegmentKeepTheShortInterval(t *testing.T) {
	limits := newLimits(1 << 30)
	x := openTransfer(limits.GetAccount("tenant"))
	x.OnClientCredit(frame.MaxWindow, x.now)
	x.blockGuest(10 * time.Second)
	x.now, x.windowStep = x.now+10*time.Second, segmentStep
	size := x.ToClient.Window.Size()
	wait := x.blockGuest(20 * earlyWindowStepInterval)
	if growth := x.ToClient.Window.Size() - size; wait > earlyWindowStepInterval || growth != 20*segmentStep || limits.reserved.Load() != int64(x.countReservedBytes()) {
		t.Errorf("the guest waited %s and sent %d bytes, with %d reserved; expected %s and %d bytes", wait, growth, limits.reserved.Load(), earlyWindowStepInterval, 20*segmentStep)
	}
}

// The guest fills a smaller window, or the rest of a larger one, only at its persist timer.
func TestStepIncludesTheUnusedWindow(t *testing.T) {
	for _, unusedSize := range []int{tcp.WindowUnit - 1, tcp.WindowUnit, segmentStep - 1} {
		x := openTransfer(newLimits(1 << 30).GetAccount("tenant"))
		x.isBlocked, x.windowStep = true, segmentStep
		x.sendFromGuest(make([]byte, x.downloadWindow-unusedSize))
		if x.OnTimer(x.now + earlyWindowStepInterval); x.downloadWindow != segmentStep {
			t.Errorf("with %d unused bytes, the guest may send %d, expected %d", unusedSize, x.downloadWindow, segmentStep)
		}
	}
}

func TestStepsOfASegmentLeaveAReserve(t *testing.T) {
	x := openTransfer(newLimits(1 << 30).GetAccount("tenant"))
	x.OnClientCredit(frame.MaxWindow, x.now)
	x.growWindows()
	x.windowStep = segmentStep
	if wait := x.blockGuest(24 * time.Hour); wait > windowStepInterval || x.state != Open {
		t.Errorf("the guest waited %s in state %s, expected at most %s", wait, stateNames[x.state], windowStepInterval)
	}
}

// A gateway of 0.2.0 lets the window grow to tcp.MaxWindow.
func TestFullWindowOfAnEarlierHolderStillGetsSteps(t *testing.T) {
	x := openTransfer(newLimits(1 << 30).GetAccount("tenant"))
	extra := tcp.MaxWindow - x.ToClient.Window.Size()
	x.account.addReservation(extra)
	x.GrantGuestWindow(x.ToClient.Window.Extend(extra))
	if wait := x.blockGuest(12 * time.Hour); wait > windowStepInterval || x.state != Open {
		t.Fatalf("the guest waited %s in state %s, expected at most %s", wait, stateNames[x.state], windowStepInterval)
	}
	var moved Direction
	if err := moved.importSnapshot(x.ToClient.export(), MaxSteppedWindow, timerwheel.NewShift(int64(x.now), x.now)); err != nil {
		t.Errorf("the next holder refuses the window: %v", err)
	}
	x.OnClientCredit(frame.MaxWindow, x.now)
	if x.Flush(x.now); x.ToClient.Window.Size() > maxGuestWindow || x.downloadWindow > tcp.MaxWindow {
		t.Errorf("after the outage, the window has %d bytes and the guest may send %d, expected at most %d", x.ToClient.Window.Size(), x.downloadWindow, maxGuestWindow)
	}
}

func TestWindowStepsNeedABlockedGuestAndMemory(t *testing.T) {
	idle, unfunded := openTransfer(newLimits(1<<30).GetAccount("tenant")), openTransfer(newLimits(0).GetAccount("tenant"))
	idle.advanceTime(time.Minute)
	unfunded.blockGuest(time.Minute)
	for _, x := range []*transfer{idle, unfunded} {
		if size := x.ToClient.Window.Size(); size != tcp.InitialWindow {
			t.Errorf("the window has %d bytes, expected %d", size, tcp.InitialWindow)
		}
	}
}

// Each step would restart the server's TCP_USER_TIMEOUT.
func TestPublishedSessionGetsNoWindowSteps(t *testing.T) {
	x := openTransfer(newLimits(1 << 30).GetAccount("tenant"))
	x.WaitForGuest(x.now)
	if wait := x.blockGuest(time.Minute); wait < time.Minute-time.Second || x.state != Open {
		t.Errorf("the guest waited %s in state %s, expected no progress in state Open", wait, stateNames[x.state])
	}
}
