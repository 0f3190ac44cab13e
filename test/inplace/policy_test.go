package inplace

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

type usageRow struct {
	SessionCount   int `json:"session_count"`
	BytesToGuests  int `json:"bytes_to_guests"`
	BytesToClients int `json:"bytes_to_clients"`
}

func (s *site) readUsage() usageRow {
	return harness.DecodeRows[usageRow](s.t, s.RunOvgate("usage", "--output", "json"))[0]
}

func TestUpgradeKeepsLimitsAndUsage(t *testing.T) {
	// echoSize is the size of a message of harness.CheckEcho.
	const echoSize = 26
	s := startSite(t, 1)
	endpoint := s.publishPort("server", harness.EchoPort)
	sessions := append(s.openEchoClients(endpoint, 2), s.OpenEchoSession("server", gatewayName))
	s.RunOvgate("tenant", "update", "demo", fmt.Sprint("--max-sessions=", len(sessions)), "--max-mbit=10")
	waitForUsage := func(messageCount int) (usage usageRow) {
		t.Helper()
		harness.WaitUntil(t, waitTimeout, func() error {
			if usage = s.readUsage(); usage.BytesToGuests != messageCount*echoSize || usage.BytesToClients != messageCount*echoSize {
				return fmt.Errorf("the usage is %+v, expected %d bytes in each direction", usage, messageCount*echoSize)
			}
			return nil
		})
		return usage
	}
	before := waitForUsage(len(sessions))

	requireEchoes(t, sessions)
	s.replaceGateway()
	waitForExit(t, s.node.PID)
	requireEchoes(t, sessions)
	if after := waitForUsage(3 * len(sessions)); after.SessionCount != before.SessionCount {
		t.Errorf("the usage has %d sessions after the upgrade, expected %d", after.SessionCount, before.SessionCount)
	}
	dialer := s.NewClient(client.Options{})
	harness.WaitUntil(t, waitTimeout, func() error {
		_, err := dialer.DialOnce(t.Context(), client.Target{Name: "server", Port: harness.EchoPort})
		if err == nil {
			t.Fatal("the successor admitted a session beyond the tenant's limit")
		} else if client.GetCode(err) == client.CodeResourceExhausted {
			return nil
		}
		return err
	})

	s.RunOvgate("tenant", "update", "demo", "--suspend")
	for index, conn := range sessions {
		_ = conn.SetDeadline(time.Now().Add(waitTimeout))
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) && client.GetCode(err) != client.CodeConnectionReset {
			t.Errorf("after the suspension, session %d read error %v, expected a reset", index, err)
		}
	}
}
