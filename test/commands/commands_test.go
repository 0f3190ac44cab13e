// Package commands_test runs the ovgate command against a simulated cluster.
package commands_test

import (
	"bufio"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

// ioTimeout only bounds a test that would otherwise hang.
const ioTimeout = time.Minute

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func runProgram(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	output, err := harness.Run(command)
	check(t, err)
	return output
}

func expectText(t *testing.T, text, expected string) {
	t.Helper()
	if !strings.Contains(text, expected) {
		t.Fatalf("got %q, expected %q in it", text, expected)
	}
}

func expectFailure(t *testing.T, err error, expected string) {
	t.Helper()
	expectText(t, fmt.Sprint(err), expected)
}

func dialLocal(t *testing.T, address string) net.Conn {
	conn, err := net.Dial("tcp", address)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	check(t, conn.SetDeadline(time.Now().Add(ioTimeout)))
	return conn
}

func readLine(t *testing.T, reader io.Reader) string {
	t.Helper()
	line, err := bufio.NewReader(reader).ReadString('\n')
	check(t, err)
	return line
}

func startCluster(t *testing.T) *harness.Cluster {
	t.Parallel()
	cluster := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "2")
	cluster.RunSim("vm", "create", "web")
	return cluster
}

func runWithInput(cluster *harness.Cluster, input string, arguments ...string) (string, error) {
	command := cluster.NewOvgateCommand(arguments...)
	command.Stdin = strings.NewReader(input)
	return harness.Run(command)
}

func TestConnectInputsAndRefusals(t *testing.T) {
	cluster := startCluster(t)
	data, path := generateBytes(1<<20), filepath.Join(t.TempDir(), "input")
	check(t, os.WriteFile(path, data, 0o600))
	for path, content := range map[string][]byte{path: data, os.DevNull: nil} {
		file, err := os.Open(path)
		check(t, err)
		defer file.Close()
		command := cluster.NewOvgateCommand("connect", "web", "9", "--log-level", "debug")
		command.Stdin = file
		if output, expected := runProgram(t, command), fmt.Sprintf("%x\n", sha256.Sum256(content)); output != expected {
			t.Errorf("stdin %s: stdout is %q, expected only %q", path, output, expected)
		}
	}

	cluster.RunOvgate("tenant", "create", "other")
	otherToken := cluster.RunOvgate("token", "create", "--tenant", "other")
	expiredToken := cluster.RunOvgate("token", "create", "--tenant", "demo", "--ttl", "1ms")
	for _, test := range [][4]string{
		{"", "none", "7", "not_found"}, {otherToken, "web", "7", "not_found"}, {expiredToken, "web", "7", "unauthenticated"}, {"", "web", "8", "connection_refused"},
	} {
		command := cluster.NewOvgateCommand("connect", test[1], test[2])
		command.Env = append(command.Env, "OVGATE_TOKEN="+test[0])
		output, err := command.CombinedOutput()
		if err == nil || !strings.HasPrefix(string(output), "ovgate: "+test[3]+": ") || strings.Count(string(output), "\n") != 1 {
			t.Errorf("connect %s %s printed %q with error %v, expected one line with %s", test[1], test[2], output, err, test[3])
		}
	}
	expectText(t, cluster.RunOvgate("doctor", "web", "7"), "accepted a connection from")
	_, err := runWithInput(cluster, "", "doctor", "web", "8")
	expectFailure(t, err, `step "guest port" failed`)
}

func TestLoginReadsFilesWithAByteOrderMark(t *testing.T) {
	cluster := startCluster(t)
	config, err := client.LoadConfig(cluster.ConfigFile)
	check(t, err)
	for _, saved := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		token, tokenErr := saved.NewEncoder().String(config.Token + "\r\n")
		ca, caErr := saved.NewEncoder().Bytes([]byte(config.CA))
		caFile := filepath.Join(t.TempDir(), "ca.pem")
		check(t, errors.Join(tokenErr, caErr, os.WriteFile(caFile, ca, 0o600)))
		_, err := runWithInput(cluster, token, "login", "--config", caFile+".yaml", "--token-stdin", "--ca-file", caFile, "--broker", config.Brokers[0])
		check(t, err)
	}
}

