package monitoring_test

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

func runWithToken(cluster *harness.Cluster, token string, arguments ...string) (string, error) {
	command := cluster.NewOvgateCommand(arguments...)
	command.Env = append(command.Env, "OVGATE_TOKEN="+token)
	return harness.Run(command)
}

func decodeOutput[Result any](t *testing.T, cluster *harness.Cluster, token string, arguments ...string) (result Result) {
	t.Helper()
	output, err := runWithToken(cluster, token, append(arguments, "-o", "json")...)
	check(t, err)
	check(t, json.Unmarshal([]byte(output), &result))
	return result
}

func TestMemberFindsTheSlowLeg(t *testing.T) {
	t.Parallel()
	const delay = 100 * time.Millisecond
	cluster := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "1")
	cluster.RunSim("vm", "create", "web")
	cluster.RunSim("fault", "network", "--delay", delay.String())
	alice, bob := openUserSession(t, cluster, "alice", "web"), openUserSession(t, cluster, "bob", "web")
	token := createToken(cluster, "alice")

	results := decodeOutput[[]struct {
		Host    string
		Gateway int64 `json:"gateway_round_trip_us"`
		ToHost  int64 `json:"host_round_trip_us"`
	}](t, cluster, token, "ping", "web")
	isGatewayFast := false
	for _, result := range results {
		isGatewayFast = isGatewayFast || (result.Gateway > 0 && result.Gateway < delay.Microseconds())
		if result.Host != "host-0" || (result.ToHost != 0 && result.ToHost < delay.Microseconds()) {
			t.Errorf("ping gave %+v, expected at least %v to host-0", result, delay)
		}
	}
	if !isGatewayFast {
		t.Errorf("ping gave %+v, expected less than %v to the gateway", results, delay)
	}

	go io.Copy(io.Discard, alice) //nolint:errcheck // Both end with the session.
	go func() {
		for err := alice.SetDeadline(time.Time{}); err == nil; time.Sleep(10 * time.Millisecond) {
			_, err = alice.Write(make([]byte, 100))
		}
	}()
	type leg struct {
		RoundTrip      int64 `json:"round_trip_us"`
		BytesPerSecond int64 `json:"bytes_per_second"`
		PacketCount    int64 `json:"packet_count"`
	}
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		described := decodeOutput[struct {
			ToGuest  leg `json:"to_guest"`
			ToClient leg `json:"to_client"`
		}](t, cluster, token, "session", "describe", alice.Info().SessionID)
		guest, client := described.ToGuest, described.ToClient
		if guest.RoundTrip < delay.Microseconds() || client.RoundTrip == 0 || client.RoundTrip >= delay.Microseconds() ||
			guest.BytesPerSecond < 2000 || guest.BytesPerSecond > 12000 || min(client.BytesPerSecond, guest.PacketCount, client.PacketCount) == 0 {
			return fmt.Errorf("the legs are %+v, expected about 10,000 bytes a second and a slow guest leg", described)
		}
		return nil
	})

	if _, err := runWithToken(cluster, token, "session", "describe", bob.Info().SessionID); !strings.Contains(fmt.Sprint(err), "not_found") {
		t.Errorf("describing another user's session gave %v, expected not_found", err)
	}
	if rows := decodeOutput[[]session](t, cluster, createToken(cluster, ""), "session", "list"); len(rows) > 0 {
		t.Errorf("a token without a user lists %+v, expected no session", rows)
	}
}

func TestMigrationIsListedAndIsNoProblem(t *testing.T) {
	t.Parallel()
	const pause = 4 * time.Second
	cluster := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "2")
	cluster.RunSim("vm", "create", "web", "--host", "host-0")
	alice := openUserSession(t, cluster, "alice", "web")
	openUserSession(t, cluster, "bob", "web")
	migrated := make(chan error, 1)
	go func() {
		_, err := cluster.Migrate("web", pause)
		migrated <- err
	}()
	waitForMetric(t, cluster.GetNode("gateway-0"), 2, "ovgate_gateway_stalled_sessions")
	_, err := alice.Write([]byte{1})
	for check(t, err); len(migrated) == 0; time.Sleep(200 * time.Millisecond) {
		if status := cluster.RunOvgate("status"); strings.Contains(status, "stalled sessions") {
			t.Fatalf("status is %q during a migration, expected no stalled session", status)
		}
	}
	check(t, <-migrated)
	check(t, alice.SetDeadline(time.Now().Add(harness.IOTimeout)))
	_, err = alice.Read(make([]byte, 1))
	check(t, err)

	migrations := decodeOutput[struct {
		Migrations []struct {
			From         string `json:"from_host"`
			To           string `json:"to_host"`
			Pause        int64  `json:"pause_ms"`
			Stall        int64  `json:"stall_us"`
			SessionCount int    `json:"session_count"`
		}
	}](t, cluster, createToken(cluster, "carol"), "vm", "describe", "web").Migrations
	if len(migrations) != 1 {
		t.Fatalf("the migrations are %+v, expected one", migrations)
	}
	if only := migrations[0]; only.From != "host-0" || only.To != "host-1" || only.Pause < pause.Milliseconds()/2 || only.Stall == 0 || only.SessionCount != 2 {
		t.Errorf("the migration is %+v, expected 2 sessions, a pause of %v from host-0 to host-1, and a stall", only, pause)
	}
	// The directory learns of the resume after the gateway, and must not change between the two descriptions.
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if description := cluster.RunOvgate("vm", "describe", "web"); !strings.Contains(description, "running") || !strings.Contains(description, "epoch    2") {
			return fmt.Errorf("the description is %q, expected a running VM at epoch 2", description)
		}
		return nil
	})
	if exact, upper := cluster.RunOvgate("vm", "describe", "web"), cluster.RunOvgate("vm", "describe", "WEB"); upper != exact {
		t.Errorf("the description of WEB is %q, expected that of web: %q", upper, exact)
	}
	cluster.RunSim("vm", "create", "other")
	limited := strings.TrimSpace(cluster.RunOvgate("token", "create", "--tenant", "demo", "--vm", "other"))
	if _, err := runWithToken(cluster, limited, "vm", "describe", "web"); !strings.Contains(fmt.Sprint(err), "not_found") {
		t.Errorf("describing a VM beyond the token gave %v, expected not_found", err)
	}
}
