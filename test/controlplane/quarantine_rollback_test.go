package controlplane

import (
	"errors"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

func TestRollbackKeepsTheQuarantineOfALaterIngressAddress(t *testing.T) {
	t.Parallel()
	for source, saveStore := range map[string]func(webTest) func(){"backup": webTest.takeBackup, "disk": webTest.copyDisk} {
		t.Run(source, func(t *testing.T) {
			test := startWebTest(t)
			// findOtherAddress waits until gateway-0 is ready with another address than previous.
			findOtherAddress := func(previous string) (address string) {
				harness.WaitUntil(t, harness.IOTimeout, func() error {
					for _, gateway := range test.ListGateways() {
						if gateway.Name == "gateway-0" && gateway.State == "ready" && gateway.IngressAddress != previous {
							address = gateway.IngressAddress
							return nil
						}
					}
					return errors.New("gateway-0 is not ready with a new address")
				})
				return address
			}
			firstAddress := findOtherAddress("")
			rollBack := saveStore(test)
			test.RunSim("node", "kill", "gateway-0")
			test.RunSim("node", "start", "gateway-0")
			deadAddress := findOtherAddress(firstAddress)
			session := test.OpenEchoSession("web", "gateway-0")
			test.RunSim("node", "freeze", "gateway-0")
			select {
			case <-session.Done(): // The other nodes have the verdict.
			case <-time.After(harness.IOTimeout):
				t.Fatal("the session of a frozen gateway is still open")
			}
			test.RunSim("node", "kill", "gateway-0")
			rollBack()
			test.RunSim("node", "start", "gateway-0")
			if address := findOtherAddress(firstAddress); address == deadAddress {
				t.Errorf("the new process has the address %s of the dead one", address)
			}
		})
	}
}
