package testbed

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// MinCPUCount gives the gateway a CPU of its own.
	MinCPUCount = 2
	// MinSeparatedCPUCount gives each role a CPU of its own.
	MinSeparatedCPUCount = 5
	maxCPUCount          = 1024
)

// CPUSet is a sorted list of CPU numbers.
type CPUSet []int

// GetAllowedCPUs returns the affinity of this process.
func GetAllowedCPUs() (cpus CPUSet, err error) {
	var affinity unix.CPUSet
	err = unix.SchedGetaffinity(0, &affinity)
	for cpu := range maxCPUCount {
		if affinity.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, err
}

// ParseCPUSet parses a list such as "0-3,8".
func ParseCPUSet(text string) (cpus CPUSet, err error) {
	for part := range strings.SplitSeq(text, ",") {
		firstText, lastText, isRange := strings.Cut(part, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(firstText)
		last, lastErr := strconv.Atoi(lastText)
		if firstErr != nil || lastErr != nil || last < first || last >= maxCPUCount {
			return nil, fmt.Errorf("CPU list is %q, expected numbers and ranges as in 0-3,8", text)
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, cpu)
		}
	}
	slices.Sort(cpus)
	return slices.Compact(cpus), nil
}

// String returns the syntax of ParseCPUSet and taskset.
func (cpus CPUSet) String() string {
	var parts []string
	for start, end := 0, 1; start < len(cpus); start, end = end, end+1 {
		for end < len(cpus) && cpus[end] == cpus[end-1]+1 {
			end++
		}
		part := strconv.Itoa(cpus[start])
		if end > start+1 {
			part += "-" + strconv.Itoa(cpus[end-1])
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, ",")
}

// formatMask returns the syntax of rps_cpus: hexadecimal, with a comma after each 32 bits.
func (cpus CPUSet) formatMask() string {
	var mask big.Int
	for _, cpu := range cpus {
		mask.SetBit(&mask, cpu, 1)
	}
	text := mask.Text(16)
	for index := len(text) - 8; index > 0; index -= 8 {
		text = text[:index] + "," + text[index:]
	}
	return text
}

// GetShare returns one of shareCount parts. With too few CPUs, parts share one.
func (cpus CPUSet) GetShare(index, shareCount int) CPUSet {
	start := index * len(cpus) / shareCount
	return cpus[start:max(start+1, (index+1)*len(cpus)/shareCount)]
}

// PinProcess moves every thread of the process pid to cpus.
func (cpus CPUSet) PinProcess(pid int) error {
	if output, err := newCommand("taskset", "--all-tasks", "--pid", "--cpu-list", cpus.String(), strconv.Itoa(pid)).CombinedOutput(); err != nil {
		return fmt.Errorf("move to CPUs %s: %w: %s", cpus, err, output)
	}
	return nil
}

// Layout assigns CPUs to roles.
type Layout struct {
	Gateway, Clients, Hosts CPUSet
	// Fabric does the work of network cards and switches. It is empty on a small machine.
	Fabric CPUSet
	// Control runs the control node and the benchmark's own process.
	Control CPUSet
}

// GetMaxGatewayCPUCount returns the largest gateway that leaves enough of cpus to its peers.
func GetMaxGatewayCPUCount(cpus CPUSet) int { return max(1, len(cpus)/4) }

// NewLayout needs MinCPUCount CPUs, and a gatewayCPUCount of at most GetMaxGatewayCPUCount.
func NewLayout(cpus CPUSet, gatewayCPUCount int) Layout {
	gateway, peers := cpus[:gatewayCPUCount], cpus[gatewayCPUCount:]
	if len(cpus) < MinSeparatedCPUCount {
		return Layout{Gateway: gateway, Clients: peers, Hosts: peers, Control: peers}
	}
	fabricCount := min(max(1, len(cpus)/8), gatewayCPUCount+1)
	fabric, loaded := peers[:fabricCount], peers[fabricCount:len(peers)-1]
	clientCount := max(1, len(loaded)*2/5)
	return Layout{Gateway: gateway, Fabric: fabric, Clients: loaded[:clientCount], Hosts: loaded[clientCount:], Control: peers[len(peers)-1:]}
}

// LimitHostCPUs gives the hosts' CPUs beyond count to the clients. The roles must not share CPUs.
func (layout Layout) LimitHostCPUs(count int) Layout {
	surplus := max(0, len(layout.Hosts)-count)
	layout.Clients, layout.Hosts = slices.Concat(layout.Clients, layout.Hosts[:surplus]), layout.Hosts[surplus:]
	return layout
}

// CPUSnapshot holds each CPU's idle time, which a tickless kernel measures exactly. It only
// samples the user, system and softirq times.
type CPUSnapshot struct {
	Time  time.Time
	stats map[int64]procfs.CPUStat
}

// TakeCPUSnapshot reads /proc/stat.
func TakeCPUSnapshot() (CPUSnapshot, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return CPUSnapshot{}, err
	}
	now := time.Now()
	stat, err := proc.Stat()
	if err == nil && len(stat.CPU) == 0 {
		err = errors.New("/proc/stat lists no CPU")
	}
	return CPUSnapshot{now, stat.CPU}, err
}

// ComputeBusySeconds returns the non-idle time of cpus since start.
func (end CPUSnapshot) ComputeBusySeconds(start CPUSnapshot, cpus CPUSet) (seconds float64) {
	for _, cpu := range cpus {
		before, after := start.stats[int64(cpu)], end.stats[int64(cpu)]
		seconds += end.Time.Sub(start.Time).Seconds() - (after.Idle + after.Iowait - before.Idle - before.Iowait)
	}
	return max(seconds, 0)
}