func TestLoginAndTokenRenewalInForward(t *testing.T) {
	cluster := startCluster(t)
	path := filepath.Join(t.TempDir(), "config.yaml")
	var status struct{ Brokers []string }
	check(t, json.Unmarshal([]byte(cluster.RunOvgate("status", "--output", "json")), &status))
	login := func(user string, flags ...string) {
		token := cluster.RunOvgate("token", "create", "--tenant", "demo", "--user", user)
		_, err := runWithInput(cluster, token, append([]string{"login", "--config", path, "--token-stdin"}, flags...)...)
		check(t, err)
	}
	login("alice", "--broker", "https://"+status.Brokers[0])
	line := harness.StartProcess(t, cluster.NewOvgateCommand("forward", "web", "0:79", "--config", path))
	address := strings.TrimSpace(strings.TrimPrefix(line, "listening on "))
	expectText(t, readLine(t, dialLocal(t, address)), "web demo")

	for _, token := range harness.DecodeRows[struct{ Name, User string }](t, cluster.RunOvgate("token", "list", "--tenant", "demo", "--output", "json")) {
		cluster.RunOvgate("token", "delete", token.Name, "--keep-sessions")
	}
	// The reset can arrive before the connect call returns.
	conn, err := net.Dial("tcp", address)
	if err == nil {
		defer conn.Close()
		_, err = conn.Read(make([]byte, 1))
	}
	if !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("a connection with a revoked token ended with %v, expected a reset", err)
	}
	_, err = runWithInput(cluster, "ovg_unknown", "login", "--config", path, "--token-stdin")
	expectFailure(t, err, "unauthenticated")
	login("bob")
	expectText(t, readLine(t, dialLocal(t, address)), "web demo")
	for _, user := range []string{"alice", "bob"} {
		if rows := harness.DecodeRows[harness.Session](t, cluster.RunOvgate("session", "list", "--tenant", "demo", "--user", user, "--output", "json")); len(rows) != 1 {
			t.Errorf("user %s has %d sessions, expected 1", user, len(rows))
		}
	}
}

func TestDrainAndSessionCommands(t *testing.T) {
	cluster := startCluster(t)
	var commands []*exec.Cmd
	for range 2 {
		command, _, stdout := startConnect(t, cluster, "web", 79)
		readLine(t, stdout)
		commands = append(commands, command)
	}
	id := cluster.ListSessions()[0].ID
	expectText(t, cluster.RunOvgate("session", "describe", id), "retransmission_count")
	cluster.RunOvgate("session", "delete", id)
	cluster.RunOvgate("gateway", "drain", "gateway-0")
	_, err := runWithInput(cluster, "", "doctor", "web", "7")
	expectFailure(t, err, `ingress_unavailable: step "gateway" failed`)
	cluster.RunOvgate("gateway", "drain", "gateway-0", "--wait", "--deadline", "1s")
	var messages string
	for _, command := range commands {
		expectFailure(t, command.Wait(), "exit status 1")
		messages += fmt.Sprint(command.Stderr)
	}
	expectText(t, messages, "(session "+id+")")
	if output := cluster.RunOvgate("session", "list", "--output", "json"); output != "[]\n" {
		t.Fatalf("the listing of no sessions is %q, expected an empty array", output)
	}

	// This session's first attempts are refused.
	command, stdin, stdout := startConnect(t, cluster, "web", 7, "--log-level", "debug", "--connect-timeout", ioTimeout.String())
	time.Sleep(500 * time.Millisecond)
	cluster.RunOvgate("gateway", "undrain", "gateway-0")
	_, err = io.WriteString(stdin, "payload")
	cluster.RunSim("vm", "migrate", "web")
	check(t, errors.Join(err, stdin.Close()))
	expectStream(t, stdout, []byte("payload"))
	check(t, command.Wait())
}

func TestResetEndsConnectWhoseStdoutIsBlocked(t *testing.T) {
	cluster := startCluster(t)
	command, stdin, stdout := startConnect(t, cluster, "web", 79)
	readLine(t, stdout)
	// The echo exceeds the capacity of the stdout pipe, which is not read any more.
	_, err := stdin.Write(generateBytes(256 << 10))
	check(t, err)
	check(t, syscall.Kill(cluster.GetNode("gateway-0").PID, syscall.SIGKILL))
	expectFailure(t, command.Wait(), "exit status 1")
	expectText(t, fmt.Sprint(command.Stderr), "ovgate: gateway_lost: ")
}

