// Package scenario measures stall, isolation and memory under the loads that are hardest for them.
// Each scenario is data: a cluster, its linux VMs, open-loop loads, timed events, and the figures
// with their limits. docs/performance.md describes them.
package scenario

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ovgate/ovgate/bench/load"
	"github.com/ovgate/ovgate/bench/testbed"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// CPUCount is the number of CPUs for which the loads and limits are sized. With fewer, roles share them.
	CPUCount = 8
	// startDelay lets the recorders build their schedules, and the gateways open published ports.
	startDelay = 1500 * time.Millisecond
	// The CPU times in /proc/stat have a resolution of 10 ms.
	cpuSampleInterval = 20 * time.Millisecond
)

// Config is what a run adds to a Scenario.
type Config struct {
	BinaryDirectory, ParentDirectory string
	// CPUs beyond the first CPUCount go to the gateways, if those would otherwise share CPUs.
	CPUs         testbed.CPUSet
	GatewayCount int
	GatewayFlags []string
}

// Scenario is one experiment.
type Scenario struct {
	Name            string
	minGatewayCount int
	gatewayCPUs     cpuIndexes
	hostCPUs        []cpuIndexes
	// clusterFlags are further flags of `ovgate-sim up`.
	clusterFlags []string
	vms          []vm
	loads        map[string]loadSpec
	events       []event
	// computeFigures returns the same names in the same order for every run.
	computeFigures func(*observation) []Figure
}

// cpuIndexes selects some of CPUCount CPUs.
type cpuIndexes []int

// quietCPU runs the control node, the commands, and the other tenant's VM and clients.
var quietCPU = cpuIndexes{7}

func (config Config) selectCPUs(indexes cpuIndexes) (cpus testbed.CPUSet) {
	available := config.CPUs[:min(len(config.CPUs), CPUCount)]
	for _, index := range indexes {
		cpus = append(cpus, available.GetShare(index, CPUCount)...)
	}
	return slices.Compact(cpus)
}

type vm struct {
	name, tenant string
	hostIndex    int
	cpus         cpuIndexes
	// congestionControl is BBR by default, which is the more sensitive to a pause.
	congestionControl string
	sysctls           []string
}

type loadSpec struct {
	load.Plan
	tenant      string
	vms         []string
	port        int
	isPublished bool
	cpus        cpuIndexes
}

// event runs its actions in order, offset after the start of the loads. Events may overlap.
type event struct {
	offset  time.Duration
	actions []action
}

type action func(context.Context, *testbed.Cluster, *observation) error

// observation is what a run has recorded. Times are CLOCK_MONOTONIC nanoseconds.
type observation struct {
	startTime    int64
	config       Config
	cpuSnapshots []testbed.CPUSnapshot

	mutex            sync.Mutex
	recordings       map[string]load.Recording // By the load's name.
	resumes          map[string][]resume       // By VM.
	peakGatewayBytes int64
}

// Result is the outcome of a run.
type Result struct {
	Figures []Figure
	// Notes explain figures.
	Notes []string
}

// Run runs the scenario on a new cluster. A wrong byte or a lost session is an error.
func (scenario Scenario) Run(ctx context.Context, config Config) (result Result, err error) {
	cluster, err := testbed.StartCluster(scenario.configureCluster(config))
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	// Closing the cluster ends every wait for one of its processes.
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { _ = cluster.Close() })()
	recorders, err := scenario.prepareLoads(cluster, config)
	if err != nil {
		return result, err
	}
	observed := &observation{
		startTime: monotime.Now() + int64(startDelay), config: config,
		recordings: map[string]load.Recording{}, resumes: map[string][]resume{},
	}
	var duration time.Duration
	for name, recorder := range recorders {
		duration = max(duration, scenario.loads[name].GetDuration())
		group.Go(func() error { return observed.recordLoad(name, recorder) })
	}
	for _, scheduled := range scenario.events {
		group.Go(func() error { return scheduled.runActions(ctx, cluster, observed) })
	}
	group.Go(func() error { return observed.sampleCPUs(ctx, duration) })
	if err := group.Wait(); err != nil {
		return result, err
	}
	return Result{Figures: append(scenario.computeFigures(observed), observed.computeCommonFigures()...), Notes: observed.describeFailures()}, nil
}

