package deterministic

import (
	"slices"
	"testing"
	"time"
)

// runWitnessFaults keeps the observers from hearing one gateway, so that their last request to it
// cannot prevent a verdict. No majority of the hosts has a true silence at any time.
func runWitnessFaults(seed uint64) (err error) {
	defer recoverViolation(seed, &err)
	s := newSimulation(seed)
	gateway, majority := drawElement(s, s.gateways), s.hosts[:len(s.hosts)/2+1]
	runCut := func(isHostCutOff func(host *machine) bool) {
		s.network.isBlocked = func(from, to *machine) bool { return from == gateway && (to.role != roleHost || isHostCutOff(to)) }
		s.runWithoutMigrations(2 * maxResetTime)
	}
	s.runWithoutMigrations(2*time.Second + s.drawDuration(time.Second))

	// The confirmations of a minority expire before the host that would complete the majority confirms.
	recoveryTime := s.now + requiredSilence + time.Second
	runCut(func(host *machine) bool {
		if s.now < recoveryTime {
			return slices.Contains(majority[1:], host)
		}
		return host == majority[0]
	})

	// Suspended machines lose the gateway's heartbeats, and must not count that time as silence.
	runCut(func(*machine) bool { return false })
	for _, host := range majority {
		s.freezeProcess(host.process, maxFaultDuration)
	}
	runCut(func(host *machine) bool { return !s.isRunning(host.process) })
	return nil
}

func TestWitnessFaultsCauseNoVerdict(t *testing.T) { runSeeds(t, runWitnessFaults) }
