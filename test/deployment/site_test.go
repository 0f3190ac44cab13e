package deployment

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// addresses are those of docs/deploy.md. They exist only inside a site's namespaces.
var addresses = map[string]string{
	"admin": "192.0.2.100", "etcd": "192.0.2.50", "proxy": "192.0.2.60", "laptop": "192.0.2.200",
	"control-0": "192.0.2.11", "control-1": "192.0.2.12", "control-2": "192.0.2.13",
	"gateway-0": "192.0.2.21", "gateway-1": "192.0.2.22",
	"host-0": "192.0.2.31", "host-1": "192.0.2.32", "host-2": "192.0.2.33", "host-3": "192.0.2.34",
}

var (
	controls, gateways, hosts = []string{"control-0", "control-1", "control-2"}, []string{"gateway-0", "gateway-1"}, []string{"host-0", "host-1"}
	firstNodes                = slices.Concat(controls, gateways, hosts)

	crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: )`)
	blockPattern = regexp.MustCompile("(?s)```sh\n# ([^,\n]+)[^\n]*\n(.*?)```")
)

// machineScript gives a machine private, writable copies of the system directories, in memory.
// It prints the PID under which the test sees it, and then reaps the machine's orphans.
const machineScript = `
read -r pid _ < /proc/self/stat
mount -t tmpfs -o mode=755 tmpfs /run
for name in etc usr var; do
  mkdir -p /run/layers/$name/upper /run/layers/$name/work
  mount -t overlay overlay -o lowerdir=/$name,upperdir=/run/layers/$name/upper,workdir=/run/layers/$name/work /$name
done
ip link set lo up
echo $pid
[ $$ = 1 ] || exec sleep infinity
sleep infinity & wait`

// sshScript stands in for "ssh root@MACHINE COMMAND".
const sshScript = `#!/bin/sh
exec nsenter --target "$(cat "$LOG_DIRECTORY/${1#root@}.pid")" --net --mount --pid sh -c "$2"
`

// site is a set of machines on one bridge. Each has its own network, mount and PID namespace, and
// ends with the test.
type site struct {
	// version is that of the package that new machines get.
	version   string
	t         *testing.T
	directory string
	// blocks holds the manual's shell blocks, by their first comment up to a comma.
	blocks map[string]string
	pids   map[string]string
	guest  *guest
	// openSession runs on clientMachine, with clientVariables in its environment.
	clientMachine   string
	clientVariables []string
}

func createSite(t *testing.T, version string) *site {
	testenv.RequireRoot(t)
	for _, program := range []string{"curl", "dpkg", "ip", "nsenter", "setpriv", "unshare"} {
		testenv.RequireProgram(t, program)
	}
	s := &site{t: t, directory: t.TempDir(), blocks: map[string]string{}, pids: map[string]string{}, clientMachine: "admin", version: version}
	t.Cleanup(s.checkLogs)
	for _, page := range []string{"deploy.md", "operations.md", "control-store.md"} {
		for _, match := range blockPattern.FindAllStringSubmatch(readFile(t, harness.GetRepositoryRoot(t), "docs", page), -1) {
			s.blocks[match[1]] = match[2]
		}
	}
	executable, err := os.Executable()
	requireNoError(t, err)
	requireNoError(t, os.Mkdir(s.getPath("bin"), 0o755))
	requireNoError(t, os.Symlink(executable, s.getPath("bin/systemctl")))
	requireNoError(t, os.WriteFile(s.getPath("ssh"), []byte(sshScript), 0o644))
	requireSuccess(t, exec.Command("install", s.getPath("ssh"), s.getPath("bin/ssh")))

	// The admin machine keeps the test's PID namespace, in which it can enter the other machines.
	s.startMachine("admin")
	s.run("admin", `ip link add eth0 up type bridge; ip address add $ADDRESS/24 dev eth0`)
	s.runBlock("Install the package", []string{"admin"}, "PACKAGE="+getPackage(t, version))
	return s
}

