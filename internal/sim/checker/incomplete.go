package checker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ovgate/ovgate/internal/sim/record"
)

// A session is incomplete if one of its sides is still open at the end of verification. Every other check judges
// it as of that time. The records of the runner's final wait serve only to put it in one of these classes.
const (
	// incompleteLate has since ended as it should.
	incompleteLate = "incomplete_late"
	// incompleteHung is still open at the end of the final wait.
	incompleteHung = "incomplete_hung"
	// incompleteLost has ended with a reset, or without some of its bytes.
	incompleteLost = "incomplete_lost"
)

var incompleteClasses = []string{incompleteLost, incompleteHung, incompleteLate}

// GatewayView is a gateway's description of a session that it had after verification.
type GatewayView struct {
	SessionID   string
	Time        int64
	Description string
}

// finalSide is one side of an incomplete session at the end of the final wait.
type finalSide struct {
	endType   record.EventType
	endTime   int64
	endDetail string
	// sentByteCount and missingByteCount describe the frames that this side has sent.
	sentByteCount, missingByteCount int
	lastDeliveryTime                int64
}

// hasGuest reports whether the guest's side of the session can record an end.
func (session *session) hasGuest() bool { return session.accept != nil && session.vm.GoneTime == 0 }

// separateFinalWait moves what an incomplete session recorded after verification to finalSides. Wrong bytes count at any time.
func (checker *checker) separateFinalWait(session *session) {
	end := checker.Timeline.End
	if session.sides[record.Client].endTime <= end && (!session.hasGuest() || session.sides[record.Guest].endTime <= end) {
		return
	}
	session.finalSides = new([2]finalSide)
	for index := range session.sides {
		side, final := &session.sides[index], &session.finalSides[index]
		// Resets after the final wait come from the shutdown of the cluster.
		if side.endType == record.EventReset && side.endTime > max(end, checker.FinalWaitEnd) {
			side.endType, side.endTime, side.endDetail = "", never, ""
		}
		final.endType, final.endTime, final.endDetail = side.endType, side.endTime, side.endDetail
		for index := range side.frames {
			frame := &side.frames[index]
			final.sentByteCount += int(frame.byteCount)
			if frame.deliveryTime == never {
				final.missingByteCount += int(frame.byteCount)
			} else if final.lastDeliveryTime = max(final.lastDeliveryTime, frame.deliveryTime); frame.deliveryTime > end {
				frame.deliveryTime = never
			}
		}
		side.frames = slices.DeleteFunc(side.frames, func(frame frame) bool { return frame.scheduledTime > end })
		if side.endTime > end && side.wrongByteCount == 0 {
			side.endType, side.endTime, side.endDetail = "", never, ""
		}
		// A false EOF also counts at any time.
		if side.finReceivedTime > end && session.sides[1-index].finSentTime != never {
			side.finReceivedTime = never
		}
	}
}

// classifyIncompleteSessions follows classifyOutcome.
func (checker *checker) classifyIncompleteSessions() {
	views := map[string][]GatewayView{}
	for _, view := range checker.GatewayViews {
		views[view.SessionID] = append(views[view.SessionID], view)
	}
	for _, session := range checker.sessions {
		if session.finalSides == nil {
			continue
		}
		class := session.getIncompleteClass()
		checker.report.IncompleteSessions[class]++
		if len(checker.report.Examples[class]) < maxExampleCount {
			checker.addExample(class, session, checker.describeIncompleteSession(session, views[session.attempt.ProductID]))
		}
	}
}

func (session *session) getIncompleteClass() string {
	class := incompleteLate
	for index, final := range session.finalSides {
		isComplete := final.endType == record.EventClosed && session.finalSides[1-index].missingByteCount == 0
		switch {
		case record.Side(index) == record.Guest && !session.hasGuest():
		case final.endTime == never:
			class = incompleteHung
		case !isComplete && !session.mayTruncate():
			return incompleteLost
		}
	}
	return class
}

// describeIncompleteSession gives the offsets of both streams, and the views of the client and the gateway.
func (checker *checker) describeIncompleteSession(session *session, views []GatewayView) (text string) {
	for index, final := range session.finalSides {
		name, side := record.Side(index), &session.sides[index]
		deliveredCount := countBytes(side.frames, func(frame frame) bool { return frame.deliveryTime != never })
		text += fmt.Sprintf("the %s sent %d bytes and its FIN %s; the %s had %d after verification, and finally %d, the last %s; ",
			name, final.sentByteCount, checker.describeTime(side.finSentTime), name.Peer(), deliveredCount,
			final.sentByteCount-final.missingByteCount, checker.describeTime(cmp.Or(final.lastDeliveryTime, never)))
		if final.endTime != never {
			text += fmt.Sprintf("the %s's end was %s %s %q; ", name, final.endType, checker.describeTime(final.endTime), final.endDetail)
		}
	}
	for _, event := range session.unfinishedEvents {
		text += fmt.Sprintf("the client %s: %s; ", checker.describeTime(event.Time), event.Detail)
	}
	for _, view := range views {
		text += fmt.Sprintf("the gateway %s: %s; ", checker.describeTime(view.Time), view.Description)
	}
	if len(views) == 0 {
		text += "no gateway listed it; "
	}
	return text + "the final wait ended " + checker.describeTime(max(checker.FinalWaitEnd, checker.Timeline.End))
}

func (checker *checker) describeTime(instant int64) string {
	if instant == never {
		return "at no time"
	}
	return fmt.Sprintf("at %.3f s", checker.toSeconds(instant))
}
