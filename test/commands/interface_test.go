package commands_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
)

const unprivilegedID = 65534

// shell runs command lines as a user without root, with the three programs in PATH.
type shell struct {
	t    *testing.T
	home string
}

func newShell(t *testing.T) shell {
	// That user cannot enter the parent of a t.TempDir, and maybe not the checkout.
	home, err := os.MkdirTemp("", "ovgate user ")
	check(t, err)
	t.Cleanup(func() { os.RemoveAll(home) })
	runProgram(t, exec.Command("cp", harness.GetBinary(t, "ovgate"), harness.GetBinary(t, "ovgated"), harness.GetBinary(t, "ovgate-sim"), home))
	if os.Geteuid() == 0 {
		check(t, os.Chown(home, unprivilegedID, unprivilegedID))
	}
	return shell{t, home}
}

func (shell shell) newCommand(line string) *exec.Cmd {
	command := exec.Command("sh", "-ec", line)
	command.Dir, command.Env = shell.home, []string{"HOME=" + shell.home, "PATH=" + shell.home + ":/usr/bin:/bin", "OVGATE_CONFIG=" + filepath.Join(shell.home, "state", "admin.yaml")}
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: unprivilegedID, Gid: unprivilegedID}}
	}
	return command
}

// expectOutput requires success, and a standard output that matches pattern.
func (shell shell) expectOutput(line, pattern string) string {
	shell.t.Helper()
	output := runProgram(shell.t, shell.newCommand(line))
	if !regexp.MustCompile(pattern).MatchString(output) {
		shell.t.Errorf("%s printed %q, expected a match of %q", line, output, pattern)
	}
	return output
}

// expectCode requires a failure with no output and one line on stderr.
func (shell shell) expectCode(line, code string) {
	shell.t.Helper()
	command, stderr := shell.newCommand(line), &strings.Builder{}
	command.Stderr = stderr
	if output, err := command.Output(); err == nil || len(output) > 0 || !regexp.MustCompile(`^ovgate: `+code+`: .+; .+\n$`).MatchString(stderr.String()) {
		shell.t.Errorf("%s printed %q and %q with error %v, expected one line with %s and a next step", line, output, stderr, err, code)
	}
}

// expectRows requires a JSON array with at least one row, each with all of fields.
func (shell shell) expectRows(line string, fields ...string) string {
	shell.t.Helper()
	output := shell.expectOutput(line+" --output json", `^\[\s*\{`)
	for _, row := range harness.DecodeRows[map[string]json.RawMessage](shell.t, output) {
		for _, field := range fields {
			if row[field] == nil {
				shell.t.Errorf("%s has a row without %s", line, field)
			}
		}
	}
	return output
}

func expectEndpoints(t *testing.T, node harness.Node) {
	for path, expected := range map[string]string{"healthz": "ok", "readyz": "ok", "metrics": "\novgate_" + node.Role + "_"} {
		response, err := http.Get(strings.TrimSuffix(node.MetricsURL, "metrics") + path)
		check(t, err)
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || response.StatusCode != http.StatusOK || !strings.Contains(string(body), expected) {
			t.Errorf("/%s of %s has status %d and error %v, expected 200 and %q", path, node.Name, response.StatusCode, err, expected)
		}
	}
}

