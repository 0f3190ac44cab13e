package qemu

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/test/harness"
)

// TestAgentOfTheLastRelease passes a guest's files and offers between the two versions, in both directions.
func TestAgentOfTheLastRelease(t *testing.T) {
	t.Parallel()
	released := filepath.Join(harness.BuildRelease(t), "ovgated")
	s := startScenario(t)
	rollBackAgent := func(t *testing.T) {
		h := s.guest.host
		killProcess(t, h.agentPID)
		h.agentPID = s.startDaemon(t, h.namespace, h.name, slices.Concat(listRestrictionArguments(t), []string{released}, h.listAgentArguments()[1:])...)
		waitForSuccess(t, func() *exec.Cmd { return h.newAgentCommand("status") })
		s.session.waitForEcho(t, time.Now())
	}
	migrateGuest := func(t *testing.T) { s.testMigration(t, faultNone, 0) }
	runSteps(t, []step{
		{"rollback", rollBackAgent},
		{"migration from the release", migrateGuest},
		{"migration to the release", migrateGuest},
		{"upgrade", func(t *testing.T) {
			s.guest.host.restartAgent(t)
			s.session.waitForEcho(t, time.Now())
			// The device is new, and the released agent has given it no chain.
			s.guest.host.waitForDropRules(t, model.DefaultIngressRange)
		}},
		{"gateway loss", func(t *testing.T) {
			rollBackAgent(t)
			s.testGatewayLoss(t)
		}},
	})
}
