package commands_test

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

func TestForwardServesSeveralPortsOnBothLoopbackAddresses(t *testing.T) {
	occupant, err := net.Listen("tcp", "[::1]:0")
	hosts := []string{"127.0.0.1", "::1"}
	if err != nil {
		// The command must also work on a machine without IPv6.
		hosts = hosts[:1]
		occupant, err = net.Listen("tcp", "127.0.0.1:0")
	}
	check(t, err)
	defer occupant.Close()
	cluster := startCluster(t)
	command := cluster.NewOvgateCommand("forward", "web", "0:7", "0:79")
	stdout, err := command.StdoutPipe()
	check(t, errors.Join(err, command.Start()))
	t.Cleanup(func() { _ = command.Wait() })
	lines := bufio.NewReader(stdout)
	readPort := func() string {
		return strings.TrimPrefix(strings.TrimSpace(readLine(t, lines)), "listening on 127.0.0.1:")
	}
	echoPort := readPort()
	greetingPort := readPort()
	for _, host := range hosts {
		harness.RequireEcho(t, dialLocal(t, net.JoinHostPort(host, echoPort)))
		expectText(t, readLine(t, dialLocal(t, net.JoinHostPort(host, greetingPort))), "web demo ")
	}

	output, err := harness.Run(cluster.NewOvgateCommand("forward", "web", "0:7", fmt.Sprint(occupant.Addr().(*net.TCPAddr).Port, ":7")))
	expectFailure(t, err, "local_error: listen tcp "+occupant.Addr().String())
	if output != "" {
		t.Errorf("forward printed %q although a port is in use, expected nothing", output)
	}
}

func TestForwardDropsAbortedSessionsOfAPausedVMAtTheClientTimeout(t *testing.T) {
	const blackout = 12 * time.Second
	cluster := startCluster(t)
	address := strings.Fields(harness.StartProcess(t, cluster.NewOvgateCommand("forward", "web", fmt.Sprint("0:", harness.EchoPort), "--client-timeout=4s")))[2]
	waitForSessionCount := func(expected int) {
		t.Helper()
		harness.WaitUntil(t, harness.IOTimeout, func() error {
			if count := len(cluster.ListSessions()); count != expected {
				return fmt.Errorf("the gateway has %d sessions, expected %d", count, expected)
			}
			return nil
		})
	}
	blocked := dialLocal(t, address).(*net.TCPConn)
	harness.RequireEcho(t, blocked)
	var migration harness.Migration
	migrated := make(chan error, 1)
	go func() {
		var err error
		migration, err = cluster.Migrate("web", blackout)
		migrated <- err
	}()
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if !strings.Contains(cluster.RunOvgate("session", "list", "--stalled"), "paused") {
			return errors.New("the VM has not paused")
		}
		return nil
	})
	check(t, blocked.SetWriteDeadline(time.Now().Add(time.Second)))
	if _, err := blocked.Write(make([]byte, 64<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the upload to a paused VM ended with %v, expected it to block", err)
	}
	opening, halfClosed := dialLocal(t, address).(*net.TCPConn), dialLocal(t, address).(*net.TCPConn)
	request := generateBytes(1000)
	for _, conn := range []net.Conn{opening, halfClosed} {
		_, err := conn.Write(request)
		check(t, err)
	}
	check(t, halfClosed.CloseWrite())
	waitForSessionCount(3)
	for _, conn := range []*net.TCPConn{blocked, opening} {
		check(t, errors.Join(conn.SetLinger(0), conn.Close()))
	}
	waitForSessionCount(1)
	droppedAt := time.Now()
	check(t, <-migrated)
	if droppedAt.After(migration.ResumeTime) {
		t.Error("the aborted sessions stayed until the VM resumed")
	}
	expectStream(t, halfClosed, request)
}

func TestForwardStaysInItsTenantAfterALogin(t *testing.T) {
	cluster := startCluster(t)
	cluster.RunOvgate("tenant", "create", "production")
	cluster.RunOvgate("overlay", "create", "default", "--tenant", "production", "--cidr", "10.0.0.0/24")
	cluster.RunSim("vm", "create", "web", "--tenant", "production")
	path := filepath.Join(t.TempDir(), "config.yaml")
	logIn := func(tenant string) {
		token := cluster.RunOvgate("token", "create", "--tenant", tenant)
		_, err := runWithInput(cluster, token, "login", "--config", path, "--token-stdin", "--broker", cluster.GetNodeFlag("control-0", "listen"))
		check(t, err)
	}
	logIn("demo")
	address := strings.Fields(harness.StartProcess(t, cluster.NewOvgateCommand("forward", "web", "0:79", "--config", path)))[2]
	expectText(t, readLine(t, dialLocal(t, address)), "web demo")

	logIn("production")
	expectForwardReset(t, address)
	logIn("demo")
	expectText(t, readLine(t, dialLocal(t, address)), "web demo")
}

