package commands_test

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// developer has a home directory, and neither OVGATE_CONFIG nor the operator's token.
type developer struct {
	cluster     *harness.Cluster
	home        string
	environment []string
}

func newDeveloper(t *testing.T, cluster *harness.Cluster, environment ...string) developer {
	home := filepath.Join(t.TempDir(), "Alice O'Neil")
	check(t, os.Mkdir(home, 0o700))
	return developer{cluster, home, append([]string{"HOME=" + home, "PATH=" + os.Getenv("PATH")}, environment...)}
}

func (user developer) newCommand(input, program string, arguments ...string) *exec.Cmd {
	command := user.cluster.NewCommand(program, arguments...)
	command.Env, command.Dir, command.Stdin = user.environment, user.home, strings.NewReader(input)
	return command
}

func TestDeveloperUsesOpenSSHTools(t *testing.T) {
	testenv.RequireProgram(t, harness.SSHDaemon)
	testenv.RequireProgram(t, "rsync")
	cluster := startLinuxVM(t)
	server, alice := cluster.StartSSHServer("Box"), newDeveloper(t, cluster)
	run := func(input, program string, arguments ...string) string {
		t.Helper()
		return runProgram(t, alice.newCommand(input, program, arguments...))
	}
	// The program is installed at a path with a space, and is not in PATH.
	ovgate, sshConfig := filepath.Join(alice.home, "ovgate"), filepath.Join(alice.home, ".ssh", "config")
	run("", "cp", harness.GetBinary(t, "ovgate"), ovgate)
	token := cluster.RunOvgate("token", "create", "--tenant", "demo", "--user", "alice", "--vm", "Box", "--ttl", "8h")
	run(token, ovgate, "login", "--broker", "https://"+cluster.GetNodeFlag("control-0", "listen"), "--token-stdin")
	expectText(t, run("", ovgate, "doctor", "Box", "22"), "of user alice in tenant demo")

	userLines := fmt.Sprintf("Host *\n  ProxyCommand false\n  User root\n  BatchMode yes\n  IdentityFile %s\n  UserKnownHostsFile %s\n", server.IdentityFile, server.KnownHostsFile)
	check(t, errors.Join(os.Mkdir(filepath.Dir(sshConfig), 0o700), os.WriteFile(sshConfig, []byte(userLines), 0o600)))
	preview := run("", ovgate, "config-ssh", "--dry-run")
	expectText(t, run("", ovgate, "config-ssh"), "updated")
	expectText(t, run("", ovgate, "config-ssh"), "up to date")
	if content := run("", "cat", sshConfig); content != preview || !strings.HasSuffix(content, userLines) {
		t.Fatalf("the file is %q, expected the preview %q with the user's lines at its end", content, preview)
	}

	damaged := strings.Replace(preview, "# END ovgate\n", "", 1)
	check(t, os.WriteFile(filepath.Join(alice.home, "damaged"), []byte(damaged), 0o600))
	_, err := harness.Run(alice.newCommand("", ovgate, "config-ssh", "--ssh-config", "damaged"))
	expectFailure(t, err, "invalid_config: damaged: line 1: ")
	if content := run("", "cat", "damaged"); content != damaged {
		t.Fatalf("the damaged file became %q, expected no change", content)
	}

	// OpenSSH finds the home directory in the password database, so each tool needs -F.
	const host, relativeConfig = "Box.ovgate", ".ssh/config"
	remote, data := t.TempDir(), generateBytes(4<<20)
	check(t, os.WriteFile(filepath.Join(alice.home, "original"), data, 0o600))
	expectText(t, run("", "ssh", "-F", relativeConfig, "-G", host), " --ssh-host -- ")
	expectText(t, run("", "ssh", "-F", relativeConfig, host, "echo $SSH_CLIENT"), cluster.ListGateways()[0].IngressAddress+" ")
	run("", "scp", "-F", relativeConfig, "original", host+":"+remote+"/scp")
	run(fmt.Sprintf("get %s/scp second\nput second %[1]s/sftp\n", remote), "sftp", "-F", relativeConfig, "-b", "-", host)
	run("", "rsync", "-e", "ssh -F "+relativeConfig, host+":"+remote+"/sftp", "third")
	if copied := run("", "cat", "third"); copied != string(data) {
		t.Fatalf("scp, sftp and rsync returned %d bytes that differ from the original %d", len(copied), len(data))
	}

	// rsync puts -l USER before the host.
	run("", "rsync", "-e", "./ovgate ssh -F "+relativeConfig, "original", "root@Box:"+remote+"/rsync")
	run("", "cmp", "original", remote+"/rsync")

	harness.StartProcess(t, cluster.NewSimCommand("vm", "exec", "Box", "--", os.Args[0], guestArgument))
	socket := filepath.Join(t.TempDir(), "s")
	harness.StartProcess(t, alice.newCommand("", "ssh", "-F", relativeConfig, "-N", "-L", fmt.Sprintf("%s:127.0.0.1:%d", socket, portLateReply),
		"-o", "ExitOnForwardFailure=yes", "-o", "PermitLocalCommand=yes", "-o", "LocalCommand=echo forwarding", host))
	tunnel, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: socket})
	check(t, err)
	defer tunnel.Close()
	check(t, tunnel.SetDeadline(time.Now().Add(ioTimeout)))

	// Revocation with --keep-sessions refuses the next session, and the open one survives it and a migration.
	for _, row := range harness.DecodeRows[struct{ Name string }](t, cluster.RunOvgate("token", "list", "--tenant", "demo", "--output", "json")) {
		cluster.RunOvgate("token", "delete", row.Name, "--keep-sessions")
	}
	_, err = harness.Run(alice.newCommand("", "ssh", "-F", relativeConfig, host, "true"))
	expectFailure(t, err, "ovgate: unauthenticated: ")
	_, err = harness.Run(alice.newCommand("", ovgate, "doctor", "Box", "22"))
	expectFailure(t, err, `step "token" failed`)
	_, err = tunnel.Write(data[:1000])
	check(t, errors.Join(err, tunnel.CloseWrite()))
	cluster.RunSim("vm", "migrate", "Box")
	expectStream(t, tunnel, bytes.Repeat(data[:1000], 8))
}

