package public

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/model"
)

// maxTargetCount bounds the backends that one session tries.
const maxTargetCount = 8

// backend is the state of one VM of a pool at this gateway. It outlives updates of the pool.
type backend struct {
	target       loop.Target
	sessionCount atomic.Int32
	// schedule belongs to the healthMonitor.
	schedule checkSchedule
}

// locateFunc is Gateway.LocateVM.
type locateFunc func(model.VMID) (location model.Location, isCovered bool)

func (member *backend) locateTarget(locate locateFunc) (target loop.Target, isCovered bool) {
	target = member.target
	target.Location, isCovered = locate(target.Location.VM)
	return target, isCovered
}

// pool is one version of a published service. It is immutable.
type pool struct {
	record         *ovgatev1.PublicationRecord
	allowedSources []netip.Prefix
	backends       []*backend
}

// newPool takes over the backends that previous, which may be nil, has too.
func newPool(record *ovgatev1.PublicationRecord, previous *pool) *pool {
	created, known := &pool{record: record}, map[model.VMID]*backend{}
	if previous != nil {
		for _, member := range previous.backends {
			known[member.target.Location.VM] = member
		}
	}
	for _, text := range record.Publication.AllowedSources {
		prefix, _ := netip.ParsePrefix(text) // An invalid prefix contains no address.
		created.allowedSources = append(created.allowedSources, prefix)
	}
	for _, target := range record.Backends {
		id, idErr := model.DecodeVMID(target.Location.GetVmId())
		address, addressErr := netip.ParseAddr(target.Address)
		if idErr == nil && addressErr == nil && address.Is4() {
			member := &backend{target: loop.Target{Name: target.Name, VNI: model.VNI(target.Vni), Address: address, Location: model.Location{VM: id}}}
			created.backends = append(created.backends, cmp.Or(known[id], member))
		}
	}
	return created
}

func (p *pool) allowsSource(address netip.Addr) bool {
	return len(p.allowedSources) == 0 || slices.ContainsFunc(p.allowedSources, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// isSameService reports whether a session that was admitted with other may use the backends of p.
func (p *pool) isSameService(other *pool) bool {
	return p.record.Tenant == other.record.Tenant && p.record.Service == other.record.Service && p.record.BackendPort == other.record.BackendPort &&
		len(p.backends) > 0 && p.backends[0].target.VNI == other.backends[0].target.VNI
}

// getHealthInterval returns 0 for a service without health checks.
func (p *pool) getHealthInterval() time.Duration {
	return time.Duration(p.record.Publication.HealthIntervalMs) * time.Millisecond
}

func (p *pool) getBackendKey(member *backend) backendKey {
	return backendKey{member.target.Location.VM, uint16(p.record.BackendPort)}
}

// findBackend returns an unshared backend for a VM that has left the service during a session's attempt.
func (p *pool) findBackend(vm model.VMID) *backend {
	if index := slices.IndexFunc(p.backends, func(member *backend) bool { return member.target.Location.VM == vm }); index >= 0 {
		return p.backends[index]
	}
	return &backend{}
}

// selectTargets orders the covered backends: healthy before unhealthy, then running before paused,
// then by the least connections. Ties are broken at random, so that gateways do not act in step.
// With includesSilentHosts, the backends on such hosts follow.
func (p *pool) selectTargets(locate locateFunc, health *healthMonitor, includesSilentHosts bool) []loop.Target {
	type candidate struct {
		target loop.Target
		rank   uint64
	}
	candidates := make([]candidate, 0, len(p.backends))
	for _, member := range p.backends {
		target, isCovered := member.locateTarget(locate)
		hasHost := target.Location.State == model.StateRunning || target.Location.State == model.StatePaused
		if !isCovered && (!includesSilentHosts || !hasHost) {
			continue
		}
		next := candidate{target, uint64(member.sessionCount.Load())<<16 | rand.Uint64N(1<<16)}
		if !isCovered {
			next.rank |= 1 << 63
		}
		if p.getHealthInterval() != 0 && health.isUnhealthy(p.getBackendKey(member)) {
			next.rank |= 1 << 62
		}
		if next.target.Location.State == model.StatePaused {
			next.rank |= 1 << 61
		}
		candidates = append(candidates, next)
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	targets := make([]loop.Target, min(len(candidates), maxTargetCount))
	for index := range targets {
		targets[index] = candidates[index].target
	}
	return targets
}

func (p *pool) newRequest(targets []loop.Target, observer loop.Observer) loop.Request {
	return loop.Request{
		ID: rand.Uint64(), Tenant: p.record.Tenant, Service: p.record.Service, Port: uint16(p.record.BackendPort),
		Targets: targets, Plain: &loop.Plain{Observer: observer},
	}
}

// encodeProxyHeader returns the PROXY protocol version 2 header of a TCP connection over IPv4.
func encodeProxyHeader(source, destination netip.AddrPort) []byte {
	const signature, versionAndCommand, familyAndTransport, length = "\r\n\r\n\x00\r\nQUIT\n", "\x21", "\x11", "\x00\x0c"
	encoded := slices.Concat([]byte(signature+versionAndCommand+familyAndTransport+length), source.Addr().AsSlice(), destination.Addr().AsSlice())
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(encoded, source.Port()), destination.Port())
}
