package scenario

import (
	"context"
	"time"

	"github.com/ovgate/ovgate/bench/testbed"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const memorySampleInterval = 200 * time.Millisecond

func newEvent(offset time.Duration, actions ...action) event { return event{offset, actions} }

func migrateVM(name string, hostIndex int, blackout time.Duration) action {
	return func(_ context.Context, cluster *testbed.Cluster, observed *observation) error {
		pauseTime, resumeTime, err := cluster.MigrateVM(name, hostIndex, blackout)
		observed.mutex.Lock()
		defer observed.mutex.Unlock()
		observed.resumes[name] = append(observed.resumes[name], resume{pauseTime, resumeTime})
		return err
	}
}

// migrationSeries moves a VM back and forth between its first host and the next one.
type migrationSeries struct {
	offset, interval, blackout time.Duration
	count                      int
}

func (series migrationSeries) listEvents(guest vm) (events []event) {
	for index := range series.count {
		offset := series.offset + time.Duration(index)*series.interval
		events = append(events, newEvent(offset, migrateVM(guest.name, guest.hostIndex+(index+1)%2, series.blackout)))
	}
	return events
}

// injectFault runs `ovgate-sim fault`.
func injectFault(arguments ...string) action {
	return func(_ context.Context, cluster *testbed.Cluster, _ *observation) error {
		_, err := cluster.RunSimulator(append([]string{"fault"}, arguments...)...)
		return err
	}
}

// interruptAgent returns when the host's agent runs again.
func interruptAgent(hostIndex int, duration time.Duration) action {
	return func(ctx context.Context, cluster *testbed.Cluster, _ *observation) error {
		if err := cluster.KillAgent(hostIndex); err != nil {
			return err
		}
		if err := wait.SleepOrFail(ctx, duration); err != nil {
			return err
		}
		return cluster.RestartAgent(hostIndex)
	}
}

func sampleGatewayMemory(duration time.Duration) action {
	return func(ctx context.Context, cluster *testbed.Cluster, observed *observation) error {
		for deadline := time.Now().Add(duration); time.Now().Before(deadline) && wait.Sleep(ctx, memorySampleInterval); {
			byteCount, err := cluster.ReadGatewayMemory()
			if err != nil {
				return err
			}
			observed.mutex.Lock()
			observed.peakGatewayBytes = max(observed.peakGatewayBytes, byteCount)
			observed.mutex.Unlock()
		}
		return ctx.Err()
	}
}
