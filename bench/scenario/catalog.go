package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/ovgate/ovgate/bench/load"
)

const (
	busyTenant, otherTenant = "busy", "other"
	mainVM, otherVM         = "main", "other"
	// The names of loads.
	mainLoad, sameVMShells  = "main", "same_vm_shells"
	otherShells, otherDials = "other_tenant", "other_tenant_dials"
	// standaloneAgents runs ovgated as each host's agent. Network faults do not apply to its packets.
	standaloneAgents = "--standalone-agents"
)

// The default CPUs of each role.
var (
	gatewayCPUs = cpuIndexes{0, 1}
	hostCPUs    = cpuIndexes{2, 3}
	guestCPUs   = cpuIndexes{4}
	clientCPUs  = cpuIndexes{5, 6}
)

// List returns all scenarios.
func List() []Scenario {
	return []Scenario{
		newHotVM(18000, 15000, 800),
		newHotVM(10000, 10000, 400),
		newHotVM(2500, 10000, 250),
		newLossyResume(),
		newHostOverload(),
		newClosedConnections(),
		newDelayedACK(),
		newSmallSegments(),
		newManyDownloads(),
		newCutOffHost(3500 * time.Millisecond),
		newCutOffHost(15 * time.Second),
		newCutOffHost(time.Minute),
		newAgentOutage(15 * time.Second),
		newSmallerMTU(),
		newOneWayPartition(),
		newAcceptBacklog(),
		newMultiSegment(),
		newMemoryBudget(),
	}
}

// ListNames returns the names of all scenarios.
func ListNames() (names []string) {
	for _, scenario := range List() {
		names = append(names, scenario.Name)
	}
	return names
}

// newLoad returns a load of the busy tenant on mainVM, with one step of small messages.
func newLoad(kind load.Kind, port, sessionCount, messagesPerSecond int, duration time.Duration) loadSpec {
	steps := []load.Step{{MessagesPerSecond: messagesPerSecond, Duration: duration}}
	return loadSpec{
		Plan:   load.Plan{Kind: kind, SessionCount: sessionCount, MessageBytes: load.MessageBytes, Steps: steps},
		tenant: busyTenant, vms: []string{mainVM}, port: port, cpus: clientCPUs,
	}
}

func newShells(duration time.Duration) loadSpec {
	return newLoad(load.KindEcho, load.EchoPort, 20, 200, duration).withCPUs(quietCPU)
}

func (spec loadSpec) withCPUs(cpus cpuIndexes) loadSpec {
	spec.cpus = cpus
	return spec
}

func (spec loadSpec) withMessageBytes(byteCount int) loadSpec {
	spec.MessageBytes = byteCount
	return spec
}

// withTargets directs the load to VMs of one tenant.
func (spec loadSpec) withTargets(guests ...vm) loadSpec {
	spec.tenant, spec.vms = guests[0].tenant, nil
	for _, guest := range guests {
		spec.vms = append(spec.vms, guest.name)
	}
	return spec
}

// newScenario has two hosts, and mainVM on the first.
func newScenario(name string, main loadSpec) Scenario {
	return Scenario{
		Name: name, gatewayCPUs: gatewayCPUs, hostCPUs: []cpuIndexes{hostCPUs, hostCPUs},
		vms: []vm{{name: mainVM, tenant: busyTenant, cpus: guestCPUs}}, loads: map[string]loadSpec{mainLoad: main},
	}
}

// addOtherTenant adds a VM with 20 shells and five new sessions a second, and returns the VM.
func (scenario *Scenario) addOtherTenant(hostIndex int, duration time.Duration) vm {
	guest := vm{name: otherVM, tenant: otherTenant, hostIndex: hostIndex, cpus: quietCPU}
	scenario.vms = append(scenario.vms, guest)
	scenario.loads[otherShells] = newShells(duration).withTargets(guest)
	scenario.loads[otherDials] = newLoad(load.KindRequest, load.RequestPort, 0, 5, duration).withTargets(guest).withCPUs(quietCPU)
	return guest
}

