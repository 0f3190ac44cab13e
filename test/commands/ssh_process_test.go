package commands_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// createSocketDirectory returns a directory whose path is short enough for a control socket, unlike that of t.TempDir.
func createSocketDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("", "ssh")
	check(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	return directory
}

// sshUser runs `ovgate ssh` to the VM Box, with the blocks of config-ssh in its configuration.
type sshUser struct {
	t          *testing.T
	cluster    *harness.Cluster
	configPath string
}

func newSSHUser(t *testing.T, hasControlPersist bool) sshUser {
	testenv.RequireProgram(t, harness.SSHDaemon)
	cluster := startLinuxVM(t)
	user := sshUser{t, cluster, cluster.StartSSHServer("Box").ClientConfigFile}
	if hasControlPersist {
		content, err := os.ReadFile(user.configPath)
		content = fmt.Appendf(content, "ControlMaster auto\nControlPersist 60\nControlPath %s/%%C\n", createSocketDirectory(t))
		check(t, errors.Join(err, os.WriteFile(user.configPath, content, 0o600)))
		t.Cleanup(func() { _ = user.newCommand("Box", "-O", "exit").Run() }) // It fails if the master has ended.
	}
	cluster.RunOvgate("config-ssh", "--ssh-config", user.configPath)
	return user
}

// newCommand does not end with the test's context, so that a cleanup can use it.
func (user sshUser) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(harness.GetBinary(user.t, "ovgate"), append([]string{"ssh", "--config", user.cluster.ConfigFile, "-F", user.configPath}, arguments...)...)
	command.WaitDelay = ioTimeout
	return command
}

// sshJob is a command in its own process group, as in a terminal. output has its stdout and stderr.
type sshJob struct {
	*exec.Cmd
	input  io.Writer
	output *bufio.Reader
}

func (user sshUser) startJob(arguments ...string) sshJob {
	t, command := user.t, user.newCommand(arguments...)
	reader, writer, err := os.Pipe()
	check(t, err)
	defer writer.Close()
	input, err := command.StdinPipe()
	command.Stdout, command.Stderr, command.SysProcAttr = writer, writer, &syscall.SysProcAttr{Setpgid: true}
	check(t, errors.Join(err, reader.SetReadDeadline(time.Now().Add(ioTimeout)), command.Start()))
	t.Cleanup(func() {
		_ = errors.Join(syscall.Kill(-command.Process.Pid, syscall.SIGKILL), command.Wait(), reader.Close()) // The job may have ended.
	})
	return sshJob{command, input, bufio.NewReader(reader)}
}

// requireEcho takes a job whose remote command is cat.
func (job sshJob) requireEcho(t *testing.T) {
	t.Helper()
	_, err := io.WriteString(job.input, "echo\n")
	check(t, err)
	expectText(t, readLine(t, job.output), "echo")
}

func (user sshUser) waitForSessionCount(expected int) {
	user.t.Helper()
	harness.WaitUntil(user.t, ioTimeout, func() error {
		if sessions := user.cluster.ListSessions(); len(sessions) != expected {
			return fmt.Errorf("the sessions are %+v, expected %d", sessions, expected)
		}
		return nil
	})
}

func TestSharedSSHConnectionOutlivesTheSignalsOfItsFirstTerminal(t *testing.T) {
	user := newSSHUser(t, true)
	first := user.startJob("Box", "cat")
	first.requireEcho(t)
	second := user.startJob("Box", "cat")
	second.requireEcho(t)
	user.waitForSessionCount(1)
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT, syscall.SIGINT} {
		check(t, syscall.Kill(-first.Process.Pid, signal))
		second.requireEcho(t)
	}
	_ = first.Wait() // It reports the signal.
	second.requireEcho(t)
}

func TestSSHCommandsShareOnlyASessionWithTheirSettings(t *testing.T) {
	user := newSSHUser(t, true)
	var connections []string
	for _, flags := range []string{"--failover=false", "--failover", "--client-timeout=1h"} {
		first := runProgram(t, user.newCommand(flags, "Box", "echo $SSH_CONNECTION"))
		t.Cleanup(func() { _ = user.newCommand(flags, "Box", "-O", "exit").Run() }) // It fails if the master has ended.
		if second := runProgram(t, user.newCommand(flags, "Box", "echo $SSH_CONNECTION")); first != second || slices.Contains(connections, first) {
			t.Errorf("two commands with %s used the connections %q and %q, expected a shared one that is not in %q", flags, first, second, connections)
		}
		connections = append(connections, first)
	}
}

func TestSSHWithControlPersistPrintsTheErrorsOfItsSession(t *testing.T) {
	user := newSSHUser(t, true)
	for arguments, expected := range map[string]string{"misspelled true": "\novgate: not_found: ", "-p 23 Box true": "\novgate: connection_refused: "} {
		// ssh writes to a file at its own offset, and so would overwrite a line that another process has added.
		stderr, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
		check(t, err)
		command := user.newCommand(strings.Fields(arguments)...)
		command.Stderr = stderr
		expectFailure(t, errors.Join(command.Run(), stderr.Close()), "exit status 255")
		messages, err := os.ReadFile(stderr.Name())
		check(t, err)
		expectText(t, string(messages), expected)
	}
	job := user.startJob("Box", "cat")
	job.requireEcho(t)
	user.waitForSessionCount(1)
	user.cluster.RunOvgate("session", "delete", user.cluster.ListSessions()[0].ID)
	messages, err := io.ReadAll(job.output)
	check(t, err)
	expectText(t, string(messages), "ovgate: connection_reset: ")
}

