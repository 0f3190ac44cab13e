package deployment

import (
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
)

func TestMaintenanceProcedures(t *testing.T) {
	t.Parallel()
	s := startSite(t, startEmbeddedControls)
	sessions := s.openSessionsOnAllGateways("alice")
	s.rebootGateway(sessions[0])
	s.checkMainJob(sessions[1:])
	s.restoreBackup()
	s.checkMainJob(sessions[1:])
	s.revokeHost()
	sessions[1].close()
}

// rebootGateway takes the only session of gateway-0, which has no successor. Then it moves those of gateway-1.
func (s *site) rebootGateway(last *session) {
	const gateway = "GATEWAY=gateway-0"
	s.run("admin", "ovgate gateway drain gateway-1")
	s.runAdminBlock("Drain a gateway", gateway, "DEADLINE=2s")
	if err := last.waitForEnd(waitTimeout); err == nil || !strings.Contains(err.Error(), "drain has reached its deadline") {
		s.t.Fatalf("the session ended with %v, expected the drain's deadline", err)
	}
	s.run("gateway-0", "systemctl restart ovgate-gateway@0")
	s.waitForGateways("gateway-0 drained "+oldVersion, "gateway-1 draining "+oldVersion)
	s.runAdminBlock("Return a gateway to service", gateway)
	s.runAdminBlock("Drain a gateway", "GATEWAY=gateway-1", "DEADLINE=1h")
	s.run("gateway-1", "systemctl restart ovgate-gateway@0")
	s.runAdminBlock("Return a gateway to service", "GATEWAY=gateway-1")
	s.waitForGateways("gateway-0 ready "+oldVersion, "gateway-1 ready "+oldVersion)
}

func (s *site) restoreBackup() {
	s.run("admin", "ovgate backup ovgate.backup; ovgate tenant create later")
	s.runBlock("Stop the store", controls)
	s.runBlock("Restore a backup", controls[:1])
	s.runBlock("Start the store", controls)
	s.runBlock("Wait for a control node", controls)
	if tenants := s.run("admin", "ovgate tenant list"); strings.Contains(tenants, "later") {
		s.t.Fatalf("the restored store has a tenant from after the backup:\n%s", tenants)
	}
	s.runAdminBlock("Confirm the restore")
}

// revokeHost removes the guest's host, and then moves the guest away from it.
func (s *site) revokeHost() {
	s.runAdminBlock("Revoke a host", "NODE="+s.guest.hostName)
	s.run(s.guest.hostName, "systemctl stop ovgate-host")
	s.guest.hostName = s.guest.getOtherHostName()
	s.run("admin", "ovgate vm place web-1 --tenant acme --host "+s.guest.hostName)
	// The host has handed the VM over before, and refuses it until it learns of the placement.
	harness.WaitUntil(s.t, waitTimeout, func() error {
		_, err := s.guest.getAgent(s.guest.hostName).Attach(s.t.Context(), s.guest.vm, s.guest.epoch, s.guest.port)
		return err
	})
}
