package published

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ovgate/ovgate/test/harness"
)

// Each migration ends on the silent host, so the refusals are also right after the blackout.
func TestPausedVMIsCoveredOnlyIfBothHostsAnswer(t *testing.T) {
	t.Parallel()
	for silentHost, flags := range map[string][]string{"host-0": {"--to=host-1", "--abort"}, "host-1": {"--to=host-1"}} {
		t.Run(silentHost, func(t *testing.T) {
			c, _, endpoints := startSimulatedFleet(t, 1)
			if host := c.ListVMs()[0].Host; host != "host-0" {
				c.RequireMigration("server", 0, "--to=host-0")
			}
			c.RunSim("fault", "partition", silentHost, "gateways")
			harness.WaitUntil(t, waitTimeout, func() error {
				rows := harness.DecodeRows[struct {
					HeardHostCount int `json:"heard_host_count"`
				}](t, c.RunOvgate("gateway", "list", "--output", "json"))
				if count := rows[0].HeardHostCount; count != 2 {
					return fmt.Errorf("the gateway hears %d hosts, expected 2", count)
				}
				return nil
			})
			migration := make(chan error, 1)
			go func() {
				_, err := c.Migrate("server", 4*time.Second, flags...)
				migration <- err
			}()
			harness.WaitUntil(t, waitTimeout, func() error {
				if output := c.RunOvgate("vm", "list"); !strings.Contains(output, "paused") && len(migration) == 0 {
					return fmt.Errorf("vm list printed %q, expected a paused VM", output)
				}
				return nil
			})
			if offers, err := c.NewControlClient("control-0", "").RequestOffers(t.Context(), "server"); connect.CodeOf(err) != connect.CodeUnavailable {
				t.Errorf("the broker answered %d offers and error %v, expected a refusal", len(offers), err)
			}
			// The gateway learns the pause from the feed, shortly after the broker.
			harness.WaitUntil(t, 2*time.Second, func() error { return checkRefusal(net.Dialer{}, endpoints[0]) })
			if err := <-migration; err != nil {
				t.Fatal(err)
			}
		})
	}
}
