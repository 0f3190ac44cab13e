package tap

import (
	"bytes"
	"sync"
)

// maxBacklogSize bounds the bytes that wait for the next call of Config.ReachesGuest.
const maxBacklogSize = 4 << 20

// backlog holds the packets whose Config.ReachesGuest would block the caller of Write, which serves all VMs.
// To that caller they are like frames in the device's queue: they keep their order, and end with the device.
type backlog struct {
	// mutex also guards Device.writer. It is not held during a call that may block.
	mutex   sync.Mutex
	packets [][]byte
	size    int
	// failedCount is the number of failed packets that Write has not yet reported.
	failedCount int
	// isDraining is set while the goroutine of drainBacklog runs.
	isDraining, isClosed bool
}

func (queue *backlog) takePacketsLocked() (packets [][]byte) {
	packets, queue.packets, queue.size = queue.packets, nil, 0
	return packets
}

// close prevents further writes of drainBacklog. It does not wait for that goroutine, which ends after its present check.
func (queue *backlog) close() {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.isClosed = true
	queue.takePacketsLocked()
}

func (device *Device) writeOrQueue(packets [][]byte) (failedCount int) {
	queue := &device.backlog
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	failedCount, queue.failedCount = queue.failedCount, 0
	if !queue.isDraining {
		if reachesGuest, isKnown := device.reachesGuest(false); isKnown {
			return failedCount + device.writeCheckedBatch(packets, reachesGuest)
		}
	}
	for _, data := range packets {
		if queue.size+len(data) > maxBacklogSize {
			failedCount++
			continue
		}
		queue.packets, queue.size = append(queue.packets, bytes.Clone(data)), queue.size+len(data)
	}
	if !queue.isDraining {
		queue.isDraining = true
		go device.drainBacklog()
	}
	return failedCount
}

// drainBacklog writes each packet after a check that has begun after the packet's arrival.
func (device *Device) drainBacklog() {
	queue := &device.backlog
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for len(queue.packets) > 0 {
		packets := queue.takePacketsLocked()
		queue.mutex.Unlock()
		reachesGuest, _ := device.reachesGuest(true)
		queue.mutex.Lock()
		queue.failedCount += device.writeCheckedBatch(packets, reachesGuest)
	}
	queue.isDraining = false
}

func (device *Device) writeCheckedBatch(packets [][]byte, reachesGuest bool) (failedCount int) {
	if !reachesGuest || device.backlog.isClosed {
		return len(packets)
	}
	return device.writeBatch(packets)
}