func TestSSHCommandLeavesNoProcessBetweenItsCallerAndSSH(t *testing.T) {
	user := newSSHUser(t, false)
	job := user.startJob("Box", "cat")
	job.requireEcho(t)
	check(t, job.Process.Kill())
	user.waitForSessionCount(0)

	command := user.newCommand("Box", "echo request; exec >&- 2>&-; read reply")
	reader, writer, err := os.Pipe()
	check(t, err)
	defer reader.Close()
	input, err := command.StdinPipe()
	command.Stdout = writer
	check(t, errors.Join(err, command.Start(), writer.Close(), reader.SetReadDeadline(time.Now().Add(ioTimeout))))
	defer input.Close()
	expectStream(t, reader, []byte("request\n"))
	_, err = io.WriteString(input, "reply\n")
	check(t, errors.Join(err, command.Wait()))
}

func TestSSHInTheBackgroundClosesItsOutput(t *testing.T) {
	user := newSSHUser(t, false)
	job := user.startJob("-f", "-N", "Box")
	expectStream(t, job.output, nil)
	user.waitForSessionCount(1)
	// The client has left the job's process group, and ends with its session.
	user.cluster.RunOvgate("session", "delete", user.cluster.ListSessions()[0].ID)
}

// A broker that does not know IgnoresCase selects the VM that has exactly the requested name.
func TestSSHProxyRequestsTheNameAsItIsSpelled(t *testing.T) {
	testenv.RequireProgram(t, "ssh")
	cluster, path := startCluster(t), filepath.Join(t.TempDir(), "config")
	check(t, os.WriteFile(path, []byte("Host database DB-1.ovgate\nHostName Db-1.OVGATE\n"), 0o600))
	cluster.RunOvgate("config-ssh", "--ssh-config", path)
	for arguments, expected := range map[string]string{
		"DB.ovgate": "DB", "-l A.ovgate -- a@b@DB.ovgate": "DB", "ssh://a@DB.ovgate:22": "DB", "db.ovgate": "db", "database": "Db-1", "DB-1.ovgate": "Db-1",
		"-oHostName=other.ovgate DB.ovgate": "other",
	} {
		_, err := harness.Run(cluster.NewCommand("ssh", append([]string{"-F", path}, strings.Fields(arguments)...)...))
		expectFailure(t, err, fmt.Sprintf("not_found: VM %q", expected))
	}
}

// The proxy gets no signal of the terminal, and ssh passes on none while it waits for the server's first line.
func TestSSHProxyEndsWithAnInterruptedClient(t *testing.T) {
	python, user := testenv.RequireProgram(t, "python3"), newSSHUser(t, false)
	const port = "2222"
	user.cluster.StartInVM("Box", python, "-c", "import socket, time; server = socket.create_server(('', "+port+")); time.sleep(3600)")
	user.waitForSessionCount(0)
	job := user.startJob("--wait-for-port=1m", "-p", port, "Box")
	user.waitForSessionCount(1)
	check(t, syscall.Kill(-job.Process.Pid, syscall.SIGINT))
	user.waitForSessionCount(0)
}

func TestSSHSharesNoConnectionThatRunsThroughAVM(t *testing.T) {
	user := newSSHUser(t, true)
	newCommand := func(options ...string) *exec.Cmd {
		return user.cluster.NewCommand("ssh", slices.Concat([]string{"-F", user.configPath}, options, []string{"127.0.0.1", "echo $SSH_CONNECTION"})...)
	}
	for _, proxy := range []string{"-JBox.ovgate", "-oProxyCommand=sh -c 'ssh -F " + user.configPath + " -W %h:%p Box.ovgate; true'"} {
		t.Cleanup(func() { _ = newCommand(proxy, "-O", "exit").Run() }) // It fails unless a master has started.
		if first, second := runProgram(t, newCommand(proxy)), runProgram(t, newCommand(proxy)); first == second {
			t.Fatalf("two commands with %s used the connection %q, expected one for each", proxy, first)
		}
		_, err := harness.Run(newCommand(proxy, "-oControlMaster=yes", "-oControlPersist=no"))
		expectFailure(t, err, "invalid_config: ssh would start a master connection")
	}
}

// These are the commands of "ssh-copy-id -s", which itself would change the authorized keys of this machine's user.
func TestSSHStartsAMasterOnlyAtTheSocketOfOneCopyID(t *testing.T) {
	user, home := newSSHUser(t, false), createSocketDirectory(t)
	runSSH := func(path string, arguments ...string) error {
		_, err := harness.Run(user.cluster.NewCommand("ssh", slices.Concat([]string{"-F", user.configPath, "-S", path}, arguments)...))
		return err
	}
	for name, isAllowed := range map[string]bool{
		"ssh-copy-id.a1B2c3D4e5/master-conn": true, "ssh-copy-id.a1B2c3D4e5/master-conn-db": false, "ssh-copy-id.db/master-conn": false, "master-conn": false,
	} {
		path := filepath.Join(home, ".ssh", name)
		check(t, os.MkdirAll(filepath.Dir(path), 0o700))
		t.Cleanup(func() { _ = runSSH(path, "-O", "exit", "ignored") }) // It fails unless a master has started.
		if err := runSSH(path, "-f", "-N", "-M", "Box.ovgate"); !isAllowed {
			expectFailure(t, err, "invalid_config: ssh would start a master connection")
		} else {
			check(t, errors.Join(err, runSSH(path, "ignored", "true")))
		}
	}
}
