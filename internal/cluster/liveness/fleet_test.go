package liveness

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

var seedCount = flag.Uint64("seeds", 1, "number of seeds for each case of TestVerdictInALargeFleet")

const (
	fleetHostCount    = 1200
	fleetGatewayCount = 32
	fleetControlCount = 3
	// fleetStep is the resolution of the simulated clock, and the network's one-way delay.
	fleetStep = 5 * time.Millisecond
	// maxIssueDelay allows two round trips to a starved host.
	maxIssueDelay = SilenceThreshold + 600*time.Millisecond
	// maxResetTime is the limit of P3.
	maxResetTime = 5 * time.Second
)

// The messages that the mesh sends in addition to the Monitor's actions.
const (
	sendAnswer = IssueVerdict + 1 + iota
	sendVerdict
)

type fleetMessage struct {
	kind            ActionKind
	sender          *fleetNode
	subject         model.IncarnationID
	askedAt, sentAt time.Duration
	lacksMajority   bool
	port            PortIndex
	checkIndex      uint32
	answer          Answer
}

type fleetNode struct {
	id      model.IncarnationID
	role    ovgatev1.Role
	monitor *Monitor
	queue   []fleetMessage
	// lastRun and nextRun are the times at which the node gets a CPU.
	lastRun, nextRun, nextTick time.Duration
	isDead, isCutOffFromHosts  bool
	hasVerdict                 bool
	broadcastTimes             []time.Duration
}

// fleetCase describes the hosts' CPU time, and the observers that fail besides the victim.
type fleetCase struct {
	// isStarved hosts run every 50 to 300 ms, and the others in every step.
	isStarved bool
	// serviceRate is the number of messages that a host handles in a second.
	serviceRate int
	// deadCount observers die one second after the victim. cutOffCount others hear only observers.
	deadCount, cutOffCount int
	// maxMessageCount limits the queries, confirmations and verdicts. One poll with its verdict takes 6,000.
	maxMessageCount int
}

type fleet struct {
	fleetCase
	t                *testing.T
	random           *rand.Rand
	now              time.Duration
	nodes            []*fleetNode // gateways, control nodes, hosts
	nodesByID        map[model.IncarnationID]*fleetNode
	victim           *fleetNode
	firstVerdictTime time.Duration
	// messageCount excludes heartbeats.
	messageCount int
}

func newFleet(t *testing.T, testCase fleetCase, seed uint64) *fleet {
	f := &fleet{fleetCase: testCase, t: t, random: rand.New(rand.NewPCG(seed, 0)), nodesByID: map[model.IncarnationID]*fleetNode{}}
	for _, role := range slices.Concat(
		slices.Repeat([]ovgatev1.Role{ovgatev1.Role_ROLE_GATEWAY}, fleetGatewayCount),
		slices.Repeat([]ovgatev1.Role{ovgatev1.Role_ROLE_CONTROL}, fleetControlCount),
		slices.Repeat([]ovgatev1.Role{ovgatev1.Role_ROLE_HOST}, fleetHostCount),
	) {
		node := &fleetNode{id: model.IncarnationID(f.random.Uint64()), role: role}
		node.monitor = NewMonitor(Node{ID: node.id, Role: role, Name: node.id.String(), DataPortCount: 2}, f.random, 0)
		node.monitor.SetKnowsAllHosts()
		f.nodes, f.nodesByID[node.id] = append(f.nodes, node), node
	}
	for _, observer := range f.nodes[:fleetGatewayCount+fleetControlCount] {
		for _, other := range f.nodes {
			if other != observer {
				observer.monitor.Add(other.monitor.self, 0)
				other.monitor.Add(observer.monitor.self, 0)
			}
		}
	}
	f.victim = f.nodes[0]
	return f
}

func (f *fleet) sendMessage(to *fleetNode, message fleetMessage) {
	if message.kind > SendHeartbeatRequest {
		f.messageCount++
	}
	from := message.sender
	isBlocked := from.isCutOffFromHosts && to.role == ovgatev1.Role_ROLE_HOST || to.isCutOffFromHosts && from.role == ovgatev1.Role_ROLE_HOST
	if message.sentAt = f.now; !to.isDead && !isBlocked {
		to.queue = append(to.queue, message)
	}
}

func (f *fleet) performActions(node *fleetNode, actions []Action) {
	for _, action := range actions {
		if action.Kind == IssueVerdict {
			f.issueVerdict(node, f.nodesByID[action.Subject])
			continue
		}
		f.sendMessage(f.nodesByID[action.To], fleetMessage{kind: action.Kind, sender: node, subject: action.Subject, askedAt: f.now, lacksMajority: action.LacksMajority, port: action.Port, checkIndex: action.CheckIndex})
	}
}

// handleMessage follows package mesh, but spreads only the verdict on the victim.
func (f *fleet) handleMessage(node *fleetNode, message fleetMessage) {
	node.monitor.Hear(message.sender.id, f.now)
	reply := fleetMessage{sender: node, subject: message.subject, askedAt: message.askedAt, port: message.port, checkIndex: message.checkIndex}
	switch isQuery := message.kind == SendSilenceQuery || message.kind == SendVerdictQuery; {
	case message.kind == SendHeartbeat:
		node.monitor.SetLacksMajority(message.sender.id, message.lacksMajority)
		f.performActions(node, node.monitor.RecordHeartbeatAnswer(message.sender.id, message.port, message.checkIndex, f.now))
	case message.kind == SendHeartbeatRequest:
		reply.kind = SendHeartbeat
	case isQuery && node.hasVerdict && message.subject == f.victim.id:
		reply.kind = sendVerdict
	case message.kind == SendSilenceQuery:
		if answer, isDue := node.monitor.AnswerQuery(message.subject, message.askedAt, f.now); isDue {
			reply.kind, reply.answer = sendAnswer, answer
		}
	case message.kind == sendVerdict:
		f.applyVerdict(node)
	case message.kind == sendAnswer:
		f.performActions(node, node.monitor.RecordAnswer(message.sender.id, message.answer, f.now))
	}
	if reply.kind != 0 {
		f.sendMessage(message.sender, reply)
	}
}

