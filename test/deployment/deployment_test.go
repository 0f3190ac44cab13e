package deployment

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

func TestUpgradeAndRollBack(t *testing.T) {
	t.Parallel()
	oldPackage, newPackage := "PACKAGE="+getPackage(t, releasedVersion), "PACKAGE="+getPackage(t, newVersion)
	s := startSiteWithVersion(t, releasedVersion, startEmbeddedControls)
	first := s.openSessionsOnAllGateways("alice")
	s.checkMainJob(first)
	sessions := first
	replaceControls := func(variable string) {
		for _, name := range controls {
			s.runBlock("Upgrade a control node", []string{name}, variable)
			s.runBlock("Wait for a control node", []string{name})
			s.checkMainJob(sessions)
		}
	}
	replaceHosts := func(variable, version string) {
		for _, name := range hosts {
			s.runBlock("Upgrade a host", []string{name}, variable)
			if s.waitUntilReady(name); s.guest.hostName == name {
				s.guest.attach()
			}
			s.checkMainJob(sessions)
		}
		s.waitForRows("host", func(listed row) string { return listed.Version }, version, version)
	}
	// A later release than 19bcf43 transfers its sessions, so no replaced process keeps draining.
	transfersSessions := !strings.HasPrefix(cmp.Or(os.Getenv("OVGATE_TEST_OLD_REVISION"), "19bcf43"), "19bcf43")
	waitForProcesses := func(descriptions ...string) {
		t.Helper()
		if transfersSessions {
			descriptions = descriptions[len(descriptions)-1:]
		}
		var expected []string
		for _, name := range gateways {
			for _, description := range descriptions {
				expected = append(expected, name+" "+description)
			}
		}
		s.waitForGateways(expected...)
	}

	s.runAdminBlock("Take a backup")
	replaceControls(newPackage)
	s.runBlock("Give a gateway process a public address", gateways[:1], "PUBLIC_ADDRESS=192.0.2.121", "NEW=100")
	s.runBlock("Upgrade a gateway", gateways, newPackage, "OLD=0", "NEW=100")
	s.run("gateway-0", "until ip address show dev eth0 | grep -F 192.0.2.121; do sleep 0.1; done")
	waitForProcesses("draining "+releasedVersion, "ready "+newVersion)
	second := s.openSessionsOnAllGateways("alice")
	sessions = slices.Concat(first, second)
	s.checkMainJob(sessions)
	replaceHosts(newPackage, newVersion)

	replaceHosts(oldPackage, releasedVersion)
	s.runBlock("Upgrade a gateway", gateways, oldPackage, "OLD=100", "NEW=200")
	waitForProcesses("draining "+releasedVersion, "draining "+newVersion, "ready "+releasedVersion)
	replaceControls(oldPackage)

	closeSessions(first)
	waitForProcesses("draining "+newVersion, "ready "+releasedVersion)
	closeSessions(second)
	waitForProcesses("ready " + releasedVersion)
	for _, name := range gateways {
		s.run(name, `while systemctl is-active ovgate-gateway@0 || systemctl is-active ovgate-gateway@100; do sleep 0.1; done`)
	}
}

// copyCredentials returns when every node has reloaded them.
func (s *site) copyCredentials(changesCA bool) {
	s.t.Helper()
	var waits []func()
	for _, name := range firstNodes {
		waits = append(waits, s.expectLog(name, "credentials reloaded"))
		if changesCA && slices.Contains(controls, name) {
			waits = append(waits, s.expectLog(name, "the CA file has changed"))
		}
	}
	s.runAdminBlock("Copy the credentials", "NODES="+strings.Join(firstNodes, " "))
	for _, wait := range waits {
		wait()
	}
	s.runBlock("Wait for a control node", controls)
}