// startProxy serves CONNECT for the keys of destinations, and returns its URL and the requested keys.
func startProxy(t *testing.T, destinations map[string]string) (string, *sync.Map) {
	requested := &sync.Map{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		destination, isAllowed := destinations[request.Host]
		if !isAllowed || request.Method != http.MethodConnect {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		requested.Store(request.Host, true)
		harness.ServeTunnel(writer, func() (net.Conn, error) { return net.Dial("tcp", destination) })
	}))
	t.Cleanup(server.Close)
	return server.URL, requested
}

// A loopback address is never proxied, so this test runs itself in a network namespace with another one.
func TestHTTPSProxy(t *testing.T) {
	const namespaceVariable, broker, gateway = "OVGATE_TEST_IN_NAMESPACE", "192.0.2.1:443", "192.0.2.2:7444"
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "ip")
	t.Parallel()
	if os.Getenv(namespaceVariable) == "" {
		child := exec.CommandContext(t.Context(), "unshare", "--net", "sh", "-ec", `ip link set lo up; ip address add 192.0.2.2/32 dev lo; exec "$@"`,
			"sh", os.Args[0], "-test.run=^TestHTTPSProxy$", "-test.timeout=5m")
		child.Env = append(os.Environ(), namespaceVariable+"=1", "OVGATE_TEST_BIN="+filepath.Dir(harness.GetBinary(t, "ovgate")))
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	cluster := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "1", "--gateway-flag=--listen="+gateway)
	cluster.RunSim("vm", "create", "web")
	destinations := map[string]string{broker: cluster.GetNodeFlag("control-0", "listen"), gateway: gateway}
	proxy, requested := startProxy(t, destinations)
	alice, ovgate := newDeveloper(t, cluster, "HTTPS_PROXY="+proxy), harness.GetBinary(t, "ovgate")
	token := cluster.RunOvgate("token", "create", "--tenant", "demo")
	runProgram(t, alice.newCommand(token, ovgate, "login", "--broker", "https://"+broker, "--token-stdin"))
	expectText(t, runProgram(t, alice.newCommand("payload", ovgate, "connect", "web", "7")), "payload")
	for destination := range destinations {
		if _, found := requested.Load(destination); !found {
			t.Errorf("the proxy got no request for %s", destination)
		}
	}

	strictProxy, _ := startProxy(t, nil)
	alice.environment = append(alice.environment, "HTTPS_PROXY="+strictProxy)
	_, err := harness.Run(alice.newCommand("", ovgate, "doctor", "web", "7"))
	expectFailure(t, err, "403 Forbidden")
}

func TestCloudInitExampleCuresUnansweredSYN(t *testing.T) {
	testenv.RequireProgram(t, "nft")
	testenv.RequireProgram(t, "ip")
	testenv.RequireRoot(t)
	t.Parallel()
	content, err := os.ReadFile(filepath.Join(harness.GetRepositoryRoot(t), "deploy/guest/cloud-init.yaml"))
	check(t, err)
	var example struct {
		BootCommands []string                         `yaml:"bootcmd"`
		Files        []struct{ Path, Content string } `yaml:"write_files"`
	}
	check(t, yaml.Unmarshal(content, &example))
	routeCommands := strings.Join(example.BootCommands, "\n")
	const addVPN = "ip tuntap add vpn0 mode tap; ip link set vpn0 up; "
	cluster := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "1")
	for name, test := range map[string]struct{ cause, cure string }{
		"firewall":   {"nft add table inet filter; nft add chain inet filter input '{ type filter hook input priority 0; policy drop; }'", "nft -f - <<'END'\n" + example.Files[0].Content + "END"},
		"vpn-routes": {addVPN + "ip route add 0.0.0.0/1 dev vpn0; ip route add 128.0.0.0/1 dev vpn0", routeCommands},
		"vpn-table":  {addVPN + "ip route add default dev vpn0 table 52; ip rule add priority 5270 lookup 52", routeCommands},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := cluster.WithTest(t)
			cluster.RunSim("vm", "create", name, "--kind", "linux")
			cluster.RunSim("vm", "exec", name, "--", "sh", "-ec", test.cause)
			_, err := runWithInput(cluster, "", "doctor", name, "22", "--connect-timeout", ioTimeout.String())
			expectFailure(t, err, `step "guest port" failed: the guest did not answer the SYN from `+cluster.ListGateways()[0].IngressAddress+" to port 22")
			expectFailure(t, err, "; check the guest's firewall and its route")
			cluster.RunSim("vm", "exec", name, "--", "sh", "-ec", test.cure)
			// No server listens, so the guest's answer is a RST.
			_, err = runWithInput(cluster, "", "doctor", name, "22")
			expectFailure(t, err, "refused the connection to port 22")
		})
	}
}