func TestForwardOpensNoSessionAfterALogout(t *testing.T) {
	cluster := startCluster(t)
	path, token := filepath.Join(t.TempDir(), "config.yaml"), cluster.RunOvgate("token", "create", "--tenant", "demo")
	logIn := func() {
		_, err := runWithInput(cluster, token, "login", "--config", path, "--token-stdin", "--broker", cluster.GetNodeFlag("control-0", "listen"))
		check(t, err)
	}
	logIn()
	address := strings.Fields(harness.StartProcess(t, cluster.NewOvgateCommand("forward", "web", "0:79", "--config", path)))[2]
	expectText(t, readLine(t, dialLocal(t, address)), "web demo")
	cluster.RunOvgate("logout", "--config", path)
	expectForwardReset(t, address)
	logIn()
	expectText(t, readLine(t, dialLocal(t, address)), "web demo")
}

func expectForwardReset(t *testing.T, address string) {
	t.Helper()
	var greeting string
	conn, err := net.Dial("tcp", address)
	if err == nil {
		defer conn.Close()
		greeting, err = bufio.NewReader(conn).ReadString('\n')
	}
	if !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("read %q with error %v, expected a reset", greeting, err)
	}
}

func TestOperatorsForwardStaysInItsFirstTenant(t *testing.T) {
	cluster := startCluster(t)
	address := cluster.StartForward("web", 79)
	expectText(t, readLine(t, dialLocal(t, address)), "web demo")
	cluster.RunSim("vm", "delete", "web")
	cluster.RunOvgate("tenant", "create", "production")
	cluster.RunOvgate("overlay", "create", "default", "--tenant", "production", "--cidr", "10.0.0.0/24")
	cluster.RunSim("vm", "create", "web", "--tenant", "production")
	expectForwardReset(t, address)
}

func TestForwardDoesNotFollowARecreatedTenant(t *testing.T) {
	cluster := startCluster(t)
	path := filepath.Join(t.TempDir(), "config.yaml")
	createTenant := func() {
		cluster.RunOvgate("tenant", "create", "acme")
		cluster.RunOvgate("overlay", "create", "private", "--tenant", "acme", "--cidr", "10.0.0.0/24")
		cluster.RunSim("vm", "create", "db", "--overlay", "private")
		token := cluster.RunOvgate("token", "create", "--tenant", "acme")
		_, err := runWithInput(cluster, token, "login", "--config", path, "--token-stdin", "--broker", cluster.GetNodeFlag("control-0", "listen"))
		check(t, err)
	}
	startForward := func(flags ...string) string {
		return strings.Fields(harness.StartProcess(t, cluster.NewOvgateCommand(append([]string{"forward", "db", "0:79"}, flags...)...)))[2]
	}
	createTenant()
	// The first two have had no session when the tenant is deleted.
	addresses := []string{
		startForward("--tenant", "acme"), startForward("--config", path),
		startForward(), startForward("--tenant", "acme"), startForward("--config", path),
	}
	for _, address := range addresses[2:] {
		expectText(t, readLine(t, dialLocal(t, address)), "db acme")
	}
	cluster.RunSim("vm", "delete", "db")
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		_, err := harness.Run(cluster.NewOvgateCommand("overlay", "delete", "private", "--tenant", "acme"))
		return err
	})
	cluster.RunOvgate("tenant", "delete", "acme")
	createTenant()
	expectText(t, readLine(t, dialLocal(t, startForward("--config", path))), "db acme")
	for _, address := range addresses {
		expectForwardReset(t, address)
	}
}

func TestForwardStaysInItsClusterAfterALogin(t *testing.T) {
	cluster := startCluster(t)
	// The other cluster has no VM, so only the first can answer.
	other := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "1")
	path := filepath.Join(t.TempDir(), "config.yaml")
	logIn := func(cluster *harness.Cluster) {
		token := cluster.RunOvgate("token", "create", "--tenant", "demo")
		_, err := runWithInput(cluster, token, "login", "--config", path, "--token-stdin", "--broker", cluster.GetNodeFlag("control-0", "listen"))
		check(t, err)
	}
	logIn(cluster)
	address := strings.Fields(harness.StartProcess(t, cluster.NewOvgateCommand("forward", "web", "0:79", "--config", path)))[2]
	logIn(other)
	for range 2 {
		expectText(t, readLine(t, dialLocal(t, address)), "web demo")
	}
}

