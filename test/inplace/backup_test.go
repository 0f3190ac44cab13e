package inplace

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
)

// Each new process inherits the list of gateway-0, which may choose another backup.
func TestUpgradesInSuccessionLeaveNoResetsOfLiveClients(t *testing.T) {
	const gatewayCount = 5
	s := startSite(t, gatewayCount)
	clients := s.openEchoClients(s.publishPort("server", harness.EchoPort), 3)
	var logPaths []string
	for index := gatewayCount - 1; index >= 0; index-- {
		name := fmt.Sprint("gateway-", index)
		other := &site{Cluster: s.Cluster, t: t, flags: s.ListNodeFlags(name), node: s.GetNode(name)}
		logPaths = append(logPaths, other.replaceGateway().logPath)
		waitForExit(t, other.node.PID)
	}
	// The backups review the last verdict during a further upgrade.
	s.replaceGateway()
	requireEchoes(t, clients)
	for _, path := range logPaths {
		content, err := os.ReadFile(path)
		if line := regexp.MustCompile(`resetting the public connections.*connection_count=[1-9]`).Find(content); line != nil || err != nil {
			t.Errorf("%s has the line %q and the error %v, expected neither", path, line, err)
		}
	}
}
