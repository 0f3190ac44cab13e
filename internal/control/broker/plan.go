package broker

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/net/admission"
)

const (
	// maxTargetCount bounds the backends that one session tries, and so the size of a ticket.
	maxTargetCount = 8
	// maxOfferWitnessCount bounds the gateways that a client asks before it uses an offer.
	maxOfferWitnessCount = 8
)

// refusal is the reason for which a request gets no ticket.
type refusal struct {
	code       ovgatev1.ErrorCode
	cause      ovgatev1.FailureCause
	message    string
	retryAfter time.Duration
	// isMiss is set if a record that this control node has not yet received could change the answer.
	isMiss bool
	// isPending is set if a report that is probably on its way would change the answer.
	isPending bool
	// unreachableVMs is set if no broker has a gateway for the target until a host returns or a VM moves.
	unreachableVMs []*ovgatev1.StoredVM
	acceptsWait    bool
}

// newMiss converts an error of the directory.
func newMiss(err error) *refusal {
	denied := &refusal{code: ovgatev1.ErrorCode_ERROR_CODE_NOT_FOUND, message: directory.GetErrorMessage(err), isMiss: true}
	switch connect.CodeOf(err) {
	case connect.CodeUnauthenticated:
		denied.code = ovgatev1.ErrorCode_ERROR_CODE_UNAUTHENTICATED
	case connect.CodePermissionDenied:
		denied.code = ovgatev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	}
	return denied
}

func newUnavailable(format string, arguments ...any) *refusal {
	return &refusal{code: ovgatev1.ErrorCode_ERROR_CODE_INGRESS_UNAVAILABLE, message: fmt.Sprintf(format, arguments...)}
}

func newConnectionRefused(format string, arguments ...any) *refusal {
	return &refusal{code: ovgatev1.ErrorCode_ERROR_CODE_CONNECTION_REFUSED, message: fmt.Sprintf(format, arguments...), isMiss: true}
}

// destination is a resolved request: one VM, or a service's backends in random order.
type destination struct {
	vms             []*ovgatev1.StoredVM // never empty; all of one overlay
	overlayRevision int64
	tenantID        string
	service         string
	port            uint32
}

// plannedOffer is an offer whose ticket is not yet signed.
type plannedOffer struct {
	registration    *ovgatev1.Registration
	ticket          *ovgatev1.Ticket
	acceptedIssuers []uint64
	witnesses       []string
}

func resolveDestination(state *directory.State, caller directory.Caller, request *ovgatev1.IssueTicketsRequest, random *rand.Rand) (destination, *refusal) {
	tenant, err := caller.SelectTenant(request.Tenant)
	if err != nil {
		return destination{}, newMiss(err)
	}
	resolved := destination{port: request.Port}
	if name, isService := strings.CutPrefix(request.Target, directory.ServicePrefix); isService {
		name, backend, hasBackend := strings.Cut(name, "/") // service/NAME/VM selects one backend.
		service, err := state.ResolveService(tenant, name)
		if err != nil {
			return destination{}, newMiss(err)
		}
		resolved.service, resolved.port = name, cmp.Or(request.Port, service.Port)
		// A rule for the service allows all its backends. Without one, the token reaches those that it could connect to itself.
		denial := caller.Authorize(directory.ServicePrefix+name, resolved.port)
		for _, index := range random.Perm(len(service.Backends)) {
			if vm := state.GetBackend(service, service.Backends[index]); vm != nil && (!hasBackend || vm.Name == backend) && (denial == nil || caller.Authorize(vm.Name, resolved.port) == nil) {
				resolved.vms = append(resolved.vms, vm)
			}
		}
		if len(resolved.vms) == 0 && denial != nil && len(caller.Allow) > 0 {
			return destination{}, newMiss(denial)
		}
		if resolved.port != service.Port {
			return destination{}, newConnectionRefused("service %q is on port %d, not %d", name, service.Port, request.Port)
		}
		if len(resolved.vms) == 0 {
			return destination{}, newConnectionRefused("service %q has no backend that this token may reach", name)
		}
	} else {
		vm, err := state.ResolveVM(caller, tenant, request.Target)
		if err == nil && request.IgnoresCase {
			err = state.CheckOnlySpelling(caller, vm)
		}
		if err != nil {
			return destination{}, newMiss(err)
		}
		if err := directory.ValidatePort(request.Port); err != nil {
			return destination{}, newConnectionRefused("%s", directory.GetErrorMessage(err))
		}
		if err := caller.Authorize(vm.Name, request.Port); err != nil {
			return destination{}, newMiss(err)
		}
		resolved.vms = append(resolved.vms, vm)
	}
	tenant = resolved.vms[0].Tenant
	if err := state.CheckActive(tenant); err != nil {
		return destination{}, newMiss(err)
	}
	if resolved.tenantID = state.GetTenantID(tenant); !directory.MatchesFilter(request.TenantId, resolved.tenantID) {
		return destination{}, newMiss(directory.NewError(connect.CodeNotFound,
			"tenant %q has the ID %s, expected %.80q: it may have been deleted and created again", tenant, resolved.tenantID, request.TenantId))
	}
	resolved.overlayRevision = state.Overlays[resolved.vms[0].Vni].Revision
	return removeStoppedVMs(resolved)
}

