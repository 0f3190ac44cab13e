package qemu

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

var fastPathSamplePattern = regexp.MustCompile(`(?m)^ovgate_host_fast_path_packets_total\S+ [1-9]`)

// TestFastPath runs the agents with the capabilities of the packaged unit.
func TestFastPath(t *testing.T) {
	t.Parallel()
	testenv.RequireTCX(t)
	testenv.RequireProgram(t, "curl")
	const metricsEndpoint = "127.0.0.1:7440"
	s := startScenario(t)
	for _, h := range s.hosts {
		h.restartAgent(t, "--fast-path-device", "eth0", "--metrics-listen", metricsEndpoint)
	}
	waitForFastPath := func(t *testing.T) {
		harness.WaitUntil(t, waitTimeout, func() error {
			metrics := requireSuccess(t, s.newCommand(s.guest.host.namespace, "curl", "--silent", "--noproxy", "*", "http://"+metricsEndpoint+"/metrics"))
			if samples := fastPathSamplePattern.FindAllString(metrics, -1); len(samples) != 2 {
				return fmt.Errorf("the positive samples are %q, expected both directions", samples)
			}
			return nil
		})
	}
	runSteps(t, []step{
		{"source", waitForFastPath},
		{"migration", func(t *testing.T) { s.testMigration(t, faultNone, 0) }},
		{"destination", waitForFastPath},
	})
}
