package hypervisor

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ovgate/ovgate/internal/host"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/alarm"
	"github.com/ovgate/ovgate/internal/sim/guest"
	"github.com/ovgate/ovgate/internal/sim/monotime"
)

// agentRetryInterval separates the calls to a standalone agent that is restarting.
const agentRetryInterval = 20 * time.Millisecond

// machine is a VM that this host owns.
type machine struct {
	spec     Spec
	instance instance

	// operation is held throughout a creation, migration or deletion.
	operation sync.Mutex

	// attachment is held during each agent call that changes the fields below.
	attachment sync.Mutex
	attached   bool
	epoch      model.Epoch

	status        sync.Mutex
	paused        bool
	lastMigration MigrateResult
}

func (m *machine) getStatus() VMStatus {
	statistics := m.instance.getStatistics()
	m.status.Lock()
	defer m.status.Unlock()
	return VMStatus{Spec: m.spec, Paused: m.paused, Statistics: statistics, LastMigration: m.lastMigration}
}

func (m *machine) pauseGuest() (int64, error) {
	pauseTime, err := m.instance.pause()
	m.status.Lock()
	defer m.status.Unlock()
	m.paused = err == nil
	return pauseTime, err
}

// resumeGuest runs the guest, and completes and records result.
func (m *machine) resumeGuest(result *MigrateResult, argument []byte) error {
	result.RunningTime = monotime.Now()
	err := m.instance.resume(guest.ResumeEvent{PauseTime: result.PauseTime, ResumeTime: result.ResumeTime, Argument: argument})
	m.status.Lock()
	defer m.status.Unlock()
	m.paused, m.lastMigration = err != nil, *result
	return err
}

// connectPort runs an idempotent agent call that connects the VM's port, and keeps its epoch.
func (m *machine) connectPort(ctx context.Context, call func(host.Port) (model.Epoch, error)) error {
	m.attachment.Lock()
	defer m.attachment.Unlock()
	return retryAgentCall(ctx, func() error {
		epoch, err := call(m.instance.getPort())
		if err == nil {
			m.attached, m.epoch = true, epoch
		}
		return err
	})
}

func (m *machine) getAgentVM() host.VM {
	return host.VM{ID: m.spec.ID, VNI: m.spec.VNI, Address: m.spec.Address.Addr()}
}

// retryAgentCall repeats an idempotent call until the agent accepts or refuses it, or ctx ends.
func retryAgentCall(ctx context.Context, call func() error) error {
	for {
		err := call()
		if err == nil || isAgentRefusal(err) {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(agentRetryInterval):
		}
	}
}

func isAgentRefusal(err error) bool {
	return errors.Is(err, host.ErrNotFound) || errors.Is(err, host.ErrConflict) || errors.Is(err, host.ErrInvalid)
}

// waitUntil returns at deadline, in CLOCK_MONOTONIC nanoseconds, or when ctx ends.
func waitUntil(ctx context.Context, deadline int64) {
	if deadline <= monotime.Now() {
		return
	}
	expired, expire := context.WithCancel(ctx)
	defer expire()
	timer := alarm.New(expire)
	timer.Set(deadline)
	defer timer.Set(0)
	<-expired.Done()
}
