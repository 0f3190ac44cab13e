package qemu

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// startLibvirtScenario returns a scenario whose domain runs, with an offer and a shell.
func startLibvirtScenario(t *testing.T) *libvirtScenario {
	s := startLibvirtHosts(t)
	s.startImportedDomain(t)
	return s
}

func startLibvirtHosts(t *testing.T) *libvirtScenario {
	s := &libvirtScenario{site: startCore(t)}
	s.current, s.other = startHypervisor(t, s.hosts[0]), startHypervisor(t, s.hosts[1])
	for _, v := range []*hypervisor{s.current, s.other} {
		v.waitForLibvirt(t)
		v.startAgent(t)
	}
	s.createOverlay(t)
	return s
}

func (s *libvirtScenario) startImportedDomain(t *testing.T) {
	s.current.defineDomain(t)
	s.current.runVirsh(t, "start", domainName)
	s.importVM(t, s.current.host)
	s.waitForOffer(t)
	s.openShell(t)
	s.vmID = s.getVM(t).ID
}

// runInside runs script in the hypervisor's PID and mount namespaces.
func (v *hypervisor) runInside(t *testing.T, script string) {
	t.Helper()
	requireSuccess(t, v.site.newCommand(v.namespace, "nsenter", "--target", fmt.Sprint(v.initPID), "--pid", "--mount", "sh", "-ec", script))
}

func (v *hypervisor) waitForVirsh(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		if output := v.runVirsh(t, arguments...); !strings.Contains(output, expected) {
			return fmt.Errorf("virsh %v prints %q, expected %q", arguments, output, expected)
		}
		return nil
	})
}

// TestHungNeighbors migrates a domain to a host on which other domains have a call to their monitor outstanding.
func TestHungNeighbors(t *testing.T) {
	t.Parallel()
	const (
		// neighborCount is the number of calls that libvirtd serves for one client at a time.
		neighborCount = 5
		// maxDelay is well below the 30 s for which such a call waits.
		maxDelay = 12 * time.Second
	)
	s := startLibvirtScenario(t)
	v := s.other
	// libvirtd does not always grow its pool, and the test's own calls would then block the migration.
	v.runInside(t, "echo 'min_workers = 20' >> /etc/libvirt/libvirtd.conf")
	s.restartLibvirt(t, v)
	var names []string
	rows := "provider_id,name,overlay,address,host\n"
	for index := range neighborCount {
		name, id := fmt.Sprint("neighbor-", index), fmt.Sprint(index, domainUUID[1:])
		v.runVirsh(t, "create", "--paused", v.writeXML(t,
			fmt.Sprintf(`<domain type="qemu"><name>%s</name><uuid>%s</uuid><memory unit="MiB">16</memory><os><type arch="x86_64">hvm</type></os></domain>`, name, id)))
		names, rows = append(names, name), rows+fmt.Sprintf("%s,%s,legacy,10.1.0.%d,%s\n", id, name, 20+index, v.name)
	}
	command := s.newOvgateCommand("vm", "import", "-", "--tenant", "acme")
	command.Stdin = strings.NewReader(rows)
	requireSuccess(t, command)
	for _, name := range names {
		v.waitForVirsh(t, "ovgate:offer", "dumpxml", name)
	}
	for _, name := range names {
		v.runInside(t, "kill -STOP $(cat /run/libvirt/qemu/"+name+".pid)")
		startCommand(v.newVirshCommand("qemu-monitor-command", name, `{"execute": "query-status"}`))
		v.waitForVirsh(t, "occupied", "domcontrol", name)
	}
	// Every offer lacks this gateway, which the agent notices within a second.
	s.startDaemon(t, s.core, "gateway-new", harness.GetBinary(t, "ovgated"), "gateway", "--credentials", "cluster/nodes/gateway-0", "--controls", controls,
		"--listen", coreAddress+":7700", "--cluster-listen", coreAddress+":7800", "--loops", "1", "--metrics-listen", "127.0.0.1:0")
	time.Sleep(3 * time.Second)
	s.migrateDomain(t, "--live")
	start := time.Now()
	s.session.waitForEcho(t, start)
	if delay := time.Since(start); delay > maxDelay {
		t.Errorf("the session stalled for %s after the migration, expected at most %s", delay, maxDelay)
	}
}
