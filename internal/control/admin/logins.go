package admin

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/control/audit"
	"github.com/ovgate/ovgate/internal/control/broker"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/idtoken"
)

const (
	// maxLoginRequestSize holds an ID token with 200 groups of 200 bytes.
	maxLoginRequestSize = 64 << 10
	maxSubjectLength    = 255
	maxEmailLength      = 256
)

// loginServer implements LoginService. Its callers are anonymous until their ID token is verified.
type loginServer struct {
	*Server
	verifier idtoken.Verifier
	// limiter counts only verified requests, so that no stranger can use up a tenant's.
	limiter *broker.TenantLimiter
}

// NewLoginHandler returns the path and handler of LoginService.
func (server *Server) NewLoginHandler(options ...connect.HandlerOption) (string, http.Handler) {
	logins := &loginServer{Server: server, limiter: broker.NewTenantLimiter(tenantRequestRate)}
	path, handler := ovgatev1connect.NewLoginServiceHandler(logins, append(options, connect.WithReadMaxBytes(maxLoginRequestSize))...)
	return path, http.MaxBytesHandler(handler, 2*maxLoginRequestSize)
}

// findProvider gives the same error for an unknown tenant as for one without single sign-on.
func findProvider(state *directory.State, tenant string) (*ovgatev1.IdentityProvider, error) {
	// A restore can revive a provider or a group that was removed.
	if err := state.CheckFence(connect.CodeUnavailable); err != nil {
		return nil, err
	}
	if provider := state.Tenants[tenant].GetIdentityProvider(); provider != nil {
		return provider, nil
	}
	return nil, directory.NewError(connect.CodeNotFound, "tenant %.80q does not exist or has no single sign-on", tenant)
}

func (server *loginServer) readProvider(ctx context.Context, tenant string) (provider *ovgatev1.IdentityProvider, err error) {
	if err = server.Mirror.SynchronizePaced(ctx); err == nil {
		server.Mirror.Read(func(state *directory.State) { provider, err = findProvider(state, tenant) })
	}
	return provider, err
}

// GetLoginProvider implements LoginService.
func (server *loginServer) GetLoginProvider(ctx context.Context, request *ovgatev1.GetLoginProviderRequest) (*ovgatev1.GetLoginProviderResponse, error) {
	provider, err := server.readProvider(ctx, request.Tenant)
	if err != nil {
		return nil, err
	}
	response := &ovgatev1.GetLoginProviderResponse{Issuer: provider.Issuer, ClientId: provider.ClientId, CaPem: server.GetCA(), CaPin: server.GetAuthorityPin()}
	// The store may not yet have the document for a CA that has just been added.
	current, err := server.Sign(&ovgatev1.Authorities{CaPem: response.CaPem})
	server.Mirror.Read(func(state *directory.State) { response.Rotations = append(state.ListRotations(), current) })
	return response, err
}

