package schedule

import (
	"cmp"
	"slices"

	"github.com/ovgate/ovgate/internal/sim/workload"
)

type hostState int

const (
	hostRunning    hostState = iota
	hostEvacuating           // Its VMs are leaving.
	hostEmptied              // Its reboot delay is running.
	hostFailing              // Selected by old_host_loss; its delay is running.
	hostStopped
)

type host struct {
	state         hostState
	vms           []int // Includes those in an outbound transfer.
	inboundCount  int
	outboundCount int
	stopCount     int
	emptiedCount  int // Tells the current reboot delay from a cancelled one.
}

// hostBoot identifies a host between two stops.
type hostBoot struct{ host, stopCount int }

func (s *Scheduler) getBoot(host int) hostBoot { return hostBoot{host, s.hosts[host].stopCount} }

func (s *Scheduler) isCurrent(boot hostBoot) bool { return s.getBoot(boot.host) == boot }

func (s *Scheduler) addResident(host, vm int) {
	s.vms[vm].host = host
	s.hosts[host].vms = append(s.hosts[host].vms, vm)
}

func (s *Scheduler) removeResident(vm int) {
	host := &s.hosts[s.vms[vm].host]
	host.vms = slices.DeleteFunc(host.vms, func(resident int) bool { return resident == vm })
}

// addInbound reserves room for a VM. A VM that returns to an emptied host cancels its reboot.
func (s *Scheduler) addInbound(index int) {
	host := &s.hosts[index]
	host.inboundCount++
	if host.state == hostEmptied {
		host.state = hostEvacuating
	}
}

func (s *Scheduler) getLoad(host int) int { return len(s.hosts[host].vms) + s.hosts[host].inboundCount }

// canReturn reports whether vm may move to a host on which it ran earlier, even one in evacuation.
func (s *Scheduler) canReturn(vm, host int) bool {
	state := s.hosts[host].state
	return host != s.vms[vm].host && state != hostFailing && state != hostStopped && s.getLoad(host) < s.workload.Fleet.MaxVMsPerHost
}

// sampleDestination returns a running host with capacity that is not in evacuation, or workload.NoIndex.
func (s *Scheduler) sampleDestination(vm int) int {
	return s.sampleIndex(len(s.hosts), func(host int) bool { return s.hosts[host].state == hostRunning && s.canReturn(vm, host) })
}

// getPreviousHost returns the host from which vm last arrived if it may return there, or workload.NoIndex.
func (s *Scheduler) getPreviousHost(vm int) int {
	if earlier := s.vms[vm].earlierHosts; len(earlier) > 0 && s.canReturn(vm, earlier[len(earlier)-1]) {
		return earlier[len(earlier)-1]
	}
	return workload.NoIndex
}

func (s *Scheduler) listHosts(state hostState) []int {
	return workload.SelectIndexes(len(s.hosts), func(host int) bool { return s.hosts[host].state == state })
}

// updateEvacuations starts the reboot delay of emptied hosts, and keeps the phase's number of hosts
// in evacuation as far as the other hosts have room for their VMs.
func (s *Scheduler) updateEvacuations() {
	if s.workload.Migration.Evacuation.MaxConcurrentPerHost == 0 {
		return
	}
	for _, host := range s.listHosts(hostEvacuating) {
		if s.getLoad(host) == 0 {
			s.startRebootDelay(host)
		}
	}
	evacuating := s.listHosts(hostEvacuating)
	slices.SortStableFunc(evacuating, func(a, b int) int { return cmp.Compare(s.getLoad(a), s.getLoad(b)) })
	for _, host := range evacuating[min(s.phase.EvacuatingHostCount, len(evacuating)):] {
		s.hosts[host].state = hostRunning
	}
	for range s.phase.EvacuatingHostCount - len(evacuating) {
		host := s.sampleIndex(len(s.hosts), func(host int) bool { return s.hosts[host].state == hostRunning && s.getLoad(host) > 0 })
		if host == workload.NoIndex || (len(s.listHosts(hostRunning))-1)*s.workload.Fleet.MaxVMsPerHost < len(s.vms) {
			return
		}
		s.hosts[host].state = hostEvacuating
	}
}

func (s *Scheduler) startRebootDelay(index int) {
	host, evacuation := &s.hosts[index], s.workload.Migration.Evacuation
	host.state = hostEmptied
	host.emptiedCount++
	emptiedCount := host.emptiedCount
	s.setTimer(s.now+evacuation.RebootDelayS.SampleSeconds(s.random), func() {
		if host.state == hostEmptied && host.emptiedCount == emptiedCount && s.now < s.end {
			s.stopHost(StopHost{Host: index, Restarts: true, Downtime: evacuation.RebootDurationS.SampleSeconds(s.random)})
		}
	})
}

func (s *Scheduler) stopHost(action StopHost) {
	s.emitAction(action)
	host := &s.hosts[action.Host]
	for _, vm := range host.vms {
		if s.vms[vm].state != vmInFlight {
			s.loseVM(vm, action.Host)
		}
	}
	host.state, host.vms = hostStopped, nil
	host.stopCount++
}
