package commands_test

import (
	"bufio"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

func TestConnectOnOneSocketThatBecomesNonBlocking(t *testing.T) {
	cluster := startCluster(t)
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	check(t, err)
	ownFile, childFile := os.NewFile(uintptr(pair[0]), "own"), os.NewFile(uintptr(pair[1]), "child")
	defer childFile.Close()
	conn, err := net.FileConn(ownFile)
	check(t, errors.Join(err, ownFile.Close()))
	defer conn.Close()
	command := cluster.NewOvgateCommand("connect", "web", "7")
	command.Stdin, command.Stdout, command.Stderr = childFile, childFile, os.Stderr
	check(t, command.Start())
	harness.RequireEcho(t, conn)
	check(t, unix.SetNonblock(pair[1], true))
	for range 3 {
		harness.RequireEcho(t, conn)
	}
	check(t, conn.SetDeadline(time.Now().Add(ioTimeout)))
	data, written := generateBytes(8<<20), make(chan error, 1)
	go func() {
		_, err := conn.Write(data)
		written <- errors.Join(err, conn.(*net.UnixConn).CloseWrite())
	}()
	time.Sleep(300 * time.Millisecond) // The echo fills the socket.
	expectStream(t, conn, data)
	check(t, errors.Join(<-written, command.Wait()))
}

func TestForwardKeepsUrgentBytesInTheStream(t *testing.T) {
	cluster := startCluster(t)
	conn := dialLocal(t, cluster.StartForward("web", 7)).(*net.TCPConn)
	raw, err := conn.SyscallConn()
	check(t, err)
	check(t, raw.Control(func(descriptor uintptr) {
		socket := int(descriptor)
		check(t, errors.Join(unix.Send(socket, []byte("before"), 0), unix.Send(socket, []byte("!"), unix.MSG_OOB), unix.Send(socket, []byte("after"), 0)))
	}))
	check(t, conn.CloseWrite())
	expectStream(t, conn, []byte("before!after"))
}

func TestForwardOutlivesTheReaderOfItsStderr(t *testing.T) {
	cluster := startCluster(t)
	reader, writer, err := os.Pipe()
	check(t, err)
	command := cluster.NewOvgateCommand("forward", "later", "0:7")
	command.Stderr = writer
	stdout, err := command.StdoutPipe()
	check(t, errors.Join(err, command.Start(), reader.Close(), writer.Close()))
	t.Cleanup(func() { _ = command.Wait() })
	address := strings.Fields(readLine(t, stdout))[2]
	conn, err := net.Dial("tcp", address)
	if err == nil {
		defer conn.Close()
		_, err = conn.Read(make([]byte, 1))
	}
	if !errors.Is(err, unix.ECONNRESET) {
		t.Fatalf("a session to an unknown VM ended with %v, expected a reset", err)
	}
	cluster.RunSim("vm", "create", "later")
	harness.RequireEcho(t, dialLocal(t, address))
}

func TestGatewayOutlivesTheReaderOfItsLog(t *testing.T) {
	cluster := startCluster(t)
	cluster.RunSim("node", "kill", "gateways")
	reader, writer, err := os.Pipe()
	check(t, err)
	defer reader.Close()
	_, err = unix.FcntlInt(writer.Fd(), unix.F_SETPIPE_SZ, 4096)
	command := cluster.NewCommand(harness.GetBinary(t, "ovgated"), append([]string{"gateway"}, cluster.ListNodeFlags("gateway-0")...)...)
	command.Stderr = writer
	check(t, errors.Join(err, command.Start(), writer.Close()))
	t.Cleanup(func() { _ = command.Wait() })
	open := dialLocal(t, cluster.StartForward("web", 7))
	harness.RequireEcho(t, open)
	// The audit records of these sessions are several times the pipe's size.
	runSessions := func() {
		for range 30 {
			conn := dialLocal(t, open.RemoteAddr().String()).(*net.TCPConn)
			harness.RequireEcho(t, conn)
			check(t, conn.CloseWrite())
		}
	}
	runSessions()
	check(t, reader.SetReadDeadline(time.Now().Add(ioTimeout)))
	for lines, closeCount := bufio.NewReader(reader), 0; closeCount < 30; {
		line, err := lines.ReadString('\n')
		check(t, err)
		closeCount += strings.Count(line, "event=session_close")
	}
	check(t, reader.Close())
	runSessions()
	harness.RequireEcho(t, open)
	if count := harness.SumMetric(t, cluster.GetNode("gateway-0"), "ovgate_gateway_lost_audit_records_total"); count < 30 {
		t.Errorf("%v records are counted as lost, expected those of 30 sessions", count)
	}
}

func TestSharedSSHConnectionsStayInTheirTenant(t *testing.T) {
	testenv.RequireProgram(t, harness.SSHDaemon)
	cluster := startLinuxVM(t)
	server := cluster.StartSSHServer("Box")
	// The other tenant has no VM, so only a connection of the first can run a command.
	cluster.RunOvgate("tenant", "create", "staging")
	stagingToken := "OVGATE_TOKEN=" + cluster.RunOvgate("token", "create", "--tenant", "staging")
	sockets, err := os.MkdirTemp("", "s s")
	check(t, err)
	defer os.RemoveAll(sockets)
	file, err := os.OpenFile(server.ClientConfigFile, os.O_APPEND|os.O_WRONLY, 0)
	check(t, err)
	_, err = fmt.Fprintf(file, "ControlMaster auto\nControlPersist 10\nControlPath \"%s/%%C\"\n", sockets)
	check(t, errors.Join(err, file.Close()))

	const proxyFailure = "ovgate: not_found: "
	checkSharing := func(isShared bool, newCommand func(tenant string) *exec.Cmd) {
		t.Helper()
		if first, second := runProgram(t, newCommand("demo")), runProgram(t, newCommand("demo")); (first == second) != isShared {
			t.Errorf("two commands used the connections %q and %q, expected a shared one: %t", first, second, isShared)
		}
		_, err := harness.Run(newCommand("staging"))
		expectFailure(t, err, proxyFailure)
		withToken := newCommand("demo")
		withToken.Env = append(withToken.Env, stagingToken)
		_, err = harness.Run(withToken)
		expectFailure(t, err, proxyFailure)
	}
	// Each variant has its own socket, so that none uses the connection of another.
	for _, options := range [][]string{nil, {"-S", sockets + "/flag-%r@%h"}, {"-TS", "none", "-S" + sockets + "/last"}} {
		checkSharing(true, func(tenant string) *exec.Cmd {
			return cluster.NewOvgateCommand(slices.Concat([]string{"ssh", "--tenant", tenant, "Box", "-F", server.ClientConfigFile}, options, []string{"echo $SSH_CONNECTION"})...)
		})
	}
	newPlainCommand := func(tenant, prefix string, options ...string) *exec.Cmd {
		path := filepath.Join(sockets, tenant)
		check(t, os.WriteFile(path, []byte(prefix+cluster.RunOvgate("config-ssh", "--tenant", tenant, "--ssh-config", server.ClientConfigFile, "--dry-run")), 0o600))
		command := cluster.NewCommand("ssh", slices.Concat([]string{"-F", path}, options, []string{server.HostName, "echo $SSH_CONNECTION"})...)
		command.Dir = sockets
		return command
	}
	checkSharing(false, func(tenant string) *exec.Cmd { return newPlainCommand(tenant, "") })
	checkSharing(false, func(tenant string) *exec.Cmd { return newPlainCommand(tenant, "ControlPath ./above-the-block\n") })
	// Ansible passes these options.
	checkSharing(false, func(tenant string) *exec.Cmd {
		return newPlainCommand(tenant, "", "-C", "-o", "ControlMaster=auto", "-o", "ControlPersist=60s", "-o", `ControlPath="./ansible"`)
	})
	// A handwritten proxy, behind a shell that stays its parent.
	checkSharing(false, func(tenant string) *exec.Cmd {
		return newPlainCommand(tenant, "", "-S", "./wrapped", "-o", fmt.Sprintf("ProxyCommand=sh -c '%s connect --tenant %s --ssh-host %%n %%p; true'", harness.GetBinary(t, "ovgate"), tenant))
	})
	_, err = harness.Run(newPlainCommand("demo", "", "-o", "ControlMaster=yes", "-S", "./required"))
	expectFailure(t, err, "ovgate: invalid_config: ssh would start a master connection")
	harness.WaitUntil(t, ioTimeout, func() error {
		if _, err := os.Lstat(filepath.Join(sockets, "ansible")); err == nil {
			return errors.New("the ControlPath exists after its sessions, expected no file")
		}
		return nil
	})
}

func TestSSHRefusesToOverrideAProxyThatWasAddedLater(t *testing.T) {
	testenv.RequireProgram(t, harness.SSHDaemon)
	cluster := startLinuxVM(t)
	server, path := cluster.StartSSHServer("Box"), filepath.Join(t.TempDir(), "config")
	check(t, os.WriteFile(path, fmt.Appendf(nil, "User root\nBatchMode yes\nIdentityFile %s\nUserKnownHostsFile %s\n", server.IdentityFile, server.KnownHostsFile), 0o600))
	cluster.RunOvgate("config-ssh", "--ssh-config", path)
	content, err := os.ReadFile(path)
	check(t, errors.Join(err, os.WriteFile(path, append(content, "Host box.staging.ovgate\nHostName box.ovgate\nProxyCommand sh -c 'echo own proxy >&2'\n"...), 0o600)))
	_, err = harness.Run(cluster.NewCommand("ssh", "-F", path, "box.staging.ovgate", "true"))
	expectFailure(t, err, "invalid_config: the blocks of config-ssh may override")
	// No name of that section leads to the VM web.
	_, err = harness.Run(cluster.NewCommand("ssh", "-F", path, "web.ovgate", "true"))
	expectFailure(t, err, "ovgate: not_found: ")
	cluster.RunOvgate("config-ssh", "--ssh-config", path)
	_, err = harness.Run(cluster.NewCommand("ssh", "-F", path, "box.staging.ovgate", "true"))
	expectFailure(t, err, "own proxy")
	runProgram(t, cluster.NewCommand("ssh", "-F", path, server.HostName, "true"))
}

func TestSSHAliasSurvivesAnUpgradeOfTheProgram(t *testing.T) {
	testenv.RequireProgram(t, harness.SSHDaemon)
	cluster := startLinuxVM(t)
	cluster.RunSim("vm", "create", "web", "--kind", "linux")
	server, directory := cluster.StartSSHServer("web"), t.TempDir()
	link, oldVersion, config := filepath.Join(directory, "ovgate"), filepath.Join(directory, "ovgate-1"), filepath.Join(directory, "config")
	runProgram(t, exec.Command("cp", harness.GetBinary(t, "ovgate"), oldVersion))
	alias := fmt.Sprintf("Host Box\nHostName web.ovgate\nUser root\nBatchMode yes\nIdentityFile %s\nUserKnownHostsFile %s\n", server.IdentityFile, server.KnownHostsFile)
	check(t, errors.Join(os.Symlink(oldVersion, link), os.WriteFile(config, []byte(alias), 0o600)))
	runProgram(t, cluster.NewCommand(link, "config-ssh", "--ssh-config", config))
	check(t, errors.Join(os.Remove(oldVersion), os.Remove(link), os.Symlink(harness.GetBinary(t, "ovgate"), link)))
	expectText(t, runProgram(t, cluster.NewCommand("ssh", "-F", config, "Box", "echo reached")), "reached")
}

func TestSSHAliasSharesNoConnectionAfterALogin(t *testing.T) {
	testenv.RequireProgram(t, harness.SSHDaemon)
	cluster := startLinuxVM(t)
	cluster.RunSim("vm", "create", "web", "--kind", "linux")
	cluster.RunOvgate("tenant", "create", "staging")
	server, directory := cluster.StartSSHServer("web"), t.TempDir()
	path := filepath.Join(directory, "config")
	const aliases = "Host database Box.ovgate\nHostName web.ovgate\nHost *\nControlMaster auto\nControlPersist 10\nControlPath ./shared-%%h\n"
	check(t, os.WriteFile(path, fmt.Appendf(nil, aliases+"User root\nBatchMode yes\nIdentityFile %s\nUserKnownHostsFile %s\n", server.IdentityFile, server.KnownHostsFile), 0o600))
	newCommand := func(tenant, host string) *exec.Cmd {
		content := cluster.RunOvgate("config-ssh", "--tenant", tenant, "--ssh-config", path, "--dry-run")
		check(t, os.WriteFile(path, []byte(content), 0o600))
		command := cluster.NewCommand("ssh", "-F", path, host, "echo $SSH_CONNECTION")
		command.Dir = directory
		return command
	}
	// The VM Box has no SSH server.
	for _, host := range []string{"database", "Box.ovgate"} {
		if first, second := runProgram(t, newCommand("demo", host)), runProgram(t, newCommand("demo", host)); first == second {
			t.Errorf("two commands for %s used the connection %q, expected one for each", host, first)
		}
		_, err := harness.Run(newCommand("staging", host))
		expectFailure(t, err, "ovgate: not_found: ")
	}
}

func TestSSHSharesNoConnectionAfterALoginWithoutConfigSSH(t *testing.T) {
	testenv.RequireProgram(t, harness.SSHDaemon)
	cluster := startLinuxVM(t)
	cluster.RunOvgate("tenant", "create", "staging")
	server, ovgate, config := cluster.StartSSHServer("Box"), harness.GetBinary(t, "ovgate"), filepath.Join(t.TempDir(), "config.yaml")
	socket := filepath.Join(createSocketDirectory(t), "socket")
	run := func(input string, words ...string) (string, error) {
		command := cluster.NewCommand(words[0], words[1:]...)
		command.Stdin = strings.NewReader(input)
		return harness.Run(command)
	}
	logIn := func(tenant string) {
		token := cluster.RunOvgate("token", "create", "--tenant", tenant)
		_, err := run(token, ovgate, "login", "--config", config, "--token-stdin", "--broker", cluster.GetNodeFlag("control-0", "listen"))
		check(t, err)
	}
	ssh := []string{"ssh", "-F", server.ClientConfigFile, "-oControlMaster=auto", "-oControlPersist=10", "-oControlPath=" + socket, server.HostName, "echo $SSH_CONNECTION"}
	logIn("demo")
	cluster.RunOvgate("config-ssh", "--config", config, "--ssh-config", server.ClientConfigFile)
	first, firstErr := run("", ssh...)
	second, secondErr := run("", ssh...)
	if err := errors.Join(firstErr, secondErr); err != nil || first == second {
		t.Fatalf("two commands used the connections %q and %q with error %v, expected one for each", first, second, err)
	}
	logIn("staging")
	_, err := run("", ssh...)
	expectFailure(t, err, "ovgate: not_found: ")
}

// The program is upgraded before its user runs config-ssh again.
func TestSSHBlockOfTheLastReleaseKeepsWorking(t *testing.T) {
	testenv.RequireProgram(t, "ssh")
	t.Parallel()
	template, err := os.ReadFile("testdata/ssh_config_19bcf43")
	check(t, err)
	path := filepath.Join(t.TempDir(), "config")
	content := strings.NewReplacer("PROGRAM", harness.GetBinary(t, "ovgate"), "ENCODED_PATH", base64.RawStdEncoding.EncodeToString([]byte(path))).Replace(string(template))
	check(t, os.WriteFile(path, []byte(content), 0o600))
	for host, expectedSuffix := range map[string]string{"web.ovgate": "'%n' %p", "database": "'%h' %p", "db.staging.ovgate": "staging-proxy", "other": "other-proxy"} {
		output, err := exec.Command("ssh", "-G", "-T", "-F", path, host).CombinedOutput()
		if settings := string(output); err != nil || !strings.Contains(settings, expectedSuffix+"\n") || strings.Contains(settings, "controlpath") || strings.Contains(settings, "ovgate: ") {
			t.Errorf("ssh -G %s ended with %v, expected a ProxyCommand that ends in %q, no ControlPath and no message: %s", host, err, expectedSuffix, settings)
		}
	}
}
