package liveness

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

// newLossyFleet returns 2 gateways, 5 control nodes without a way to the hosts, and 60 starved hosts.
func newLossyFleet(t *testing.T, seed uint64) (f *fleet, hosts []*fleetNode) {
	const gatewayCount, observerCount, hostCount = 2, 7, 60
	f = &fleet{fleetCase: fleetCase{isStarved: true, serviceRate: 10000}, t: t, random: rand.New(rand.NewPCG(seed, 0)), nodesByID: map[model.IncarnationID]*fleetNode{}}
	for index := range observerCount + hostCount {
		node := &fleetNode{id: model.IncarnationID(f.random.Uint64()), role: ovgatev1.Role_ROLE_HOST}
		if index < gatewayCount {
			node.role = ovgatev1.Role_ROLE_GATEWAY
		} else if index < observerCount {
			node.role, node.isCutOffFromHosts = ovgatev1.Role_ROLE_CONTROL, true
		}
		node.monitor = NewMonitor(Node{ID: node.id, Role: node.role, Name: node.id.String(), DataPortCount: 2}, f.random, 0)
		node.monitor.SetKnowsAllHosts()
		f.nodes, f.nodesByID[node.id] = append(f.nodes, node), node
	}
	for _, observer := range f.nodes[:observerCount] {
		for _, other := range f.nodes {
			if other != observer {
				observer.monitor.Add(other.monitor.self, 0)
				other.monitor.Add(observer.monitor.self, 0)
			}
		}
	}
	f.victim = f.nodes[0]
	return f, f.nodes[observerCount:]
}

// runLossyStep drops 5% of the step's messages.
func (f *fleet) runLossyStep() {
	start := f.now
	f.runFor(fleetStep)
	for _, node := range f.nodes {
		node.queue = slices.DeleteFunc(node.queue, func(message fleetMessage) bool { return message.sentAt == start && f.random.IntN(20) == 0 })
	}
}

// measureLossyVerdict kills the victim together with 27 hosts, and returns the time until its first verdict, or 30 s.
func measureLossyVerdict(t *testing.T, seed uint64) time.Duration {
	f, hosts := newLossyFleet(t, seed)
	for f.now < 2*time.Second {
		f.runLossyStep()
	}
	killTime := f.now
	for _, node := range append(hosts[:27:27], f.victim) {
		node.isDead = true
	}
	for f.firstVerdictTime == 0 && f.now-killTime < 30*time.Second {
		f.runLossyStep()
	}
	return cmp.Or(f.firstVerdictTime, f.now) - killTime
}

func TestKnownBugLossAmongDeadAndStarvedHostsDelaysAVerdict(t *testing.T) {
	const runCount = 200
	for seed := range uint64(runCount) {
		if measureLossyVerdict(t, seed) > maxResetTime {
			return
		}
	}
	t.Errorf("all %d runs have a verdict within %s, expected a later one; if the bug is fixed, update the known issues", runCount, maxResetTime)
}
