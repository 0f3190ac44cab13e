package tenancy

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/arbiter"
	"github.com/ovgate/ovgate/internal/model"
)

// fleetLoad has clients that each download sessionSize bytes through a random gateway, and then connect again.
type fleetLoad struct{ mbit, gatewayCount, clientCount, sessionSize int }

type simulatedClient struct {
	table    *Table // nil between two sessions
	pacer    *Pacer
	position Position
	restSize int
	dueAt    time.Duration
}

// measureRate returns the part of the limit that the clients get.
func (load fleetLoad) measureRate(t *testing.T, responseDelay time.Duration) float64 {
	const tick, sampleInterval, startTime, endTime = time.Millisecond, 250 * time.Millisecond, 10 * time.Second, 30 * time.Second
	control := arbiter.New(func(model.IncarnationID) bool { return false }, func() ([]model.IncarnationID, bool) { return nil, true })
	links := make([]*Link, load.gatewayCount)
	for index := range links {
		links[index] = NewTable().NewLink()
		links[index].table.ApplyRecord(&ovgatev1.TenantRecord{Name: "a", MaxMbit: uint32(load.mbit)})
	}
	responses, responseTimes := make([]*ovgatev1.ShareLimitsResponse, len(links)), make([]time.Duration, len(links))
	random, clients, totalSize := rand.New(rand.NewPCG(1, 2)), make([]simulatedClient, load.clientCount), 0
	for now := tick; now <= endTime; now += tick {
		for index := range clients {
			client := &clients[index]
			switch {
			case now < client.dueAt:
			case client.table == nil:
				client.table = links[random.IntN(len(links))].table
				account, _ := client.table.AddSession("a", true)
				client.pacer, client.position, client.restSize = &account.Download, account.Download.GetPosition(), load.sessionSize
			case client.restSize == 0:
				client.table.ReleaseSession("a")
				client.table = nil
			default:
				if size := client.sendTurns(now); now > startTime {
					totalSize += size
				}
			}
		}
		for index, link := range links {
			if (now+time.Duration(31*index)*tick)%sampleInterval == 0 {
				link.table.SampleDemands(sampleInterval, now)
			}
			if responses[index] == nil && (len(link.changed) > 0 || !link.hasLoads) {
				var err error
				if responses[index], err = control.ShareLimits(link.BuildRequest(uint64(index+1)), time.Unix(0, 0).Add(now)); err != nil {
					t.Fatal(err)
				}
				responseTimes[index] = now + responseDelay
			}
			if responses[index] != nil && now >= responseTimes[index] {
				link.ApplyResponse(responses[index], now)
				responses[index] = nil
			}
		}
	}
	return float64(totalSize) / (endTime - startTime).Seconds() / float64(load.mbit*bytesPerMbit)
}

func (client *simulatedClient) sendTurns(now time.Duration) (totalSize int) {
	for client.restSize > 0 {
		size, delay := client.pacer.GetTurn(client.position, now)
		if delay > 0 {
			client.dueAt = now + delay
			break
		}
		size = min(size, client.restSize)
		client.position, client.restSize, totalSize = client.pacer.Charge(size, now), client.restSize-size, totalSize+size
	}
	return totalSize
}

func TestFleetKeepsTheBandwidthLimitForAnySessionSize(t *testing.T) {
	for _, load := range []fleetLoad{
		{10, 1, 1, 50_000}, {10, 2, 1, 50_000}, {10, 8, 1, 50_000}, {10, 8, 1, 200_000}, {20, 3, 1, 50_000}, {100, 3, 1, 2 << 20}, {10, 8, 1, 10_000},
		{1, 1, 4, 1000}, {1, 3, 4, 1000}, {5, 3, 4, 2500}, {10, 3, 12, 20_000}, {10, 20, 50, 20_000},
		{10, 3, 10, 1 << 30}, {1, 1, 1000, 1 << 30}, {1, 3, 2000, 1 << 30},
	} {
		t.Run(fmt.Sprintf("%+v", load), func(t *testing.T) {
			for _, responseDelay := range []time.Duration{0, time.Millisecond, 10 * time.Millisecond} {
				if rate := load.measureRate(t, responseDelay); rate < 0.65 || rate > 1.1 {
					t.Errorf("with answers after %s, the clients got %.2f of the limit, expected 0.65 to 1.1", responseDelay, rate)
				}
			}
		})
	}
}