func TestRotateCertificatesAndCA(t *testing.T) {
	t.Parallel()
	s := startSite(t, startEmbeddedControls)
	// These clients never learn the second CA from a file.
	sessions := s.openSessionsOnAllGateways("alice")
	s.logInUser("outdated")
	forwardAddress := strings.TrimPrefix(harness.StartProcess(t, s.newCommand(t.Context(), "admin", "exec ovgate --config alice.yaml forward web-1 0:7")), "listening on ")
	s.run("admin", "cp -r cluster first-cluster")
	s.requireRefusal("ovgated ca activate --dir cluster", "only one authority")

	s.runAdminBlock("Renew every node's key and certificate")
	s.copyCredentials(false)
	s.checkMainJob(sessions)

	s.runAdminBlock("Trust a second CA")
	s.runAdminBlock("Trust a second CA")
	s.requireRefusal("ovgated ca retire --dir cluster", "activate it first")
	s.copyCredentials(true)
	s.runAdminBlock("Log in")
	s.logInUser("alice")
	s.checkMainJob(sessions)

	s.runAdminBlock("Issue all certificates from the second CA")
	s.copyCredentials(false)
	s.checkMainJob(sessions)

	s.runAdminBlock("Stop trusting the first CA")
	s.copyCredentials(true)
	s.checkMainJob(sessions)
	s.requireRefusal("ovgate --config outdated.yaml --connect-timeout 1s connect web-1 7", "unknown authority")
	script := `bash -c 'exec 3<>/dev/tcp/$0; echo forwarded >&3; head -1 <&3' ` + strings.Replace(forwardAddress, ":", "/", 1)
	if echo := s.run("admin", script); echo != "forwarded\n" {
		t.Errorf("a forward from before the rotation echoed %q", echo)
	}

	// Processes that have never trusted the first CA must accept the ones that registered under it.
	s.runAdminBlock("Enroll a host", "NODE=host-2")
	s.addNodes("host-2")
	s.runBlock("Start a host", []string{"host-2"})
	s.run("control-0", "systemctl restart ovgate-control")
	s.runBlock("Wait for a control node", controls)
	s.run("gateway-1", "systemctl enable --now ovgate-gateway@100")
	s.waitForHosts(3, "host-0", "host-1", "host-2")
	s.guest.migrate("host-2")
	sessions[1].close()
	for _, name := range slices.Concat(firstNodes, []string{"host-2"}) {
		if count := s.countInLogs(name, `refused" error=`) + s.countInLogs(name, `registration refused"`); count > 0 {
			t.Errorf("%s has refused %d signed documents", name, count)
		}
	}

	// A certificate from the first CA is refused, even by a node that trusts both.
	s.addMachine("host-3")
	s.runBlock("Install the package", []string{"host-3"}, "PACKAGE="+getPackage(t, oldVersion))
	s.run("admin", `ovgate node enroll --dir first-cluster --hosts host-3; mv first-cluster/nodes/host-3 cluster/nodes; cat cluster/ca.pem >> cluster/nodes/host-3/ca.pem`)
	s.runAdminBlock("Copy the credentials", "NODES=host-3")
	waitForRefusal := s.expectLog("host-3", "control plane unavailable")
	s.runBlock("Start a host", []string{"host-3"})
	waitForRefusal()
	s.waitForHosts(3, "host-0", "host-1", "host-2")

	sessions[0].requireResetAfterFreeze("ovgate-gateway@0")
}

