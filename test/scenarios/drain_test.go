package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

func TestDialThatWaitsAtADrainDeadlineMovesToAnotherGateway(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := startCluster(t, "--gateways", "2")
	g := createGuest(t, c, "box")
	go serveGreetings(g.listener, time.Millisecond)
	openWithForward(t, c, g.name)
	dialer := c.NewClient(client.Options{})
	waitForResume := pauseGuest(t, c, g, 5*time.Second)
	waitForSession := runAsync(func() error { return checkGreeting(t, dialer, g.name, "") })
	var gateway string
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		rows := harness.DecodeRows[struct{ Gateway, State string }](t, c.RunOvgate("session", "list", "--output", "json"))
		for _, row := range rows {
			if row.State == "connecting" {
				gateway = row.Gateway
				return nil
			}
		}
		return fmt.Errorf("the sessions are %v, expected a connecting one", rows)
	})
	c.RunOvgate("gateway", "drain", gateway, "--deadline", "1s")
	waitForResume()
	require(t, waitForSession())
}