func TestRemovalOfManyNamesStaysWithinTheRequestRate(t *testing.T) {
	cluster := startCluster(t)
	cluster.RunOvgate("tenant", "create", "acme")
	cluster.RunOvgate("overlay", "create", "prod", "--tenant", "acme", "--cidr", "10.1.0.0/23")
	file, arguments := "provider_id,name,tenant,overlay\n", []string{"service", "backend", "remove", "pool"}
	for index := range 250 {
		file += fmt.Sprintf("i-%d,vm-%[1]d,acme,prod\n", index)
		arguments = append(arguments, fmt.Sprint("vm-", index))
	}
	_, err := runWithInput(cluster, file+"i-web,web,acme,prod\n", "vm", "import", "-")
	check(t, err)
	cluster.RunOvgate("service", "create", "pool", "--overlay", "prod", "--port", "80", "--backend", "web")
	token := cluster.RunOvgate("token", "create", "--tenant", "acme", "--role", "admin")
	command := cluster.NewOvgateCommand(arguments...)
	command.Env = append(command.Environ(), "OVGATE_TOKEN="+strings.TrimSpace(token))
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("the removal failed with %v: %s", err, output)
	}
}

func TestDirectoryCommands(t *testing.T) {
	cluster := startCluster(t)
	cluster.RunOvgate("tenant", "create", "acme")
	expectText(t, cluster.RunOvgate("overlay", "create", "prod", "--tenant", "acme", "--cidr", "10.1.0.0/24", "--vni", "5001"), "VNI 5001")
	const file = "provider_id,name,tenant,overlay,address\ni-1,web,acme,prod,10.1.0.5\ni-2,db,acme,prod,\n"
	for _, test := range [][2]string{{"--dry-run", "would register 2"}, {"--dry-run=false", "registered 2"}, {"--dry-run=false", "registered 0"}} {
		output, err := runWithInput(cluster, file, "vm", "import", "-", test[0])
		check(t, err)
		expectText(t, output, test[1])
	}
	cluster.RunOvgate("service", "create", "pool", "--overlay", "prod", "--port", "80", "--backend", "web", "db")
	expectText(t, cluster.RunOvgate("service", "backend", "remove", "pool", "db"), ": web\n")
	cluster.RunOvgate("service", "backend", "remove", "pool", "db")
	expectText(t, cluster.RunOvgate("service", "backend", "add", "pool", "db"), "db")
	for _, name := range []string{"DB", "web,db"} {
		_, err := runWithInput(cluster, "", "service", "backend", "remove", "pool", name)
		expectFailure(t, err, "not_found")
	}
	for noun, expected := range map[string]string{
		"tenant": "acme", "overlay": "5001", "token": "operator", "vm": "10.1.0.5", "service": "pool", "gateway": "ready", "host": "host-1", "lease": "gateway-0",
	} {
		expectText(t, cluster.RunOvgate(noun, "list"), expected)
	}
	expectText(t, cluster.RunOvgate("status"), "1 ready")
	expectText(t, cluster.RunOvgate("__complete", "connect", "d"), "db\n")
	backup := filepath.Join(t.TempDir(), "store.backup")
	cluster.RunOvgate("backup", backup)
	if info, err := os.Stat(backup); err != nil || info.Size() == 0 || info.Mode().Perm() != 0o600 {
		t.Fatalf("the backup is %v with error %v, expected a private file with content", info, err)
	}

	_, err := runWithInput(cluster, "", "vm", "delete", "web")
	expectFailure(t, err, "--tenant")
	cluster.RunOvgate("vm", "delete", "web", "--tenant", "acme")
	expectText(t, cluster.RunOvgate("service", "backend", "remove", "pool", "web"), ": db\n")
	lost := harness.DecodeRows[harness.VM](t, cluster.RunOvgate("vm", "list", "--name", "db", "--output", "json"))
	output, err := runWithInput(cluster, lost[0].ID+"\r\n", "vm", "report-lost", "-")
	check(t, err)
	expectText(t, output, "deleted 1 of 1")
	for _, object := range [][2]string{{"service", "pool"}, {"overlay", "prod"}, {"tenant", "acme"}} {
		cluster.RunOvgate(object[0], "delete", object[1])
	}
	if vms := cluster.ListVMs(); len(vms) != 1 || vms[0].Tenant != "demo" {
		t.Fatalf("the directory holds %v, expected only the VM of tenant demo", vms)
	}
}