// newBusyResume pauses a VM with a steady load of 2 KiB messages for 3 s. The other tenant is on its destination.
func newBusyResume(name string, sessionCount, messagesPerSecond int) Scenario {
	const duration = 12 * time.Second
	scenario := newScenario(name, newLoad(load.KindEcho, load.EchoPort, sessionCount, messagesPerSecond, duration).withMessageBytes(2048))
	scenario.addOtherTenant(1, duration)
	scenario.events = []event{newEvent(3*time.Second, migrateVM(mainVM, 1, 3*time.Second))}
	return scenario
}

func newHotVM(sessionCount, messagesPerSecond int, goalMs float64) Scenario {
	scenario := newBusyResume(fmt.Sprint("hot_vm_", sessionCount), sessionCount, messagesPerSecond)
	scenario.clusterFlags = []string{standaloneAgents}
	scenario.computeFigures = func(observed *observation) []Figure {
		span := listStallWindows(observed.resumes[mainVM])[0]
		stall := newMaximum("stall", observed.measureStalls(mainLoad, mainVM)).withGoal(goalMs)
		return slices.Concat([]Figure{stall}, observed.measureCPUTimes(span.start, stall), observed.computeOtherTenantFigures(span))
	}
	return scenario
}

func newLossyResume() Scenario {
	scenario := newBusyResume("lossy_resume", 2500, 2500)
	scenario.events = append(scenario.events, newEvent(0, injectFault("network", "--loss=0.01", "--delay=5ms")))
	scenario.computeFigures = func(observed *observation) []Figure {
		stalls := observed.measureStalls(mainLoad, mainVM)
		return []Figure{newMaximum("stall", stalls).withGoal(800), newPercentile("stall", stalls, 99), observed.countFailedDials(otherDials)}
	}
	return scenario
}

// newHostOverload gives a host with one CPU four times its usual load.
func newHostOverload() Scenario {
	const usualRate, overloadStart, overloadDuration = 25000, 6 * time.Second, 20 * time.Second
	var guests []vm
	for index := range 8 {
		guests = append(guests, vm{name: fmt.Sprint("vm-", index), tenant: busyTenant, cpus: cpuIndexes{3}})
	}
	main := newLoad(load.KindEcho, load.EchoPort, 16000, usualRate, overloadStart).withTargets(guests...).withCPUs(cpuIndexes{4, 5, 6})
	main.Steps = append(main.Steps, load.Step{MessagesPerSecond: 4 * usualRate, Duration: overloadDuration}, load.Step{MessagesPerSecond: usualRate, Duration: 20 * time.Second})
	scenario := newScenario("host_overload", main)
	scenario.vms = guests
	scenario.hostCPUs = []cpuIndexes{{2}}
	scenario.clusterFlags = []string{standaloneAgents}
	scenario.addOtherTenant(0, main.GetDuration())
	scenario.computeFigures = func(observed *observation) []Figure {
		recording := observed.recordings[mainLoad]
		overload := window{observed.getTime(overloadStart), observed.getTime(overloadStart + overloadDuration)}
		return append([]Figure{
			Figure{Name: "goodput", Unit: "%", Value: 100 * measureGoodput(recording, overload), IsHigherBetter: true}.withGoal(95),
			Figure{Name: "recovery", Unit: "ms", Value: convertToMilliseconds(measureRecovery(recording, overload.end))}.withLimit(15000).withGoal(1000),
		}, observed.computeOtherTenantFigures(overload)...)
	}
	return scenario
}

