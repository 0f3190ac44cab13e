package promises

import (
	"fmt"
	"slices"
	"time"
)

// stallLookback covers the events before a stall that can have left a guest's timers backed off.
const stallLookback = 4 * time.Second

// stallContext describes what else the history has about a stall, on one line. It tells a late resume, a
// shortage of CPU time and one connection's timer apart, also when only the test's output is kept.
type stallContext struct {
	checker *checker
	session sessionRecord
	stall   span
}

func (context stallContext) String() string {
	c, vm, stall := context.checker, context.session.VM, context.stall
	period := stall.shift(-stallLookback, 0)
	var guestGaps []span
	for _, guest := range c.Guests {
		if guest.Result == resultStalled && guest.VM == vm {
			guestGaps = append(guestGaps, guest.Stalls...)
		}
	}
	var events []string
	for _, residence := range c.residences[vm] {
		if residence.Interval.overlaps(stall) {
			events = append(events, "on "+residence.Host)
		}
	}
	for _, fault := range c.Faults {
		if fault.Outer.overlaps(period) {
			events = append(events, fmt.Sprint(fault.Kind, " ", fault.Node, " ", fault.Outer))
		}
	}
	middle := stall.Start.Add(stall.getDuration() / 2)
	isStalled := func(s sessionRecord) bool { return len(selectOverlapping(s.Stalls, span{middle, middle})) > 0 }
	return fmt.Sprintf("%d sessions waited, %d of them for this VM; pauses %v; the guest did not run during %v; the recorder was late during %v; %q",
		c.countSessions(isStalled), c.countSessions(func(s sessionRecord) bool { return s.VM == vm && isStalled(s) }),
		selectOverlapping(c.pauses[vm], period), selectOverlapping(guestGaps, period), selectOverlapping(c.LateTimers, stall), events)
}

func selectOverlapping(spans []span, interval span) []span {
	return slices.DeleteFunc(slices.Clone(spans), func(s span) bool { return !s.overlaps(interval) })
}
