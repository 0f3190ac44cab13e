package usage

import (
	"errors"
	"fmt"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// processID stays unique when the kernel reuses a PID.
type processID struct {
	pid       int
	startTime uint64
}

// Meter accumulates the CPU time of a changing set of processes. The time that a process uses
// after its last sample is not counted. The zero value is ready for concurrent use.
type Meter struct {
	mutex      sync.Mutex
	cpuSeconds map[processID]float64
}

// Sample reads the processes, and returns their resident memory. It skips those that have exited.
func (meter *Meter) Sample(pids []int) (residentBytes int64) {
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		status, err := process.Stat()
		if err != nil {
			continue
		}
		residentBytes += int64(status.ResidentMemory())
		meter.recordCPU(processID{pid, status.Starttime}, status.CPUTime())
	}
	return residentBytes
}

func (meter *Meter) recordCPU(id processID, seconds float64) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if meter.cpuSeconds == nil {
		meter.cpuSeconds = map[processID]float64{}
	}
	meter.cpuSeconds[id] = max(meter.cpuSeconds[id], seconds)
}

// GetCPUSeconds returns the user and kernel time of all processes ever sampled, since their start.
func (meter *Meter) GetCPUSeconds() (seconds float64) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	for _, processSeconds := range meter.cpuSeconds {
		seconds += processSeconds
	}
	return seconds
}

// ReadUDPDropCount returns the number of datagrams that the network namespace has dropped for lack
// of socket buffer space. A socket filter's drops are not among them.
func ReadUDPDropCount() (float64, error) {
	self, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	counters, err := self.Snmp()
	if err != nil {
		return 0, fmt.Errorf("read the UDP counters: %w", err)
	}
	if counters.Udp.RcvbufErrors == nil || counters.Udp.SndbufErrors == nil {
		return 0, errors.New("read the UDP counters: RcvbufErrors or SndbufErrors is missing")
	}
	return *counters.Udp.RcvbufErrors + *counters.Udp.SndbufErrors, nil
}

// ReadMachineMemoryBytes returns the size of the machine's memory.
func ReadMachineMemoryBytes() (int64, error) {
	var info unix.Sysinfo_t
	if err := unix.Sysinfo(&info); err != nil {
		return 0, fmt.Errorf("read the memory size: %w", err)
	}
	return int64(info.Totalram) * int64(info.Unit), nil
}
