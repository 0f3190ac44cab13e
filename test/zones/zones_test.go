// Package zones tests the loss of a zone, and the clients that wait for its VMs.
package zones

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

const zoneCount = 3

type zoneRow struct {
	Name              string `json:"name"`
	ControlCount      int    `json:"control_count"`
	ReadyGatewayCount int    `json:"ready_gateway_count"`
	HostCount         int    `json:"host_count"`
}

type fleetStatus struct {
	Zones    []zoneRow `json:"zones"`
	Problems []string  `json:"problems"`
}

func getStatus(t *testing.T, c *harness.Cluster) (status fleetStatus) {
	t.Helper()
	if err := json.Unmarshal([]byte(c.RunOvgate("status", "--output", "json")), &status); err != nil {
		t.Fatal(err)
	}
	return status
}

func TestZoneLossSparesTheSessionsOfOtherZones(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--zones", "3", "--gateways", "3", "--hosts", "3")
	expectedZones := []zoneRow{{"zone-0", 1, 1, 1}, {"zone-1", 1, 1, 1}, {"zone-2", 1, 1, 1}}
	sessions := make([][]*client.Conn, zoneCount)
	for zone := range zoneCount {
		c.RunSim("vm", "create", fmt.Sprint("vm-", zone), "--host", fmt.Sprint("host-", zone))
	}
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if status := getStatus(t, c); !slices.Equal(status.Zones, expectedZones) || len(status.Problems) > 0 {
			return fmt.Errorf("the status is %+v, expected the zones %+v and no problem", status, expectedZones)
		}
		return nil
	})
	for _, noun := range []string{"gateway", "host"} {
		if table := c.RunOvgate(noun, "list"); !strings.Contains(table, "ZONE") || !strings.Contains(table, "zone-2") {
			t.Errorf("%s list has no zones:\n%s", noun, table)
		}
	}
	for index := range 10 * zoneCount {
		zone := index % zoneCount
		sessions[zone] = append(sessions[zone], c.OpenEchoSession(fmt.Sprint("vm-", zone), ""))
	}
	// On a busy machine, a slow handshake can move a session to its second offer.
	countRemote := func(zone int) (count int) {
		for _, session := range sessions[zone] {
			if session.Info().Gateway != fmt.Sprint("gateway-", zone) {
				count++
			}
		}
		return count
	}
	if count := countRemote(0) + countRemote(1) + countRemote(2); count > 3 {
		t.Fatalf("%d of 30 sessions have a gateway outside their VM's zone, expected at most 3", count)
	}

	// A frozen process sends no FIN or RST, so only a verdict ends the sessions of its gateway.
	c.RunSim("node", "freeze", "control-0", "gateway-0", "host-0")
	for _, session := range slices.Concat(sessions...) {
		if session.Info().Gateway != "gateway-0" {
			continue
		}
		if err := harness.CheckEcho(session, harness.IOTimeout); client.GetCode(err) != client.CodeGatewayLost {
			t.Fatalf("a session of the lost zone's gateway ended with %v, expected gateway_lost", err)
		}
	}
	for _, session := range slices.Concat(sessions[1:]...) {
		if session.Info().Gateway != "gateway-0" {
			harness.RequireEcho(t, session)
		}
	}
	c.OpenEchoSession("vm-1", "gateway-1")
}

func TestStatusWarnsOfAZoneWithMostControlNodes(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--zones", "2", "--gateways", "2", "--hosts", "2")
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if output := c.RunOvgate("status"); !strings.Contains(output, "zone zone-0 has 2 of the 3 control nodes") {
			return fmt.Errorf("the status has no warning:\n%s", output)
		}
		return nil
	})
}

func TestClientOfAnUnreachableVMWaitsAtOneBroker(t *testing.T) {
	t.Parallel()
	const observationTime = 10 * time.Second
	c := harness.Start(t, "--gateways", "1", "--hosts", "2")
	c.RunSim("vm", "create", "web", "--host", "host-0")
	c.RunSim("node", "freeze", "host-0")
	var controls []harness.Node
	for index := range 3 {
		name := fmt.Sprint("control-", index)
		controls = append(controls, c.GetNode(name))
		harness.WaitUntil(t, harness.IOTimeout, func() error {
			if _, err := c.NewControlClient(name, "").RequestOffers(t.Context(), "web"); err == nil || !strings.Contains(err.Error(), "host_not_heard") {
				return fmt.Errorf("the request ended with %w, expected host_not_heard", err)
			}
			return nil
		})
	}
	countRequests := func(labels ...string) (count float64) {
		for _, control := range controls {
			count += harness.SumMetric(t, control, "ovgate_broker_requests_total", labels...)
		}
		return count
	}
	dialer, initialCount := c.NewClient(client.Options{ConnectTimeout: time.Minute, FreshBrokerConnection: true}), countRequests()
	start, results := time.Now(), make(chan error, 1)
	go func() {
		session, err := dialer.Dial(t.Context(), client.Target{Name: "web", Port: harness.EchoPort})
		if err == nil {
			defer session.Abort()
			err = harness.CheckEcho(session, harness.IOTimeout)
		}
		results <- err
	}()
	time.Sleep(observationTime)
	if rate := (countRequests() - initialCount) / time.Since(start).Seconds(); rate > 0.5 {
		t.Errorf("the client made %.1f requests a second, expected at most 0.5", rate)
	}
	c.RunSim("node", "unfreeze", "host-0")
	if err := <-results; err != nil {
		t.Fatal(err)
	}
	if countRequests(`result="wait_ended"`) == 0 {
		t.Error("no broker has announced the host's return")
	}
}