// planOffers selects the covering gateways. A paused VM is as eligible as a running one.
func planOffers(state *directory.State, target destination, caller directory.Caller, gateways []Gateway, now time.Time, random *rand.Rand) ([]plannedOffer, *refusal) {
	candidates := make([]*Gateway, 0, len(gateways))
	for index := range gateways {
		gateway := &gateways[index]
		if slices.ContainsFunc(target.vms, func(vm *ovgatev1.StoredVM) bool {
			return gateway.checkCoverage(target.overlayRevision, vm, now) == ""
		}) {
			candidates = append(candidates, gateway)
		}
	}
	if len(candidates) == 0 {
		denied := explainNoCoverage(target, gateways, now)
		if denied.cause == ovgatev1.FailureCause_FAILURE_CAUSE_HOST_UNREACHABLE && isUnreachable(target.vms, gateways, now) {
			denied.unreachableVMs = target.vms[:min(len(target.vms), maxTargetCount)]
		}
		return nil, denied
	}
	candidates = removeDegraded(candidates)
	var offers []plannedOffer
	principal := state.DescribePrincipal(caller)
	for _, gateway := range selectGateways(candidates, findTargetZone(state, target, candidates), random) {
		ticket := &ovgatev1.Ticket{
			Id: random.Uint64(), Incarnation: gateway.Record.Registration.Incarnation, ExpiresUptimeMs: gateway.computeTicketExpiry(now),
			Tenant: target.vms[0].Tenant, TenantId: target.tenantID, User: caller.User, Token: caller.Name, Port: target.port, Service: target.service,
			Principal: principal,
		}
		for _, vm := range target.vms {
			if len(ticket.Targets) < maxTargetCount && gateway.hearsHosts(vm.Location) {
				ticket.Targets = append(ticket.Targets, &ovgatev1.Target{Name: vm.Name, Vni: vm.Vni, Address: vm.Address, Location: vm.Location})
			}
		}
		offers = append(offers, plannedOffer{
			registration: gateway.Record.Registration, ticket: ticket,
			acceptedIssuers: gateway.Report.TicketIssuers,
			witnesses:       selectOfferWitnesses(gateway, gateways, now, random),
		})
	}
	return offers, nil
}

// selectOfferWitnesses returns the endpoints of gateways that may be on the other side of a partition, with
// a verdict on offered. They may also just be down. Only a client that reaches both sides can tell.
func selectOfferWitnesses(offered *Gateway, gateways []Gateway, now time.Time, random *rand.Rand) (endpoints []string) {
	if !offered.Report.MayHaveVerdict {
		return nil
	}
	for _, index := range random.Perm(len(gateways)) {
		if gateway := &gateways[index]; len(endpoints) < maxOfferWitnessCount && gateway.CheckAvailability(now) == ReasonNoReport {
			endpoints = append(endpoints, gateway.Record.Registration.ClientEndpoint)
		}
	}
	return endpoints
}

func explainNoCoverage(target destination, gateways []Gateway, now time.Time) *refusal {
	vm := target.vms[0]
	if vm.Location.Host == "" {
		denied := newUnavailable("no host has reported VM %q", vm.Name)
		denied.isPending, denied.cause = true, ovgatev1.FailureCause_FAILURE_CAUSE_HOST_UNREACHABLE
		return denied
	}
	if len(gateways) == 0 {
		return newUnavailable("no gateway is running")
	}
	counts := map[Reason]int{}
	for _, gateway := range gateways {
		counts[gateway.checkCoverage(target.overlayRevision, vm, now)]++
	}
	var parts []string
	for _, reason := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s: %d", reason, counts[reason]))
	}
	denied := newUnavailable("no gateway covers VM %q (%s)", vm.Name, strings.Join(parts, ", "))
	denied.isPending = counts[ReasonOverlayPending] > 0
	if counts[ReasonOverloaded] > 0 {
		denied.retryAfter = admission.OverloadRetryDelay
	}
	if counts[ReasonHostUnheard] > 0 {
		denied.cause = ovgatev1.FailureCause_FAILURE_CAUSE_HOST_UNREACHABLE
	}
	return denied
}
