package loop

import (
	"net/netip"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	// maxMigrationCount bounds a loop's history of all VMs, at about 200 bytes each.
	maxMigrationCount = 4096
	// measurementTimeout limits the wait for a host's receipt.
	measurementTimeout = time.Second
)

// migration is a resume that a loop has seen.
type migration struct {
	location                model.Location
	fromHost                string
	resumedAt, pause, stall time.Duration
	sessionCount            int
}

func (r *route) countSessions() (count int) {
	for _, leg := range r.legs {
		if leg.isRelaying() {
			count++
		}
	}
	return count
}

// recordMigration precedes the change of r to next.
func (loop *Loop) recordMigration(r *route, next model.Location) {
	if next.State != model.StateRunning || (r.isRunning() && next.Host.Name == r.lastHost) {
		return
	}
	r.migration = &migration{location: next, fromHost: r.lastHost, resumedAt: loop.now, sessionCount: r.countSessions()}
	if r.pausedAt != 0 {
		r.migration.pause = loop.now - r.pausedAt
	}
	if len(loop.migrations) < maxMigrationCount {
		loop.migrations = append(loop.migrations, r.migration)
		return
	}
	loop.migrations[loop.nextMigrationIndex] = r.migration
	loop.nextMigrationIndex = (loop.nextMigrationIndex + 1) % maxMigrationCount
}

// recordStall ignores a resume that followed a host's silence, and not the migration.
func (r *route) recordStall(resumedAt, now time.Duration) {
	if latest := r.migration; latest != nil && latest.resumedAt == resumedAt {
		latest.stall = now - resumedAt
	}
}

// ListMigrations returns what the loop remembers of vm, in no order.
func (loop *Loop) ListMigrations(vm model.VMID) (found []*ovgatev1.Migration) {
	loop.runTaskAndWait(func() {
		for _, past := range loop.migrations {
			if past.location.VM == vm {
				found = append(found, &ovgatev1.Migration{
					Epoch: uint64(past.location.Epoch), Generation: uint64(past.location.Generation), FromHost: past.fromHost, ToHost: past.location.Host.Name,
					ResumedAt: timestamppb.New(time.Now().Add(past.resumedAt - loop.now)), PauseMs: uint64(past.pause.Milliseconds()),
					SessionCount: uint32(past.sessionCount), StallUs: uint64(past.stall.Microseconds()),
				})
			}
		}
	})
	return found
}

// measurement waits for the receipt of a probe that was sent after startedAt.
type measurement struct {
	startedAt time.Duration
	result    chan time.Duration
}

// MeasureRoundTrip probes the host at endpoint. It returns zero if there is no answer within measurementTimeout.
func (loop *Loop) MeasureRoundTrip(endpoint netip.AddrPort) time.Duration {
	pending := &measurement{result: make(chan time.Duration, 1)}
	var p *hostPath
	loop.runTaskAndWait(func() {
		p, pending.startedAt = loop.getPath(endpoint), loop.now
		p.measurements = append(p.measurements, pending)
		// The position 0 confirms no traffic, and the path does not wait for this receipt.
		p.SendProbe(0)
	})
	select {
	case roundTrip := <-pending.result:
		return roundTrip
	case <-time.After(measurementTimeout):
		loop.runTaskAndWait(func() {
			p.measurements = slices.DeleteFunc(p.measurements, func(other *measurement) bool { return other == pending })
		})
		return 0
	}
}

func (p *hostPath) completeMeasurements(sentAt time.Duration) {
	p.measurements = slices.DeleteFunc(p.measurements, func(pending *measurement) bool {
		if sentAt < pending.startedAt {
			return false
		}
		pending.result <- max(p.loop.now-sentAt, time.Microsecond)
		return true
	})
}
