package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/sim/record"
)

// The checks of this file fail a system that keeps its limits by refusing sessions or migrations.

const (
	// minOpenPercent of concurrent_count must be open, from rampUpTimeout after the ramp-up.
	minOpenPercent = 95
	rampUpTimeout  = 2 * time.Second
)

// countSlots returns how many of the concurrent_count slots have a session that satisfies condition.
func (checker *checker) countSlots(condition func(*session) bool) int {
	slots := map[uint32]bool{}
	for _, session := range checker.sessions {
		if session.attempt.Purpose == record.PurposeConcurrent && condition(session) {
			slots[session.id.Slot] = true
		}
	}
	return len(slots)
}

func (checker *checker) countOpenSessions(instant int64) int {
	return checker.countSlots(func(session *session) bool {
		return session.getWorkingTime() <= instant && instant <= min(session.attempt.CloseTime, session.endTime)
	})
}

func (checker *checker) checkOpenSessions() {
	report, concurrentCount := checker.report, checker.Workload.Sessions.ConcurrentCount
	if count := checker.countSlots(func(session *session) bool { return session.getWorkingTime() != never }); count < concurrentCount {
		report.addViolation(false, "only %d of concurrent_count %d ever had a working session", count, concurrentCount)
	}
	checkCount := func(offset time.Duration, description string) (openCount int) {
		openCount = checker.countOpenSessions(checker.Timeline.Start + int64(offset))
		if openCount*100 < concurrentCount*minOpenPercent {
			report.addViolation(false, "only %d of concurrent_count %d were open %s, expected at least %d%%", openCount, concurrentCount, description, minOpenPercent)
		}
		return openCount
	}
	timeline := checker.Workload.Timeline
	// The sessions close after the last phase.
	offset := min(rampUpTimeout, timeline.GetPhasesEnd())
	report.Traffic.OpenAfterRampUpCount = checkCount(offset, fmt.Sprintf("%s after the ramp-up", offset))
	for index, phase := range timeline.Phases {
		if !checker.phaseHasFault[index] {
			checkCount(timeline.GetPhaseStart(index+1), "at the end of phase "+phase.Name)
		}
	}
}

func (checker *checker) checkMigrations() {
	const name = "failed_migrations"
	failureCount := 0
	for _, migration := range checker.FailedMigrations {
		if checker.isFailureExcused(migration) {
			continue
		}
		failureCount++
		checker.addExample(name, nil, fmt.Sprintf("migration %d of VM %s from %s to %s, at %.3f s: %s",
			migration.Index, migration.VM, migration.Source, migration.Destination, checker.toSeconds(migration.End), migration.Cause))
	}
	checker.report.Resources["failed_migration_count"] = float64(len(checker.FailedMigrations))
	if failureCount > 0 {
		checker.report.addViolation(false, "%d migrations failed without a scheduled fault or reboot, first %s", failureCount, checker.report.Examples[name][0])
	}
}

// isFailureExcused reports whether the schedule stopped one of the migration's hosts. It never deletes a VM that is migrating.
func (checker *checker) isFailureExcused(migration FailedMigration) bool {
	return slices.ContainsFunc(checker.HostOutages, func(outage HostOutage) bool {
		isInvolved := outage.Host == migration.Source || outage.Host == migration.Destination
		return isInvolved && interval{outage.Start, outage.End}.overlaps(interval{migration.Start, migration.End})
	})
}
