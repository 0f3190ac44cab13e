package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/testenv"
)

type outputBuffer struct{ bytes.Buffer }

func (*outputBuffer) Close() error { return nil }

func runCommand(t *testing.T, arguments ...string) (status int, stdout, stderr string) {
	var output, messages outputBuffer
	status = Run(t.Context(), arguments, Streams{In: strings.NewReader(""), Out: &output, Err: &messages})
	return status, output.String(), messages.String()
}

func TestMistakesAreOneLineWithACode(t *testing.T) {
	t.Setenv(configVariable, filepath.Join(t.TempDir(), "missing.yaml"))
	for line, expectedStatus := range map[string]int{
		"conect": 2, "tenant creat": 2, "connect a": 2, "connect a 0": 2, "connect a 7 extra": 2, "forward a 70000:7": 2, "forward a :7": 2,
		"vm list -o yaml": 2, "vm list --connect-timeout 0": 2, "overlay create a": 2, "token create --role root": 2, "token create --vm=": 2,
		"ssh a;b": 2, "ssh -- -oProxyCommand=x": 2, "ssh @a": 2, "ssh -l a": 2, "ssh --tenat a b": 2, "login --token-stdin": 2,
		"backup -": 2, "service publish a --allow=": 2, "service publish a --allow 10.0.0.0/8 --allow=": 2,
		"connect a 7": 1, "vm list": 1, "ssh a": 1,
	} {
		status, stdout, stderr := runCommand(t, strings.Fields(line)...)
		expectedPrefix := map[int]string{1: "ovgate: invalid_config: ", 2: "ovgate: invalid_argument: "}[expectedStatus]
		if status != expectedStatus || stdout != "" || !strings.HasPrefix(stderr, expectedPrefix) || strings.Count(stderr, "\n") != 1 {
			t.Errorf("%s: got status %d, stdout %q and stderr %q, expected status %d and one line after %q", line, status, stdout, stderr, expectedStatus, expectedPrefix)
		}
	}
}

func TestNumbersWithLeadingZerosAreDecimal(t *testing.T) {
	command, _, err := (&application{}).newRootCommand().Find([]string{"service", "create"})
	for text, expected := range map[string]string{"0022": "22", "080": "80", "000": "0", "100": "100"} {
		if err := cmp.Or(err, command.ParseFlags([]string{"--port", text})); err != nil || command.Flag("port").Value.String() != expected {
			t.Errorf("--port %s is %s with error %v, expected %s", text, command.Flag("port").Value, err, expected)
		}
	}
}

func TestEveryCommandHasAnExample(t *testing.T) {
	for commands := []*cobra.Command{(&application{}).newRootCommand()}; len(commands) > 0; commands = commands[1:] {
		if command := commands[0]; !command.HasSubCommands() && command.Example == "" {
			t.Errorf("%s has no example", command.CommandPath())
		}
		commands = append(commands, commands[0].Commands()...)
	}
}

func TestJSONHasNumbersAndZeroValues(t *testing.T) {
	for expected, message := range map[string]proto.Message{
		`"epoch":18446744073709551615,"state":"paused","vni":0,"provider_id":""`: &ovgatev1.VM{Epoch: 1<<64 - 1, State: ovgatev1.State_STATE_PAUSED},
		`"user":"a\"\n","role":"","vms":[],"expires_at":null`:                    &ovgatev1.Token{User: "a\"\n"},
		`"vms":["a","b"],"expires_at":"1970-01-01T00:01:00Z"`:                    &ovgatev1.Token{Vms: []string{"a", "b"}, ExpiresAt: timestamppb.New(time.Unix(60, 0))},
		`"to_guest":{"byte_count":5,`:                                            &ovgatev1.Session{ToGuest: &ovgatev1.SessionLeg{ByteCount: 5}},
	} {
		if encoded, err := json.Marshal(jsonMessage{message}); err != nil || !strings.Contains(string(encoded), expected) {
			t.Errorf("got %s and error %v, expected %s in it", encoded, err, expected)
		}
	}
}

func TestTableKeepsTextOnOneLine(t *testing.T) {
	if cell := formatField(&ovgatev1.Token{User: "a\tb\n\x1b[2J"}, "user"); cell != "a b [2J" {
		t.Fatalf("got cell %q, expected no control character", cell)
	}
}

