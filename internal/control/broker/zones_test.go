package broker

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
)

const zoneTestCapacity = 10000

// newZonedGateways returns one idle gateway node for each letter of zones. '-' stands for no zone.
func newZonedGateways(zones string) (gateways []*Gateway) {
	for index, zone := range zones {
		gateways = append(gateways, &Gateway{
			Record:      &ovgatev1.StoredGateway{Registration: &ovgatev1.Registration{Name: fmt.Sprint("gateway-", index), Zone: strings.Trim(string(zone), "-")}},
			Observation: Observation{Report: &ovgatev1.ReportGatewayRequest{SessionCapacity: zoneTestCapacity}},
		})
	}
	return gateways
}

func TestZonesOfOffers(t *testing.T) {
	for _, test := range []struct{ gateways, vmZone, expected string }{
		{"aaabbbccc", "a", "aab aac"},
		{"abbcc", "a", "abc acb"},
		{"aaa", "a", "aaa"},
		{"bbcc", "a", "bcb bcc cbb cbc"},
		{"aabb", "", "aba abb baa bab"},
		{"a-b", "a", "-ab a-b ab-"},
		{"-b", "a", "-b b-"},
	} {
		random, orders := rand.New(rand.NewPCG(1, 2)), []string{}
		for gateways, count := newZonedGateways(test.gateways), 0; count < 500; count++ {
			order := ""
			for _, gateway := range selectGateways(gateways, test.vmZone, random) {
				order += (gateway.getZone() + "-")[:1]
			}
			orders = append(orders, order)
		}
		slices.Sort(orders)
		if actual := strings.Join(slices.Compact(orders), " "); actual != test.expected {
			t.Errorf("%+v: the orders of zones are %q", test, actual)
		}
	}
}

// Zone a has one of seven gateways, and a third of the sessions.
func TestZoneWithFewGatewaysSpillsByLoad(t *testing.T) {
	gateways, random := newZonedGateways("abbbccc"), rand.New(rand.NewPCG(1, 2))
	small := gateways[0].Report
	for count := range 6 * zoneTestCapacity {
		vmZone := string("abc"[count%3])
		selected := selectGateways(gateways, vmZone, random)[0]
		selected.Report.SessionCount++
		if selected.getZone() != vmZone && small.SessionCount < zoneTestCapacity/4 {
			t.Fatalf("session %d left zone %s while zone a held %d", count, vmZone, small.SessionCount)
		}
	}
	if small.SessionCount > zoneTestCapacity*9/10 {
		t.Errorf("the gateway of zone a holds %d sessions at a mean of %d, expected at most 90%% of its capacity", small.SessionCount, zoneTestCapacity*6/7)
	}
}

func TestCongestedGatewayIsNotPreferred(t *testing.T) {
	gateways, random := newZonedGateways("abc"), rand.New(rand.NewPCG(1, 2))
	gateways[0].Report.CongestionRate = 3 * congestionRateStep
	localCount := 0
	for range 900 {
		if selectGateways(gateways, "a", random)[0].getZone() == "a" {
			localCount++
		}
	}
	if localCount < 60 || localCount > 140 {
		t.Errorf("the congested gateway is first in %d of 900 draws, expected about 100", localCount)
	}
}

func TestServicePrefersTheZoneOfItsFirstReachableBackend(t *testing.T) {
	f := newFixture(t, 1000)
	f.addGateway("gateway-1", 2, 1000)
	zonesByVM := map[string]string{"web": "zone-0", "db": "zone-1"}
	for index := range 2 {
		zone := fmt.Sprint("zone-", index)
		f.state.Gateways[model.IncarnationID(index+1)].Registration.Zone = zone
		f.commit(func(transaction *directory.Transaction) error {
			transaction.RegisterNode(&ovgatev1.StoredNode{Registration: &ovgatev1.Registration{
				Role: ovgatev1.Role_ROLE_HOST, Name: fmt.Sprint("host-", index), Endpoint: "127.0.0.1:6081", Zone: zone,
			}})
			return nil
		})
	}
	for count := range 128 {
		if count == 64 {
			delete(f.fleet.incarnations[1].HeardHosts, "host-0")
			delete(f.fleet.incarnations[2].HeardHosts, "host-0")
		}
		tickets, _ := f.requestTickets("red", &ovgatev1.IssueTicketsRequest{Target: "service/pool"})
		zone, backend := f.state.Gateways[model.IncarnationID(tickets[0].Incarnation)].Registration.Zone, tickets[0].Targets[0].Name
		if zone != zonesByVM[backend] {
			t.Fatalf("request %d: the first offer for backend %s is in %s, expected %s", count, backend, zone, zonesByVM[backend])
		}
	}
}
