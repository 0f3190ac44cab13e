package commands_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const (
	guestArgument = "serve-as-guest"
	replyDelay    = 3 * time.Second
)

// The ports of the guest program.
const (
	portLateReply = 1001 + iota
	portHalfCloseFirst
	portCloseFirst
	portAbort
	portLastDigest
	portLateClose
)

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == guestArgument {
		serveAsGuest()
	}
	os.Exit(m.Run())
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// serveAsGuest runs inside a linux VM. An I/O error shows as wrong bytes at the client.
func serveAsGuest() {
	digests := make(chan string, 1)
	for port, handle := range map[int]func(*net.TCPConn){
		portLateReply: func(conn *net.TCPConn) {
			request, _ := io.ReadAll(conn)
			time.Sleep(replyDelay)
			_, _ = conn.Write(bytes.Repeat(request, 8))
		},
		portHalfCloseFirst: func(conn *net.TCPConn) {
			_, _ = conn.Write(generateBytes(1 << 20))
			_ = conn.CloseWrite()
			reply, err := io.ReadAll(conn)
			digests <- fmt.Sprintf("%x %v", sha256.Sum256(reply), err)
		},
		portCloseFirst: func(conn *net.TCPConn) { _, _ = conn.Write(generateBytes(1 << 20)) },
		portLateClose: func(conn *net.TCPConn) {
			_ = conn.CloseWrite()
			time.Sleep(replyDelay)
		},
		portAbort: func(conn *net.TCPConn) {
			_, _ = conn.Read(make([]byte, 1))
			_, _ = conn.Write(generateBytes(1 << 20))
			_ = conn.SetLinger(0)
		},
		portLastDigest: func(conn *net.TCPConn) { _, _ = io.WriteString(conn, <-digests) },
	} {
		listener, err := net.ListenTCP("tcp4", &net.TCPAddr{Port: port})
		if err != nil {
			panic(err)
		}
		go func() {
			for conn, err := listener.AcceptTCP(); err == nil; conn, err = listener.AcceptTCP() {
				go func() {
					defer conn.Close()
					handle(conn)
				}()
			}
		}()
	}
	fmt.Println("listening")
	select {}
}

func startLinuxVM(t *testing.T) *harness.Cluster {
	testenv.RequireRoot(t)
	t.Parallel()
	cluster := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "2")
	cluster.RunSim("vm", "create", "Box", "--kind", "linux")
	return cluster
}

// startConnect returns a running connect with pipes.
func startConnect(t *testing.T, cluster *harness.Cluster, target string, port int, flags ...string) (*exec.Cmd, io.WriteCloser, io.Reader) {
	command := cluster.NewOvgateCommand(append([]string{"connect", target, fmt.Sprint(port)}, flags...)...)
	command.Stderr = &bytes.Buffer{}
	stdin, stdinErr := command.StdinPipe()
	stdout, stdoutErr := command.StdoutPipe()
	check(t, errors.Join(stdinErr, stdoutErr, command.Start()))
	return command, stdin, stdout
}

func expectStream(t *testing.T, stream io.Reader, expected []byte) {
	t.Helper()
	if data, err := io.ReadAll(stream); err != nil || !bytes.Equal(data, expected) {
		t.Fatalf("read %d bytes with error %v, expected exactly the guest's %d", len(data), err, len(expected))
	}
}

func TestStreamEndings(t *testing.T) {
	cluster := startLinuxVM(t)
	harness.StartProcess(t, cluster.NewSimCommand("vm", "exec", "Box", "--", os.Args[0], guestArgument))

	t.Run("client half-closes first", func(t *testing.T) {
		command, stdin, stdout := startConnect(t, cluster, "Box", portLateReply)
		_, err := stdin.Write(generateBytes(1 << 20))
		check(t, errors.Join(err, stdin.Close()))
		cluster.RunSim("vm", "migrate", "Box")
		expectStream(t, stdout, bytes.Repeat(generateBytes(1<<20), 8))
		check(t, command.Wait())
	})
	t.Run("guest half-closes first", func(t *testing.T) {
		command, stdin, stdout := startConnect(t, cluster, "Box", portHalfCloseFirst)
		reply, migrated := generateBytes(8<<20), make(chan error)
		expectStream(t, stdout, reply[:1<<20])
		go func() { migrated <- cluster.NewSimCommand("vm", "migrate", "Box").Run() }()
		time.Sleep(replyDelay)
		_, err := stdin.Write(reply)
		check(t, errors.Join(err, stdin.Close(), command.Wait(), <-migrated))
		if digest, err := cluster.Connect("Box", portLastDigest, ""); digest != fmt.Sprintf("%x <nil>", sha256.Sum256(reply)) {
			t.Fatalf("the guest reports %q with error %v, expected the digest of the whole reply", digest, err)
		}
	})
	t.Run("stdin continues after the half-close timeout", func(t *testing.T) {
		command, stdin, stdout := startConnect(t, cluster, "Box", portHalfCloseFirst, "--half-close-timeout=1s")
		reply, migrated := generateBytes(100), make(chan error)
		expectStream(t, stdout, generateBytes(1<<20))
		// The pause keeps connect waiting for the acknowledgment of the first half.
		go func() { migrated <- cluster.NewSimCommand("vm", "migrate", "Box", "--blackout=3s").Run() }()
		time.Sleep(700 * time.Millisecond)
		_, firstErr := stdin.Write(reply[:50])
		time.Sleep(1500 * time.Millisecond)
		_, secondErr := stdin.Write(reply[50:])
		isSuccess := errors.Join(firstErr, secondErr, command.Wait()) == nil
		check(t, <-migrated)
		if digest, err := cluster.Connect("Box", portLastDigest, ""); isSuccess && digest != fmt.Sprintf("%x <nil>", sha256.Sum256(reply)) {
			t.Fatalf("connect exited with 0, but the guest reports %q with error %v, expected the digest of the reply", digest, err)
		}
	})
	t.Run("a stopped job does not count as idle stdin", func(t *testing.T) {
		command, stdin, stdout := startConnect(t, cluster, "Box", portHalfCloseFirst, "--half-close-timeout=3s")
		expectStream(t, stdout, generateBytes(1<<20))
		time.Sleep(200 * time.Millisecond)
		check(t, command.Process.Signal(syscall.SIGSTOP))
		time.Sleep(3 * time.Second)
		check(t, command.Process.Signal(syscall.SIGCONT))
		time.Sleep(200 * time.Millisecond)
		reply := generateBytes(100)
		_, err := stdin.Write(reply)
		check(t, errors.Join(err, stdin.Close(), command.Wait()))
		if digest, err := cluster.Connect("Box", portLastDigest, ""); digest != fmt.Sprintf("%x <nil>", sha256.Sum256(reply)) {
			t.Fatalf("the guest reports %q with error %v, expected the digest of the reply", digest, err)
		}
	})
	t.Run("guest closes while stdin stays open", func(t *testing.T) {
		command, _, stdout := startConnect(t, cluster, "Box", portCloseFirst)
		time.Sleep(time.Second)
		expectStream(t, stdout, generateBytes(1<<20))
		check(t, command.Wait())
	})
	t.Run("guest aborts", func(t *testing.T) {
		_, err := cluster.Connect("Box", portAbort, "x")
		expectFailure(t, err, "connection_reset")
		conn := dialLocal(t, cluster.StartForward("Box", portAbort))
		_, err = conn.Write([]byte("x"))
		check(t, err)
		if _, err := io.ReadAll(conn); !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("the local connection ended with %v, expected a reset", err)
		}
	})
}