func TestLoginToAnotherTenantDropsTheSelectedOne(t *testing.T) {
	cluster := startCluster(t)
	cluster.RunOvgate("tenant", "create", "production")
	path := filepath.Join(t.TempDir(), "config.yaml")
	logIn := func(tenant string, flags ...string) error {
		_, err := runWithInput(cluster, cluster.RunOvgate("token", "create", "--tenant", tenant), append([]string{"login", "--config", path, "--token-stdin"}, flags...)...)
		return err
	}
	check(t, logIn("production", "--tenant", "production", "--broker", cluster.GetNodeFlag("control-0", "listen")))
	expectFailure(t, logIn("demo", "--tenant", "production"), `belongs to tenant "demo"`)
	check(t, logIn("demo"))
	expectText(t, cluster.RunOvgate("vm", "list", "--config", path), "web")
}

func TestForwardFollowsTheBrokersOfItsFile(t *testing.T) {
	cluster := startCluster(t)
	config, err := client.LoadConfig(cluster.ConfigFile)
	check(t, err)
	path, outdated := filepath.Join(t.TempDir(), "config.yaml"), config
	outdated.Brokers = []string{storetest.ReserveAddress(t)}
	check(t, outdated.Save(path))
	address := strings.Fields(harness.StartProcess(t, cluster.NewOvgateCommand("forward", "web", "0:79", "--config", path)))[2]
	check(t, config.Save(path))
	expectText(t, readLine(t, dialLocal(t, address)), "web demo")
}

func TestForwardEndsAnOlderSessionAfterAChangeOfTheBrokers(t *testing.T) {
	nft := testenv.RequireProgram(t, "nft")
	if !testenv.EnterNetworkNamespace(t) {
		return
	}
	cluster := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "1", "--gateway-flag=--reattach-timeout=1h")
	cluster.RunSim("vm", "create", "web")
	config, err := client.LoadConfig(cluster.ConfigFile)
	check(t, err)
	path := filepath.Join(t.TempDir(), "config.yaml")
	check(t, config.Save(path))
	address := strings.Fields(harness.StartProcess(t, cluster.NewOvgateCommand("forward", "web", fmt.Sprint("0:", harness.EchoPort), "--config", path, "--client-timeout=5s")))[2]
	older := dialLocal(t, address)
	harness.RequireEcho(t, older)
	olderID := cluster.ListSessions()[0].ID
	config.Brokers = append(config.Brokers, storetest.ReserveAddress(t))
	check(t, config.Save(path))
	harness.RequireEcho(t, dialLocal(t, address))

	gateway := netip.MustParseAddrPort(cluster.GetNodeFlag("gateway-0", "listen"))
	rule := fmt.Sprintf("ip daddr %s th dport %d drop; ip saddr %[1]s th sport %[2]d drop", gateway.Addr(), gateway.Port())
	runProgram(t, cluster.NewCommand(nft, "table ip outage { chain input { type filter hook input priority 0; "+rule+"; }; }"))
	if _, err := older.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("a read in the outage returned %v, expected the client timeout's reset", err)
	}
	// The kernel would deliver the End frame after the outage.
	runProgram(t, cluster.NewCommand("ss", "--kill", "dst", gateway.String()))
	runProgram(t, cluster.NewCommand(nft, "delete table ip outage"))
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if slices.ContainsFunc(cluster.ListSessions(), func(session harness.Session) bool { return session.ID == olderID }) {
			return errors.New("the gateway still has the older session")
		}
		return nil
	})
}

func TestForwardLeavesAnIgnoredSIGINTIgnored(t *testing.T) {
	cluster := startCluster(t)
	command := cluster.NewCommand("sh", "-c", `trap "" INT; exec "$0" forward web 0:7`, harness.GetBinary(t, "ovgate"))
	conn := dialLocal(t, strings.Fields(harness.StartProcess(t, command))[2])
	harness.RequireEcho(t, conn)
	check(t, command.Process.Signal(syscall.SIGINT))
	for range 5 {
		time.Sleep(50 * time.Millisecond)
		harness.RequireEcho(t, conn)
	}
}
