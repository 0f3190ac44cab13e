package failures

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

const (
	// reuseSessionCount gives two incarnations about 15 4-tuples in common.
	reuseSessionCount = 1000
	// resetRoundsDuration covers the first rounds of tickles that an agent sends after a verdict.
	resetRoundsDuration = 2 * time.Second
)

// reuseFleet has one gateway node, whose next incarnation gets the same ingress address.
type reuseFleet struct {
	*duplex.Fleet
	t *testing.T
	// formerSessions belong to the first incarnation.
	formerSessions []*duplex.Session
}

func startReuseFleet(t *testing.T) *reuseFleet {
	t.Helper()
	fleet := &reuseFleet{t: t, Fleet: duplex.StartFleet(t, "--controls", "1", "--gateways", "1", "--standalone-agents", "--control-flag=--ingress-quarantine=1s")}
	for range reuseSessionCount {
		fleet.formerSessions = append(fleet.formerSessions, fleet.Guest.Open(fleet.Dialer))
	}
	return fleet
}

func (fleet *reuseFleet) stopFirstIncarnation() {
	fleet.t.Helper()
	start := time.Now()
	for _, session := range fleet.formerSessions {
		session.Client.Abort()
	}
	duplex.RequireGuestResets(fleet.t, fleet.formerSessions, start, duplex.Timeout)
	fleet.RunSim("node", "stop", victim)
	harness.WaitUntil(fleet.t, duplex.Timeout, func() error {
		if leases := fleet.ListLeases(); len(leases) > 0 {
			return fmt.Errorf("leases are %v, expected none", leases)
		}
		return nil
	})
}

// startSecondIncarnation returns its sessions, of which some have the 4-tuple of a former one.
func (fleet *reuseFleet) startSecondIncarnation() (sessions []*duplex.Session) {
	fleet.t.Helper()
	fleet.RunSim("node", "start", victim)
	endpoints := map[string]bool{}
	for _, former := range fleet.formerSessions {
		session := fleet.Guest.Open(fleet.Dialer)
		sessions = append(sessions, session)
		endpoints[former.Client.Info().IngressEndpoint] = true
		endpoints[session.Client.Info().IngressEndpoint] = true
	}
	if len(endpoints) == 2*reuseSessionCount {
		fleet.t.Fatal("the incarnations have no ingress address and port in common, expected some")
	}
	return sessions
}

// visibleFiles omits hidden files. Those of a running agent are temporary, and vanish during a copy.
type visibleFiles struct{ fs.FS }

func (files visibleFiles) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(files.FS, name)
	return slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return strings.HasPrefix(entry.Name(), ".") }), err
}

func copyDirectory(t *testing.T, source string) string {
	t.Helper()
	destination := filepath.Join(t.TempDir(), "copy")
	if err := os.CopyFS(destination, visibleFiles{os.DirFS(source)}); err != nil {
		t.Fatal(err)
	}
	return destination
}

// In a patch wave, the state file of an emptied host outlives the connections and their gateway.
func TestReturnToRestartedHostKeepsSessions(t *testing.T) {
	t.Parallel()
	fleet := startReuseFleet(t)
	fleet.RunSim("vm", "migrate", "web", "--to", "host-1")
	fleet.stopFirstIncarnation()
	sessions := fleet.startSecondIncarnation()
	killAgent(t, fleet.Fleet)
	fleet.RunSim("node", "start", "host-0")
	fleet.RunSim("vm", "migrate", "web", "--to", "host-0")
	time.Sleep(resetRoundsDuration)
	duplex.RequireExchange(t, sessions...)
}

func TestAgentRestartAfterAddressReuseKeepsSessions(t *testing.T) {
	t.Parallel()
	fleet := startReuseFleet(t)
	// The first copy has the former connections and their gateway, and the second has its verdict too.
	directory := fleet.GetNode("host-0").DataDirectory
	disks := []string{copyDirectory(t, directory)}
	fleet.stopFirstIncarnation()
	disks = append(disks, copyDirectory(t, directory), t.TempDir())
	sessions := fleet.startSecondIncarnation()
	sessions[0].State = duplex.Active
	for _, disk := range disks {
		killAgent(t, fleet.Fleet)
		sendIfActive(sessions)
		if err := errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(disk))); err != nil {
			t.Fatal(err)
		}
		// The guest's first frame precedes the directory's snapshot.
		fleet.RunSim("node", "freeze", "controls")
		fleet.RunSim("node", "start", "host-0", "--timeout", "500ms")
		fleet.RunSim("node", "unfreeze", "controls")
		time.Sleep(resetRoundsDuration)
		duplex.RequireExchange(t, sessions...)
	}
}
