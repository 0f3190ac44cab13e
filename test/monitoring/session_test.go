// Package monitoring_test follows docs/operations.md on a simulated cluster.
package monitoring_test

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

const greetingPort = 79

type sessionLeg struct {
	ByteCount           int `json:"byte_count"`
	IdleMilliseconds    int `json:"idle_ms"`
	QueuedBytes         int `json:"queued_bytes"`
	WindowBytes         int `json:"window_bytes"`
	RetransmissionCount int `json:"retransmission_count"`
}

type session struct {
	ID, User, Host string
	Epoch          int
	StallReason    string     `json:"stall_reason"`
	ToGuest        sessionLeg `json:"to_guest"`
	ToClient       sessionLeg `json:"to_client"`
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createToken(cluster *harness.Cluster, user string) string {
	return strings.TrimSpace(cluster.RunOvgate("token", "create", "--tenant", "demo", "--user", user))
}

func openUserSession(t *testing.T, cluster *harness.Cluster, user, vm string) *client.Conn {
	config, err := client.LoadConfig(cluster.ConfigFile)
	check(t, err)
	config.Token = createToken(cluster, user)
	dialer, err := client.New(config, client.Options{ConnectTimeout: harness.IOTimeout})
	check(t, err)
	t.Cleanup(func() { dialer.Close() })
	conn, err := dialer.Dial(t.Context(), client.Target{Name: vm, Port: harness.EchoPort})
	check(t, err)
	t.Cleanup(conn.Abort)
	harness.RequireEcho(t, conn)
	return conn
}

func listUsers(t *testing.T, cluster *harness.Cluster, filters ...string) string {
	var users []string
	for _, row := range harness.DecodeRows[session](t, cluster.RunOvgate(append([]string{"session", "list", "-o", "json"}, filters...)...)) {
		users = append(users, row.User)
	}
	slices.Sort(users)
	return strings.Join(users, " ")
}

// waitForSession returns the description of conn once it has the given stall reason.
func waitForSession(t *testing.T, cluster *harness.Cluster, conn *client.Conn, stallReason string) (described session) {
	t.Helper()
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		check(t, json.Unmarshal([]byte(cluster.RunOvgate("session", "describe", conn.Info().SessionID, "-o", "json")), &described))
		if described.StallReason != stallReason {
			return fmt.Errorf("the session is %+v, expected stall reason %q", described, stallReason)
		}
		return nil
	})
	return described
}

func waitForStatus(t *testing.T, cluster *harness.Cluster, expectedParts ...string) {
	t.Helper()
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		status, err := harness.Run(cluster.NewOvgateCommand("status"))
		if err != nil {
			return err
		}
		for _, part := range expectedParts {
			if !strings.Contains(status, part) {
				return fmt.Errorf("status is %q, expected %q in it", status, part)
			}
		}
		return nil
	})
}

func waitForMetric(t *testing.T, node harness.Node, expected float64, name string, labels ...string) {
	t.Helper()
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if value := harness.SumMetric(t, node, name, labels...); value != expected {
			return fmt.Errorf("%s%v of %s is %v, expected %v", name, labels, node.Name, value, expected)
		}
		return nil
	})
}

func TestOperatorFindsTheCauseOfAStall(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "3")
	cluster.RunSim("vm", "create", "web", "--host", "host-0")
	cluster.RunSim("vm", "create", "db", "--host", "host-1")
	alice := openUserSession(t, cluster, "alice", "web")
	openUserSession(t, cluster, "bob", "db")
	control, gateway := cluster.GetNode("control-0"), cluster.GetNode("gateway-0")
	waitForStatus(t, cluster, "2 open, 0 stalled")
	for filter, expected := range map[string]string{"--user=bob --tenant=demo": "bob", "--vm=web": "alice", "--gateway=gateway-0": "alice bob", "--stalled": ""} {
		if users := listUsers(t, cluster, strings.Fields(filter)...); users != expected {
			t.Errorf("session list %s shows users %q, expected %q", filter, users, expected)
		}
	}
	before := waitForSession(t, cluster, alice, "")

	// The host is cut off while a message is on its way.
	cluster.RunSim("fault", "partition", "host-0", "gateways")
	message := make([]byte, 1000)
	_, err := alice.Write(message)
	check(t, err)
	time.Sleep(time.Second) // The idle time must show this.
	stalled := waitForSession(t, cluster, alice, "host_silent")
	if leg := stalled.ToGuest; stalled.Host != "host-0" || leg.QueuedBytes != len(message) || leg.RetransmissionCount == 0 || leg.WindowBytes == 0 || leg.IdleMilliseconds < 1000 {
		t.Errorf("the session is %+v, expected %d retransmitted bytes that wait for host-0", stalled, len(message))
	}
	if leg := stalled.ToClient; leg.QueuedBytes != 0 || leg.WindowBytes == 0 || leg.ByteCount != before.ToClient.ByteCount || leg.ByteCount == 0 {
		t.Errorf("the client leg is %+v, expected it to be open and empty", leg)
	}
	waitForStatus(t, cluster, "2 open, 1 stalled", "hears: 1 (host-0)")
	if users := listUsers(t, cluster, "--stalled"); users != "alice" {
		t.Errorf("the stalled sessions belong to %q, expected alice", users)
	}
	waitForMetric(t, control, 1, "ovgate_control_vms", `coverage="none"`)
	waitForMetric(t, gateway, 1, "ovgate_gateway_stalled_sessions")
	if _, err := harness.Run(cluster.NewOvgateCommand("doctor", "web", "7")); !strings.Contains(fmt.Sprint(err), `ingress_unavailable: step "host" failed`) {
		t.Errorf("doctor returned %v, expected a failure of the step host", err)
	}
	cluster.RunSim("fault", "heal")
	check(t, alice.SetDeadline(time.Now().Add(2*harness.IOTimeout)))
	_, err = io.ReadFull(alice, message)
	check(t, err)
	waitForMetric(t, control, 2, "ovgate_control_vms", `coverage="full"`)

	stallCount := harness.SumMetric(t, gateway, "ovgate_gateway_stall_seconds_count")
	migrated := make(chan error, 1)
	go func() {
		_, err := cluster.Migrate("web", 5*time.Second, "--to", "host-2")
		migrated <- err
	}()
	waitForSession(t, cluster, alice, "vm_paused")
	harness.RequireEcho(t, alice)
	check(t, <-migrated)
	if after := waitForSession(t, cluster, alice, ""); after.Epoch != before.Epoch+1 || after.Host != "host-2" {
		t.Errorf("the session is %+v, expected epoch %d on host-2", after, before.Epoch+1)
	}
	waitForMetric(t, gateway, stallCount+1, "ovgate_gateway_stall_seconds_count")

	// The client stops reading. This write ends with the session.
	go func() { _, _ = alice.Write(make([]byte, 256<<20)) }()
	if blocked := waitForSession(t, cluster, alice, "client_blocked"); blocked.ToClient.QueuedBytes == 0 || blocked.ToClient.WindowBytes != 0 {
		t.Errorf("the session is %+v, expected queued bytes and no window toward the client", blocked)
	}

	waitForMetric(t, control, 0, "ovgate_control_lost_gateways")
	cluster.RunSim("node", "kill", "gateway-0")
	waitForMetric(t, control, 1, "ovgate_control_lost_gateways")
	waitForStatus(t, cluster, "gateway gateway-0 is dead", "no gateway is ready")
	cluster.RunSim("node", "start", "gateway-0")
	cluster.RunSim("node", "stop", "gateway-0")
	waitForMetric(t, control, 2, "ovgate_control_ingress_leases", `state="quarantine"`)
	waitForMetric(t, control, 1, "ovgate_control_lost_gateways")
}

