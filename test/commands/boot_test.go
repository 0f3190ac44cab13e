package commands_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

func TestSSHWaitsForAServerThatStartsLate(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "ssh")
	testenv.RequireProgram(t, harness.SSHDaemon)
	cluster := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "1")
	cluster.RunSim("vm", "create", "booting", "--kind", "linux")
	if _, err := cluster.Connect("booting", 22, ""); !strings.Contains(fmt.Sprint(err), "connection_refused") {
		t.Fatalf("a session without a wait gave error %v, expected connection_refused", err)
	}
	variants, results := [][]string{{"--wait-for-port", "1m"}, {"-o", "ConnectionAttempts=60"}}, make(chan error, 2)
	for _, flags := range variants {
		arguments := append(append([]string{"ssh"}, flags...), "-F", "none", "-o", "BatchMode=yes", "-o", "UserKnownHostsFile="+os.DevNull, "booting")
		go func() {
			_, err := harness.Run(cluster.NewOvgateCommand(arguments...))
			results <- err
		}()
	}
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		log, err := os.ReadFile(filepath.Join(cluster.Directory, "logs", "gateway-0.log"))
		if count := strings.Count(string(log), "event=session_attempt"); err == nil && count < 6 {
			err = fmt.Errorf("the gateway has logged %d attempts, expected 6", count)
		}
		return err
	})
	cluster.StartSSHServer("booting")
	for range variants {
		// Only the server can have sent that key.
		if err := <-results; !strings.Contains(fmt.Sprint(err), "Host key verification failed") {
			t.Errorf("ssh gave error %v, expected it to reach the server's unknown host key", err)
		}
	}
}