func TestConfigSSH(t *testing.T) {
	testenv.RequireProgram(t, "ssh")
	directory := filepath.Join(t.TempDir(), `it's 100% a\ "path" #1`)
	path, configPath := filepath.Join(directory, "ssh_config"), filepath.Join(directory, "$HOME.yaml")
	const original = "User alice\r\nHost *\r\n  ProxyCommand other\r\n  Port 2222"
	if err := cmp.Or(os.Mkdir(directory, 0o700), os.WriteFile(path, []byte(original), 0o640)); err != nil {
		t.Fatal(err)
	}
	configure := func(flags ...string) string {
		if status, _, stderr := runCommand(t, append([]string{"config-ssh", "--ssh-config", path, "--config", configPath}, flags...)...); status != 0 {
			t.Fatal(stderr)
		}
		content, _ := os.ReadFile(path)
		return string(content)
	}
	if content := configure("--dry-run"); content != original {
		t.Fatalf("--dry-run changed the file to %q", content)
	}
	if first, second := configure(), configure(); first != second || !strings.HasSuffix(first, "# END ovgate\r\n"+original) {
		t.Fatalf("got %q and then %q, expected the block once, before the original lines", first, second)
	}
	getSetting := func(host, name string) string {
		output, err := exec.Command("ssh", "-G", "-F", path, host).Output()
		if err != nil {
			t.Fatal(err)
		}
		_, rest, _ := strings.Cut("\n"+string(output), "\n"+name+" ")
		value, _, _ := strings.Cut(rest, "\n")
		return value
	}
	if proxy, user := getSetting("other", "proxycommand"), getSetting("other", "user"); proxy != "other" || user != "alice" {
		t.Fatalf("another host has ProxyCommand %q and User %q, expected the user's settings", proxy, user)
	}
	// ssh converts the name to lower case. With --ssh-config, connect refuses one that several VMs then have.
	expanded := strings.NewReplacer("%%", "%", "%h", getSetting("Web-1.ovgate", "hostname"), "%p", "22").Replace(getSetting("Web-1.ovgate", "proxycommand"))
	output, err := exec.Command("sh", "-c", `printf '%s\n' `+expanded).Output()
	expected := []string{"connect", "--config", configPath, "--ssh-config", path, "--ssh-host", "--", "web-1.ovgate", "22", ""}
	if words := strings.Split(string(output), "\n")[1:]; err != nil || !slices.Equal(words, expected) {
		t.Fatalf("the shell got arguments %q with error %v, expected %q", words, err, expected)
	}
	if content := configure("--remove"); content != original {
		t.Fatalf("--remove left %q, expected the original", content)
	}
	if info, _ := os.Stat(path); info.Mode().Perm() != 0o640 {
		t.Fatalf("the file has mode %v, expected the original 0640", info.Mode())
	}
}

func TestSSHOptionsMoveBehindTheVM(t *testing.T) {
	for line, expected := range map[string]string{
		"ssh -l root web rsync --server -e.L .":           "ssh web -l root rsync --server -e.L .",
		"--tenant acme ssh -G -o SendEnv=A -p22 root@web": "ssh --tenant acme root@web -G -o SendEnv=A -p22",
		"ssh -vi key --tenant=acme -o json -A web -N":     "ssh --tenant=acme -o json web -vi key -A -N",
		"ssh -lalice -l ssh -- web -- ls":                 "ssh -- web -lalice -l ssh -- ls",
		"ssh --tenant acme web -L 1:a:1 --tenant b":       "ssh --tenant acme web -L 1:a:1 --tenant b",
		"--failover ssh web -p 2222 uptime":               "ssh --failover web -p 2222 uptime",
		"ssh --failover -l root web":                      "ssh --failover web -l root",
		"ssh -h":                                          "ssh -h", "ssh -p": "ssh", "help ssh": "help ssh", "vm list --name ssh -o json": "vm list --name ssh -o json",
	} {
		if moved := strings.Join(moveSSHOptions((&application{}).newRootCommand(), strings.Fields(line)), " "); moved != expected {
			t.Errorf("%q became %q, expected %q", line, moved, expected)
		}
	}
}

