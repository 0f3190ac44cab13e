package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
)

// scopeCheckTimeout bounds the delay of a connection while a changed configuration file is examined.
const scopeCheckTimeout = 5 * time.Second

// scopedDialer opens the sessions of one forward command. It follows the configuration file's token, brokers and CA,
// but a name identifies a VM only within a cluster and a tenant, so it stays in the first of each.
type scopedDialer struct {
	app *application

	mutex   sync.Mutex
	dialer  *client.Client
	token   string
	brokers []string
	// tenant and tenantID are those of the first token or session, and empty until one of them has shown them.
	tenant, tenantID string
	// boundToken is a token that a broker has stated to belong to that tenant, and so reaches no other.
	boundToken string
	// foreignCA belongs to another cluster.
	foreignCA string
}

// openSession also prepares the next session to target.
func (scope *scopedDialer) openSession(ctx context.Context, target client.Target) (*client.Conn, error) {
	// While the file is being replaced or is invalid, the last valid token stays in use.
	if config, err := scope.app.loadConfig(); err == nil {
		scope.applyConfig(ctx, config)
	} else if failure, ok := errors.AsType[*client.Error](err); ok && failure.Code == client.CodeUnauthenticated && config.Token == "" {
		// The file is valid and has no token, as after a logout.
		return nil, err
	}
	dialer := scope.selectTenant(&target)
	conn, err := dialer.Dial(ctx, target)
	if err != nil {
		return nil, err
	}
	// Concurrent first sessions resolve the name independently.
	if info := conn.Info(); !scope.pinTenant(info.Tenant, info.TenantID) {
		conn.Abort()
		return nil, &client.Error{Code: client.CodeNotFound, Message: fmt.Sprintf("%q does not exist in the first tenant of this forward", target.Name)}
	}
	dialer = scope.selectTenant(&target)
	dialer.PrepareSessions(target)
	return conn, nil
}

// selectTenant sets the tenant of target for the client that it returns.
func (scope *scopedDialer) selectTenant(target *client.Target) *client.Client {
	scope.mutex.Lock()
	defer scope.mutex.Unlock()
	target.Tenant, target.TenantID = scope.tenant, scope.tenantID
	if scope.token == scope.boundToken {
		// The token implies the tenant, and the standby connections of the start remain usable.
		target.Tenant, target.TenantID = scope.app.tenant, ""
	}
	return scope.dialer
}

// pinTenant reports whether the given tenant is the first. id is empty from a broker that predates it.
func (scope *scopedDialer) pinTenant(name, id string) bool {
	scope.mutex.Lock()
	defer scope.mutex.Unlock()
	if scope.tenant = cmp.Or(scope.tenant, name); scope.tenant != name {
		return false
	}
	scope.tenantID = cmp.Or(scope.tenantID, id)
	return id == "" || id == scope.tenantID
}

// identifyToken pins the present token's tenant. It fails unless a broker has accepted or refused the token.
func (scope *scopedDialer) identifyToken(ctx context.Context, dialer *client.Client, token string) error {
	identity, err := dialer.WithToken(token).Admin().GetIdentity(ctx, &ovgatev1.GetIdentityRequest{Tenant: scope.app.tenant})
	if connect.CodeOf(err) == connect.CodeUnauthenticated {
		return nil
	}
	if err != nil {
		return err
	}
	tenant := identity.GetToken().GetTenant()
	if scope.pinTenant(cmp.Or(tenant, scope.app.tenant), identity.TenantId) && tenant != "" {
		scope.mutex.Lock()
		defer scope.mutex.Unlock()
		scope.boundToken = token
	}
	return nil
}

// applyConfig changes nothing unless config is known to stay in the scope. The next connection tries again.
func (scope *scopedDialer) applyConfig(ctx context.Context, config client.Config) {
	scope.mutex.Lock()
	previous, token, isPinned, isForeign := scope.dialer, scope.token, scope.tenantID != "", config.CA == scope.foreignCA
	needsNewClient := config.CA != previous.CA() || !slices.Equal(config.Brokers, scope.brokers)
	scope.mutex.Unlock()
	if isForeign || !needsNewClient && config.Token == token {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, scopeCheckTimeout)
	defer cancel()
	next, isExchanged := previous.WithToken(config.Token), false
	if needsNewClient {
		var err error
		if next, err = client.New(config, scope.app.getClientOptions()); err != nil {
			return
		}
		// The previous client stays open, because it repeats the End frames of its sessions. Its idle connections expire.
		defer func() {
			if !isExchanged {
				next.Close()
			}
		}()
		if !scope.checkCluster(ctx, next, previous.CA()) {
			return
		}
	}
	if !isPinned && config.Token != token && scope.identifyToken(ctx, next, token) != nil {
		return
	}
	scope.mutex.Lock()
	defer scope.mutex.Unlock()
	if isExchanged = scope.dialer == previous; isExchanged {
		scope.dialer, scope.token, scope.brokers = next, config.Token, config.Brokers
	}
}

// checkCluster reports whether next is known to be a client of the cluster with previousCA.
func (scope *scopedDialer) checkCluster(ctx context.Context, next *client.Client, previousCA string) bool {
	isSame, err := next.IsSameCluster(ctx, previousCA)
	if err == nil && !isSame {
		scope.app.printError(newFailure(codeInvalidConfig, "start forward again to reach the other cluster", "the configuration file names another cluster, and this forward stays with the first"))
		scope.mutex.Lock()
		defer scope.mutex.Unlock()
		scope.foreignCA = next.CA()
	}
	return isSame
}