func (f *fleet) issueVerdict(node, subject *fleetNode) {
	if !subject.isDead {
		f.t.Fatalf("at %v: verdict on the live gateway %s", f.now, subject.id)
	} else if subject == f.victim {
		f.applyVerdict(node)
		node.broadcastTimes = []time.Duration{f.now, f.now + PeerInterval, f.now + 2*PeerInterval}
		if f.firstVerdictTime == 0 {
			f.firstVerdictTime = f.now
		}
	}
}

func (f *fleet) applyVerdict(node *fleetNode) {
	node.hasVerdict = true
	node.monitor.Remove(f.victim.id)
}

func (f *fleet) runNode(node *fleetNode) {
	budget := len(node.queue)
	if node.role == ovgatev1.Role_ROLE_HOST {
		rate := time.Duration(f.serviceRate)
		budget = min(budget, int(f.now*rate/time.Second-node.lastRun*rate/time.Second))
		if node.lastRun = f.now; f.isStarved {
			node.nextRun = f.now + time.Duration(50+f.random.IntN(251))*time.Millisecond
		}
	}
	for ; budget > 0 && node.queue[0].sentAt < f.now; budget-- {
		f.handleMessage(node, node.queue[0])
		node.queue = node.queue[1:]
	}
	if f.now >= node.nextTick {
		node.nextTick = f.now + node.monitor.GetTickDelay(node.id, f.now)
		f.performActions(node, node.monitor.Tick(nil, f.now, f.now))
	}
	if len(node.broadcastTimes) > 0 && f.now >= node.broadcastTimes[0] {
		node.broadcastTimes = node.broadcastTimes[1:]
		for _, other := range f.nodes {
			f.sendMessage(other, fleetMessage{kind: sendVerdict, sender: node})
		}
	}
}

func (f *fleet) runFor(duration time.Duration) {
	for end := f.now + duration; f.now < end; f.now += fleetStep {
		for _, node := range f.nodes {
			if !node.isDead && f.now >= node.nextRun {
				f.runNode(node)
			}
		}
	}
}

// measureVerdict kills the victim, and returns the time until its first verdict and until every
// live node has that. Both are 0 if that takes more than 30 s.
func (f *fleet) measureVerdict() (issueDelay, spreadDelay time.Duration) {
	f.runFor(2*time.Second + time.Duration(f.random.IntN(1000))*time.Millisecond)
	killTime := f.now
	f.victim.isDead, f.messageCount = true, 0
	f.runFor(time.Second)
	for index, node := range f.nodes[1:][:f.deadCount+f.cutOffCount] {
		node.isDead, node.isCutOffFromHosts = index < f.deadCount, true
	}
	for slices.ContainsFunc(f.nodes, func(node *fleetNode) bool { return !node.isDead && !node.hasVerdict }) {
		if f.runFor(fleetStep); f.now-killTime > 30*time.Second {
			return 0, 0
		}
	}
	spreadDelay = f.now - killTime
	for slices.ContainsFunc(f.nodes, func(node *fleetNode) bool { return len(node.broadcastTimes) > 0 }) {
		f.runFor(fleetStep)
	}
	return f.firstVerdictTime - killTime, spreadDelay
}

// TestVerdictInALargeFleet measures on a simulated clock. Heartbeats alone are 32 messages a second for a host.
func TestVerdictInALargeFleet(t *testing.T) {
	for name, testCase := range map[string]fleetCase{
		"idle":             {serviceRate: 10000, maxMessageCount: 42000},
		"idle, 33 cut off": {serviceRate: 10000, cutOffCount: 33, maxMessageCount: 10000},
		"starved":          {isStarved: true, serviceRate: 10000, maxMessageCount: 30000},
		"slow":             {isStarved: true, serviceRate: 60, maxMessageCount: 40000},
		"slow, 30 dead":    {isStarved: true, serviceRate: 60, deadCount: 30, maxMessageCount: 40000},
		"slow, 17 cut off": {isStarved: true, serviceRate: 60, cutOffCount: 17, maxMessageCount: 40000},
		"slow, 33 cut off": {isStarved: true, serviceRate: 60, cutOffCount: 33, maxMessageCount: 40000},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range *seedCount {
				f := newFleet(t, testCase, seed)
				issueDelay, spreadDelay := f.measureVerdict()
				t.Logf("seed %d: verdict after %v, at all nodes after %v, %d messages", seed, issueDelay, spreadDelay, f.messageCount)
				if spreadDelay == 0 || issueDelay > maxIssueDelay || spreadDelay > maxResetTime || f.messageCount > testCase.maxMessageCount {
					t.Errorf("seed %d: expected the verdict within %v, at all nodes within %v, and at most %d messages",
						seed, maxIssueDelay, maxResetTime, testCase.maxMessageCount)
				}
			}
		})
	}
}