func TestConnectKeepsStdinWhileTheGuestReads(t *testing.T) {
	cluster := startLinuxVM(t)
	harness.StartProcess(t, cluster.NewSimCommand("vm", "exec", "Box", "--", os.Args[0], guestArgument))
	command, stdin, stdout := startConnect(t, cluster, "Box", portHalfCloseFirst)
	expectStream(t, stdout, generateBytes(1<<20))

	// This session outlasts the first one's half-close timeout, and must end although its stdin stays open.
	closed, _, _ := startConnect(t, cluster, "Box", portLateClose)
	timer := time.AfterFunc(time.Minute, func() { _ = closed.Process.Kill() })
	defer timer.Stop()
	check(t, closed.Wait())

	cluster.RunSim("vm", "migrate", "Box", "--blackout=6s")
	reply := generateBytes(100)
	_, err := stdin.Write(reply)
	check(t, errors.Join(err, stdin.Close(), command.Wait()))
	if digest, err := cluster.Connect("Box", portLastDigest, ""); digest != fmt.Sprintf("%x <nil>", sha256.Sum256(reply)) {
		t.Fatalf("the guest reports %q with error %v, expected the digest of the reply", digest, err)
	}
}

func TestOpenSSHThroughBothEntryPoints(t *testing.T) {
	sshd := testenv.RequireProgram(t, "sshd")
	cluster := startLinuxVM(t)
	directory := t.TempDir()
	key, sshConfig, knownHosts := filepath.Join(directory, "key"), filepath.Join(directory, "config"), filepath.Join(directory, "known_hosts")
	runProgram(t, exec.Command("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key))
	publicKey, err := os.ReadFile(key + ".pub")
	check(t, errors.Join(err, os.MkdirAll("/run/sshd", 0o755),
		os.WriteFile(knownHosts, append([]byte("box.ovgate "), publicKey...), 0o600),
		os.WriteFile(sshConfig, fmt.Appendf(nil, "IdentityFile %s\nUserKnownHostsFile %s\nBatchMode yes\n", key, knownHosts), 0o600)))
	harness.StartProcess(t, cluster.NewSimCommand("vm", "exec", "Box", "--", "sh", "-c", `exec "$@" 2>&1`, "sh",
		sshd, "-D", "-e", "-f", os.DevNull, "-h", key, "-o", "AuthorizedKeysFile="+key+".pub", "-o", "StrictModes=no", "-o", "PidFile=none", "-o", "Subsystem=sftp internal-sftp"))

	ssh := cluster.NewOvgateCommand("ssh", "root@Box", "-F", sshConfig, "echo 'two  words'; exit 3")
	if output, _ := ssh.CombinedOutput(); !strings.HasSuffix(string(output), "two  words\n") || ssh.ProcessState.ExitCode() != 3 {
		t.Fatalf("ovgate ssh printed %q with status %d, expected the remote command's output and status", output, ssh.ProcessState.ExitCode())
	}
	cluster.RunOvgate("config-ssh", "--ssh-config", sshConfig)
	runProgram(t, exec.Command("scp", "-F", sshConfig, knownHosts, "root@Box.ovgate:"+knownHosts+".copy"))
	runProgram(t, exec.Command("cmp", knownHosts, knownHosts+".copy"))

	check(t, os.Remove(knownHosts))
	_, err = harness.Run(cluster.NewOvgateCommand("ssh", "root@Box", "-F", sshConfig, "true"))
	expectFailure(t, err, "Host key verification failed")
}
