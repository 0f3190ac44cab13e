package tcp

import (
	"testing"
	"time"
)

func TestWindowStepIsASegmentAfterAGuestsTimeout(t *testing.T) {
	for name, showTimeout := range map[string]func(*restartScript){
		"lost packet":        func(s *restartScript) { s.identification++; s.sendSegment(len(s.received), WindowUnit) },
		"duplicate in pause": func(s *restartScript) { s.pauseFor(time.Second, len(s.received), WindowUnit, 0, 200) },
	} {
		s := startRestartScript(t, true, fullSize)
		s.pauseFor(time.Second, 0, 0)
		if step := s.GetWindowStep(s.now); step != WindowUnit {
			t.Errorf("%s: the first step is %d bytes, expected %d", name, step, WindowUnit)
		}
		showTimeout(s)
		if step := s.GetWindowStep(s.now); step < fullSize || step >= fullSize+WindowUnit || step%WindowUnit != 0 {
			t.Errorf("%s: the next step is %d bytes, expected the lowest window for %d", name, step, fullSize)
		}
		if step := s.GetWindowStep(s.now + segmentStepPeriod); step != WindowUnit {
			t.Errorf("%s: the step after %s is %d bytes, expected %d", name, segmentStepPeriod, step, WindowUnit)
		}
	}
}

// After a second outage, the small window would last until the reader's return, and the guest's persist timer has backed off by then.
func TestLostWindowStepLeavesNoSmallWindow(t *testing.T) {
	s := startRestartScript(t, true, fullSize, fullSize)
	offset := len(s.received)
	s.ShrinkWindow(InitialWindow - offset - smallRepairWindow)
	s.expectWindow("A 0+0 ack 1976", smallRepairWindow)
	s.pauseFor(3*time.Second, 0, 0)
	s.Flush(s.now)
	s.packets = nil
	s.sendSegment(offset+smallRepairWindow, 0)
	s.expectUnreachableCount(offset, getMaxBackoff(6*time.Second))
	s.sendSegment(offset, smallRepairWindow)
	s.Flush(s.now)
	s.pauseFor(3*time.Second, 0, 0)
	s.Flush(s.now)
	s.sendSegment(offset+smallRepairWindow, 0)
	s.Flush(s.now)
	s.packets = nil
	s.GrantWindow(InitialWindow)
	s.expectWindow("A 0+0 ack 2008", fullSize)
}
