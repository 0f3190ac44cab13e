package qemu

import (
	"os"
	"testing"
)

// TestEndOfAnUnrecordedRun ends a domain on a host whose next agent has no file for it. The guest need not boot.
func TestEndOfAnUnrecordedRun(t *testing.T) {
	t.Parallel()
	s := startLibvirtHosts(t)
	s.current.defineDomain(t)
	s.current.runVirsh(t, "start", domainName)
	s.importVM(t, s.current.host)
	flags := []string{"--live", "--persistent", "--undefinesource"}
	runSteps(t, []step{
		{"start after an unseen arrival", func(t *testing.T) {
			s.waitForOffer(t)
			s.vmID = s.getVM(t).ID
			killProcess(t, s.other.agentPID)
			s.migrateDomain(t, flags...)
			s.current.runVirsh(t, "destroy", domainName)
			s.other.waitForLog(t, "/qemu/"+s.vmID+".json", `"migrated"`, 1)
			s.current.startAgent(t)
			s.current.runVirsh(t, "start", domainName)
			s.waitForState(t, "running")
		}},
		{"stop after an unsaved arrival", func(t *testing.T) {
			s.waitForOffer(t)
			s.migrateDomain(t, flags...)
			s.current.waitForListing(t, "running")
			killProcess(t, s.current.agentPID)
			requireNoError(t, os.RemoveAll(s.current.getPath("/qemu")))
			s.current.runVirsh(t, "destroy", domainName)
			s.current.startAgent(t)
			s.waitForState(t, "stopped")
		}},
	})
}
