package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/gateway/tenancy"
)

type selectorKind uint8

const (
	selectToken selectorKind = iota
	selectSession
	selectUser
	selectTenant
)

// sessionSelector names the sessions of a revocation.
type sessionSelector struct {
	kind selectorKind
	// name is that of the token for selectToken, and otherwise that of the tenant. For selectSession it may be empty.
	name string
	// value is the session's ID or the user's digest.
	value uint64
}

// appliedRevocation is the latest revocation with one selector.
type appliedRevocation struct {
	// revokedUnixUs exceeds Principal.AuthorizedUnixUs of the sessions that it ends. For selectSession, it only orders the revocations.
	revokedUnixUs int64
	cause         error
	// uptime is that of the revocation's arrival. Once isDelivered is set, it is one at which every live gateway had it.
	uptime      time.Duration
	isDelivered bool
	// hasSelected is set once the revocation has selected a counted session.
	hasSelected bool
}

// countedSession is what a revocation compares of a session that the gate counts.
type countedSession struct {
	id            uint64
	tenant, token string
	principal     *ovgatev1.Principal
	// count exceeds 1 while a ticket is presented twice, or a session returns before its departure has ended.
	count int
}

func newCountedSession(request *loop.Request) *countedSession {
	return &countedSession{id: request.ID, tenant: request.Tenant, token: request.Token, principal: request.Principal}
}

// visitSelectors calls visit with each selector of the session, the most specific first.
func (session *countedSession) visitSelectors(visit func(sessionSelector)) {
	visit(sessionSelector{kind: selectToken, name: session.token})
	visit(sessionSelector{kind: selectSession, name: session.tenant, value: session.id})
	visit(sessionSelector{kind: selectSession, value: session.id})
	for _, digest := range session.principal.GetUserDigests() {
		visit(sessionSelector{kind: selectUser, name: session.tenant, value: digest})
	}
	visit(sessionSelector{kind: selectTenant, name: session.tenant})
}

// revocationTable finds the counted sessions that a revocation selects, and visits no other. The gate's mutex guards it.
type revocationTable struct {
	applied           map[sessionSelector]*appliedRevocation
	lastRevokedUnixUs int64
	sessions          map[uint64]*countedSession // by ID
	// sessionsBySelector indexes sessions by every kind but selectSession. It holds no empty set.
	sessionsBySelector map[sessionSelector]map[*countedSession]struct{}
	// revokedSessions has the elements of sessions that a revocation selects, with the one that states the cause.
	revokedSessions map[*countedSession]*appliedRevocation
}

func newRevocationTable() revocationTable {
	return revocationTable{
		applied: map[sessionSelector]*appliedRevocation{}, sessions: map[uint64]*countedSession{},
		sessionsBySelector: map[sessionSelector]map[*countedSession]struct{}{}, revokedSessions: map[*countedSession]*appliedRevocation{},
	}
}

// listSelectors returns the selectors of record, and the error for its sessions.
func listSelectors(record *ovgatev1.SessionRevocation) (selectors []sessionSelector, cause error) {
	switch {
	case record.SessionId != nil:
		return []sessionSelector{{kind: selectSession, name: record.Tenant, value: *record.SessionId}}, errSessionDeleted
	case len(record.UserDigests) == 0:
		selectors = []sessionSelector{{kind: selectTenant, name: record.Tenant}}
	}
	for _, digest := range record.UserDigests {
		selectors = append(selectors, sessionSelector{kind: selectUser, name: record.Tenant, value: digest})
	}
	if record.IsSuspension {
		return selectors, tenancy.ErrSuspended
	}
	return selectors, errTokenRevoked
}

func (table *revocationTable) applyRecord(record *ovgatev1.SessionRevocation, uptime time.Duration) {
	table.lastRevokedUnixUs = max(table.lastRevokedUnixUs, record.RevokedUnixUs)
	selectors, cause := listSelectors(record)
	for _, selector := range selectors {
		table.addRevocation(selector, record.RevokedUnixUs, cause, uptime)
	}
}

// addRevocation takes revocations in any order, and more than once.
func (table *revocationTable) addRevocation(selector sessionSelector, revokedUnixUs int64, cause error, uptime time.Duration) {
	revocation := table.applied[selector]
	if revocation == nil {
		revocation = &appliedRevocation{}
		table.applied[selector] = revocation
	}
	revocation.uptime, revocation.isDelivered = uptime, false
	if revokedUnixUs <= revocation.revokedUnixUs {
		return
	}
	revocation.revokedUnixUs, revocation.cause, revocation.hasSelected = revokedUnixUs, cause, false
	if session := table.sessions[selector.value]; session != nil && selector.kind == selectSession {
		table.markSession(session)
	}
	for session := range table.sessionsBySelector[selector] {
		if table.revokedSessions[session] == revocation {
			revocation.hasSelected = true
		} else {
			table.markSession(session)
		}
	}
}

