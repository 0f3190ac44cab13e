package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/gateway/tenancy"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

const (
	// tenantShareFactor is the number of sessions that a tenant may hold for each that then remains free.
	// So one tenant gets 31/32 of the capacity, the next 31/32 of the rest, and many small ones all of it.
	tenantShareFactor = 31
	// revocationRetention outlasts every ticket without conditions that a broker has issued before a token's deletion, and a failover.
	revocationRetention = time.Minute
)

// The refusals of a gate.
var (
	errStarting       = errors.New("the gateway has not applied the directory yet")
	errDraining       = errors.New("the gateway is draining")
	errFull           = errors.New("the gateway has no session capacity")
	errTenantFull     = errors.New("the tenant has used its share of the gateway's session capacity")
	errTokenRevoked   = errors.New("the session's token was deleted")
	errSessionDeleted = errors.New("an administrator deleted the session")
	errOverloaded     = errors.New("the gateway's event loops are overloaded")
	errTicketExpired  = errors.New("the ticket has expired")
	errTicketUsed     = errors.New("the ticket has been used")
)

// gateStatus is a consistent view of a gate.
type gateStatus struct {
	isReady bool
	// isTerminating is the drain of this process alone. drain is the operator's, for the whole node.
	isTerminating bool
	drain         *ovgatev1.Drain
	// isReplaced is set while a successor on this machine accepts in its place. By itself it refuses
	// nothing, since only the connections that were already accepted remain.
	isReplaced bool
	// isDrainStored is false while the store lacks drain, after a rollback that may have undone it.
	isDrainStored bool
	// isDrainConfirmed is set while the node drains, unless only a fenced store has stated that.
	isDrainConfirmed bool
	// admitsAccepted exempts the connections that the public listeners have accepted from a drain (drain_accepted.go).
	admitsAccepted bool
	sessionCount   int
	loadControl
}

func (status gateStatus) isDraining() bool {
	return status.isTerminating || status.isReplaced || status.drain.GetDraining()
}

// hasShortClientTimeout is isDraining, except for a drain that a rollback of the store may have revived.
func (status gateStatus) hasShortClientTimeout() bool {
	return status.isTerminating || status.isReplaced || status.isDrainConfirmed
}

// gate decides, without I/O, whether a request may start a session. One mutex covers the
// decision and the drain state, so no session is admitted after a report has confirmed a drain.
type gate struct {
	capacity int
	tenants  *tenancy.Table

	mutex  sync.Mutex
	status gateStatus
	// usedTickets holds the expiry of each admitted ticket until it has passed.
	usedTickets map[uint64]time.Duration
	overlays    map[model.VNI]*ovgatev1.OverlayRecord
	hintTenants map[string]string
	// usedConditional replaces usedTickets for conditional tickets.
	usedConditional *replayFilter
	// tenantCounts divides status.sessionCount by name. It holds no zero.
	tenantCounts map[string]int
	revocations  revocationTable
}

func newGate(capacity int) *gate {
	return &gate{
		capacity: capacity, tenants: tenancy.NewTable(), usedTickets: map[uint64]time.Duration{}, usedConditional: newReplayFilter(maxReplayFilterSize),
		overlays: map[model.VNI]*ovgatev1.OverlayRecord{}, hintTenants: map[string]string{},
		tenantCounts: map[string]int{}, revocations: newRevocationTable(),
	}
}

func (g *gate) getStatus() gateStatus {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.status
}

func (g *gate) setReady() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.status.isReady = true
}

// updateLoad takes one sample of the loops' state, and returns the status before and after it.
func (g *gate) updateLoad(sample loadSample) (previous, current gateStatus) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	previous = g.status
	g.status.addSample(sample, g.status.sessionCount)
	return previous, g.status
}

func (g *gate) markTerminating() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.status.isTerminating = true
}

func (g *gate) setReplaced(isReplaced bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.status.isReplaced = isReplaced
}

// applyDrain ignores an older decision, which comes from a store that has rolled back.
func (g *gate) applyDrain(drain *ovgatev1.Drain) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.status.isDrainStored = !feed.IsOlderDrain(drain, g.status.drain); g.status.isDrainStored {
		g.status.drain = removeCanceledDeadline(drain, g.status.drain)
		g.status.isDrainConfirmed = drain.Draining && (!drain.IsUnconfirmed || g.status.isDrainConfirmed)
	}
}

