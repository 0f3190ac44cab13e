package gateway

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/gateway/public"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// publicHandshakeWait limits the wait for a handshake slot. It is long, because a browser does not try another gateway after a reset.
const publicHandshakeWait = 2 * time.Second

var errNoCoveredBackend = errors.New("the gateway covers no backend of the service")

func (inc *incarnation) createPublicServer() (err error) {
	if inc.config.Public.Address != "" {
		inc.public, err = public.NewServer(public.Config{
			Settings: inc.config.Public, Gateway: inc, Mesh: inc.mesh, Registration: inc.registration,
			ClientTimeout: inc.config.getClientTimeout(), IdleClientTimeout: cmp.Or(inc.config.ClientTimeout, model.IdleClientTimeout),
			IsSuspended: inc.isStandby.Load(),
			GetTime:     inc.getTime, OnPortsChanged: inc.reporter.Trigger, Handshakes: inc.newPublicHandshakeConfig(),
		})
	}
	return err
}

// newPublicHandshakeConfig gives the shared port half of the processors, connections and descriptors that the
// client listener may use for handshakes, so that a flood on it leaves ovgate's clients theirs.
func (inc *incarnation) newPublicHandshakeConfig() admission.Config {
	descriptorBudget := inc.descriptorLimit - min(inc.descriptorLimit/4, reservedDescriptors)
	return admission.Config{
		MaxActive:           max(1, inc.processorCount/4),
		MaxConnections:      admission.ComputeConnectionLimit(inc.processorCount, int64(inc.config.MemoryMiB)<<20/8) / 2,
		GetDescriptorBudget: func() int { return (descriptorBudget - inc.gate.getStatus().sessionCount) / 2 },
		MaxWait:             publicHandshakeWait,
		IsFull:              func() bool { return inc.gate.getStatus().sessionCount >= inc.gate.capacity },
		GetRateLimit:        inc.GetAdmissionRate,
		OnRefusal:           func(reason admission.Reason) { inc.CountRefusal(string(reason)) },
	}
}

func (inc *incarnation) countPublicHandshakes() int {
	if inc.public == nil {
		return 0
	}
	return inc.public.CountHandshakes()
}

func (inc *incarnation) listWildcardDomains() []string {
	if inc.public == nil {
		return nil
	}
	return inc.public.ListWildcardDomains()
}

func (inc *incarnation) applyPublication(record *ovgatev1.PublicationRecord) {
	if inc.public == nil {
		return
	}
	for _, backend := range record.Backends {
		// A backend that no host has reported has no location yet.
		if location, err := wire.DecodeLocation(backend.Location); err == nil {
			inc.locations.applyLocation(location)
		}
	}
	inc.public.ApplyPublication(record)
}

func (inc *incarnation) getPublicPorts() []byte {
	if inc.public == nil {
		return nil
	}
	return inc.public.GetPorts()
}

// CheckAvailability implements public.Gateway.
func (inc *incarnation) CheckAvailability() error {
	if inc.gate.getStatus().isDraining() {
		return errDraining
	}
	return inc.checkPublicAuthority()
}

// checkPublicAuthority fails unless a control node has recently confirmed the settings of the published services.
func (inc *incarnation) checkPublicAuthority() error {
	return cmp.Or(inc.checkReady(), inc.subscription.CheckPublications())
}

// LocateVM implements public.Gateway.
func (inc *incarnation) LocateVM(vm model.VMID) (model.Location, bool) {
	inc.locations.mutex.Lock()
	location := inc.locations.table.GetLocation(vm)
	inc.locations.mutex.Unlock()
	_, hasSilentHost := inc.findSilentHost(location)
	return location, (location.State == model.StatePaused || location.State == model.StateRunning) && !hasSilentHost
}

// AdmitPublicSession implements public.Gateway.
func (inc *incarnation) AdmitPublicSession(request *loop.Request) bool {
	err := inc.checkPublicAuthority()
	if err == nil && len(request.Targets) == 0 {
		err = errNoCoveredBackend
	}
	failure := describeRefusal(err)
	if failure == nil {
		request.Principal = inc.gate.renewPrincipal(nil)
		failure = inc.admitRequest(request, originNew)
	}
	if failure != nil {
		inc.CountRefusal(wire.FormatErrorCode(failure.Code))
	}
	auditAttempt(request, "", failure)
	return failure == nil
}

// HasSessionLimit implements public.Gateway.
func (inc *incarnation) HasSessionLimit(tenant string) bool {
	return inc.gate.tenants.HasSessionLimit(tenant)
}

// StartPublicSession implements public.Gateway.
func (inc *incarnation) StartPublicSession(request loop.Request, descriptor int) bool {
	err := inc.selectLoop().StartPlain(request, descriptor)
	if err != nil {
		inc.ReleasePublicSession(&request)
		slog.Warn("session not started", "error", err)
	}
	return err == nil
}

// ReleasePublicSession implements public.Gateway.
func (inc *incarnation) ReleasePublicSession(request *loop.Request) {
	inc.gate.releaseSession(request.Tenant, request.ID)
}

// CheckHealth implements public.Gateway.
func (inc *incarnation) CheckHealth(request loop.Request) {
	inc.metrics.healthChecks.Inc()
	inc.loops[request.ID%uint64(len(inc.loops))].CheckHealth(request)
}

// CountRefusal implements public.Gateway.
func (inc *incarnation) CountRefusal(reason string) {
	inc.metrics.refusals.WithLabelValues(reason).Inc()
}

// CountSYNFlood implements public.Gateway.
func (inc *incarnation) CountSYNFlood() { inc.metrics.synFloods.Inc() }
