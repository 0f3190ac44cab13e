package liveness

import (
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// A gateway covers a host that answers on every port. Hearing the host does not show that, because a
// host also sends heartbeats unasked. So each heartbeat request starts a check: it leaves from the
// next data port, and the host answers to its source. One exchange a second thus serves both
// liveness and coverage.
//
// While a check is incomplete, the heartbeats use the control port, so that a blocked data port or a
// slow event loop is no silence. The check's own request is repeated only after an answer
// there, so that a host that answers late gets no additional load. See journal/coverage.md.

const (
	// A check's first fastRetryCount retries are retryInterval apart, and later ones HostInterval.
	retryInterval  = 150 * time.Millisecond
	fastRetryCount = 6
	// controlCheckPeriod is the number of checks of data ports between two of the control port,
	// unless that is suspect.
	controlCheckPeriod = 8
	// A host with a round trip of lateThreshold is short of CPU time, or its path is congested. Only one in
	// lateWorkPeriod of its checks asks for optional work, so that it catches up and yet the work ends.
	lateThreshold  = PeerInterval
	lateWorkPeriod = 8
)

// PortIndex names a port of a gateway: ControlPort, or i+1 for the data port of event loop i.
type PortIndex uint8

// ControlPort is the port of a node's registered endpoint.
const ControlPort PortIndex = 0

// check waits for a host's answer on one port.
type check struct {
	// index tells the answers to this check from late ones to earlier checks.
	index                       uint32
	port                        PortIndex
	isPending, hasControlAnswer bool
	retryCount                  int
	startTime, lastRequest      time.Duration // running time
	hasAnswer                   bool
}

// coverage is a gateway's state for one host. The first checks take all data ports without a pause, and
// later ones one data port a second, so that the cost does not grow with their number.
type coverage struct {
	check
	// dataCheckCount is the number of complete checks of data ports.
	dataCheckCount int
	// These are running times. validUntil is HeardThreshold after the last complete check.
	lastAnswer, validUntil time.Duration
	// isLate is set if the last answered check of a data port has had a round trip of lateThreshold.
	isLate bool
}

// startCheck returns the request of the host's next check.
func (monitor *Monitor) startCheck(host *peer, running time.Duration) Action {
	state := &host.coverage
	port := ControlPort
	isControlPortDue := state.dataCheckCount%controlCheckPeriod == 0 || monitor.isControlPortSuspect(running)
	if monitor.self.DataPortCount > 0 && (state.port == ControlPort || !isControlPortDue) {
		port = PortIndex(1 + state.dataCheckCount%monitor.self.DataPortCount)
	}
	state.check = check{index: state.index + 1, port: port, isPending: true, startTime: running, lastRequest: running}
	host.lastSent = running
	request := newCheckRequest(host, port)
	request.SparesHost = state.isLate && state.index%lateWorkPeriod != 0
	return request
}

// isControlPortSuspect reports whether all gateways and control nodes, whose heartbeats arrive at that port, have missed one.
func (monitor *Monitor) isControlPortSuspect(running time.Duration) bool {
	return len(monitor.observers) > 0 && !slices.ContainsFunc(monitor.observers, func(observer *peer) bool {
		return observer.isHeardWithin(missedHeartbeatThreshold, running)
	})
}

func newCheckRequest(host *peer, port PortIndex) Action {
	state := &host.coverage
	return Action{Kind: SendHeartbeatRequest, To: host.ID, Port: port, CheckIndex: state.index, SparesHost: !state.hasAnswer}
}

// takeRetry reports whether the request is due again.
func (current *check) takeRetry(running time.Duration) bool {
	interval := retryInterval
	if current.retryCount >= fastRetryCount {
		interval = HostInterval
	}
	if !current.isPending || !current.hasControlAnswer || !isDue(&current.lastRequest, running, interval) {
		return false
	}
	current.retryCount++
	return true
}

// needsRepeat keeps random loss from looking like silence, or like a failed check.
func needsRepeat(host *peer, running time.Duration) bool {
	isUnheard := !host.isHeardWithin(repeatThreshold, running) && running-host.silentSince < SilenceThreshold
	answerAge := running - host.coverage.lastAnswer
	return isUnheard || (answerAge >= repeatThreshold && answerAge < HeardThreshold)
}

func (monitor *Monitor) appendHostHeartbeats(actions []Action, running, wallTime time.Duration) []Action {
	for _, host := range monitor.hosts {
		state := &host.coverage
		if state.takeRetry(running) {
			actions = append(actions, newCheckRequest(host, state.port))
		}
		interval := HostInterval
		if !state.isLate && needsRepeat(host, running) {
			interval = PeerInterval
		}
		switch {
		case state.isPending && isDue(&host.lastSent, running, interval):
			actions = append(actions, newCheckRequest(host, ControlPort))
		case !state.isPending && host.isHeartbeatDue(running, wallTime, HostInterval):
			actions = append(actions, monitor.startCheck(host, running))
		}
	}
	return actions
}

// RecordHeartbeatAnswer takes a host's answer that arrived at port, and returns the next request if it is due at once.
func (monitor *Monitor) RecordHeartbeatAnswer(id model.IncarnationID, port PortIndex, checkIndex uint32, now time.Duration) []Action {
	host := monitor.peers[id]
	if host == nil || host.Role != ovgatev1.Role_ROLE_HOST {
		return nil
	}
	state := &host.coverage
	running := monitor.clock.Read(now)
	state.lastAnswer = running
	if checkIndex != state.index {
		return nil
	}
	if !state.hasAnswer {
		state.hasAnswer = true
		// A repeat uses the control port, so only the first answer at a data port shows a delay instead of a loss.
		if state.port != ControlPort {
			state.isLate = port == state.port && running-state.startTime >= lateThreshold
		}
	}
	if port == ControlPort {
		state.hasControlAnswer = true
	}
	if !state.isPending || port != state.port {
		return nil
	}
	state.isPending = false
	if port != ControlPort {
		state.dataCheckCount++
	}
	if state.dataCheckCount < monitor.self.DataPortCount || (port == ControlPort && monitor.self.DataPortCount > 0) {
		return []Action{monitor.startCheck(host, running)}
	}
	if running >= state.validUntil {
		monitor.recordContactChange(host)
	}
	state.validUntil = running + HeardThreshold
	return nil
}

// IsAnswering reports whether a host has completed a check of the local gateway within HeardThreshold.
func (monitor *Monitor) IsAnswering(id model.IncarnationID, now time.Duration) bool {
	host := monitor.peers[id]
	return host != nil && monitor.clock.Read(now) < host.coverage.validUntil
}

// InheritCoverage lets the last check of a host's previous incarnation count for its successor.
func (monitor *Monitor) InheritCoverage(successor, previous model.IncarnationID) {
	monitor.peers[successor].coverage.validUntil = monitor.peers[previous].coverage.validUntil
}
