package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/control/directory"
)

// A token is checked before the request's body is read, which protects the node's memory. The body can
// take minutes, so the check that decides is the one against the records that the call reads or writes.

type authorizationKey struct{}

// authorization is a request's Authorization header, with the caller that it identified on arrival.
type authorization struct {
	header string
	caller directory.Caller
}

func getAuthorization(ctx context.Context) authorization {
	presented, _ := ctx.Value(authorizationKey{}).(authorization) // NewHandler has set it.
	return presented
}

func getCaller(ctx context.Context) directory.Caller { return getAuthorization(ctx).caller }

// authorizeRequest needs a quorum round only for a refusal, since confirmCaller follows an admission.
func (server *Server) authorizeRequest(request *http.Request) (presented authorization, err error) {
	presented.header = request.Header.Get("Authorization")
	authenticate := func(state *directory.State) { presented.caller, err = state.Authenticate(presented.header, time.Now()) }
	if _, err := server.Mirror.CheckQuorum(); err != nil {
		return presented, err
	}
	if server.Mirror.Read(authenticate); err != nil {
		if err := server.Mirror.Synchronize(request.Context()); err != nil {
			return presented, err
		}
		if server.Mirror.Read(authenticate); err != nil {
			return presented, err
		}
	}
	if err := authorizeProcedure(presented.caller, request.URL.Path); err != nil {
		return presented, cmp.Or(server.confirmCaller(presented.addToContext(request.Context())), err)
	}
	return presented, nil
}

// restrictedAdminProcedures are all that an admin's token with rules has beyond a member's. Others, such
// as the publication of a service, would let it reach more than its rules allow.
var restrictedAdminProcedures = []string{
	ovgatev1connect.AdminServiceCreateTokenProcedure, ovgatev1connect.AdminServiceListTokensProcedure, ovgatev1connect.AdminServiceDeleteTokenProcedure,
}

func authorizeProcedure(caller directory.Caller, procedure string) error {
	role := cmp.Or(requiredRoles[procedure], directory.RoleOperator)
	if err := caller.RequireRole(role); err != nil {
		return err
	}
	if role != directory.RoleMember && caller.IsRestricted() && !slices.Contains(restrictedAdminProcedures, procedure) {
		return directory.NewError(connect.CodePermissionDenied, "an admin's token with rules manages only the tokens within those rules")
	}
	return nil
}

// checkSuspension refuses the writes of a suspended tenant's admins, except those that take access away.
func checkSuspension(ctx context.Context, state *directory.State) error {
	if call, ok := connect.CallInfoForHandlerContext(ctx); ok {
		switch call.Spec().Procedure {
		case ovgatev1connect.AdminServiceDeleteTokenProcedure, ovgatev1connect.AdminServiceRevokeUserProcedure, ovgatev1connect.AdminServiceUnpublishServiceProcedure,
			ovgatev1connect.AdminServiceDeleteSessionProcedure:
			return nil
		}
	}
	return state.CheckActive(getCaller(ctx).Tenant)
}

func (presented authorization) addToContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, authorizationKey{}, presented)
}

// checkCaller fails unless the request's token is valid in state. A token's tenant never changes.
func checkCaller(ctx context.Context, state *directory.State) error {
	// A restore revives deleted tokens, and only an operator can correct that.
	if err := state.CheckFence(connect.CodeUnavailable); err != nil && getCaller(ctx).Role != directory.RoleOperator {
		return err
	}
	current, err := state.Authenticate(getAuthorization(ctx).header, time.Now())
	if err != nil {
		return err
	}
	// The renewal of a login can lower its role.
	return current.RequireRole(getCaller(ctx).Role)
}

// confirmCaller makes the following reads linearizable, and fails unless the request's token is still valid.
func (server *Server) confirmCaller(ctx context.Context) error {
	err := server.Mirror.Synchronize(ctx)
	if err == nil {
		server.Mirror.Read(func(state *directory.State) { err = checkCaller(ctx, state) })
	}
	return err
}

// interceptCall runs confirmCaller between the arrival of a unary request's body and its procedure.
func (server *Server) interceptCall(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := server.confirmCaller(ctx); err != nil {
			return nil, err
		}
		return next(ctx, request)
	}
}
