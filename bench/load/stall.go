package load

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ovgate/ovgate/internal/sim/monotime"
)

const (
	meanMessageInterval = 200 * time.Millisecond
	echoTimeout         = 30 * time.Second
	echoPollInterval    = 20 * time.Millisecond
)

// messageLog holds the CLOCK_MONOTONIC times of a session's messages, in order.
type messageLog struct {
	mutex                     sync.Mutex
	scheduledTimes, echoTimes []int64
}

func (log *messageLog) appendTime(times *[]int64, value int64) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	*times = append(*times, value)
}

// computeStall returns the time from resumeTime to the echo of the last message scheduled before
// it, which is 0 if none was outstanding. isKnown is false until that echo has arrived.
func (log *messageLog) computeStall(resumeTime int64) (stall time.Duration, isKnown bool) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	messageCount, _ := slices.BinarySearch(log.scheduledTimes, resumeTime)
	if messageCount == 0 || len(log.echoTimes) < messageCount {
		return 0, messageCount == 0
	}
	return time.Duration(max(log.echoTimes[messageCount-1]-resumeTime, 0)), true
}

func runPoisson(_ *worker, state *sessionState) error {
	receiveOffset := newPayload()
	sendOffset := receiveOffset
	go func() {
		// A failure of the session also ends the read below.
		for scheduledTime, err := monotime.Now(), error(nil); err == nil; {
			scheduledTime += int64(rand.ExpFloat64() * float64(meanMessageInterval))
			state.log.appendTime(&state.log.scheduledTimes, scheduledTime)
			time.Sleep(monotime.Until(scheduledTime))
			_, err = state.session.Write(sendOffset.takeBytes(MessageBytes))
		}
	}()
	for buffer := make([]byte, MessageBytes); ; state.count.Add(1) {
		if err := receiveOffset.readMessage(state.session, buffer); err != nil {
			return err
		}
		state.log.appendTime(&state.log.echoTimes, monotime.Now())
	}
}

// recordStalls waits for the messages that were outstanding at resumeTime, and records one latency
// for each session that had any.
func (w *worker) recordStalls(resumeTime int64) error {
	if w.spec.Pattern != PatternPoisson {
		return errors.New("only the poisson pattern measures stalls")
	}
	deadline := time.Now().Add(echoTimeout)
	for index, state := range w.clients {
		stall, isKnown := state.log.computeStall(resumeTime)
		for ; !isKnown; stall, isKnown = state.log.computeStall(resumeTime) {
			if time.Now().After(deadline) {
				return fmt.Errorf("session %d has no echo %s after the resume", index, echoTimeout)
			}
			time.Sleep(echoPollInterval)
		}
		if stall > 0 {
			w.recordLatency(stall)
		}
	}
	return nil
}
