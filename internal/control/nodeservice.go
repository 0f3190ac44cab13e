package control

import (
	"bytes"
	"context"
	"crypto/x509"
	"net"
	"net/http"
	"net/netip"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/control/audit"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

const (
	x25519KeySize = 32
	// maxRegistrationBytes limits what one node can make every other node store.
	maxRegistrationBytes = 4 << 10
)

// nodeService implements NodeService and FeedService.
type nodeService struct{ *node }

type peerKey struct{}

// authenticatePeer puts the client certificate into each request's context. It checks the certificate
// again, because a connection can outlive its validity. The peer's next one has its current certificate.
func (n *node) authenticatePeer(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		certificate := request.TLS.PeerCertificates[0]
		if _, err := n.credentials.CheckCertificate(certificate.Raw); err != nil {
			writer.Header().Set("Connection", "close")
			_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeUnauthenticated, err)) // It fails only if the peer is gone.
			return
		}
		if err := n.checkCallerHistory(request, pki.GetIdentity(certificate)); err != nil {
			_ = connect.NewErrorWriter().Write(writer, request, err) // It fails only if the peer is gone.
			return
		}
		// During a replacement of the CA, a gateway's next report must show whether it has been renewed.
		if request.URL.Path == ovgatev1connect.NodeServiceReportGatewayProcedure && !bytes.Equal(certificate.RawIssuer, n.credentials.GetKeyPair().Leaf.RawIssuer) {
			writer.Header().Set("Connection", "close")
		}
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), peerKey{}, certificate)))
	})
}

func getPeerCertificate(ctx context.Context) *x509.Certificate {
	certificate, _ := ctx.Value(peerKey{}).(*x509.Certificate) // authenticatePeer has set it.
	return certificate
}

func getPeer(ctx context.Context) pki.Identity { return pki.GetIdentity(getPeerCertificate(ctx)) }

// authenticateWriter fails if certificate is revoked in transaction. The list that authenticatePeer checks may lag behind the store.
func authenticateWriter(transaction *directory.Transaction, certificate *x509.Certificate) error {
	return transaction.AuthenticateNode(certificate.Subject.CommonName, pki.GetIssueTime(certificate))
}

// newPeerMutation returns mutate, preceded by authenticateWriter for the request's peer.
func newPeerMutation(ctx context.Context, mutate directory.Mutation) directory.Mutation {
	return func(transaction *directory.Transaction) error {
		if err := authenticateWriter(transaction, getPeerCertificate(ctx)); err != nil {
			return err
		}
		return mutate(transaction)
	}
}

// writeAudited commits a catalog mutation of the request's peer, and logs its audit records.
func (service nodeService) writeAudited(ctx context.Context, mutate audit.Mutation) error {
	return service.auditLog.Write(ctx, service.mirror.Catalog, nil, func(transaction *directory.Transaction) ([]audit.Record, error) {
		if err := authenticateWriter(transaction, getPeerCertificate(ctx)); err != nil {
			return nil, err
		}
		return mutate(transaction)
	})
}

func requirePeerRole(ctx context.Context, role ovgatev1.Role) error {
	if peer := getPeer(ctx); peer.Role != role {
		return directory.NewError(connect.CodePermissionDenied, "node %q has the role %s, expected %s", peer.Name, wire.FormatRole(peer.Role), wire.FormatRole(role))
	}
	return nil
}

func checkRegistrationSize(registration proto.Message) error {
	if size := proto.Size(registration); size > maxRegistrationBytes {
		return directory.NewError(connect.CodeInvalidArgument, "the registration has %d bytes, expected at most %d", size, maxRegistrationBytes)
	}
	return nil
}

// validateRegistration checks that the caller registers itself, in a form that every peer can use.
func validateRegistration(ctx context.Context, registration *ovgatev1.Registration, role ovgatev1.Role) error {
	if err := requirePeerRole(ctx, role); err != nil {
		return err
	}
	if peer := getPeer(ctx); registration.GetRole() != role || registration.Name != peer.Name {
		return directory.NewError(connect.CodePermissionDenied, "node %q may not register %s %.80q", peer.Name, wire.FormatRole(registration.GetRole()), registration.GetName())
	}
	// This is the latest capability of 19bcf43.
	if !registration.SupportsFallbackGrants {
		return directory.NewError(connect.CodeFailedPrecondition, "node %q has version %.80q, expected 19bcf43 or later", registration.Name, registration.Version)
	}
	if err := checkRegistrationSize(registration); err != nil {
		return err
	}
	if _, err := netip.ParseAddrPort(registration.Endpoint); err != nil {
		return directory.NewError(connect.CodeInvalidArgument, "endpoint is %.80q, expected IP:PORT", registration.Endpoint)
	}
	if registration.Incarnation == 0 || len(registration.PublicKey) != x25519KeySize {
		return directory.NewError(connect.CodeInvalidArgument, "the registration lacks an incarnation or a public key")
	}
	if _, _, err := net.SplitHostPort(registration.ClientEndpoint); role == ovgatev1.Role_ROLE_GATEWAY && (err != nil || len(registration.DataPorts) == 0) {
		return directory.NewError(connect.CodeInvalidArgument, "a gateway needs data ports and a client endpoint, found %v and %.80q", registration.DataPorts, registration.ClientEndpoint)
	}
	return directory.ValidateName("node", registration.Name)
}

