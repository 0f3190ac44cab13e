package path

import "time"

// Effects receives the decisions of a Path.
type Effects interface {
	// SendProbe queues a probe behind the path's packets. The agent returns position and the current
	// time in a Receipt.
	SendProbe(position uint64)
	// SendMTUProbe is SendProbe for an outer IP packet of size bytes, whose answer goes to HandleMTUReceipt.
	SendMTUProbe(size int)
	// OnSilence is called when the path becomes silent, and then in each silenceReportInterval.
	// duration is the age of the first unanswered probe.
	OnSilence(duration time.Duration)
	// OnRecovery reports the end of a silence in which packets were lost, and not only delayed,
	// or a reduction of the MTU.
	OnRecovery()
}

// Path is the state of one event loop toward one host.
type Path struct {
	scheduler *Scheduler
	effects   Effects
	window    window
	mtu       mtuSearch
	prober
	congestion congestion
	tenants    map[string]*tenant
	turns      roundRobin[*tenant]
	// isReady is set while the path is in Scheduler.ready, or is being served.
	isReady bool
}

// tenant holds the VMs of one tenant on one path.
type tenant struct {
	share
	vmCount int
	turns   roundRobin[*attachment]
}

func (t *tenant) isReady() bool {
	_, ok := t.turns.selectMember()
	return ok
}

// NewPath returns a Path, which is live until it is known to be silent.
func (scheduler *Scheduler) NewPath(effects Effects, mtu MTURange) *Path {
	search := mtuSearch{MTURange: mtu, size: mtu.Max}
	return &Path{mtu: search, scheduler: scheduler, effects: effects, window: window{size: scheduler.initialWindow}, tenants: map[string]*tenant{}}
}

// getSpace returns the cost that the path may send now, which is negative after a turn that exceeded it.
func (path *Path) getSpace() int {
	if path.IsSilent() {
		return 0
	}
	return path.window.getSpace()
}

// restartWindowIfQuiet prepares for a resume, at which all loops of the fleet start together. The window of
// a path with little traffic is from a time with other competition (RFC 7661).
func (path *Path) restartWindowIfQuiet() {
	if path.turns.isEmpty() && path.scheduler.getTime()-path.probedAt >= silenceTimeout {
		path.window.restart(path.scheduler.restartWindow, path.scheduler.initialWindow)
	}
}

// markReady makes the next Scheduler.Serve visit the path if flows wait for it.
func (path *Path) markReady() {
	if !path.isReady && !path.turns.isEmpty() {
		path.isReady = true
		path.scheduler.ready.push(path)
	}
}

func (path *Path) serveTenants() {
	for {
		owner, hasWaitingFlow := path.turns.selectMember()
		if !hasWaitingFlow {
			break
		}
		if path.getSpace() <= 0 {
			path.window.isLimiting = true
			path.RequestProbe()
			break
		}
		attached, _ := owner.turns.selectMember()
		start := path.window.sentPosition
		attached.vm.serveFlow()
		cost := int(path.window.sentPosition - start)
		owner.deficit -= cost
		attached.deficit -= cost
	}
	path.isReady = false
}
