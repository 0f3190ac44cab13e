// Package upgrade checks that the data of every release opens whole. testdata/record.sh makes the fixtures.
package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/host/statefile"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const (
	// firstRelease issued tokens that name no CA.
	firstRelease      = "fc94469"
	namespaceVariable = "OVGATE_TEST_IN_NAMESPACE"
)

var releases = []string{firstRelease, "4926c63", "19bcf43", "f6d57deb"}

// liveFields come from running nodes, and not from the store.
var liveFields = []string{"gateway_count", "disowned", "unserved_reason"}

// fixture is an extracted archive. Its commands run in directory.
type fixture struct {
	t                  *testing.T
	release, directory string
}

// runWithEachFixture runs test in a new network namespace, where the addresses of the recorded cluster are free.
func runWithEachFixture(t *testing.T, test func(*fixture)) {
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "ip")
	t.Parallel()
	programs := filepath.Dir(harness.GetBinary(t, "ovgate"))
	for _, release := range releases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			archive, err := filepath.Abs(filepath.Join("testdata", release+".tar.gz"))
			requireNoError(t, err)
			if os.Getenv(namespaceVariable) == "" {
				command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
				command.Env = append(os.Environ(), namespaceVariable+"=1", "OVGATE_TEST_BIN="+programs)
				command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
				if output, err := command.CombinedOutput(); err != nil {
					t.Fatalf("%v:\n%s", err, output)
				}
				return
			}
			f := &fixture{t: t, release: release, directory: t.TempDir()}
			f.runCommand("ip", "link", "set", "lo", "up")
			f.runCommand("tar", "-xzf", archive)
			// The recorded node certificates expire, and the CA outlasts them.
			f.runCommand(harness.GetBinary(t, "ovgate"), "node", "enroll", "--dir=credentials", "--controls=control-0", "--hosts=host-0,host-1,host-2")
			test(f)
		})
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (f *fixture) readFile(name string) string {
	content, err := os.ReadFile(filepath.Join(f.directory, name))
	requireNoError(f.t, err)
	return string(content)
}

func (f *fixture) newCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(f.t.Context(), program, arguments...)
	command.Dir, command.Env = f.directory, append(os.Environ(), "OVGATE_CONFIG=config.yaml", "OVGATE_TOKEN=")
	return command
}

func (f *fixture) runCommand(program string, arguments ...string) string {
	f.t.Helper()
	output, err := harness.Run(f.newCommand(program, arguments...))
	requireNoError(f.t, err)
	return output
}

// startDaemon runs ovgated until the test ends, with its log in the named file.
func (f *fixture) startDaemon(logName string, arguments ...string) {
	log, err := os.Create(filepath.Join(f.directory, logName))
	requireNoError(f.t, err)
	defer log.Close()
	command := f.newCommand(harness.GetBinary(f.t, "ovgated"), arguments...)
	command.Stderr = log
	requireNoError(f.t, command.Start())
	f.t.Cleanup(func() {
		if _ = command.Wait(); f.t.Failed() { // Wait reports the kill.
			f.t.Log(f.readFile(logName))
		}
	})
}

func (f *fixture) listControlFlags(dataDirectory string) []string {
	return append(strings.Fields(f.readFile("control-flags")), "--credentials=credentials/nodes/control-0", "--data-dir="+dataDirectory)
}

func (f *fixture) getControlFlag(name string) string {
	_, rest, _ := strings.Cut(f.readFile("control-flags"), "--"+name+"=")
	return strings.Fields(rest)[0]
}

func (f *fixture) logIn(tokenName string, flags ...string) error {
	command := f.newCommand(harness.GetBinary(f.t, "ovgate"), append([]string{"login", "--token-stdin", "--broker", f.getControlFlag("listen")}, flags...)...)
	command.Stdin = strings.NewReader(f.readFile(tokenName))
	_, err := harness.Run(command)
	return err
}