func TestParseVMFile(t *testing.T) {
	expected := []*ovgatev1.VM{{Name: "web", ProviderId: "i,1", Overlay: "prod", Tenant: "demo"}, {Name: "db", ProviderId: "002", Overlay: "prod", Tenant: "acme"}}
	for _, content := range []string{
		"\uFEFF# export; all\r\nName, provider_id,overlay,tenant\r\nweb,\"i,1\",prod,\r\n\r\ndb,002 ,prod,acme\r\n",
		"Name;Provider ID;Overlay;Tenant;\rweb;i,1;prod;;\r;;;;\r  \rdb;002;prod;acme\r",
		"# a, b\ntenant\tname\tRemarks\tprovider-id\toverlay\n\tweb\t\ti,1\tprod\nacme\tdb\tcaf\xe9\t002\tprod\t",
	} {
		vms, err := parseVMFile(strings.NewReader(content), vmFileOptions{defaultTenant: "demo", ignoredColumns: []string{"remarks"}})
		if err != nil || !slices.EqualFunc(vms, expected, func(a, b *ovgatev1.VM) bool { return proto.Equal(a, b) }) {
			t.Errorf("%q: got %v and error %v, expected %v", content, vms, err, expected)
		}
	}
	const header = "provider_id,name,overlay\n"
	for content, expected := range map[string]string{
		"":                        "no header",
		"name,overlay":            "line 1: column provider_id is missing",
		"name,ip":                 `line 1: column "ip"`,
		header + "1,a":            "line 2",
		"name,Name":               "line 1: column name is repeated",
		header + "1,a,o,10.0.0.1": "line 2: field 4",
		header + "caf\xe9,a,o":    "line 2: provider_id is",
		header + "1,,o":           "line 2: name is empty",
		header + "1,a,o\n1,b,o":   `line 3: provider_id "1" is also on line 2`,
	} {
		if _, err := parseVMFile(strings.NewReader(content), vmFileOptions{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: got error %v, expected %q in it", content, err, expected)
		}
	}
}

func FuzzParseVMFile(f *testing.F) {
	f.Add("provider_id,name,overlay,id\n1,a,o,\n")
	f.Fuzz(func(t *testing.T, content string) {
		vms, _ := parseVMFile(strings.NewReader(content), vmFileOptions{})
		for _, vm := range vms {
			if _, err := proto.Marshal(vm); err != nil || vm.ProviderId == "" {
				t.Fatalf("accepted %v, which encodes with error %v", vm, err)
			}
		}
	})
}

func TestStatusNamesProblems(t *testing.T) {
	status := summarizeFleet(nil,
		[]*ovgatev1.Gateway{{Name: "g0", State: "ready", SessionCount: 3, SessionCapacity: 10, StalledSessionCount: 1}, {Name: "g1", State: "dead", SessionCapacity: 10}},
		[]*ovgatev1.Host{{Name: "h0", GatewayCount: 1}, {Name: "h1"}})
	if problems := strings.Join(status.Problems, "\n"); status.FreeSessionCapacity != 7 || len(status.Problems) != 3 || !strings.Contains(problems, "g1") || !strings.Contains(problems, "1 (h1)") {
		t.Fatalf("got %+v, expected capacity for 7 and the problems of g1, h1 and one session", status)
	}
}

func TestLocateRefusal(t *testing.T) {
	for refusal, expected := range map[client.Error]string{
		{Code: client.CodeNotFound, Step: client.StepBroker}:                                               stepTarget,
		{Code: client.CodeIngressUnavailable, Step: client.StepBroker}:                                     stepGateway,
		{Code: client.CodeIngressUnavailable, Step: client.StepBroker, Cause: client.CauseHostUnreachable}: stepHost,
		{Code: client.CodeIngressUnavailable, Step: client.StepGateway}:                                    stepGateway,
		{Code: client.CodeConnectionRefused, Step: client.StepGuest}:                                       stepGuestPort,
	} {
		if step := locateRefusal(&refusal); step != expected {
			t.Errorf("%+v is at step %q, expected %q", refusal, step, expected)
		}
	}
}

func TestOperatorTokenCannotBeLimitedToATenant(t *testing.T) {
	status, _, stderr := runCommand(t, "token", "create", "--tenant", "acme", "--role", "operator")
	if status != 2 || !strings.Contains(stderr, "applies to all tenants") {
		t.Errorf("got status %d and %q, expected a usage error", status, stderr)
	}
}
