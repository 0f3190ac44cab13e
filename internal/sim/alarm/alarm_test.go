package alarm

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/sim/monotime"
)

func TestAlarmsExpireOnceAndNeverEarly(t *testing.T) {
	const alarmCount = 200
	start := monotime.Now()
	lateness := make(chan int64, 2*alarmCount)
	for index := range int64(alarmCount) {
		deadline := start + index*37%alarmCount*int64(100*time.Microsecond)
		alarm := New(func() { lateness <- monotime.Now() - deadline })
		alarm.Set(start + int64(time.Hour))
		alarm.Set(deadline)
		canceled := New(func() { t.Error("a canceled alarm expired") })
		canceled.Set(start + int64(time.Hour))
		canceled.Set(0)
	}
	for range alarmCount {
		if late := <-lateness; late < 0 {
			t.Errorf("an alarm expired %d ns early", -late)
		}
	}
	SleepUntil(monotime.Now() + int64(10*time.Millisecond))
	if len(lateness) != 0 {
		t.Errorf("%d alarms expired twice", len(lateness))
	}
	shared := getScheduler()
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if len(shared.alarms) != 0 {
		t.Errorf("%d alarms remain set, expected 0", len(shared.alarms))
	}
}
