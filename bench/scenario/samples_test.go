package scenario

import (
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/ovgate/ovgate/bench/load"
)

func expectEqual[T any](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("%s is %v, expected %v", name, actual, expected)
	}
}

func TestStallCoversAllMessagesOfTheWindow(t *testing.T) {
	afterWindow := 200 + int64(windowDuration)
	recording := load.Recording{EndTime: 9200, Sessions: []load.SessionLog{
		{ScheduledTimes: []int64{150, 160}, ArrivalTimes: []int64{201, 900}},                        // The first reply is not the slowest.
		{ScheduledTimes: []int64{300, afterWindow}, ArrivalTimes: []int64{340, afterWindow + 5000}}, // Only the first is in the window.
		{ScheduledTimes: []int64{10}, ArrivalTimes: []int64{90}},                                    // It arrived before the pause.
		{ScheduledTimes: []int64{150}},                                                              // It never arrived.
	}}
	expectEqual(t, "stalls", measureStalls(recording, []resume{{100, 200}}), [][]time.Duration{{700, 40, 9000}})
	expectEqual(t, "gaps", measureStalls(removeBacklog(recording), []resume{{100, 200}}), [][]time.Duration{{699, 40, 9000}})
}

func TestStallContinuesThroughALaterBlackout(t *testing.T) {
	recording := load.Recording{Sessions: []load.SessionLog{{ScheduledTimes: []int64{150}, ArrivalTimes: []int64{1005}}}}
	expectEqual(t, "stalls", measureStalls(recording, []resume{{100, 200}, {300, 1000}}), [][]time.Duration{{105}, {5}})
}

func TestGapIncludesTheStartAndTheEnd(t *testing.T) {
	recording := load.Recording{EndTime: 1000, Sessions: []load.SessionLog{
		{ArrivalTimes: []int64{900}},
		{ArrivalTimes: []int64{10, 150}},
		{ArrivalTimes: []int64{200, 390, 600, 800}},
	}}
	expectEqual(t, "gaps", measureGaps(recording, 100, []resume{{400, 500}}), []time.Duration{700, 750, 200})
}

func TestGoodputAndRecovery(t *testing.T) {
	const second = int64(time.Second)
	recording := load.Recording{Sessions: []load.SessionLog{{
		ScheduledTimes: []int64{0, 1, second, 2 * second, 4 * second},
		ArrivalTimes:   []int64{2, second, second + 1, 3 * second, 4*second + 1},
	}}}
	expectEqual(t, "goodput", measureGoodput(recording, window{0, second}), 0.5)
	expectEqual(t, "recovery", measureRecovery(recording, second), time.Second+recoveryInterval)
}

func TestFigureWithoutSampleMeetsNoLimit(t *testing.T) {
	figure := newMaximum("stall", nil)
	if !math.IsNaN(figure.Value) || figure.Meets(figure.Limit) {
		t.Errorf("figure %+v meets its limit, expected NaN and a broken limit", figure)
	}
}