func (service nodeService) RegisterGateway(ctx context.Context, request *ovgatev1.RegisterGatewayRequest) (*ovgatev1.RegisterGatewayResponse, error) {
	if err := validateRegistration(ctx, request.Registration, ovgatev1.Role_ROLE_GATEWAY); err != nil {
		return nil, err
	}
	if err := service.waitForRemovalReports(ctx); err != nil {
		return nil, err
	}
	request.Registration.CertificateIssuedUnix = pki.GetIssueTime(getPeerCertificate(ctx)).Unix()
	if err := service.adoptRunningGateways(ctx); err != nil {
		return nil, err
	}
	response, reserved := &ovgatev1.RegisterGatewayResponse{}, service.listReservedAddresses()
	return response, service.mirror.Catalog.Write(ctx, newPeerMutation(ctx, func(transaction *directory.Transaction) (err error) {
		transaction.ReservedAddresses = reserved
		response.Registration, err = transaction.RegisterGateway(request.Registration, service.ingressRanges, service.credentials.Sign)
		return err
	}))
}

func (service nodeService) RegisterHost(ctx context.Context, request *ovgatev1.RegisterHostRequest) (*ovgatev1.RegisterHostResponse, error) {
	if err := checkRegistrationSize(request); err != nil {
		return nil, err
	}
	registration, err := service.credentials.VerifyRegistration(request.Registration)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := validateRegistration(ctx, registration, ovgatev1.Role_ROLE_HOST); err != nil {
		return nil, err
	}
	if err := service.mirror.Reports.Write(ctx, newPeerMutation(ctx, func(transaction *directory.Transaction) error {
		transaction.RegisterNode(&ovgatev1.StoredNode{Registration: registration, Signed: request.Registration})
		transaction.RecordReportsOfHost(registration.Name, request.ReportedUnixUs)
		return nil
	})); err != nil {
		return nil, err
	}
	service.lastListing.Load().recordContact(registration.Name, time.Now().Add(reportDelay))
	return &ovgatev1.RegisterHostResponse{}, nil
}

func (service nodeService) ReportGateway(ctx context.Context, request *ovgatev1.ReportGatewayRequest) (*ovgatev1.ReportGatewayResponse, error) {
	if err := requirePeerRole(ctx, ovgatev1.Role_ROLE_GATEWAY); err != nil {
		return nil, err
	}
	service.creationGuard.hasGatewayReport.Store(true)
	service.retirement.recordGatewayCertificate(request.Incarnation, getPeerCertificate(ctx))
	version := service.fleet.RecordReport(getPeer(ctx).Name, request, time.Now())
	return &ovgatev1.ReportGatewayResponse{
		HeardHostsVersion: version, ClockNs: service.fleet.ReadClock(time.Now()), Publications: service.hub.GetPublicationStatus(service.mirror),
		FleetFeedLagMs: service.getFleetFeedLag().Milliseconds(), ListenerUnreached: service.fleet.IsListenerUnreached(model.IncarnationID(request.Incarnation), time.Now()),
	}, nil
}

func (service nodeService) LookupLocations(ctx context.Context, request *ovgatev1.LookupLocationsRequest) (*ovgatev1.LookupLocationsResponse, error) {
	ids, err := feed.DecodeEach(request.VmIds, model.DecodeVMID)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := service.mirror.Synchronize(ctx); err != nil {
		return nil, err
	}
	if err := service.credentials.CheckRevocation(getPeerCertificate(ctx)); err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
	}
	response := &ovgatev1.LookupLocationsResponse{}
	service.mirror.Read(func(state *directory.State) {
		for _, id := range ids {
			// An unknown VM is not a deleted one: the store may have been restored from an earlier backup.
			if location, _ := state.GetLocation(id); location != nil {
				response.Locations = append(response.Locations, location)
			}
		}
	})
	return response, nil
}

func (service nodeService) ReportVerdict(ctx context.Context, request *ovgatev1.ReportVerdictRequest) (*ovgatev1.ReportVerdictResponse, error) {
	verdict, err := service.credentials.VerifyVerdict(request.Verdict)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return &ovgatev1.ReportVerdictResponse{}, service.mirror.Reports.Write(ctx, newPeerMutation(ctx, newVerdictMutation(model.IncarnationID(verdict.Incarnation), request.Verdict)))
}

func (service nodeService) Subscribe(ctx context.Context, stream *connect.BidiStream[ovgatev1.FeedRequest, ovgatev1.FeedResponse]) error {
	return service.hub.Serve(ctx, getPeer(ctx).Role, subscriberQuorum{service.mirror, service.credentials, getPeerCertificate(ctx)}, stream)
}

// subscriberQuorum also ends a stream at the first heartbeat at which its subscriber's certificate is not valid.
type subscriberQuorum struct {
	feed.Quorum
	credentials *pki.Credentials
	certificate *x509.Certificate
}

func (quorum subscriberQuorum) CheckQuorum() (time.Duration, error) {
	if _, err := quorum.credentials.CheckCertificate(quorum.certificate.Raw); err != nil {
		return 0, connect.NewError(connect.CodeUnauthenticated, err)
	}
	return quorum.Quorum.CheckQuorum()
}
