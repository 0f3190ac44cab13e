package liveness

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

func TestNoPartitionHasTwoQuorums(t *testing.T) {
	var shares []share
	for groupSize := 1; groupSize <= 6; groupSize++ {
		for count := range groupSize + 1 {
			shares = append(shares, share{count, groupSize})
		}
	}
	getRest := func(part share) share { return share{part.groupSize - part.count, part.groupSize} }
	hasQuorum := func(votes tally) bool { return votes.hasHostQuorum() || votes.hasObserverMajorities() }
	for _, hosts := range shares {
		for _, controls := range shares {
			for _, gateways := range shares {
				side := tally{hosts, controls, gateways}
				if hasQuorum(side) && hasQuorum(tally{getRest(hosts), getRest(controls), getRest(gateways)}) {
					t.Errorf("both %+v and the other side have a quorum", side)
				}
			}
		}
	}
}

// measureVerdictTime runs the Monitor of the first node for 6 s beside the silent gateway g0, and
// returns the time of the verdict on that, or 0. A node is a name that starts with its role's initial,
// and a behavior: "+" confirms, "!" still hears g0, and "-" is down.
func measureVerdictTime(script string, memberCount int) time.Duration {
	const suspect = 100
	roles := map[byte]ovgatev1.Role{'c': ovgatev1.Role_ROLE_CONTROL, 'g': ovgatev1.Role_ROLE_GATEWAY, 'h': ovgatev1.Role_ROLE_HOST}
	var nodes []Node
	var behaviors []byte
	for index, field := range strings.Fields(script) {
		nodes = append(nodes, Node{ID: model.IncarnationID(index), Role: roles[field[0]], Name: field[:len(field)-1], MemberCount: memberCount})
		behaviors = append(behaviors, field[len(field)-1])
	}
	monitor := NewMonitor(nodes[0], rand.New(rand.NewPCG(1, 1)), 0)
	monitor.Add(Node{ID: suspect, Role: ovgatev1.Role_ROLE_GATEWAY, Name: "g0"}, 0)
	monitor.Hear(suspect, 0)
	for _, node := range nodes[1:] {
		monitor.Add(node, 0)
	}
	monitor.SetKnowsAllHosts()
	for now := time.Duration(0); now < 6*time.Second; now += observerTick {
		for _, node := range nodes {
			if behaviors[node.ID] != '-' {
				monitor.Hear(node.ID, now)
			}
		}
		for actions := monitor.Tick(nil, now, now); len(actions) > 0; actions = actions[1:] {
			switch action := actions[0]; {
			case action.Subject != suspect || action.Kind == SendVerdictQuery:
			case action.Kind == IssueVerdict:
				return now
			case behaviors[action.To] == '+':
				actions = append(actions, monitor.RecordAnswer(action.To, Answer{Subject: suspect, AskedAt: now, IsConfirmation: true}, now)...)
			case behaviors[action.To] == '!' && nodes[action.To].Role == ovgatev1.Role_ROLE_HOST:
				monitor.RecordAnswer(action.To, Answer{Subject: suspect, AskedAt: now, IsObjection: true}, now)
			}
		}
	}
	return 0
}

func TestQuorums(t *testing.T) {
	const never, withHosts, withoutHosts = 0, 3200 * time.Millisecond, 3700 * time.Millisecond
	// The sample gets a round trip, and the observer is in the second group.
	const afterPoll = withoutHosts + maxRoundTrip + lastRequestTimeout + minRoundTrip
	const tenHostsDown = " h0- h1- h2- h3- h4- h5- h6- h7- h8- h9-"
	for name, test := range map[string]struct {
		script      string
		memberCount int
		expected    time.Duration
	}{
		"hosts and control nodes":                 {"c0+ c1+ c2- g1- g2- h0+ h1+ h2!", 3, withHosts},
		"hosts and half of the gateways":          {"g1+ c0- c1- c2- h0+ h1+ h2-", 3, withHosts},
		"hosts alone":                             {"c0+ c1- c2- g1+ g2- h0+ h1+ h2+", 3, never},
		"half of the hosts":                       {"c0+ c1+ c2+ g1+ h0+ h1-", 3, never},
		"control nodes that never registered":     {"c0+ g1- g2- h0+", 3, never},
		"external store":                          {"c0+ g1- g2- h0+", 0, withHosts},
		"control nodes and gateways":              {"g1+ g2+ c0+ c1+ c2- h0+ h1- h2-", 3, withoutHosts},
		"one host objects":                        {"g1+ g2+ c0+ c1+ c2+ h0! h1- h2-", 3, never},
		"more hosts down than a sample":           {"g1+ g2+ c0+" + tenHostsDown, 1, afterPoll},
		"one host among many objects":             {"g1+ g2+ c0+ h10!" + tenHostsDown + strings.ReplaceAll(tenHostsDown, "h", "h2"), 1, never},
		"a node's processes count once":           {"g1+ g1+ g1+ g2- g3- c0- h0+", 1, never},
		"one process of a node hears the suspect": {"g1+ g1! c0- h0+", 1, never},
		"one process of a node is down":           {"g1+ g1- c0- h0+", 1, withHosts},
		"the suspect's own node":                  {"g0+ c0- h0+", 1, withHosts},
	} {
		if actual := measureVerdictTime(test.script, test.memberCount); actual != test.expected {
			t.Errorf("%s: verdict at %v, expected %v (0 is none)", name, actual, test.expected)
		}
	}
}

// Clients' heartbeats rely on both times.
func TestLosingSideAnticipatesItsSuspicion(t *testing.T) {
	const partitionTime = time.Second
	monitor := NewMonitor(Node{ID: 1, Role: ovgatev1.Role_ROLE_GATEWAY, Name: "g0"}, rand.New(rand.NewPCG(1, 1)), 0)
	nodes := []Node{{ID: 2, Role: ovgatev1.Role_ROLE_CONTROL}, {ID: 3, Role: ovgatev1.Role_ROLE_HOST}}
	for now := time.Duration(0); now < 4*time.Second; now += observerTick {
		for _, node := range nodes {
			if now <= partitionTime {
				monitor.Add(node, now)
				monitor.Hear(node.ID, now)
			}
		}
		monitor.Tick(nil, now, now)
		silence := now - partitionTime
		actual := [2]bool{monitor.MayBecomeSuspected(), monitor.MayBeSuspected()}
		if expected := [2]bool{silence >= 500*time.Millisecond, silence >= 1500*time.Millisecond}; actual != expected {
			t.Fatalf("after %v, MayBecomeSuspected and MayBeSuspected are %v, expected %v", silence, actual, expected)
		}
	}
}
