package deterministic

import (
	"time"

	"github.com/ovgate/ovgate/internal/liveness"
	"github.com/ovgate/ovgate/internal/model"
)

// The rule for verdicts, stated apart from the constants of package liveness.
const (
	requiredSilence = 3 * time.Second
	confirmationAge = time.Second
	// maxCountedFreeze is the part of a freeze that a host cannot tell from the wait for its next tick.
	maxCountedFreeze = 1250 * time.Millisecond
)

// silence is the true silence of one gateway incarnation at one host process.
type silence struct {
	duration time.Duration
	// confirmableAt is the last time at which duration was at least requiredSilence.
	confirmableAt time.Duration
}

// getSilence counts from the host's start for an incarnation that it has never heard.
func (p *process) getSilence(id model.IncarnationID) *silence {
	if p.silences[id] == nil {
		copied := *p.silences[0]
		p.silences[id] = &copied
	}
	return p.silences[id]
}

func (s *simulation) addSilence(host *process, elapsed time.Duration) {
	for _, record := range host.silences {
		if record.duration += elapsed; record.duration >= requiredSilence {
			record.confirmableAt = max(s.now, host.frozenUntil)
		}
	}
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
		to, askedAt := s.getProcess(action.To), s.now
		s.sendControlMessage(p, to, func() {
			switch {
			case action.Kind == liveness.SendHeartbeat:
				to.monitor.SetLacksMajority(p.id, action.LacksMajority)
			case action.Kind == liveness.SendHeartbeatRequest:
				s.sendControlMessage(to, p, func() {})
			case to.verdicts[action.Subject]:
				s.sendVerdict(to, p, s.getProcess(action.Subject))
			case action.Kind == liveness.SendSilenceQuery && to.monitor.ConfirmsSilence(action.Subject, s.now):
				s.sendControlMessage(to, p, func() { s.recordConfirmation(p, to, s.getProcess(action.Subject), askedAt) })
			}
		})
	}
}

func (s *simulation) recordConfirmation(observer, witness, subject *process, askedAt time.Duration) {
	actions, isDead := observer.monitor.Confirm(witness.id, subject.id, askedAt, s.now)
	s.performActions(observer, actions)
	if !isDead {
		return
	}
	silentHosts := map[*machine]bool{}
	for _, p := range s.processes {
		if p.role == roleHost {
			if confirmableAt := p.getSilence(subject.id).confirmableAt; confirmableAt != 0 && s.now-confirmableAt <= confirmationAge+step {
				silentHosts[p.machine] = true
			}
		}
	}
	s.require(2*len(silentHosts) > len(s.hosts), "%s declares %s dead, which was silent at only %d of %d hosts", observer.name, subject.name, len(silentHosts), len(s.hosts))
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
	}
	if p.role == roleGateway && duration >= liveness.IsolationThreshold {
		s.schedule(p.frozenUntil-s.now-step, func() {
			if p.isAlive() {
				s.endGateway(p)
			}
		})
	}
}
