package duplex

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// Fleet is a simulated cluster with a client, and a Guest named "web" on host-0.
type Fleet struct {
	*harness.Cluster
	Guest  *Guest
	Dialer *client.Client

	t testing.TB
}

// Lease is a row of `ovgate lease list`.
type Lease struct {
	Address     string `json:"address"`
	Gateway     string `json:"gateway"`
	Incarnation string `json:"incarnation"`
	// ReusableAt is empty until the incarnation has a verdict.
	ReusableAt string `json:"reusable_at"`
}

// StartFleet passes flags to `ovgate-sim up`.
func StartFleet(t testing.TB, flags ...string) *Fleet {
	t.Helper()
	testenv.RequireRoot(t)
	c := harness.Start(t, append([]string{"--gateway-cores", "2"}, flags...)...)
	return &Fleet{Cluster: c, Guest: CreateGuest(t, c, "web", "host-0"), Dialer: c.NewClient(client.Options{}), t: t}
}

// OpenEachState opens one session in each State through each of the named gateways.
func (fleet *Fleet) OpenEachState(gateways ...string) (sessions []*Session) {
	fleet.t.Helper()
	for _, gateway := range gateways {
		sessions = append(sessions, fleet.Guest.OpenEachState(fleet.Dialer, gateway)...)
	}
	return sessions
}

// ListLeases returns the addresses that are held or in quarantine.
func (fleet *Fleet) ListLeases() []Lease {
	fleet.t.Helper()
	return harness.DecodeRows[Lease](fleet.t, fleet.RunOvgate("lease", "list", "--output", "json"))
}

// WaitForStates waits until the named gateway's incarnations have the expected states, the oldest first.
func (fleet *Fleet) WaitForStates(name string, expected ...string) {
	fleet.t.Helper()
	harness.WaitUntil(fleet.t, Timeout, func() error {
		output, err := harness.Run(fleet.NewOvgateCommand("gateway", "list", "--output", "json"))
		if err != nil {
			return err
		}
		var states []string
		for _, row := range harness.DecodeRows[harness.Gateway](fleet.t, output) {
			if row.Name == name {
				states = append(states, row.State)
			}
		}
		if !slices.Equal(states, expected) {
			return fmt.Errorf("states of %s are %q, expected %q", name, states, expected)
		}
		return nil
	})
}
