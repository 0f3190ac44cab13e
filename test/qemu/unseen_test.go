package qemu

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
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
			s.other.waitForDeparture(t, s.vmID)
			s.current.startAgent(t)
			// libvirt describes a leftover definition in the same way, so nothing shows a stop.
			s.other.waitForListing(t, "unknown")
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

// TestMoveOutlastsTheRestartOfEveryNode restarts both agents and both gateways before the directory has the move.
func TestMoveOutlastsTheRestartOfEveryNode(t *testing.T) {
	t.Parallel()
	s := startLibvirtHosts(t)
	s.current.defineDomain(t)
	s.current.runVirsh(t, "start", domainName)
	s.importVM(t, s.current.host)
	s.runOvgate(t, "vm", "place", "web-1", "--host", s.current.name)
	s.waitForOffer(t)
	s.requireOwner(t, s.current.host)
	killProcess(t, s.controlPID)
	s.migrateDomain(t, "--live")
	s.waitForOffer(t)
	for _, pid := range []int{s.gatewayPIDs[0], s.gatewayPIDs[1], s.other.agentPID} {
		killProcess(t, pid)
	}
	endProcess(t, s.current.agentPID, syscall.SIGTERM)
	s.current.startAgent(t)
	s.startControl(t)
	s.startGateways(t)
	s.current.waitForListing(t, "running")
}

// waitForDeparture waits until the agent has handled the end of the migration of the VM id.
func (v *hypervisor) waitForDeparture(t *testing.T, id string) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		if record, err := os.ReadFile(v.getPath("/qemu/" + id + ".json")); err == nil && !bytes.Contains(record, []byte(`"migrated"`)) {
			return errors.New("the source's record has no migration")
		}
		return nil
	})
}

// TestGatewayLossInAnUnseenMigration checks promise P3 for connections that one agent could not pass on or receive in time.
func TestGatewayLossInAnUnseenMigration(t *testing.T) {
	t.Parallel()
	for index, name := range []string{"source", "destination", "return"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startLibvirtScenario(t)
			v := []*hypervisor{s.current, s.other, s.other}[index]
			endProcess(t, v.agentPID, syscall.SIGTERM)
			// The gateways fail while the guest is on the host without an agent.
			if v != s.current {
				s.migrateDomain(t, "--live")
			}
			for _, pid := range s.gatewayPIDs {
				killProcess(t, pid)
			}
			s.startGateways(t)
			if count := s.countGatewayConnections(t); count != "1" {
				t.Fatalf("the guest has %s connections from gateways, expected 1", count)
			}
			if name != "destination" {
				s.migrateDomain(t, "--live")
			}
			v.startAgent(t)
			harness.WaitUntil(t, maxRepairDelay, func() error {
				if count := s.countGatewayConnections(t); count != "0" {
					return fmt.Errorf("the guest has %s connections from gateways that were killed", count)
				}
				return nil
			})
		})
	}
}

// TestGatewayLossBeforeSeveralMigrations checks promise P3 for connections that only a host before the previous one has.
func TestGatewayLossBeforeSeveralMigrations(t *testing.T) {
	t.Parallel()
	s := startLibvirtScenario(t)
	first := s.current
	endProcess(t, first.agentPID, syscall.SIGTERM)
	for _, pid := range s.gatewayPIDs {
		killProcess(t, pid)
	}
	s.startGateways(t)
	s.migrateDomain(t)
	s.waitForOffer(t)
	// The first machine serves as a third host.
	first.startAgentAs(t, 2)
	usedOffer := offerPattern.FindString(s.current.runVirsh(t, "dumpxml", domainName))
	s.migrateDomain(t)
	harness.WaitUntil(t, waitTimeout, func() error {
		if offerPattern.FindString(first.runVirsh(t, "dumpxml", domainName)) == usedOffer {
			return fmt.Errorf("the agent on %s has not replaced the offer", first.address)
		}
		return nil
	})
	s.migrateDomain(t)
	s.waitForOffer(t)
	endProcess(t, first.agentPID, syscall.SIGTERM)
	if count := s.countGatewayConnections(t); count != "1" {
		t.Fatalf("the guest has %s connections from gateways, expected 1", count)
	}
	first.startAgent(t)
	harness.WaitUntil(t, maxRepairDelay, func() error {
		if count := s.countGatewayConnections(t); count != "0" {
			return fmt.Errorf("the guest has %s connections from gateways that were killed", count)
		}
		return nil
	})
}

// TestStaleCopyLeavesAnUnseenGuestAlone starts a leftover definition on a third host while the destination's agent is down.
func TestStaleCopyLeavesAnUnseenGuestAlone(t *testing.T) {
	t.Parallel()
	s := startLibvirtHosts(t)
	s.current.defineDomain(t)
	s.current.runVirsh(t, "start", domainName)
	s.importVM(t, s.current.host)
	s.waitForOffer(t)
	s.vmID = s.getVM(t).ID
	killProcess(t, s.other.agentPID)
	s.migrateDomain(t, "--live")
	s.other.waitForDeparture(t, s.vmID)
	time.Sleep(3 * time.Second) // The source reports the departure after 1 s.
	killProcess(t, s.other.agentPID)
	s.other.runVirsh(t, "start", domainName, "--paused")
	s.other.startAgentAs(t, 2)
	waitForSuccess(t, func() *exec.Cmd { return s.other.newAgentCommand("status") })
	s.other.waitForProblem(t, "ovgate vm place")
	s.current.startAgent(t)
	s.current.waitForListing(t, "running")
	s.waitForVMID(t)
}
