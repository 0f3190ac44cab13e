// Package coverage decides, without I/O, whether a host answers a gateway on the ports that carry
// data. Heartbeats cannot show that: they use another port, and a host also sends them unasked.
package coverage

import "time"

const (
	// checkInterval is the period at which one port is checked, and at which a failed check is repeated.
	checkInterval = time.Second
	// A check fails after maxProbeCount probes at repeatInterval. Counting probes instead of time keeps
	// a freeze of the gateway from looking like a silence of its hosts.
	repeatInterval = 200 * time.Millisecond
	maxProbeCount  = 6
)

// PortSet has bit i set for the data port with index i.
type PortSet uint64

// AllPorts has every port.
const AllPorts = ^PortSet(0)

// Host is the state of one host. The first check covers all ports, and later ones take them in turn,
// so that the cost does not grow with their number.
type Host struct {
	portCount, nextPortIndex int
	// unanswered holds the ports for which the current check waits.
	unanswered PortSet
	probeCount int
	// probedAt is the time of the latest probe.
	probedAt    time.Duration
	isAnswering bool
}

// NewHost returns a Host that does not answer yet. portCount is 1 to 64.
func NewHost(portCount int) *Host {
	return &Host{portCount: portCount, unanswered: 1<<portCount - 1, probedAt: -checkInterval}
}

// IsAnswering reports whether the latest check that has ended was successful.
func (host *Host) IsAnswering() bool { return host.isAnswering }

// TakeProbes returns the ports from which a probe is due at the monotonic time now. isHeartbeatSlot
// starts a check early, at a time at which the host wakes up anyway.
func (host *Host) TakeProbes(now time.Duration, isHeartbeatSlot bool) PortSet {
	age := now - host.probedAt
	switch {
	case age < repeatInterval:
		return 0
	case host.unanswered == 0:
		if age < checkInterval && !isHeartbeatSlot {
			return 0
		}
		host.unanswered = 1 << host.nextPortIndex
		host.nextPortIndex = (host.nextPortIndex + 1) % host.portCount
		host.probeCount = 0
	case host.probeCount >= maxProbeCount:
		host.isAnswering = false
		if age < checkInterval {
			return 0
		}
	}
	host.probeCount++
	host.probedAt = now
	return host.unanswered
}

// HandleAnswer takes the answer to a probe from ports, and reports whether IsAnswering has become true.
func (host *Host) HandleAnswer(ports PortSet) (hasChanged bool) {
	host.unanswered &^= ports
	if host.unanswered != 0 || host.isAnswering {
		return false
	}
	host.isAnswering = true
	return true
}
