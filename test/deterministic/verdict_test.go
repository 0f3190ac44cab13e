package deterministic

import (
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/liveness"
	"github.com/ovgate/ovgate/internal/model"
)

// The rule for verdicts, stated apart from the constants of package liveness.
const (
	requiredSilence = 3 * time.Second
	confirmationAge = time.Second
	// maxCountedFreeze is the part of a freeze that a host cannot tell from the wait for its next tick.
	maxCountedFreeze = 1250 * time.Millisecond
	// maxCountedObserverFreeze is the same for a gateway or control node.
	maxCountedObserverFreeze = 300 * time.Millisecond
)

// silence is the true silence of one gateway incarnation at one process.
type silence struct {
	duration time.Duration
	// confirmableAt is the last time at which duration was at least requiredSilence.
	confirmableAt time.Duration
}

// getSilence counts from the process's start for an incarnation that it has never heard.
func (p *process) getSilence(id model.IncarnationID) *silence {
	if p.silences[id] == nil {
		copied := *p.silences[0]
		p.silences[id] = &copied
	}
	return p.silences[id]
}

func (s *simulation) addSilence(p *process, elapsed time.Duration) {
	for _, record := range p.silences {
		if record.duration += elapsed; record.duration >= requiredSilence {
			record.confirmableAt = max(s.now, p.frozenUntil)
		}
	}
}

func (s *simulation) describeNode(p *process) liveness.Node {
	return liveness.Node{ID: p.id, Role: p.role, Name: p.name, MemberCount: len(s.controls), DataPortCount: 2}
}

func (s *simulation) tickMonitor(p *process) {
	if s.now >= p.nextTick {
		p.nextTick = s.now + p.monitor.TickInterval()
		s.performActions(p, p.monitor.Tick(nil, s.now, s.now))
	}
	if p.role == roleGateway && p.monitor.IsIsolated(s.now) {
		s.endGateway(p)
	}
}

func (s *simulation) performActions(p *process, actions []liveness.Action) {
	for _, action := range actions {
		if action.Kind == liveness.IssueVerdict {
			s.issueQuorumVerdict(p, s.getProcess(action.Subject))
			continue
		}
		to, askedAt, status := s.getProcess(action.To), s.now, s.getGatewayStatus(p)
		s.sendControlMessage(p, to, func() {
			switch {
			case action.Kind == liveness.SendHeartbeat:
				to.monitor.SetLacksMajority(p.id, action.LacksMajority)
			case action.Kind == liveness.SendHeartbeatRequest:
				if to.role == roleHost {
					to.placement.HandleHeartbeat(s.getTime(), p.id, status)
				}
				s.sendControlMessage(to, p, func() {
					s.performActions(p, p.monitor.RecordHeartbeatAnswer(to.id, action.Port, action.CheckIndex, s.now))
				})
			case to.verdicts[action.Subject]:
				s.sendVerdict(to, p, s.getProcess(action.Subject))
			case action.Kind == liveness.SendSilenceQuery:
				if answer, isDue := to.monitor.AnswerQuery(action.Subject, askedAt, s.now); isDue {
					s.sendControlMessage(to, p, func() { s.performActions(p, p.monitor.RecordAnswer(to.id, answer, s.now)) })
				}
			}
		})
	}
}

func (s *simulation) issueQuorumVerdict(observer, subject *process) {
	silentAt := map[ovgatev1.Role]map[*machine]bool{roleHost: {}, roleControl: {}, roleGateway: {}}
	gatewayNodes := map[*machine]bool{}
	for _, p := range s.processes {
		confirmableAt := p.getSilence(subject.id).confirmableAt
		if p != subject && confirmableAt != 0 && s.now-confirmableAt <= confirmationAge+step {
			silentAt[p.role][p.machine] = true
		}
		if p.role == roleGateway && (p == observer || observer.peers[p.id]) {
			gatewayNodes[p.machine] = true
		}
	}
	hostCount, controlCount, gatewayCount := len(silentAt[roleHost]), len(silentAt[roleControl]), len(silentAt[roleGateway])
	hasControls := 2*controlCount > len(s.controls)
	hasHostQuorum := 2*hostCount > len(s.hosts) && (hasControls || 2*gatewayCount >= len(gatewayNodes))
	s.require(hasHostQuorum || (hasControls && 2*gatewayCount > len(gatewayNodes)),
		"%s declares %s dead, which was silent at only %d of %d hosts, %d of %d control nodes and %d of %d gateway nodes",
		observer.name, subject.name, hostCount, len(s.hosts), controlCount, len(s.controls), gatewayCount, len(gatewayNodes))
	s.counts.verdicts++
	s.issueVerdict(observer, subject)
}

// issueVerdict broadcasts three times. A node that misses all of them must ask.
func (s *simulation) issueVerdict(issuer, subject *process) {
	s.require(s.mayKillGateways, "%s declares %s dead under faults that must cause no verdict", issuer.name, subject.name)
	broadcast := func() {
		for _, peer := range s.listPeers(issuer) {
			s.sendVerdict(issuer, peer, subject)
		}
	}
	broadcast()
	s.applyVerdict(issuer, subject)
	for _, delay := range []time.Duration{liveness.PeerInterval, 2 * liveness.PeerInterval} {
		s.schedule(delay, func() {
			if s.isRunning(issuer) {
				broadcast()
			}
		})
	}
}

func (s *simulation) sendVerdict(from, to, subject *process) {
	s.sendControlMessage(from, to, func() { s.applyVerdict(to, subject) })
}

func (s *simulation) applyVerdict(p, subject *process) {
	p.verdicts[subject.id] = true
	delete(p.peers, subject.id)
	p.monitor.Remove(subject.id)
	if p.role == roleHost {
		p.placement.RemoveGateway(subject.id)
	}
	if p == subject && p.isAlive() {
		p.process = nil
	}
}

// endGateway is the end of an incarnation that finds itself isolated, or frozen for too long.
func (s *simulation) endGateway(p *process) { s.issueVerdict(p, p) }

func (s *simulation) freezeProcess(p *process, duration time.Duration) {
	if !s.isRunning(p) {
		return
	}
	p.frozenUntil = (s.now + duration).Truncate(step)
	if p.role == roleHost {
		s.addSilence(p, min(duration, maxCountedFreeze))
	} else {
		s.addSilence(p, min(duration, maxCountedObserverFreeze))
	}
	if p.role == roleGateway && duration >= liveness.IsolationThreshold {
		s.schedule(p.frozenUntil-s.now-step, func() {
			if p.isAlive() {
				s.endGateway(p)
			}
		})
	}
}