func (s *site) getPath(name string) string { return filepath.Join(s.directory, name) }

func (s *site) startMachine(name string, flags ...string) {
	arguments := slices.Concat(flags, []string{"--net", "--mount", "bash", "-ec", machineScript})
	s.pids[name] = harness.StartProcess(s.t, exec.CommandContext(s.t.Context(), "unshare", arguments...))
	requireNoError(s.t, os.WriteFile(s.getPath(name+".pid"), []byte(s.pids[name]), 0o644))
}

func (s *site) addMachine(name string) {
	s.startMachine(name, "--pid", "--fork", "--kill-child")
	s.run("admin", `ip link add $MACHINE up master eth0 type veth peer name eth0 netns $PID`, "MACHINE="+name, "PID="+s.pids[name])
	s.run(name, `ip address add $ADDRESS/24 dev eth0; ip link set eth0 up`)
}

// addNodes creates machines, and gives them the package and their credentials.
func (s *site) addNodes(names ...string) {
	for _, name := range names {
		s.addMachine(name)
	}
	s.runBlock("Install the package", names, "PACKAGE="+getPackage(s.t, s.version))
	s.runAdminBlock("Copy the credentials", "NODES="+strings.Join(names, " "))
}

// newCommand returns a shell on machine, whose environment has variables.
func (s *site) newCommand(ctx context.Context, machine, script string, variables ...string) *exec.Cmd {
	// nsenter forks, so the end of ctx would kill only the parent of the script.
	command := exec.CommandContext(ctx, "nsenter", "--target", s.pids[machine], "--net", "--mount", "--pid", "setpriv", "--pdeathsig", "KILL", "sh", "-ec", `cd "$HOME"; `+script)
	command.Env = append([]string{
		"PATH=" + s.getPath("bin") + ":/usr/sbin:/usr/bin:/sbin:/bin", "HOME=" + s.directory, "LOG_DIRECTORY=" + s.directory,
		"NAME=" + machine, "ADDRESS=" + addresses[machine], "GORACE=atexit_sleep_ms=0",
	}, variables...)
	command.WaitDelay = time.Second
	return command
}

// try runs script on machine. Any goroutine may call it.
func (s *site) try(machine, script string, variables ...string) (string, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), waitTimeout)
	defer cancel()
	output, err := harness.Run(s.newCommand(ctx, machine, script, variables...))
	if err != nil {
		err = fmt.Errorf("on %s: %w\n%s", machine, err, output)
	}
	return output, err
}

func (s *site) run(machine, script string, variables ...string) string {
	s.t.Helper()
	output, err := s.try(machine, script, variables...)
	requireNoError(s.t, err)
	return output
}

// requireRefusal runs a command on the admin machine, which must fail with expected in its output.
func (s *site) requireRefusal(command, expected string) {
	s.t.Helper()
	if output, err := s.try("admin", command+" 2>&1"); err == nil || !strings.Contains(output, expected) {
		s.t.Fatalf("%s printed %q with error %v, expected a failure with %q", command, output, err, expected)
	}
}

// runBlock runs a block of the page on all of machines at once.
func (s *site) runBlock(title string, machines []string, variables ...string) {
	s.t.Helper()
	if s.blocks[title] == "" {
		s.t.Fatalf("docs/deploy.md has no block %q", title)
	}
	var group errgroup.Group
	for _, machine := range machines {
		group.Go(func() error {
			_, err := s.try(machine, s.blocks[title], variables...)
			return err
		})
	}
	requireNoError(s.t, group.Wait())
}

func (s *site) runAdminBlock(title string, variables ...string) {
	s.t.Helper()
	s.runBlock(title, []string{"admin"}, variables...)
}

// startSite follows the page up to a VM that can be connected to.
func startSite(t *testing.T, startControls func(*site)) *site {
	return startSiteWithVersion(t, oldVersion, startControls)
}