// checkStore starts a control node, and compares its records with the release's own listings.
func (f *fixture) checkStore(dataDirectory string) {
	f.startDaemon("control.log", append([]string{"control"}, f.listControlFlags(dataDirectory)...)...)
	harness.WaitUntil(f.t, harness.IOTimeout, func() error { return f.logIn("credentials/operator-token", "--ca-file=credentials/ca.pem") })
	for _, kind := range []string{"tenant", "overlay", "vm", "token", "service", "host", "lease"} {
		expected := harness.DecodeRows[json.RawMessage](f.t, f.readFile("listings/"+kind+".json"))
		listed := harness.DecodeRows[json.RawMessage](f.t, f.runCommand(harness.GetBinary(f.t, "ovgate"), kind, "list", "--output=json"))
		if len(expected) == 0 || len(listed) != len(expected) {
			f.t.Fatalf("the %s listing is %s, expected %s", kind, listed, expected)
		}
		for index, row := range listed {
			if !hasRecordedFields(row, expected[index]) {
				f.t.Errorf("the %s listing has %s, expected the fields of %s", kind, row, expected[index])
			}
		}
	}
}

// checkMemberLogin replaces the operator's configuration.
func (f *fixture) checkMemberLogin() {
	err := f.logIn("member-token")
	if f.release == firstRelease {
		if err == nil || !strings.Contains(err.Error(), "--ca-file") {
			f.t.Errorf("login with a token that names no CA ended with %v, expected a demand for --ca-file", err)
		}
		err = f.logIn("member-token", "--ca-file=credentials/ca.pem")
	}
	requireNoError(f.t, err)
}

// hasRecordedFields reports whether listed equals recorded, apart from liveFields and the fields of later versions.
func hasRecordedFields(listed, recorded json.RawMessage) bool {
	var listedFields, recordedFields map[string]json.RawMessage
	if json.Unmarshal(listed, &listedFields) != nil || json.Unmarshal(recorded, &recordedFields) != nil || recordedFields == nil {
		return string(listed) == string(recorded)
	}
	for name, value := range recordedFields {
		if !slices.Contains(liveFields, name) && !hasRecordedFields(listedFields[name], value) {
			return false
		}
	}
	return true
}

func TestStoreOfEachReleaseOpens(t *testing.T) {
	runWithEachFixture(t, func(f *fixture) {
		f.checkStore("data/control-0")
		f.checkMemberLogin()
	})
}

func TestBackupOfEachReleaseIsRestored(t *testing.T) {
	runWithEachFixture(t, func(f *fixture) {
		f.runCommand(harness.GetBinary(f.t, "ovgated"), append([]string{"restore", "backup"}, f.listControlFlags("restored")...)...)
		f.checkStore("restored")
		f.runCommand(harness.GetBinary(f.t, "ovgate"), "confirm-restore", "--force")
		f.checkMemberLogin()
	})
}

func TestAgentStateOfEachReleaseOpens(t *testing.T) {
	runWithEachFixture(t, func(f *fixture) {
		vms := harness.DecodeRows[harness.VM](f.t, f.readFile("listings/vm.json"))
		id, err := model.ParseVMID(vms[slices.IndexFunc(vms, func(vm harness.VM) bool { return vm.Name == "web" })].ID)
		requireNoError(f.t, err)
		state := statefile.New(filepath.Join(f.directory, "data/host-0"))
		gateways, err := state.Load()
		requireNoError(f.t, err)
		var connections conntrack.Table
		requireNoError(f.t, connections.AddUnverified(state.TakeConnections(id)))
		if gatewayCount := len(gateways.Registrations); gatewayCount != 2 || connections.Len() != 1 {
			f.t.Errorf("host-0 has %d gateways and %d connections, expected 2 and 1", gatewayCount, connections.Len())
		}

		// host-2 also has the record of a QEMU process. The agent logs the path of each file that it cannot read.
		f.startDaemon("host.log", "host", "--credentials=credentials/nodes/host-2", "--data-dir=data/host-2", "--api-socket=agent.sock",
			"--tunnel-listen=127.0.0.1:6081", "--controls="+f.getControlFlag("cluster-listen"))
		harness.WaitUntil(f.t, harness.IOTimeout, func() error {
			if !strings.Contains(f.readFile("host.log"), "host agent started") {
				return fmt.Errorf("the agent of %s has not started", f.directory)
			}
			return nil
		})
		if strings.Contains(f.readFile("host.log"), "data/host-2") {
			f.t.Error("the agent has reported a file of its data directory")
		}
	})
}