func TestEnrollAndRemoveNodes(t *testing.T) {
	t.Parallel()
	s := startSite(t, startEmbeddedControls)
	sessions := s.openSessionsOnAllGateways("alice")
	added := []string{"host-2", "host-3"}
	for _, name := range added {
		s.runAdminBlock("Enroll a host", "NODE="+name)
	}
	s.addNodes(added...)
	s.runBlock("Start a host", added)
	s.waitForHosts(2, slices.Concat(hosts, added)...)

	s.requireRefusal("ovgate node remove host-0", `still has VM "web-1"`)
	s.requireRefusal("ovgate node remove gateway-0", "is in service")
	s.requireRefusal("ovgate node remove control-1", "member of the store")
	s.requireRefusal("ovgate node remove host-9", "not_found")
	s.requireRefusal("ovgate --config alice.yaml node remove host-1", "operator")
	s.requireRefusal("ovgate node enroll --dir cluster --hosts gateway-0", "has the role gateway")

	// host-2 keeps running, and is refused also after a restart of it and of a control node.
	s.run("host-3", "systemctl stop ovgate-host")
	for _, name := range added {
		s.runAdminBlock("Remove a node", "NODE="+name)
	}
	s.run("control-0", "systemctl restart ovgate-control")
	s.runBlock("Wait for a control node", controls)
	waitForRefusal := s.expectLog("host-2", "control plane unavailable")
	s.run("host-2", "systemctl restart ovgate-host")
	waitForRefusal()
	s.waitForHosts(2, hosts...)
	s.waitForRows("gateway", func(listed row) string { return fmt.Sprint(listed.HeardHostCount) }, "2", "2")

	// If the removed hosts counted, the two others would not be a majority.
	s.run("host-2", "systemctl stop ovgate-host")
	s.run("gateway-0", "systemctl enable --now ovgate-gateway@100")
	sessions[0].requireResetAfterFreeze("ovgate-gateway@0")

	s.run("admin", "ovgate gateway drain gateway-1")
	s.requireRefusal("ovgate node remove gateway-1", "is in service")
	sessions[1].close()
	s.run("admin", "ovgate gateway drain gateway-1 --wait")
	waitForRefusal = s.expectLog("gateway-1", "waiting for the control plane to lease")
	s.runAdminBlock("Remove a node", "NODE=gateway-1")
	waitForRefusal()
	s.waitForGateways("gateway-0 ready " + oldVersion)
	s.checkMainJob(nil)

	// New certificates readmit both, without a restart.
	s.run("host-2", "systemctl enable --now ovgate-host")
	s.run("admin", "ovgate node enroll --dir cluster --hosts host-2 --gateways gateway-1")
	s.runAdminBlock("Copy the credentials", "NODES=host-2 gateway-1")
	s.waitForGateways("gateway-0 ready "+oldVersion, "gateway-1 ready "+oldVersion)
	s.waitForHosts(2, "host-0", "host-1", "host-2")
	sessions = s.openSessionsOnAllGateways("alice")
	s.guest.migrate("host-2")
	closeSessions(sessions)
}

// etcdScript runs a single member with mutual TLS. One self-signed certificate serves as the CA and for both ends.
const etcdScript = `
openssl req -x509 -newkey ed25519 -nodes -subj /CN=etcd -addext subjectAltName=IP:$ADDRESS -keyout etcd-key.pem -out etcd.pem
./etcd --data-dir /var/lib/etcd-test --listen-client-urls https://$ADDRESS:2379 --advertise-client-urls https://$ADDRESS:2379 \
  --cert-file etcd.pem --key-file etcd-key.pem --trusted-ca-file etcd.pem --client-cert-auth > etcd.etcd.log 2>&1 &`

func TestExternalEtcd(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "openssl")
	s := startSite(t, func(s *site) {
		// Debian 12 has etcd 3.4, which is too old.
		build := newBuildCommand("go", "build", "-o", s.getPath("etcd"), "go.etcd.io/etcd/server/v3")
		build.Dir = harness.GetRepositoryRoot(t)
		requireSuccess(t, build)
		s.addMachine("etcd")
		s.run("etcd", etcdScript)
		for _, name := range controls {
			s.run(name, `mkdir /etc/ovgate/etcd; cd /etc/ovgate/etcd; cp ~/etcd.pem ca.pem; cp ~/etcd.pem client.pem; cp ~/etcd-key.pem client-key.pem; chown -R ovgate: .`)
		}
		s.runBlock("Start a control node with an external etcd", controls)
	})
	sessions := s.openSessionsOnAllGateways("alice")
	s.checkMainJob(sessions)
	for _, name := range controls {
		s.run(name, `systemctl stop ovgate-control; rmdir /var/lib/ovgate/control`)
	}
	s.guest.migrateToOtherHost()

	// One control node suffices, and it finds all records in etcd.
	s.run("control-1", "systemctl enable --now ovgate-control")
	s.runBlock("Wait for a control node", []string{"control-1"})
	s.checkMainJob(sessions)
	s.runAdminBlock("Take a backup")
	s.runAdminBlock("Remove a node", "NODE=control-2")
	s.logInUser("later")
	if config := readFile(t, s.getPath("later.yaml")); strings.Contains(config, addresses["control-2"]) {
		t.Errorf("a login after the removal of control-2 wrote %s", config)
	}
	s.checkMainJob(sessions)
	closeSessions(sessions)
}