// Login implements LoginService.
func (server *loginServer) Login(ctx context.Context, request *ovgatev1.LoginRequest) (*ovgatev1.LoginResponse, error) {
	provider, err := server.readProvider(ctx, request.Tenant)
	if err != nil {
		return nil, err
	}
	identity, err := server.verifier.Verify(ctx, request.Tenant, provider, request.IdToken)
	now := time.Now()
	age := max(0, now.Sub(identity.IssuedAt))
	switch {
	case errors.Is(err, idtoken.ErrUnavailable):
		return nil, directory.NewError(connect.CodeUnavailable, "%v", err)
	case err != nil:
		return nil, directory.NewError(connect.CodeUnauthenticated, "the ID token is invalid: %.300s", err)
	case len(identity.Subject) > maxSubjectLength:
		return nil, directory.NewError(connect.CodeUnauthenticated, "the ID token's subject has %d bytes, expected at most %d", len(identity.Subject), maxSubjectLength)
	case len(identity.Email) > maxEmailLength:
		return nil, directory.NewError(connect.CodeUnauthenticated, "the ID token's email has %d bytes, expected at most %d", len(identity.Email), maxEmailLength)
	case identity.IssuedAt.IsZero():
		return nil, directory.NewError(connect.CodeUnauthenticated, "the ID token has no claim \"iat\", which OpenID Connect requires")
	case age >= directory.LoginLifetime:
		return nil, directory.NewError(connect.CodeUnauthenticated, "the ID token was issued %s ago, expected less than %s: get a new one from the provider", age.Round(time.Second), directory.LoginLifetime)
	case server.limiter.AdmitRequest(request.Tenant, now) != 0:
		return nil, directory.NewError(connect.CodeUnavailable, "tenant %q exceeds %d logins per second at this control node", request.Tenant, tenantRequestRate)
	}
	template := &ovgatev1.Token{
		Tenant: request.Tenant, User: identity.User, Role: directory.SelectRole(provider, identity.Groups), OidcIssuer: provider.Issuer, OidcSubject: identity.Subject,
		Email: identity.Email, CreatedAt: timestamppb.New(now), ExpiresAt: timestamppb.New(now.Add(directory.LoginLifetime - age)),
	}
	response := &ovgatev1.LoginResponse{}
	var created *ovgatev1.StoredToken
	if request.Secret == "" {
		response.Secret, created = directory.NewToken(template, server.GetAuthorityPin())
		response.Token = created.Token
	}
	// A renewal without a role still writes, to end the login's validity.
	if created == nil || template.Role != "" {
		err = server.AuditLog.Write(ctx, server.Mirror.Catalog, describeLoginCall(ctx, "login"), func(transaction *directory.Transaction) ([]audit.Record, error) {
			current, err := findProvider(transaction.State, request.Tenant)
			switch {
			case err != nil:
			case !proto.Equal(current, provider):
				err = directory.NewError(connect.CodeUnavailable, "the tenant's single sign-on has changed during the login")
			case created != nil:
				err = transaction.CreateLogin(created, now)
			default:
				response.Token, err = transaction.RenewLogin(request.Secret, template, now)
			}
			return describeLogin(response.Token, slog.String("role", template.Role), slog.Bool("is_renewal", created == nil)), err
		})
	}
	switch {
	case err != nil:
		return nil, err
	case template.Role == "" && identity.GroupError != nil:
		return nil, directory.NewError(connect.CodePermissionDenied, "%v", identity.GroupError)
	case template.Role == "":
		return nil, directory.NewError(connect.CodePermissionDenied, "none of the %d groups of user %.80q in claim %q has a role in tenant %q", len(identity.Groups), identity.User, provider.GroupClaim, request.Tenant)
	}
	response.Lifetime = durationpb.New(response.Token.ExpiresAt.AsTime().Sub(now))
	return response, nil
}

// Logout implements LoginService.
func (server *loginServer) Logout(ctx context.Context, request *ovgatev1.LogoutRequest) (*ovgatev1.LogoutResponse, error) {
	// A stranger's request must not reach the store's writer.
	err := server.Mirror.SynchronizePaced(ctx)
	if err == nil {
		server.Mirror.Read(func(state *directory.State) { _, err = state.FindLogin(request.Secret) })
	}
	if err != nil {
		return nil, err
	}
	var name string
	if err := server.AuditLog.Write(ctx, server.Mirror.Catalog, describeLoginCall(ctx, "logout"), func(transaction *directory.Transaction) ([]audit.Record, error) {
		stored, err := transaction.FindLogin(request.Secret)
		if err != nil {
			return nil, err
		}
		name = stored.Token.Name
		return describeLogin(stored.Token, slog.Bool("keep_sessions", request.KeepSessions)), transaction.DeleteToken("", name, request.KeepSessions)
	}); err != nil {
		return nil, err
	}
	response := &ovgatev1.LogoutResponse{}
	if !request.KeepSessions {
		response.LaggingGateways, _ = server.deliverRevocations(ctx, &ovgatev1.ApplyRevocationsRequest{Tokens: []string{name}})
	}
	return response, nil
}

func describeLoginCall(ctx context.Context, event string) audit.Record {
	call, _ := connect.CallInfoForHandlerContext(ctx) // Only the handler calls the procedures.
	return audit.Record{slog.String("event", event), slog.String("client", call.Peer().Addr)}
}

func describeLogin(token *ovgatev1.Token, details ...slog.Attr) []audit.Record {
	return []audit.Record{append(audit.Record{
		slog.String("tenant", token.GetTenant()), slog.String("user", token.GetUser()), slog.String("token", token.GetName()), slog.String("subject", token.GetOidcSubject()),
	}, details...)}
}
