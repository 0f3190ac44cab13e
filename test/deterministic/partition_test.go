package deterministic

import (
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

const partitionCount = 5

// checkPartition divides all nodes at random, and expects a verdict on exactly the gateways that
// are on a losing side, also after the partition has ended.
func (s *simulation) checkPartition() {
	sides, sideIndexes := make(harness.Partition, 2+s.random.IntN(2)), map[*machine]int{}
	for _, m := range s.machines {
		index := s.random.IntN(len(sides))
		sides[index], sideIndexes[m] = append(sides[index], m.name), index
	}
	var survivors, losers []*process
	for _, m := range s.gateways {
		if sides.IsOnLosingSide(m.name) {
			losers = append(losers, m.process)
		} else if len(sides.GetSide(m.name)) > 1 {
			survivors = append(survivors, m.process)
		}
	}
	s.network.isBlocked = func(from, to *machine) bool { return sideIndexes[from] != sideIndexes[to] }
	s.runWithoutMigrations(maxResetTime)
	winners := sides.FindWinningSide()
	for _, m := range s.machines {
		for _, loser := range losers {
			s.require(!slices.Contains(winners, m.name) || (m.process != nil && m.process.verdicts[loser.id]),
				"%s has no verdict on %s after %s of the partition %v", m.name, loser.name, maxResetTime, sides)
		}
	}
	s.runWithoutMigrations(s.drawDuration(2 * time.Second))
	s.network.isBlocked = nil
	s.runWithoutMigrations(maxResetTime)
	for _, survivor := range survivors {
		s.require(!s.hasAnyVerdict(survivor), "%s has a verdict after the partition %v", survivor.name, sides)
	}
}

func (s *simulation) runWithoutMigrations(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.runStep()
	}
}

func runPartitions(seed uint64) (err error) {
	defer recoverViolation(seed, &err)
	s := newSimulation(seed)
	s.mayKillGateways = true
	for range partitionCount {
		// A successor may have to wait for the end of a quarantine.
		for slices.ContainsFunc(s.gateways, func(m *machine) bool { return m.process == nil }) {
			s.runStep()
		}
		s.runWithoutMigrations(2 * time.Second)
		s.checkPartition()
	}
	return nil
}

func TestPartitions(t *testing.T) { runSeeds(t, runPartitions) }
