package qemu

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// startAgentAs makes the machine the host with the given index, which has no state.
func (v *hypervisor) startAgentAs(t *testing.T, index int) {
	name := fmt.Sprint("host-", index)
	v.agentPID = v.startDaemon(t, name, slices.Concat(v.listAgentArguments(),
		[]string{"--libvirt", "--credentials", "cluster/nodes/" + name, "--data-dir", v.getPath(name), "--tunnel-listen", v.address + ":6083"})...)
}

// TestUnusedSpareGrantMovesOn takes one offer through host-1 to host-2, which reaches no other node and passes the domain to host-3.
func TestUnusedSpareGrantMovesOn(t *testing.T) {
	t.Parallel()
	s := startLibvirtScenario(t)
	readOffer := func() string { return offerPattern.FindStringSubmatch(s.current.runVirsh(t, "dumpxml", domainName))[1] }
	usedOffer := readOffer()
	s.migrateDomain(t, "--live")
	s.waitForOffer(t)
	s.requireOwner(t, s.current.host)
	killProcess(t, s.current.agentPID)
	killProcess(t, s.other.agentPID)
	s.current.runVirsh(t, "metadata", domainName, "urn:ovgate:offer:1", "--live", "--key", "ovgate", "--set", "<offer>"+usedOffer+"</offer>")

	s.runScript(t, s.other.namespace, `ip route add blackhole $1`, coreAddress)
	s.other.startAgentAs(t, 2)
	s.migrateDomain(t, "--live")
	harness.WaitUntil(t, waitTimeout, func() error {
		if readOffer() == usedOffer {
			return fmt.Errorf("the agent on %s has not replaced the offer", s.current.address)
		}
		return nil
	})
	killProcess(t, s.current.agentPID)
	s.other.startAgentAs(t, 3)
	s.migrateDomain(t, "--live")
	s.session.waitForEcho(t, time.Now())
	harness.WaitUntil(t, waitTimeout, func() error {
		if vm := s.getVM(t); vm.Host != "host-3" {
			return fmt.Errorf("the directory has %+v, expected host-3", vm)
		}
		return nil
	})
}
