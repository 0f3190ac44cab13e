package controlplane

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// replaceGateway ends the process of gateway-0 with SIGTERM, calls beforeStart, and returns the address of the next ready one.
func (test webTest) replaceGateway(beforeStart func()) (address string) {
	test.t.Helper()
	test.RunSim("node", "stop", "gateway-0")
	harness.WaitUntil(test.t, harness.IOTimeout, func() error {
		if test.GetNode("gateway-0").PID != 0 {
			return errors.New("gateway-0 has not exited")
		}
		return nil
	})
	beforeStart()
	test.RunSim("node", "start", "gateway-0")
	return test.waitForAddress(func(string) bool { return true })
}

func (test webTest) waitForAddress(isExpected func(address string) bool) (address string) {
	test.t.Helper()
	harness.WaitUntil(test.t, harness.IOTimeout, func() error {
		gateways := test.ListGateways()
		for _, gateway := range gateways {
			if address = gateway.IngressAddress; gateway.Name == "gateway-0" && gateway.State == "ready" && isExpected(address) {
				return nil
			}
		}
		return fmt.Errorf("the gateways are %+v, expected gateway-0 to be ready with another address", gateways)
	})
	return address
}

// The store goes back to a time before the lease of a transferred session's address, whose verdict is older than the quarantine.
func TestRollbackKeepsTheAddressOfATransferredSession(t *testing.T) {
	t.Parallel()
	for name, rollback := range map[string]struct {
		saveStore         func(webTest) func()
		isSuccessorCutOff bool
	}{"backup": {webTest.takeBackup, false}, "disk": {webTest.copyDisk, false}, "disk_and_partition": {webTest.copyDisk, true}} {
		t.Run(name, func(t *testing.T) {
			if rollback.isSuccessorCutOff {
				testenv.RequireRoot(t)
			}
			test := startWebTest(t, "--control-flag=--ingress-quarantine=5s")
			rollBack := rollback.saveStore(test)
			test.replaceGateway(func() {})
			session := test.OpenEchoSession("web", "gateway-0")
			sessionAddress := netip.MustParseAddrPort(session.Info().IngressEndpoint).Addr().String()
			address := test.replaceGateway(func() {
				time.Sleep(6 * time.Second)
				if rollback.isSuccessorCutOff {
					test.RunSim("fault", "partition", "gateway-1", "controls")
				}
				rollBack()
			})
			if rollback.isSuccessorCutOff {
				// The successor itself makes the new process give the address up.
				address = test.waitForAddress(func(address string) bool { return address != sessionAddress })
			}
			if address == sessionAddress {
				t.Errorf("the new process has the address %s of a transferred session", address)
			}
			harness.RequireEcho(t, session)
		})
	}
}

// A gateway forgets a revocation after a minute, unless another gateway may still lack it.
func TestTransferEscapesNoRevocation(t *testing.T) {
	testenv.RequireRoot(t)
	test := startWebTest(t)
	secret := test.RunOvgate("token", "create", "--tenant=demo", "--user=alice")
	dialer := test.NewClient(client.Options{}).WithToken(strings.TrimSpace(secret))
	test.RunOvgate("gateway", "drain", "gateway-1")
	session, err := dialer.Dial(t.Context(), client.Target{Name: "web", Port: harness.EchoPort})
	requireSuccess(t, err)
	defer session.Abort()
	test.RunOvgate("gateway", "undrain", "gateway-1")
	test.RunSim("fault", "partition", "gateway-0", "controls")
	for _, token := range harness.DecodeRows[struct{ Name, User string }](t, test.RunOvgate("token", "list", "--tenant=demo", "--output=json")) {
		if token.User == "alice" {
			test.RunOvgate("token", "delete", token.Name)
		}
	}
	time.Sleep(63 * time.Second)
	harness.RequireEcho(t, session)
	test.RunSim("node", "stop", "gateway-0")
	select {
	case <-session.Done():
		if code := client.GetCode(session.Err()); code != client.CodeConnectionReset {
			t.Errorf("the session ended with %v, expected %s", session.Err(), client.CodeConnectionReset)
		}
	case <-time.After(harness.IOTimeout):
		t.Error("the session of a deleted token continues on its successor")
	}
}