// newClosedConnections migrates a VM that has just served 60,000 connections. The other tenant's VM resumes 30 ms after it.
func newClosedConnections() Scenario {
	const requestDuration, duration = 20 * time.Second, 28 * time.Second
	requests := newLoad(load.KindRequest, load.RequestPort, 0, 3000, requestDuration)
	requests.isPublished = true
	scenario := newScenario("closed_connections", requests)
	scenario.gatewayCPUs = cpuIndexes{0}
	scenario.hostCPUs = []cpuIndexes{{2}, {3}}
	scenario.clusterFlags = []string{standaloneAgents, "--publish"}
	scenario.loads[sameVMShells] = newShells(duration).withCPUs(cpuIndexes{1})
	other := scenario.addOtherTenant(0, duration)
	series := migrationSeries{offset: requestDuration + 500*time.Millisecond, interval: 2500 * time.Millisecond, blackout: 300 * time.Millisecond, count: 3}
	scenario.events = series.listEvents(scenario.vms[0])
	series.blackout += 30 * time.Millisecond
	scenario.events = append(scenario.events, series.listEvents(other)...)
	scenario.computeFigures = func(observed *observation) []Figure {
		return []Figure{
			newMaximum("other_tenant_stall", observed.measureStalls(otherShells, otherVM)).withGoal(10),
			newMaximum("stall", observed.measureStalls(sameVMShells, mainVM)),
			// A refusal leaves no closed connection, and so would improve the other figures.
			newFailureCount("dials_failed", len(observed.recordings[mainLoad].Failures)),
		}
	}
	return scenario
}

// newDelayedACK has neither a migration nor an overload, but a guest that acknowledges only with its reply, after 30 ms.
func newDelayedACK() Scenario {
	const warmUp, duration = 4 * time.Second, 10 * time.Second
	scenario := newScenario("delayed_ack", newLoad(load.KindEcho, load.DelayedEchoPort, 2000, 20000, duration).withCPUs(cpuIndexes{4, 5, 6}))
	scenario.gatewayCPUs = cpuIndexes{0}
	scenario.hostCPUs = []cpuIndexes{{1}}
	scenario.vms[0].cpus = cpuIndexes{2, 3}
	scenario.clusterFlags = []string{standaloneAgents}
	scenario.computeFigures = func(observed *observation) []Figure {
		latencies := measureLatencies(observed.recordings[mainLoad], window{observed.getTime(warmUp), observed.getTime(duration)}, nil)
		return []Figure{newPercentile("latency", latencies, 50).withLimit(33), newPercentile("latency", latencies, 99)}
	}
	return scenario
}

// newSmallSegments saturates a gateway's CPU with the packets of 40 downloads. The other tenant migrates between two further hosts.
func newSmallSegments() Scenario {
	const duration = 18 * time.Second
	guests := []vm{{name: "vm-0", tenant: busyTenant, cpus: cpuIndexes{3}}, {name: "vm-1", tenant: busyTenant, hostIndex: 1, cpus: cpuIndexes{4}}}
	scenario := newScenario("small_segments", newLoad(load.KindDownload, load.SmallSegmentPort, 40, 0, duration).withTargets(guests...))
	scenario.vms = guests
	scenario.gatewayCPUs = cpuIndexes{0}
	scenario.hostCPUs = []cpuIndexes{{1}, {2}, quietCPU, quietCPU}
	scenario.clusterFlags = []string{standaloneAgents}
	other := scenario.addOtherTenant(2, duration)
	scenario.events = migrationSeries{offset: 8 * time.Second, interval: 2 * time.Second, blackout: 200 * time.Millisecond, count: 4}.listEvents(other)
	scenario.computeFigures = func(observed *observation) []Figure { return observed.computeOtherTenantFigures(wholeRun) }
	return scenario
}

