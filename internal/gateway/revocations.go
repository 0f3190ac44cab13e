package gateway

import (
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
	token     string
	principal *ovgatev1.Principal
	// count exceeds 1 while a ticket is presented twice, or a session returns before its departure has ended.
	count int
}

type sessionKey struct {
	tenant string
	id     uint64
}

// revocationTable finds the counted sessions that a revocation selects, without a visit of the event loops. The gate's mutex guards it.
type revocationTable struct {
	applied           map[sessionSelector]*appliedRevocation
	lastRevokedUnixUs int64
	sessions          map[sessionKey]countedSession
	// revokedSessions has the elements of sessions that a revocation selects. It lacks some while hasNewRevocation is set.
	revokedSessions  map[sessionKey]*appliedRevocation
	hasNewRevocation bool
}

func newRevocationTable() revocationTable {
	return revocationTable{
		applied: map[sessionSelector]*appliedRevocation{}, sessions: map[sessionKey]countedSession{}, revokedSessions: map[sessionKey]*appliedRevocation{},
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
	if revokedUnixUs > revocation.revokedUnixUs {
		revocation.revokedUnixUs, revocation.cause, revocation.hasSelected, table.hasNewRevocation = revokedUnixUs, cause, false, true
	}
	revocation.uptime, revocation.isDelivered = uptime, false
}

// findRevocations returns the revocations that select a session. The first one states the cause.
func (table *revocationTable) findRevocations(key sessionKey, token string, principal *ovgatev1.Principal) (found []*appliedRevocation) {
	addSelector := func(selector sessionSelector) {
		if revocation := table.applied[selector]; revocation != nil && (selector.kind == selectSession || principal.GetAuthorizedUnixUs() < revocation.revokedUnixUs) {
			found = append(found, revocation)
		}
	}
	addSelector(sessionSelector{kind: selectToken, name: token})
	addSelector(sessionSelector{kind: selectSession, name: key.tenant, value: key.id})
	addSelector(sessionSelector{kind: selectSession, value: key.id})
	for _, digest := range principal.GetUserDigests() {
		addSelector(sessionSelector{kind: selectUser, name: key.tenant, value: digest})
	}
	addSelector(sessionSelector{kind: selectTenant, name: key.tenant})
	return found
}

// checkSession fails for a session that a revocation selects.
func (table *revocationTable) checkSession(tenant string, id uint64, token string, principal *ovgatev1.Principal) error {
	if found := table.findRevocations(sessionKey{tenant, id}, token, principal); len(found) > 0 {
		return found[0].cause
	}
	return nil
}

func (table *revocationTable) addSession(request *loop.Request) {
	key := sessionKey{request.Tenant, request.ID}
	session := countedSession{token: request.Token, principal: request.Principal, count: table.sessions[key].count + 1}
	table.sessions[key] = session
	table.markSession(key, session)
}

func (table *revocationTable) removeSession(tenant string, id uint64) {
	key := sessionKey{tenant, id}
	session := table.sessions[key]
	if session.count--; session.count > 0 {
		table.sessions[key] = session
		return
	}
	delete(table.sessions, key)
	delete(table.revokedSessions, key)
}

func (table *revocationTable) markSession(key sessionKey, session countedSession) {
	for _, revocation := range slices.Backward(table.findRevocations(key, session.token, session.principal)) {
		revocation.hasSelected, table.revokedSessions[key] = true, revocation
	}
}

// markSessions completes revokedSessions, with one pass for any number of new revocations.
func (table *revocationTable) markSessions() {
	if !table.hasNewRevocation {
		return
	}
	table.hasNewRevocation = false
	for key, session := range table.sessions {
		table.markSession(key, session)
	}
}

func (table *revocationTable) hasSelectedSession(record *ovgatev1.SessionRevocation) bool {
	table.markSessions()
	selectors, _ := listSelectors(record)
	return slices.ContainsFunc(selectors, func(selector sessionSelector) bool {
		return table.applied[selector] != nil && table.applied[selector].hasSelected
	})
}

// listCauses returns the distinct errors of checkSession for the counted sessions.
func (table *revocationTable) listCauses() (causes []error) {
	table.markSessions()
	for _, revocation := range table.revokedSessions {
		if !slices.Contains(causes, revocation.cause) {
			causes = append(causes, revocation.cause)
		}
	}
	return causes
}

// expireRevocations follows listCauses. Every live gateway has the revocations from before deliveredUntil. One without sessions is
// forgotten revocationRetention after its delivery, because that may be the verdict on a gateway that lacked it, whose sessions then fail over.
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
