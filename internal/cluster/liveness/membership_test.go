package liveness

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// partitionSide holds the Monitors of one side of a partition, which exchange messages without delay.
type partitionSide struct {
	now      time.Duration
	nodes    map[string]Node
	monitors map[model.IncarnationID]*Monitor
	// hasVerdict is set by a verdict on gateway g0.
	hasVerdict bool
}

// registerNode takes a name that starts with its role's initial. The suffix "'" marks a second incarnation.
func (side *partitionSide) registerNode(label string) Node {
	roles := map[byte]ovgatev1.Role{'c': ovgatev1.Role_ROLE_CONTROL, 'g': ovgatev1.Role_ROLE_GATEWAY, 'h': ovgatev1.Role_ROLE_HOST}
	node := Node{ID: model.IncarnationID(len(side.nodes) + 1), Role: roles[label[0]], Name: strings.TrimSuffix(label, "'")}
	side.nodes[label] = node
	for _, monitor := range side.monitors {
		monitor.Add(node, side.now)
	}
	return node
}

func (side *partitionSide) startNode(label string) {
	node := side.registerNode(label)
	monitor := NewMonitor(node, rand.New(rand.NewPCG(1, 1)), side.now)
	for _, other := range side.nodes {
		if other != node {
			monitor.Add(other, side.now)
		}
	}
	monitor.SetKnowsAllHosts()
	side.monitors[node.ID] = monitor
}

// runFor lets the nodes in hearers hear the unreachable node g0.
func (side *partitionSide) runFor(duration time.Duration, hearers ...string) {
	for end := side.now + duration; side.now < end; side.now += observerTick {
		for _, label := range hearers {
			side.monitors[side.nodes[label].ID].Hear(side.nodes["g0"].ID, side.now)
		}
		for id, monitor := range side.monitors {
			for _, other := range side.monitors {
				other.Hear(id, side.now)
			}
			for actions := monitor.Tick(nil, side.now, side.now); len(actions) > 0; actions = actions[1:] {
				action := actions[0]
				side.hasVerdict = side.hasVerdict || (action.Kind == IssueVerdict && action.Subject == side.nodes["g0"].ID)
				if witness := side.monitors[action.To]; witness != nil && action.Kind == SendSilenceQuery {
					if answer, isDue := witness.AnswerQuery(action.Subject, side.now, side.now); isDue {
						actions = append(actions, monitor.RecordAnswer(action.To, answer, side.now)...)
					}
				}
			}
		}
	}
}

// newPartitionSide returns a side whose nodes have just heard gateway g0 for the last time.
func newPartitionSide(running, unreachable string) *partitionSide {
	side := &partitionSide{nodes: map[string]Node{}, monitors: map[model.IncarnationID]*Monitor{}}
	for _, label := range strings.Fields(unreachable) {
		side.registerNode(label)
	}
	for _, label := range strings.Fields(running) {
		side.startNode(label)
	}
	side.runFor(time.Second, strings.Fields(running)...)
	return side
}

func TestJoiningNodesMakeNoQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		running, unreachable, started string
		expectsVerdict                bool
	}{
		"a gateway joins":                        {"c0 g1 h2", "g0 h0 h1", "g2", false},
		"two gateways join":                      {"c0 g1 h2", "g0 h0 h1", "g2 g3", false},
		"a gateway joins and starts a second":    {"c0 g1 h2", "g0 h0 h1", "g2 g2'", false},
		"a gateway and control nodes join":       {"c0 g1 h2", "g0 h0 h1", "g2 c1 c2", false},
		"hosts join":                             {"c0 g1 h2", "g0 h0 h1", "h3 h4", false},
		"a gateway joins half of the hosts":      {"c0 g1 h1", "g0 h0", "g2", true},
		"a gateway and a host join":              {"c0 g1 h2", "g0 h0 h1", "g2 h3", false},
		"the quorum does not need the new nodes": {"c0 g1 g2 h2", "g0 h0 h1", "g3 h3", true},
		"a dead gateway node starts again":       {"c0 g1 h2", "g0 g2 h0 h1", "g2'", true},
		"the suspect's node starts again":        {"c0 h2", "g0 h0 h1", "g0'", true},
		"the first host joins after the suspect": {"c0", "g0", "h0", true},
	} {
		side := newPartitionSide(test.running, test.unreachable)
		for _, label := range strings.Fields(test.started) {
			side.startNode(label)
			side.runFor(observerTick)
		}
		if side.runFor(10 * time.Second); side.hasVerdict != test.expectsVerdict {
			t.Errorf("%s: a verdict on g0 is %t, expected %t", name, side.hasVerdict, test.expectsVerdict)
		}
	}
}

func TestJoiningNodesEndNoSuspicion(t *testing.T) {
	for _, started := range []string{"g2", "h3"} {
		side := newPartitionSide("c0 g1 h2", "g0 h0 h1")
		side.startNode(started)
		if side.runFor(3 * time.Second); !side.monitors[side.nodes["g1"].ID].MayBeSuspected() {
			t.Errorf("after the start of %s, MayBeSuspected of g1 is false, expected true", started)
		}
	}
}

// g0 has reported that most hosts were down before it fell silent, so no other side has them.
func TestJoiningGatewayCountsIfTheSuspectHadNoHosts(t *testing.T) {
	side := newPartitionSide("c0 g1 h2", "g0 h0 h1")
	for _, monitor := range side.monitors {
		monitor.SetLacksMajority(side.nodes["g0"].ID, true)
	}
	side.startNode("g2")
	if side.runFor(maxResetTime); !side.hasVerdict {
		t.Errorf("g0 has no verdict after %v", maxResetTime)
	}
}
