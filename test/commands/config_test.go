package commands_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/ovgate/ovgate/test/harness"
)

func TestFilesAsEditorsSaveThem(t *testing.T) {
	cluster := startCluster(t)
	original, err := os.ReadFile(cluster.ConfigFile)
	check(t, err)
	crlfText := strings.ReplaceAll("# Zoë's cluster\n"+string(original), "\n", "\r\n")
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(crlfText)
	check(t, err)
	for _, text := range []string{crlfText, "\ufeff" + crlfText, utf16Text} {
		path := filepath.Join(t.TempDir(), "my cluster (1).YAML")
		check(t, os.WriteFile(path, []byte(text), 0o600))
		expectText(t, cluster.RunOvgate("connect", "web", "79", "--config", path), "web demo ")
	}
}

func TestMistakesNameFileLineAndField(t *testing.T) {
	t.Parallel()
	workload, err := os.ReadFile(filepath.Join(harness.GetRepositoryRoot(t), "workloads/smoke.yaml"))
	check(t, err)
	const gateway = "\ufeff# A gateway\r\ncredentials: absent\r\ncluster-listen: 127.0.0.1:0\r\ncontrols:\r\n- 127.0.0.1:1\r\n"
	for _, test := range []struct{ command, text, expected string }{
		{"ovgated gateway --config c.yaml", gateway + "mtu: 100\r\n", `c.yaml:6: mtu: value is "100", expected 652 to 65535`},
		{"ovgated gateway --config c.yaml", gateway + "- 127.0.0.1\r\nengine: x\r\n", "c.yaml:6: controls[1]: value is \"127.0.0.1\", expected HOST:PORT\nc.yaml:7: engine: "},
		{"ovgated gateway --config c.yaml", gateway + "max_sessions: 5\r\n", "c.yaml:6: max_sessions: unknown field"},
		{"ovgated gateway --config c.yaml", gateway + "log-level: verbose\r\n", `c.yaml:6: log-level: value is "verbose"`},
		{"ovgated gateway --config c.yaml --mtu 1500", gateway + "mtu: 100\r\n", "c.yaml:2: credentials: load credentials: open absent/"},
		{"ovgated gateway --config c.yaml --mtu 99", gateway + "mtu: 1500\r\n", `ovgated: mtu: value is "99"`},
		{"ovgated control --config c.yaml", "credentials: absent\ncluster-listen: 127.0.0.1:0\ningress-range: [198.19.240.1/20]\n", `c.yaml:3: ingress-range[0]: value is "198.19.240.1/20"`},
		{"ovgated control --config c.yaml", "credentials: absent\ningress-quarantine: 15\n", `c.yaml:2: ingress-quarantine: value is "15", expected a duration`},
		{"ovgated host --config c.yaml", "credentials: absent\ncontrols: [127.0.0.1:1]\ntunnel-listen: 0.0.0.0\n", `c.yaml:3: tunnel-listen: value is "0.0.0.0"`},
		{"ovgate vm list --config c.yaml", "token: x\nbrokers:\n- http://127.0.0.1:1\n", "invalid_config: c.yaml:3: brokers[0]: "},
		{"ovgate-sim run c.yaml", strings.Replace(string(workload), "schema_version: 1", "schema_version: 9", 1), "c.yaml:1: schema_version: "},
	} {
		words := strings.Fields(test.command)
		command := exec.CommandContext(t.Context(), harness.GetBinary(t, words[0]), words[1:]...)
		command.Dir = t.TempDir()
		check(t, os.WriteFile(filepath.Join(command.Dir, "c.yaml"), []byte(test.text), 0o600))
		if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), test.expected) {
			t.Errorf("%s printed %q with error %v, expected %q", test.command, output, err, test.expected)
		}
	}
}