func startSiteWithVersion(t *testing.T, version string, startControls func(*site)) *site {
	s := createSite(t, version)
	s.runAdminBlock("Create the CA")
	s.addNodes(firstNodes...)
	startControls(s)
	s.runBlock("Wait for a control node", controls)
	s.runBlock("Start a gateway", gateways)
	s.runBlock("Start a host", hosts)
	s.waitUntilReady(hosts...)
	s.runAdminBlock("Log in")
	s.runAdminBlock("Register a VM")
	s.logInUser("alice")
	s.guest = s.startGuest()
	s.waitForHosts(len(gateways), hosts...)
	return s
}

func startEmbeddedControls(s *site) { s.runBlock("Start a control node", controls) }

// logInUser writes NAME.yaml with the token from the page.
func (s *site) logInUser(name string) {
	s.run("admin", `ovgate --config $USER.yaml login --broker 192.0.2.12:7443 --token-stdin < alice.token`, "USER="+name)
}

func (s *site) waitUntilReady(hosts ...string) {
	for _, name := range hosts {
		s.run(name, `until curl --fail --silent http://$ADDRESS:7442/readyz; do sleep 0.1; done`)
	}
}

// row has the fields of `ovgate gateway list` and `ovgate host list`.
type row struct {
	Name           string `json:"name"`
	State          string `json:"state"`
	Version        string `json:"version"`
	GatewayCount   int    `json:"gateway_count"`
	HeardHostCount int    `json:"heard_host_count"`
}

// waitForRows waits until the listing of noun, with each row formatted by describe, equals expected.
func (s *site) waitForRows(noun string, describe func(row) string, expected ...string) {
	s.t.Helper()
	harness.WaitUntil(s.t, waitTimeout, func() error {
		var found []string
		for _, listed := range harness.DecodeRows[row](s.t, s.run("admin", "ovgate "+noun+" list --output json")) {
			found = append(found, describe(listed))
		}
		if strings.Join(found, ",") != strings.Join(expected, ",") {
			return fmt.Errorf("%s list has %q, expected %q", noun, found, expected)
		}
		return nil
	})
}

// waitForHosts waits until exactly the named hosts are listed, and gatewayCount gateway processes hear each.
func (s *site) waitForHosts(gatewayCount int, names ...string) {
	s.t.Helper()
	var expected []string
	for _, name := range names {
		expected = append(expected, fmt.Sprint(name, " ", gatewayCount))
	}
	s.waitForRows("host", func(listed row) string { return fmt.Sprint(listed.Name, " ", listed.GatewayCount) }, expected...)
}

// waitForGateways takes rows in the form "NAME STATE VERSION".
func (s *site) waitForGateways(expected ...string) {
	s.t.Helper()
	s.waitForRows("gateway", func(listed row) string { return listed.Name + " " + listed.State + " " + listed.Version }, expected...)
}

// countInLogs returns the number of occurrences of text in the logs of a machine's units.
func (s *site) countInLogs(machine, text string) (count int) {
	paths, _ := filepath.Glob(s.getPath(machine + ".*.log"))
	for _, path := range paths {
		count += strings.Count(readFile(s.t, path), text)
	}
	return count
}

// expectLog returns a function that waits until machine has logged text again.
func (s *site) expectLog(machine, text string) (wait func()) {
	previousCount := s.countInLogs(machine, text)
	return func() {
		s.t.Helper()
		harness.WaitUntil(s.t, waitTimeout, func() error {
			if s.countInLogs(machine, text) == previousCount {
				return fmt.Errorf("%s has not logged %q", machine, text)
			}
			return nil
		})
	}
}

func (s *site) checkLogs() {
	paths, _ := filepath.Glob(s.getPath("*.log"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		if crashPattern.Match(content) {
			s.t.Errorf("%s reports a crash", filepath.Base(path))
		}
		if s.t.Failed() {
			s.t.Logf("end of %s:\n%s", filepath.Base(path), content[max(len(content)-1500, 0):])
		}
	}
}