// removeCanceledDeadline returns drain without its deadline, if it has taken that from a decision that known has replaced,
// or if only a fenced store has that deadline.
func removeCanceledDeadline(drain, known *ovgatev1.Drain) *ovgatev1.Drain {
	decidedAt := drain.DeadlineDecidedUnixUs
	isReplaced := decidedAt != 0 && known.GetDecidedUnixUs() > decidedAt
	if (!isReplaced && !drain.IsUnconfirmed) || known.GetDeadlineUnixMs() == drain.DeadlineUnixMs {
		return drain
	}
	drain = proto.CloneOf(drain)
	drain.DeadlineUnixMs, drain.DeadlineDecidedUnixUs = 0, 0
	return drain
}

// suspendDeadline follows a snapshot without a drain record, until the next applyDrain.
func (g *gate) suspendDeadline() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.status.isDrainStored = false
}

// getDeadlineUnixMs returns the deadline to enforce, or zero.
func (g *gate) getDeadlineUnixMs() int64 {
	if status := g.getStatus(); status.isDrainStored && status.drain.Draining {
		return status.drain.DeadlineUnixMs
	}
	return 0
}

func (g *gate) applyOverlay(overlay *ovgatev1.OverlayRecord) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	vni := model.VNI(overlay.Vni)
	delete(g.hintTenants, g.overlays[vni].GetAdmissionHint())
	if overlay.Deleted {
		delete(g.overlays, vni)
		return
	}
	g.overlays[vni] = overlay
	if overlay.AdmissionHint != "" {
		g.hintTenants[overlay.AdmissionHint] = overlay.Tenant
	}
}

// getOverlayTenant returns the tenant of the overlay with vni, or "".
func (g *gate) getOverlayTenant(vni model.VNI) string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.overlays[vni].GetTenant()
}

// classifyHint returns the tenant of an admission hint, or "".
func (g *gate) classifyHint(hint string) string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.hintTenants[hint]
}

// checkTicket fails for a ticket that has expired or was used. uptime is the clock of its expiry.
func (g *gate) checkTicket(ticket *ovgatev1.Ticket, uptime time.Duration) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.checkTicketLocked(ticket, uptime)
}

func getTicketExpiry(ticket *ovgatev1.Ticket) time.Duration {
	return time.Duration(ticket.ExpiresUptimeMs) * time.Millisecond
}

func (g *gate) checkTicketLocked(ticket *ovgatev1.Ticket, uptime time.Duration) error {
	_, isUsed := g.usedTickets[ticket.Id]
	switch {
	case uptime >= getTicketExpiry(ticket):
		return errTicketExpired
	case isUsed, ticket.Conditions != nil && g.usedConditional.mayContainTicket(ticket):
		return errTicketUsed
	}
	return nil
}

// admitTicket is admitRequest for the new session of ticket, which it uses up unless it fails.
func (g *gate) admitTicket(ticket *ovgatev1.Ticket, request *loop.Request, uptime time.Duration) error {
	if err := g.checkTicket(ticket, uptime); err != nil {
		return err
	}
	if request.Principal == nil {
		request.Principal = g.renewPrincipal(wire.InferPrincipal(request.User, time.Now()))
	} else if ticket.Conditions != nil {
		// The conditions have just been checked, so a suspension that has ended does not apply.
		request.Principal = g.renewPrincipal(request.Principal)
	}
	if err := g.admitRequest(request, originNew); err != nil {
		return err
	}
	// Another connection may have presented the same ticket meanwhile.
	err := g.useTicket(ticket, uptime)
	if err != nil {
		g.releaseSession(request.Tenant, request.ID)
	}
	return err
}

func (g *gate) useTicket(ticket *ovgatev1.Ticket, uptime time.Duration) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := g.checkTicketLocked(ticket, uptime); err != nil {
		return err
	}
	if ticket.Conditions != nil {
		g.usedConditional.addTicket(ticket)
	} else {
		g.usedTickets[ticket.Id] = getTicketExpiry(ticket)
	}
	return nil
}

// authorize fails if the policy forbids the session of request, whether it is new or open.
func (g *gate) authorize(request *loop.Request) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := g.revocations.checkSession(request); err != nil {
		return err
	}
	return g.tenants.CheckActive(request.Tenant)
}

// admitRequest counts a session, which the caller must end with releaseSession, and sets request.Account.
// For a new session of a tenant with a limit, it waits for a control node.
func (g *gate) admitRequest(request *loop.Request, origin sessionOrigin) error {
	if err := g.authorize(request); err != nil && origin != originTransfer {
		return err
	}
	err := g.addSession(request, origin)
	if err != nil {
		return err
	}
	if request.Account, err = g.tenants.AddSession(request.Tenant, origin == originNew); err != nil {
		g.removeSession(request.Tenant, request.ID)
	}
	return err
}

