package qemu

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// TestReplacedIngressRange restarts an agent with a range from which no running gateway has its address.
func TestReplacedIngressRange(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	h := s.guest.host
	s.countRouterPackets(t)
	restartAgent := func(t *testing.T) {
		h.agentPID = s.startDaemon(t, h.namespace, h.name, slices.Concat(listRestrictionArguments(t), h.listAgentArguments(), []string{"--ingress-range", "198.19.224.0/20"})...)
		s.session.waitForEcho(t, time.Now())
		requireSuccess(t, s.newSSHCommand("true"))
		if rules := s.runScript(t, s.neighbor, `nft list ruleset`); !strings.Contains(rules, "packets 0 ") {
			t.Errorf("the guest's router has received session packets:\n%s", rules)
		}
	}
	runSteps(t, []step{
		{"current state file", func(t *testing.T) {
			killProcess(t, h.agentPID)
			restartAgent(t)
		}},
		{"lost state file", func(t *testing.T) {
			killProcess(t, h.agentPID)
			requireNoError(t, os.Remove(h.getPath("/state")))
			restartAgent(t)
		}},
	})
}