func (scenario Scenario) configureCluster(config Config) testbed.ClusterConfig {
	cluster := testbed.ClusterConfig{
		BinaryDirectory: config.BinaryDirectory, ParentDirectory: config.ParentDirectory, GatewayCount: max(config.GatewayCount, scenario.minGatewayCount),
		GatewayCPUs: config.selectCPUs(scenario.gatewayCPUs), ControlCPUs: config.selectCPUs(quietCPU), Flags: slices.Clone(scenario.clusterFlags),
	}
	for _, cpu := range config.CPUs[min(len(config.CPUs), CPUCount):] {
		if len(cluster.GatewayCPUs) < cluster.GatewayCount {
			cluster.GatewayCPUs = append(cluster.GatewayCPUs, cpu)
		}
	}
	for _, indexes := range scenario.hostCPUs {
		cluster.HostCPUs = append(cluster.HostCPUs, config.selectCPUs(indexes))
	}
	for _, flag := range config.GatewayFlags {
		cluster.Flags = append(cluster.Flags, "--gateway-flag="+flag)
	}
	return cluster
}

// prepareLoads creates the VMs and opens the sessions.
func (scenario Scenario) prepareLoads(cluster *testbed.Cluster, config Config) (recorders map[string]testbed.Recorder, err error) {
	for _, guest := range scenario.vms {
		err := cluster.CreateVM(testbed.VM{
			Name: guest.name, Tenant: guest.tenant, HostIndex: guest.hostIndex, CPUs: config.selectCPUs(guest.cpus),
			CongestionControl: cmp.Or(guest.congestionControl, "bbr"), Sysctls: guest.sysctls,
		})
		if err != nil {
			return nil, err
		}
	}
	recorders = map[string]testbed.Recorder{}
	for name, spec := range scenario.loads {
		if spec.Endpoints, err = spec.createEndpoints(cluster); err != nil {
			return nil, err
		}
		if recorders[name], err = cluster.StartRecorder(spec.Plan, spec.tenant, config.selectCPUs(spec.cpus)); err != nil {
			return nil, err
		}
	}
	return recorders, nil
}

func (spec loadSpec) createEndpoints(cluster *testbed.Cluster) (endpoints []load.Endpoint, err error) {
	if spec.isPublished {
		return cluster.PublishPort(spec.tenant, spec.vms[0], spec.port)
	}
	for _, name := range spec.vms {
		endpoints = append(endpoints, load.Endpoint{Transport: load.TransportOvgate, Target: client.Target{Name: name, Port: uint16(spec.port), Tenant: spec.tenant}})
	}
	return endpoints, nil
}

func (scheduled event) runActions(ctx context.Context, cluster *testbed.Cluster, observed *observation) error {
	if err := wait.SleepOrFail(ctx, monotime.Until(observed.getTime(scheduled.offset))); err != nil {
		return err
	}
	for _, act := range scheduled.actions {
		if err := act(ctx, cluster, observed); err != nil {
			return err
		}
	}
	return nil
}

func (observed *observation) getTime(offset time.Duration) int64 {
	return observed.startTime + int64(offset)
}

func (observed *observation) recordLoad(name string, recorder testbed.Recorder) error {
	recorder.SetStartTime(observed.startTime)
	recording, err := recorder.ReadRecording()
	observed.mutex.Lock()
	defer observed.mutex.Unlock()
	observed.recordings[name] = recording
	return err
}

func (observed *observation) sampleCPUs(ctx context.Context, duration time.Duration) error {
	for monotime.Now() < observed.getTime(duration) && wait.Sleep(ctx, cpuSampleInterval) {
		snapshot, err := testbed.TakeCPUSnapshot()
		if err != nil {
			return err
		}
		observed.cpuSnapshots = append(observed.cpuSnapshots, snapshot)
	}
	return ctx.Err()
}