func TestStatusNamesAFailedControlNode(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, "--controls", "3", "--gateways", "1", "--hosts", "1")
	problem := "control node " + cluster.GetNodeFlag("control-1", "listen") + " does not serve"
	for _, fault := range [][2]string{
		{"node kill control-1", "node start control-1"}, {"node freeze control-1", "node unfreeze control-1"}, {"fault partition control-1 controls", "fault heal"},
	} {
		cluster.RunSim(strings.Fields(fault[0])...)
		waitForStatus(t, cluster, problem)
		cluster.RunSim(strings.Fields(fault[1])...)
		waitForStatus(t, cluster, "more\n\n") // No problem follows the totals.
	}
}

// findAuditRecords returns the audit records of all nodes that contain every one of parts.
func findAuditRecords(t *testing.T, cluster *harness.Cluster, parts ...string) (records []string) {
	paths, err := filepath.Glob(filepath.Join(cluster.Directory, "logs", "*.log"))
	check(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		check(t, err)
		for line := range strings.Lines(string(content)) {
			if strings.Contains(line, " msg=audit ") && !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(line, part) }) {
				records = append(records, line)
			}
		}
	}
	return records
}

func TestAuditRecordsNameTheUser(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "1")
	cluster.RunSim("vm", "create", "web")
	token := createToken(cluster, "Zoë O'Neil")
	connect := func(vm string, port int) (string, error) {
		command := cluster.NewOvgateCommand("connect", vm, fmt.Sprint(port))
		command.Env = append(command.Env, "OVGATE_TOKEN="+token)
		return harness.Run(command)
	}
	greeting, err := connect("web", greetingPort)
	check(t, err)
	_, closedPortErr := connect("web", 8)
	_, unknownVMErr := connect("none", greetingPort)
	if closedPortErr == nil || unknownVMErr == nil {
		t.Fatalf("got errors %v and %v, expected two refusals", closedPortErr, unknownVMErr)
	}
	deleted := openUserSession(t, cluster, "bob", "web").Info()
	cluster.RunOvgate("session", "delete", deleted.SessionID)

	const user = `user="Zoë O'Neil" `
	expectedRecords := [][]string{
		{user, "event=ticket_request", "result=issued", "port=79"},
		{user, "event=ticket_request", "result=issued", "port=8"},
		{user, "event=ticket_request", "result=not_found", "target=none"},
		{user, "event=session_attempt", "port=79"},
		{user, "event=session_attempt", "port=8"},
		{user, "event=session_close", "reason=closed", fmt.Sprint("bytes_to_client=", len(greeting)), "ingress=" + strings.Fields(greeting)[2] + ":"},
		{user, "event=session_close", "reason=connection_refused"},
		{"user=bob ", "event=session_close", "reason=connection_reset", "session=" + deleted.SessionID, fmt.Sprint("ingress=", deleted.IngressEndpoint)},
		{"user=bootstrap ", "event=change", deleted.SessionID},
	}
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		for _, parts := range expectedRecords {
			if records := findAuditRecords(t, cluster, parts...); len(records) != 1 {
				return fmt.Errorf("the records with %q are %q, expected one", parts, records)
			}
		}
		return nil
	})
	if records := findAuditRecords(t, cluster, user); len(records) != 7 {
		t.Errorf("the user's records are %q, expected 7", records)
	}
	if records := findAuditRecords(t, cluster, token); len(records) > 0 {
		t.Errorf("the records %q contain the token", records)
	}
}