// newManyDownloads runs 1,000 downloads from one VM for 10 s without a migration, and then through one.
func newManyDownloads() Scenario {
	const duration = 16 * time.Second
	scenario := newScenario("many_downloads", newLoad(load.KindDownload, load.SourcePort, 1000, 0, duration))
	scenario.gatewayCPUs = cpuIndexes{0}
	scenario.hostCPUs = append(scenario.hostCPUs, cpuIndexes{1})
	scenario.clusterFlags = []string{standaloneAgents}
	scenario.loads[sameVMShells] = newShells(duration)
	scenario.addOtherTenant(2, duration)
	scenario.events = []event{newEvent(10*time.Second, migrateVM(mainVM, 1, 300*time.Millisecond))}
	scenario.computeFigures = func(observed *observation) []Figure {
		downloads, resumes := observed.recordings[mainLoad], observed.resumes[mainVM]
		return append([]Figure{
			newMaximum("gap", measureGaps(downloads, observed.startTime, resumes)),
			newMaximum("gap_after_resume", measureGaps(downloads, resumes[0].time, resumes)),
			newMaximum(sameVMShells, measureLatencies(observed.recordings[sameVMShells], wholeRun, resumes)),
		}, observed.computeOtherTenantFigures(wholeRun)...)
	}
	return scenario
}

// outageStart is the offset of the outage in newEvacuation.
const outageStart = 2 * time.Second

// newEvacuation has a guest that streams to 20 sessions, through an outage that the caller's events end with a migration.
func newEvacuation(name string, outage time.Duration) Scenario {
	duration := outageStart + outage + time.Second + windowDuration
	scenario := newScenario(fmt.Sprintf("%s_%gs", name, outage.Seconds()), newLoad(load.KindFeed, load.FeedPort, 20, 200, duration))
	scenario.loads[sameVMShells] = newShells(duration)
	scenario.computeFigures = func(observed *observation) []Figure {
		return []Figure{
			newMaximum("stream_stall", observed.measureStalls(mainLoad, mainVM)).withGoal(100),
			newMaximum("shell_stall", observed.measureStalls(sameVMShells, mainVM)).withGoal(100),
		}
	}
	return scenario
}

func newCutOffHost(outage time.Duration) Scenario {
	scenario := newEvacuation("cut_off_host", outage)
	scenario.events = []event{
		newEvent(outageStart, injectFault("partition", "host-0", "gateways")),
		newEvent(outageStart+outage, migrateVM(mainVM, 1, 100*time.Millisecond)),
	}
	return scenario
}

func newAgentOutage(outage time.Duration) Scenario {
	scenario := newEvacuation("agent_outage", outage)
	scenario.clusterFlags = []string{standaloneAgents}
	scenario.events = []event{newEvent(outageStart, interruptAgent(0, outage), migrateVM(mainVM, 1, 100*time.Millisecond))}
	return scenario
}

// newSmallerMTU migrates a VM six times between two hosts. The underlay's MTU falls in the third
// blackout, so the third and fourth resumes find a smaller MTU, and the last two a known one.
func newSmallerMTU() Scenario {
	series := migrationSeries{offset: time.Second, interval: 3 * time.Second, blackout: 500 * time.Millisecond, count: 6}
	scenario := newScenario("smaller_mtu", newLoad(load.KindEcho, load.EchoPort, 200, 400, 19*time.Second).withMessageBytes(4096))
	reduction := newEvent(series.offset+2*series.interval+series.blackout/2, injectFault("network", "--mtu=1280"))
	scenario.events = append(series.listEvents(scenario.vms[0]), reduction)
	scenario.computeFigures = func(observed *observation) []Figure {
		stalls := measureStalls(observed.recordings[mainLoad], observed.resumes[mainVM])
		full := newMaximum("full_mtu_stall", slices.Concat(stalls[:2]...))
		known := newMaximum("known_mtu_stall", slices.Concat(stalls[4:]...))
		return []Figure{
			full, newMaximum("new_mtu_stall", slices.Concat(stalls[2:4]...)), known,
			Figure{Name: "known_mtu_extra_stall", Unit: "ms", Value: known.Value - full.Value}.withGoal(10),
		}
	}
	return scenario
}

// newOneWayPartition opens sessions while one gateway hears the VM's host but does not reach it.
func newOneWayPartition() Scenario {
	scenario := newScenario("one_way_partition", newLoad(load.KindRequest, load.RequestPort, 0, 20, 12*time.Second))
	scenario.minGatewayCount = 2
	scenario.events = []event{newEvent(time.Second, injectFault("partition", "gateway-0", "host-0", "--one-way"))}
	scenario.computeFigures = computeDialFigures
	return scenario
}

