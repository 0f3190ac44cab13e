// Package alarm provides timers with microsecond precision.
//
// The Go runtime waits for its timers in epoll_wait, whose timeout has a resolution of 1 ms, so
// they expire up to 1.1 ms late in a process that is mostly idle. All alarms of a process share
// one timerfd instead, whose expiry wakes the same epoll_wait at once.
package alarm

import (
	"container/heap"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/sim/monotime"
)

// Alarm is a one-shot timer that can be set repeatedly without an allocation.
type Alarm struct {
	function func()

	// Guarded by scheduler.mutex.
	deadline  int64
	heapIndex int // valid while deadline != 0
}

// New returns an alarm that is not set. At each expiry, function runs in its own goroutine.
func New(function func()) *Alarm { return &Alarm{function: function} }

// Set replaces the deadline, a CLOCK_MONOTONIC value in nanoseconds. Zero cancels the alarm.
// It does not wait for a function that has already been started.
func (alarm *Alarm) Set(deadline int64) {
	shared := getScheduler()
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	previous := alarm.deadline
	alarm.deadline = deadline
	switch {
	case previous == deadline:
		return
	case previous == 0:
		heap.Push(&shared.alarms, alarm)
	case deadline == 0:
		heap.Remove(&shared.alarms, alarm.heapIndex)
	default:
		heap.Fix(&shared.alarms, alarm.heapIndex)
	}
	shared.armTimer()
}

// SleepUntil blocks until deadline, a CLOCK_MONOTONIC value in nanoseconds.
func SleepUntil(deadline int64) {
	if deadline <= monotime.Now() {
		return
	}
	expired := make(chan struct{})
	New(func() { close(expired) }).Set(deadline)
	<-expired
}

// scheduler and its goroutine live as long as the process, like the runtime's own timers.
type scheduler struct {
	descriptor int

	mutex         sync.Mutex
	alarms        alarmHeap
	timerDeadline int64 // 0 if the timerfd is not armed
}

var getScheduler = sync.OnceValue(func() *scheduler {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		panic(fmt.Errorf("create timerfd: %w", err))
	}
	shared := &scheduler{descriptor: descriptor}
	go shared.run(os.NewFile(uintptr(descriptor), "timerfd"))
	return shared
})

func (shared *scheduler) run(timer *os.File) {
	expirationCount := make([]byte, 8)
	for {
		if _, err := timer.Read(expirationCount); err != nil {
			panic(fmt.Errorf("read timerfd: %w", err))
		}
		shared.mutex.Lock()
		for now := monotime.Now(); len(shared.alarms) > 0 && shared.alarms[0].deadline <= now; {
			alarm := heap.Pop(&shared.alarms).(*Alarm)
			alarm.deadline = 0
			go alarm.function()
		}
		shared.timerDeadline = 0
		shared.armTimer()
		shared.mutex.Unlock()
	}
}

// armTimer makes the timerfd expire no later than the first alarm.
func (shared *scheduler) armTimer() {
	if len(shared.alarms) == 0 {
		return
	}
	deadline := max(shared.alarms[0].deadline, 1)
	if shared.timerDeadline != 0 && shared.timerDeadline <= deadline {
		return
	}
	shared.timerDeadline = deadline
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(monotime.ToSystemTime(deadline))}
	if err := unix.TimerfdSettime(shared.descriptor, unix.TFD_TIMER_ABSTIME, &setting, nil); err != nil {
		panic(fmt.Errorf("set timerfd to %d: %w", deadline, err))
	}
}

// alarmHeap implements heap.Interface, ordered by deadline.
type alarmHeap []*Alarm

func (alarms alarmHeap) Len() int           { return len(alarms) }
func (alarms alarmHeap) Less(i, j int) bool { return alarms[i].deadline < alarms[j].deadline }

func (alarms alarmHeap) Swap(i, j int) {
	alarms[i], alarms[j] = alarms[j], alarms[i]
	alarms[i].heapIndex, alarms[j].heapIndex = i, j
}

func (alarms *alarmHeap) Push(element any) {
	alarm := element.(*Alarm)
	alarm.heapIndex = len(*alarms)
	*alarms = append(*alarms, alarm)
}

func (alarms *alarmHeap) Pop() any {
	last := len(*alarms) - 1
	alarm := (*alarms)[last]
	(*alarms)[last] = nil
	*alarms = (*alarms)[:last]
	return alarm
}
