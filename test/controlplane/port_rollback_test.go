package controlplane

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/test/harness"
)

func TestRollbackGivesNoPublicPortToAnotherService(t *testing.T) {
	t.Parallel()
	for source, saveStore := range map[string]func(webTest) func(){"backup": webTest.takeBackup, "disk": webTest.copyDisk} {
		t.Run(source, func(t *testing.T) {
			test := startWebTest(t, "--publish", "--control-flag=--public-quarantine=1m")
			test.RunSim("vm", "create", "db", "--host=host-1")
			for name, backend := range map[string]string{"old-0": "web", "old-1": "web", "new-0": "db", "new-1": "db", "new-2": "db"} {
				test.RunOvgate("service", "create", name, "--overlay=default", "--port=79", "--backend="+backend)
			}
			publishWhenFree := func(name, port string, timeout time.Duration) {
				harness.WaitUntil(t, timeout, func() error {
					_, err := harness.Run(test.NewOvgateCommand("service", "publish", name, "--public-port="+port))
					return err
				})
			}
			gateways, err := test.NewClient(client.Options{}).Admin().ListGateways(t.Context(), &ovgatev1.ListGatewaysRequest{})
			requireSuccess(t, err)
			checkGreeting := func() error {
				connection, err := net.DialTimeout("tcp", gateways.Gateways[0].PublicAddress+":20000", time.Second)
				if err != nil {
					return err
				}
				defer connection.Close()
				requireSuccess(t, connection.SetDeadline(time.Now().Add(time.Second)))
				greeting, err := bufio.NewReader(connection).ReadString('\n')
				if err == nil && !strings.HasPrefix(greeting, "db ") {
					t.Fatalf("a client of service new-0 got the greeting %q, expected that of VM db", greeting)
				}
				return err
			}

			// The saved store has port 20000 published, 20001 in quarantine and 20002 free.
			test.RunOvgate("service", "publish", "old-0", "--public-port=20000")
			test.RunOvgate("service", "publish", "old-1", "--public-port=20001")
			test.RunOvgate("service", "unpublish", "old-1")
			rollBack := saveStore(test)
			test.RunOvgate("service", "unpublish", "old-0")
			time.Sleep(time.Minute)
			for index := range 3 {
				publishWhenFree(fmt.Sprint("new-", index), fmt.Sprint(20000+index), harness.IOTimeout)
			}
			test.RunOvgate("service", "unpublish", "new-2")
			// The feed is ordered, so a gateway that confirms this has every earlier change.
			test.RunOvgate("gateway", "undrain", "gateway-0")
			harness.WaitUntil(t, harness.IOTimeout, checkGreeting)

			rollBack()
			test.RunOvgate("confirm-restore", "--ports") // Only what the gateways remember may cause a quarantine.
			for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
				_ = checkGreeting() // A refusal is correct.
			}
			publishWhenFree("new-0", "20000", 15*time.Second)
			publishWhenFree("new-1", "20001", 15*time.Second)
			test.requireRefusal("in quarantine", "service", "publish", "old-0", "--public-port=20002")
			harness.WaitUntil(t, harness.IOTimeout, checkGreeting)
		})
	}
}

func TestPortQuarantineOutlastsARollbackAndEveryGatewayProcess(t *testing.T) {
	t.Parallel()
	for source, saveStore := range map[string]func(webTest) func(){"backup": webTest.takeBackup, "disk": webTest.copyDisk} {
		t.Run(source, func(t *testing.T) {
			test := startWebTest(t, "--publish")
			for _, name := range []string{"kept", "lost", "other"} {
				test.RunOvgate("service", "create", name, "--overlay=default", "--port=79", "--backend=web")
			}
			test.RunOvgate("service", "publish", "kept", "--public-port=20000")
			rollBack := saveStore(test)
			test.RunOvgate("service", "publish", "lost", "--public-port=20001")
			getPath := func(gateway string) string {
				return filepath.Join(test.GetNodeFlag(gateway, "credentials"), feed.PortUseFile)
			}
			harness.WaitUntil(t, harness.IOTimeout, func() error {
				if content, _ := os.ReadFile(getPath("gateway-0")); strings.Count(string(content), `"port"`) != 2 {
					return fmt.Errorf("gateway-0 has saved %q, expected two ports", content)
				}
				return nil
			})
			test.RunSim("node", "kill", "gateways")
			requireSuccess(t, os.WriteFile(getPath("gateway-1"), []byte("damaged"), 0o600))

			rollBack()
			test.RunOvgate("confirm-restore", "--ports")
			// No running node knows the lost use, so the store accepts this until a gateway reports it.
			test.requireRefusal("port 20001 is stored", "service", "publish", "other", "--public-port=20001")
			test.RunSim("node", "start", "gateways")
			harness.WaitUntil(t, harness.IOTimeout, func() error {
				if listed := test.RunOvgate("service", "list"); strings.Contains(listed, "20001") || !strings.Contains(listed, "20000") {
					return fmt.Errorf("the services are %q, expected only the public port 20000", listed)
				}
				return nil
			})
			test.requireRefusal("in quarantine", "service", "publish", "other", "--public-port=20001")
			test.RunOvgate("service", "publish", "lost", "--public-port=20001")
		})
	}
}