// visitRevocations calls visit with each revocation that selects session, and returns the one that states the cause, or nil.
func (table *revocationTable) visitRevocations(session *countedSession, visit func(*appliedRevocation)) (first *appliedRevocation) {
	session.visitSelectors(func(selector sessionSelector) {
		if revocation := table.applied[selector]; revocation != nil && (selector.kind == selectSession || session.principal.GetAuthorizedUnixUs() < revocation.revokedUnixUs) {
			first = cmp.Or(first, revocation)
			visit(revocation)
		}
	})
	return first
}

// checkSession fails for a session that a revocation selects.
func (table *revocationTable) checkSession(request *loop.Request) error {
	if revocation := table.visitRevocations(newCountedSession(request), func(*appliedRevocation) {}); revocation != nil {
		return revocation.cause
	}
	return nil
}

func (table *revocationTable) markSession(session *countedSession) {
	if first := table.visitRevocations(session, func(revocation *appliedRevocation) { revocation.hasSelected = true }); first != nil {
		table.revokedSessions[session] = first
	}
}

func (table *revocationTable) addSession(request *loop.Request) {
	if session := table.sessions[request.ID]; session != nil {
		session.count++
		return
	}
	session := newCountedSession(request)
	table.sessions[session.id], session.count = session, 1
	session.visitSelectors(func(selector sessionSelector) {
		if selector.kind == selectSession {
			return
		}
		if table.sessionsBySelector[selector] == nil {
			table.sessionsBySelector[selector] = map[*countedSession]struct{}{}
		}
		table.sessionsBySelector[selector][session] = struct{}{}
	})
	table.markSession(session)
}

// removeSession follows addSession.
func (table *revocationTable) removeSession(id uint64) {
	session := table.sessions[id]
	if session.count--; session.count > 0 {
		return
	}
	delete(table.sessions, id)
	delete(table.revokedSessions, session)
	session.visitSelectors(func(selector sessionSelector) {
		if delete(table.sessionsBySelector[selector], session); len(table.sessionsBySelector[selector]) == 0 {
			delete(table.sessionsBySelector, selector)
		}
	})
}

func (table *revocationTable) hasSelectedSession(record *ovgatev1.SessionRevocation) bool {
	selectors, _ := listSelectors(record)
	return slices.ContainsFunc(selectors, func(selector sessionSelector) bool {
		return table.applied[selector] != nil && table.applied[selector].hasSelected
	})
}

// listCauses returns the distinct errors of checkSession for the counted sessions.
func (table *revocationTable) listCauses() (causes []error) {
	for _, revocation := range table.revokedSessions {
		if !slices.Contains(causes, revocation.cause) {
			causes = append(causes, revocation.cause)
		}
	}
	return causes
}

// expireRevocations forgets a revocation without sessions revocationRetention after its delivery. Every live gateway has
// those from before deliveredUntil. The retention starts only then, because the delivery may be the verdict on a
// gateway that lacked the revocation, whose sessions then fail over.
func (table *revocationTable) expireRevocations(deliveredUntil, uptime time.Duration) {
	hasSession := map[*appliedRevocation]bool{}
	for _, revocation := range table.revokedSessions {
		hasSession[revocation] = true
	}
	for selector, revocation := range table.applied {
		if !revocation.isDelivered && revocation.uptime <= deliveredUntil {
			revocation.uptime, revocation.isDelivered = uptime, true
		}
		if !hasSession[revocation] && revocation.uptime <= deliveredUntil-revocationRetention {
			delete(table.applied, selector)
		}
	}
}

// ApplyRevocations implements GatewayService.
func (inc *incarnation) ApplyRevocations(_ context.Context, request *ovgatev1.ApplyRevocationsRequest) (*ovgatev1.ApplyRevocationsResponse, error) {
	for _, name := range request.Tokens {
		inc.gate.revokeToken(name, inc.getTime())
	}
	response := &ovgatev1.ApplyRevocationsResponse{}
	if revocation := request.Revocation; revocation != nil {
		inc.gate.revokeSessions(revocation, inc.getTime())
		response.HasSelectedSession = inc.gate.hasSelectedSession(revocation)
	}
	return response, nil
}