// Scripts rely on these flags, fields and codes.
func TestStableInterfaceWithoutRoot(t *testing.T) {
	t.Parallel()
	shell := newShell(t)
	for _, program := range []string{"ovgate", "ovgated", "ovgate-sim"} {
		shell.expectOutput(program+" --version", "^"+program+` version \S+\n$`)
		shell.expectOutput(program+" completion bash", "complete .*"+program)
	}
	t.Cleanup(func() { shell.expectOutput("ovgate-sim down --dir state", "") })
	shell.expectOutput("ovgate-sim up --dir state --controls 1 --gateways 2 --hosts 2 --detach", "")
	nodes := harness.DecodeRows[harness.Node](t, shell.expectRows("ovgate-sim node list --dir state", "name", "role", "pid", "data_dir", "metrics_url"))
	for _, node := range nodes {
		expectEndpoints(t, node)
	}

	shell.expectOutput("ovgate tenant create acme; ovgate overlay create prod --tenant acme --cidr 10.9.0.0/24", "")
	shell.expectOutput("ovgate-sim vm create web --dir state --overlay prod --host host-0 --address 10.9.0.5 --kind netstack", "")
	shell.expectOutput("ovgate-sim vm create web --dir state; ovgate-sim vm create db --dir state --host host-0", "")
	shell.expectOutput("ovgate service create pool --overlay default --port 79 --backend db", "")
	member := "OVGATE_TOKEN=" + strings.TrimSpace(shell.expectOutput("ovgate token create --tenant acme --user u --role member --vm web --ttl 1h", `^\S+\n$`))
	shell.expectOutput(member+" ovgate connect web 79", `^web acme [0-9.]+\n$`)
	shell.expectOutput("ovgate connect web 79 --tenant demo", `^web demo [0-9.]+\n$`)
	shell.expectOutput("ovgate connect service/pool 79", `^db demo `)
	shell.expectOutput("printf abc | ovgate connect db 9", `^ba7816bf[0-9a-f]{56}\n$`)
	shell.expectCode("ovgate connect web 79", "not_found")
	shell.expectCode(member+" ovgate connect db 7", "not_found")
	shell.expectCode(member+" ovgate gateway drain gateway-0", "permission_denied")
	shell.expectCode("OVGATE_TOKEN=unknown ovgate connect db 7", "unauthenticated")
	shell.expectCode("ovgate connect db 8", "connection_refused")

	held, stderr := shell.newCommand("exec ovgate connect db 79"), &strings.Builder{}
	held.Stderr = stderr
	stdin, err := held.StdinPipe()
	check(t, err)
	defer stdin.Close()
	stdout, err := held.StdoutPipe()
	check(t, err)
	check(t, held.Start())
	readLine(t, stdout)
	shell.expectOutput("ovgate-sim vm migrate db --dir state --to host-1 --blackout 100ms; ovgate-sim vm migrate db --dir state --abort", "")
	sessions := harness.DecodeRows[harness.Session](t, shell.expectRows("ovgate session list", "id", "tenant", "vm", "port", "gateway", "migration_count"))
	shell.expectRows("ovgate vm list", "name", "id", "tenant", "overlay", "address", "host", "epoch")
	shell.expectRows("ovgate gateway list", "name", "state", "ingress_address", "session_count")
	for _, noun := range []string{"tenant", "overlay", "token", "service"} {
		shell.expectRows("ovgate "+noun+" list", "name")
	}
	shell.expectOutput("ovgate-sim vm delete db --dir state", "")
	expectFailure(t, held.Wait(), "exit status 1")
	if len(sessions) != 1 || sessions[0].MigrationCount != 1 {
		t.Fatalf("the sessions are %+v, expected one with 1 migration", sessions)
	}
	expectText(t, stderr.String(), "ovgate: vm_gone: ")
	expectText(t, stderr.String(), "(session "+sessions[0].ID+")")

	shell.expectOutput("ovgate gateway drain gateway-0; ovgate gateway drain gateway-1", "")
	shell.expectCode("ovgate connect web 7 --tenant acme --connect-timeout 1s", "ingress_unavailable")
	shell.expectOutput("ovgate gateway undrain gateway-1; ovgate connect web 79 --tenant acme", "web acme ")
	shell.expectOutput(fmt.Sprint("kill -KILL ", nodes[0].PID), "")
	shell.expectCode("ovgate connect web 7 --tenant acme --connect-timeout 1s", "ingress_unavailable")
	shell.expectOutput("ovgate-sim node start control-0 --dir state; ovgate connect web 79 --tenant acme", "web acme ")
}
