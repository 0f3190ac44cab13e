package loop

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/cluster/liveness"
	"github.com/ovgate/ovgate/internal/gateway/path"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
	"github.com/ovgate/ovgate/internal/util/timerwheel"
)

// hostPath is the loop's path to one host. It implements path.Effects.
type hostPath struct {
	*path.Path
	loop     *Loop
	endpoint netip.AddrPort
	routes   map[*route]struct{}
	// silentAt is the time of the latest OnSilence, or zero. silentSince is the start of that silence.
	silentAt, silentSince time.Duration
	// measurements wait for a receipt.
	measurements []*measurement
}

// hasNoticedOutage reports whether the path decides on the resume after an outage that heartbeats have
// just shown to be over. A path without traffic notices none.
func (p *hostPath) hasNoticedOutage() bool {
	return p.silentAt != 0 && p.loop.now-p.silentAt < liveness.HeardThreshold
}

// getPath returns the path to the host at endpoint. A path outlives its routes while its host is
// registered, so that what it has measured serves the next VM.
func (loop *Loop) getPath(endpoint netip.AddrPort) *hostPath {
	p := loop.paths[endpoint]
	if p != nil {
		return p
	}
	if len(loop.paths) >= loop.pathSweepCount {
		maps.DeleteFunc(loop.paths, func(_ netip.AddrPort, p *hostPath) bool {
			return len(p.routes) == 0 && !loop.config.Gateway.IsHostEndpoint(p.endpoint)
		})
		loop.pathSweepCount = 2 * len(loop.paths)
	}
	p = &hostPath{loop: loop, endpoint: endpoint, routes: map[*route]struct{}{}}
	p.Path = loop.scheduler.NewPath(p, path.MTURange{Min: tunnel.MinMTU, Max: loop.config.MTU})
	loop.paths[endpoint] = p
	return p
}

func (p *hostPath) SendProbe(position uint64) {
	p.sendProbe(tunnel.Probe{Purpose: tunnel.PurposeWindow, Position: position, Size: tunnel.ProbeSize})
}

func (p *hostPath) SendMTUProbe(size int) {
	p.sendProbe(tunnel.Probe{Purpose: tunnel.PurposeMTU, Size: uint16(size - tunnel.OuterHeaderSize)})
}

func (p *hostPath) sendProbe(probe tunnel.Probe) {
	loop := p.loop
	probe.Incarnation = loop.config.Incarnation
	probe.SentAt = loop.now
	probe.PathMTU = uint16(p.GetMTU())
	probe.IsCongested = p.IsCongested()
	loop.sender.QueueProbe(p.endpoint, &probe)
	loop.counters.pathProbes++
}

func (p *hostPath) OnSilence(duration time.Duration) {
	p.silentAt, p.silentSince = p.loop.now, p.loop.now-duration
	for _, r := range slices.Collect(maps.Keys(p.routes)) {
		switch {
		case !r.isRunning() || r.vm.IsIdle():
		case min(duration, p.loop.now-r.joinedPathAt) >= p.loop.config.HostTimeout:
			p.loop.timeOutRoute(r)
		default:
			p.loop.config.Gateway.ReportTimeout(r.location.VM)
		}
	}
}

func (p *hostPath) OnRecovery() {
	for r := range p.routes {
		if r.isRunning() {
			p.loop.resumeRoute(r)
		} else {
			r.cancelPreload()
		}
	}
}

// cancelPreload makes the resume retransmit what was sent during the pause.
func (r *route) cancelPreload() {
	for _, leg := range r.legs {
		if leg.conn != nil {
			leg.conn.Preload(0)
		}
	}
}

// handleReceipt takes a datagram that is no data packet.
func (loop *Loop) handleReceipt(source netip.AddrPort, datagram []byte) {
	probe, isProbe := tunnel.ParseProbe(datagram)
	switch p := loop.paths[source]; {
	case !isProbe || !probe.IsReceipt:
		loop.config.Metrics.CountDrop("malformed")
	case probe.Incarnation != loop.config.Incarnation:
		loop.config.Metrics.CountDrop("wrong_incarnation")
	case p == nil:
		loop.config.Metrics.CountDrop("unregistered_source")
	case probe.Purpose == tunnel.PurposeMTU:
		p.HandleMTUReceipt(tunnel.OuterHeaderSize+int(probe.Size), probe.SentAt)
	case probe.Purpose == tunnel.PurposeMTUCheck:
		p.CheckMTU()
	case probe.Purpose == tunnel.PurposeWindow:
		if probe.SentAt <= loop.now {
			loop.tunnelReadUntil = max(loop.tunnelReadUntil, probe.SentAt)
		}
		p.completeMeasurements(probe.SentAt)
		p.HandleReceipt(path.Receipt{Position: probe.Position, SentAt: probe.SentAt, BusyTime: probe.BusyTime + loop.receiver.GetBusyTime()})
	}
}

// flushTunnel sends what the paths allow of the connections' output. It returns the time of their next timer, or zero.
func (loop *Loop) flushTunnel() time.Duration {
	loop.stack.Flush()
	deadline := loop.scheduler.Serve()
	loop.sender.Flush()
	return timerwheel.GetEarlier(deadline, loop.stack.GetDeadline())
}