func (g *gate) addSession(request *loop.Request, origin sessionOrigin) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case !g.status.isReady:
		return errStarting
	case g.status.isDrainRefusing(request, origin):
		return errDraining
	case g.status.sessionCount >= g.capacity:
		return errFull
	case g.tenantCounts[request.Tenant] > g.getTenantShareLocked() && !request.IsInherited:
		return errTenantFull
	case g.status.isOverloaded && g.status.isLimited(request.Tenant):
		return errOverloaded
	}
	// Another gateway has checked the overlays of an open session, which a restored store may lack.
	for _, target := range request.Targets {
		if overlay := g.overlays[target.VNI]; origin == originNew && (overlay == nil || overlay.Tenant != request.Tenant) {
			return fmt.Errorf("the gateway has no overlay with VNI %d for tenant %q", target.VNI, request.Tenant)
		}
	}
	g.countSessionsLocked(request.Tenant, 1)
	g.revocations.addSession(request)
	return nil
}

// releaseSession ends the session with id of the named tenant.
func (g *gate) releaseSession(tenant string, id uint64) {
	g.tenants.ReleaseSession(tenant)
	g.removeSession(tenant, id)
}

func (g *gate) removeSession(tenant string, id uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.countSessionsLocked(tenant, -1)
	g.revocations.removeSession(id)
}

func (g *gate) countSessionsLocked(tenant string, delta int) {
	g.status.sessionCount += delta
	addCount(g.tenantCounts, tenant, delta)
}

func addCount(counts map[string]int, name string, delta int) {
	if counts[name] += delta; counts[name] == 0 {
		delete(counts, name)
	}
}

// getTenantShareLocked returns the most sessions with which a tenant may open another. Only a tenant without any gets the last.
func (g *gate) getTenantShareLocked() int {
	return tenantShareFactor * (g.capacity - g.status.sessionCount - 1)
}

// ComputeTenantCapacity returns the number of sessions that the only tenant of a process with sessionCapacity can hold.
func ComputeTenantCapacity(sessionCapacity int) int {
	return (tenantShareFactor*sessionCapacity + 1) / (tenantShareFactor + 1)
}

// listFullTenants returns the largest of the tenants that have used their share.
func (g *gate) listFullTenants() (names []string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	share := g.getTenantShareLocked()
	if share < 0 || share >= g.status.sessionCount {
		return nil
	}
	for name, count := range g.tenantCounts {
		if count > share {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(g.tenantCounts[b], g.tenantCounts[a]) })
	return names[:min(len(names), maxLimitedTenantCount)]
}

// revokeToken refuses the named token's tickets from now on.
func (g *gate) revokeToken(name string, uptime time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.revocations.addRevocation(sessionSelector{kind: selectToken, name: name}, math.MaxInt64, errTokenRevoked, uptime)
}

// revokeSessions refuses the sessions that revocation selects from now on.
func (g *gate) revokeSessions(revocation *ovgatev1.SessionRevocation, uptime time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.revocations.applyRecord(revocation, uptime)
}

// advanceRevocationClock keeps the revocations up to unixUs, which a restore can revive, from selecting the sessions that this gateway authorizes later.
func (g *gate) advanceRevocationClock(unixUs int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.revocations.lastRevokedUnixUs = max(g.revocations.lastRevokedUnixUs, unixUs)
}

// hasSelectedSession reports whether revocation has selected a counted session since revokeSessions.
func (g *gate) hasSelectedSession(revocation *ovgatev1.SessionRevocation) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.revocations.hasSelectedSession(revocation)
}

// renewPrincipal returns principal for a session that this gateway authorizes now, after every revocation that it has. It takes nil too.
func (g *gate) renewPrincipal(principal *ovgatev1.Principal) *ovgatev1.Principal {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return &ovgatev1.Principal{UserDigests: principal.GetUserDigests(), AuthorizedUnixUs: max(principal.GetAuthorizedUnixUs(), g.revocations.lastRevokedUnixUs)}
}

// listViolations returns the errors of authorize for the counted sessions, also for ones that no event loop has yet.
// Every live gateway has the revocations from before deliveredUntil.
func (g *gate) listViolations(deliveredUntil, uptime time.Duration) []error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	causes := g.revocations.listCauses()
	g.revocations.expireRevocations(deliveredUntil, uptime)
	if g.tenants.HasSuspendedSessions() && !slices.Contains(causes, tenancy.ErrSuspended) {
		causes = append(causes, tenancy.ErrSuspended)
	}
	return causes
}

// expireTickets keeps a margin, because a concurrent call of admitTicket may have read the clock earlier.
func (g *gate) expireTickets(uptime time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	maps.DeleteFunc(g.usedTickets, func(_ uint64, expiry time.Duration) bool { return uptime > expiry+10*time.Second })
}
