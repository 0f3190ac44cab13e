package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/util/wait"
)

// At the exit of a unit's main process, systemd kills the rest of the unit. So that process waits for the earlier ones,
// and for any whose replacement has failed after it had taken sessions.

const (
	// unitEndTimeout is the time that an earlier process has to reset its sessions, audit them and report their usage.
	unitEndTimeout       = 5 * time.Second
	lifetimePollInterval = 50 * time.Millisecond
)

// hasLifetimeEvent reports whether the lifetime pipe has a byte for unix.POLLIN, or no writer for unix.POLLHUP.
func (s *service) hasLifetimeEvent(event int16) (hasEvent bool) {
	if raw, err := s.lifetimeReader.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			polled := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
			_, _ = unix.Poll(polled, 0) // The caller repeats an interrupted call.
			hasEvent = polled[0].Revents&event != 0
		})
	}
	return hasEvent
}

// announceUnitEnd opens the pipe again, because the wait for its other writers has needed the close of this process's.
func (s *service) announceUnitEnd() error {
	raw, err := s.lifetimeReader.SyscallConn()
	if err != nil {
		return err
	}
	var path string
	if err := raw.Control(func(descriptor uintptr) { path = fmt.Sprint("/proc/self/fd/", descriptor) }); err != nil {
		return err
	}
	return os.WriteFile(path, []byte{0}, 0)
}

// waitForUnitEnd gives announceUnitEnd the effect of a second signal on a process that is not the main one. It returns at the end of ctx.
func (inc *incarnation) waitForUnitEnd(ctx context.Context) {
	for wait.Sleep(ctx, lifetimePollInterval) {
		if inc.service.hasLifetimeEvent(unix.POLLIN) {
			inc.end(errSignaled)
		}
	}
}

// waitForPredecessors returns when the earlier processes have exited, or after the second signal.
func (p *process) waitForPredecessors() {
	s := &p.service
	if s.hasSuccessor.Load() {
		return
	}
	s.closeListeners()
	s.lifetimeWriter.Close()
	var deadline <-chan time.Time
	for signaled, notice, ticks := p.secondSignal, time.After(time.Second), time.Tick(lifetimePollInterval); !s.hasLifetimeEvent(unix.POLLHUP); {
		select {
		case <-ticks:
		case <-notice:
			slog.Info("waiting for the exit of earlier processes; a second signal ends the wait")
		case <-deadline:
			return
		case <-signaled:
			if !s.isInUnit {
				return
			}
			if err := s.announceUnitEnd(); err != nil {
				slog.Warn("the earlier processes were not told to end", "error", err)
				return
			}
			signaled, deadline = nil, time.After(unitEndTimeout)
		}
	}
}