// newAcceptBacklog opens 50 sessions during a pause, to a server with a backlog of 5 that speaks first.
func newAcceptBacklog() Scenario {
	requests := newLoad(load.KindRequest, load.SmallBacklogPort, 0, 0, 500*time.Millisecond)
	requests.Steps = append(requests.Steps, load.Step{MessagesPerSecond: 50, Duration: time.Second})
	scenario := newScenario("accept_backlog", requests)
	scenario.events = []event{newEvent(0, migrateVM(mainVM, 1, 2*time.Second))}
	scenario.computeFigures = computeDialFigures
	return scenario
}

func computeDialFigures(observed *observation) []Figure {
	recording := observed.recordings[mainLoad]
	return []Figure{
		newFailureCount("dials_failed", len(recording.Failures)),
		newPercentile("request", measureLatencies(recording, wholeRun, observed.resumes[mainVM]), 99),
	}
}

// newMultiSegment pauses four differently configured guests, whose messages have three segments, at different times.
func newMultiSegment() Scenario {
	series := migrationSeries{offset: 2 * time.Second, interval: 6 * time.Second, blackout: 3400 * time.Millisecond, count: 5}
	messages := newLoad(load.KindEcho, load.EchoPort, 20, 400, 36*time.Second).withMessageBytes(4000)
	scenario := newScenario("multi_segment", messages)
	scenario.vms = nil
	scenario.loads = map[string]loadSpec{}
	scenario.events = []event{newEvent(0, injectFault("network", "--delay=1ms"))}
	for _, congestionControl := range []string{"bbr", "cubic"} {
		for timestampSetting, suffix := range []string{"-no-timestamps", ""} {
			guest := vm{
				name: congestionControl + suffix, tenant: busyTenant, cpus: guestCPUs,
				congestionControl: congestionControl, sysctls: []string{fmt.Sprint("net.ipv4.tcp_timestamps=", timestampSetting)},
			}
			scenario.vms = append(scenario.vms, guest)
			scenario.loads[guest.name] = messages.withTargets(guest)
			scenario.events = append(scenario.events, series.listEvents(guest)...)
			series.offset += time.Second
		}
	}
	scenario.computeFigures = func(observed *observation) (figures []Figure) {
		for _, guest := range scenario.vms {
			name, stalls := guest.name+"_stall", observed.measureStalls(guest.name, guest.name)
			gaps := slices.Concat(measureStalls(removeBacklog(observed.recordings[guest.name]), observed.resumes[guest.name])...)
			figures = append(figures, newPercentile(name, stalls, 99).withGoal(50), newMaximum(name, stalls), newPercentile(guest.name+"_gap", gaps, 99))
		}
		return figures
	}
	return scenario
}

// newMemoryBudget blocks 1,200 sessions in both directions after their windows have grown.
func newMemoryBudget() Scenario {
	const budgetMiB, duration = 256, 10 * time.Second
	scenario := newScenario("memory_budget", newLoad(load.KindBlocked, load.EchoPort, 1200, 0, duration).withMessageBytes(600<<10))
	scenario.gatewayCPUs = cpuIndexes{0}
	scenario.clusterFlags = []string{standaloneAgents, fmt.Sprint("--gateway-flag=--memory-mib=", budgetMiB)}
	// The guest's sockets count toward this machine's TCP memory, whose limit would shrink the gateway's too.
	scenario.vms[0].sysctls = []string{"net.ipv4.tcp_wmem=4096 16384 262144", "net.ipv4.tcp_rmem=4096 131072 262144"}
	scenario.events = []event{newEvent(0, sampleGatewayMemory(duration))}
	scenario.computeFigures = func(observed *observation) []Figure {
		return []Figure{Figure{Name: "gateway_memory_max", Unit: "MiB", Value: float64(observed.peakGatewayBytes) / (1 << 20)}.withLimit(budgetMiB)}
	}
	return scenario
}
