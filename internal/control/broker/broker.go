// Package broker admits sessions: it authenticates a token, resolves the target, and returns
// signed tickets for gateways that cover it. It answers from memory and never writes to the store.
package broker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

const (
	// TicketLifetime covers a client's attempts at all of its offers.
	TicketLifetime = 15 * time.Second
	// maxWait bounds how long a request waits for the quorum or for a pending report.
	maxWait             = 500 * time.Millisecond
	pendingPollInterval = 10 * time.Millisecond
)

var connectCodes = map[ovgatev1.ErrorCode]connect.Code{
	ovgatev1.ErrorCode_ERROR_CODE_INGRESS_UNAVAILABLE: connect.CodeUnavailable,
	ovgatev1.ErrorCode_ERROR_CODE_UNAUTHENTICATED:     connect.CodeUnauthenticated,
	ovgatev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED:   connect.CodePermissionDenied,
	ovgatev1.ErrorCode_ERROR_CODE_NOT_FOUND:           connect.CodeNotFound,
	ovgatev1.ErrorCode_ERROR_CODE_CONNECTION_REFUSED:  connect.CodeFailedPrecondition,
	ovgatev1.ErrorCode_ERROR_CODE_RESOURCE_EXHAUSTED:  connect.CodeResourceExhausted,
	ovgatev1.ErrorCode_ERROR_CODE_VM_STOPPED:          connect.CodeFailedPrecondition,
}

// Config holds a Broker's dependencies.
type Config struct {
	Directory Directory
	Fleet     *Fleet
	// IssueTicket authenticates a ticket for a gateway that reports acceptedIssuers.
	IssueTicket func(ticket *ovgatev1.Ticket, acceptedIssuers []uint64) (*ovgatev1.Signed, error)
	// GetCA returns the trusted authorities in PEM form.
	GetCA func() []byte
	Sign  directory.SignFunc
	// GetVerdict returns the verdict on an incarnation, or nil.
	GetVerdict func(model.IncarnationID) *ovgatev1.Signed
	// TenantTicketRate is the number of requests per second that one tenant may make. It is positive.
	TenantTicketRate int
	// MaxWaiterCount limits the calls of WaitForHost in progress.
	MaxWaiterCount int
	Metrics        prometheus.Registerer
	// Logger receives one audit record for each request.
	Logger *slog.Logger
}

// Broker implements BrokerService.
type Broker struct {
	config       Config
	limiter      *TenantLimiter
	silences     silenceTable
	waiters      *waiterSet
	random       *rand.Rand
	requestCount *prometheus.CounterVec
	duration     prometheus.Histogram
}

// runtimeSource is the runtime's ChaCha8 generator, which is safe for concurrent use.
type runtimeSource struct{}

func (runtimeSource) Uint64() uint64 { return rand.Uint64() }

// New returns a Broker.
func New(config Config) *Broker {
	metrics := promauto.With(config.Metrics)
	return &Broker{
		config: config, limiter: NewTenantLimiter(config.TenantTicketRate), random: rand.New(runtimeSource{}),
		waiters: &waiterSet{directory: config.Directory, fleet: config.Fleet, limit: config.MaxWaiterCount, waiters: map[*waiter]struct{}{}, tenantCounts: map[string]int{}},
		requestCount: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "ovgate_broker_requests_total", Help: "Ticket requests and waits for a host, by result: issued, wait_ended or an error code.",
		}, []string{"result"}),
		duration: metrics.NewHistogram(prometheus.HistogramOpts{
			Name: "ovgate_broker_request_duration_seconds", Help: "Time to answer a ticket request, without the TLS handshake.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 4, 8),
		}),
	}
}

// attempt is one ticket request and what is known about it so far.
type attempt struct {
	request       *ovgatev1.IssueTicketsRequest
	authorization string
	clientAddress string

	caller        directory.Caller
	offers        []plannedOffer
	witnesses     []string
	admissionHint string
	revocations   []*ovgatev1.Revocation
	// Either may be nil.
	standby, fallback *plannedOffer
	// expiredToken serves only the audit record.
	expiredToken *ovgatev1.Token
}

func newAttempt(ctx context.Context, request *ovgatev1.IssueTicketsRequest) *attempt {
	current := &attempt{request: request}
	if call, ok := connect.CallInfoForHandlerContext(ctx); ok {
		current.authorization, current.clientAddress = call.RequestHeader().Get("Authorization"), call.Peer().Addr
	}
	return current
}

// IssueTickets implements BrokerService.
func (broker *Broker) IssueTickets(ctx context.Context, request *ovgatev1.IssueTicketsRequest) (*ovgatev1.IssueTicketsResponse, error) {
	startTime, current := time.Now(), newAttempt(ctx, request)
	var response *ovgatev1.IssueTicketsResponse
	denied := broker.decideAttempt(ctx, current)
	if denied == nil {
		response, denied = broker.signOffers(current)
	} else if denied.unreachableVMs != nil {
		denied.acceptsWait = broker.waiters.hasCapacity(denied.unreachableVMs[0].Tenant)
		denied.retryAfter = max(denied.retryAfter, broker.silences.recordRefusal(denied.unreachableVMs[0], startTime, !denied.acceptsWait))
	}
	broker.recordAttempt(ctx, current, denied)
	broker.duration.Observe(time.Since(startTime).Seconds())
	if denied != nil {
		return nil, denied.encode()
	}
	return response, nil
}

// decideAttempt answers from memory. Before it calls a token or name unknown, it catches up with
// the quorum, so that whatever another control node has just created can be used here at once.
func (broker *Broker) decideAttempt(ctx context.Context, current *attempt) *refusal {
	denied := broker.evaluateAttempt(current)
	if denied == nil || (!denied.isMiss && !denied.isPending) {
		return denied
	}
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	if err := broker.config.Directory.SynchronizePaced(ctx); err != nil {
		return newUnavailable("%s", directory.GetErrorMessage(err))
	}
	for {
		if denied = broker.evaluateAttempt(current); denied == nil || !denied.isPending {
			return denied
		}
		select {
		case <-ctx.Done():
			return denied
		case <-time.After(pendingPollInterval):
		}
	}
}

func (broker *Broker) evaluateAttempt(current *attempt) (denied *refusal) {
	// The time is read first: a pause of this process then cannot extend a ticket past the quorum's confirmation.
	now := time.Now()
	if _, err := broker.config.Directory.CheckQuorum(); err != nil {
		return newUnavailable("%s", directory.GetErrorMessage(err))
	}
	broker.config.Directory.Read(func(state *directory.State) { denied = broker.planAttempt(state, current, now) })
	return denied
}

func (broker *Broker) planAttempt(state *directory.State, current *attempt, now time.Time) *refusal {
	if err := state.CheckFence(connect.CodeUnavailable); err != nil {
		denied := newUnavailable("%s", directory.GetErrorMessage(err))
		denied.isMiss = true // Another control node may just have stored the confirmation.
		return denied
	}
	caller, err := state.Authenticate(current.authorization, now)
	if err != nil {
		stored, _ := state.FindBearerToken(current.authorization) // It is nil unless the token has expired.
		current.expiredToken = stored.GetToken()
		return newMiss(err)
	}
	if isFirstEvaluation := current.caller.Token == nil; isFirstEvaluation {
		current.caller = caller
		if delay := broker.limiter.AdmitRequest(caller.Tenant, now); delay > 0 {
			message := fmt.Sprintf("the tenant exceeds %d connection attempts per second at this broker", broker.config.TenantTicketRate)
			return &refusal{code: ovgatev1.ErrorCode_ERROR_CODE_RESOURCE_EXHAUSTED, message: message, retryAfter: delay}
		}
	}
	target, denied := resolveDestination(state, caller, current.request, broker.random)
	if denied != nil {
		return denied
	}
	current.witnesses, current.admissionHint = state.ListBrokers(), state.Overlays[target.vms[0].Vni].AdmissionHint
	current.revocations = state.ListServerRevocations()
	current.offers, denied = planOffers(state, target, caller, broker.config.Fleet.ListGateways(state), now, broker.random)
	if current.request.NeedsStandby && len(current.offers) > 0 {
		current.standby = planConditionalOffer(current.offers[0], state, caller, now, broker.random)
	}
	if current.request.NeedsFallback && len(current.offers) > 1 {
		current.fallback = planConditionalOffer(current.offers[1], state, caller, now, broker.random)
	}
	return denied
}

func (broker *Broker) signOffers(current *attempt) (*ovgatev1.IssueTicketsResponse, *refusal) {
	response := &ovgatev1.IssueTicketsResponse{Witnesses: current.witnesses, AdmissionHint: current.admissionHint, Revocations: current.revocations}
	var denied *refusal
	signOffer := func(offer *plannedOffer) *ovgatev1.Offer {
		if offer == nil {
			return nil
		}
		signed, err := broker.config.IssueTicket(offer.ticket, offer.acceptedIssuers)
		if err != nil {
			denied = newUnavailable("%s", err)
		}
		return &ovgatev1.Offer{
			Gateway: offer.registration.Name, Incarnation: offer.registration.Incarnation, Endpoint: offer.registration.ClientEndpoint,
			Ticket: signed, Witnesses: offer.witnesses,
		}
	}
	for index := range current.offers {
		response.Offers = append(response.Offers, signOffer(&current.offers[index]))
	}
	response.Standby = signOffer(current.standby)
	response.Fallback = signOffer(current.fallback)
	return response, denied
}

// recordAttempt writes the audit record. A ticket's ID becomes the ID of the session that uses it.
func (broker *Broker) recordAttempt(ctx context.Context, current *attempt, denied *refusal) {
	var detail slog.Attr
	token := cmp.Or(current.caller.Token, current.expiredToken)
	result, tenant := "issued", token.GetTenant()
	if denied != nil {
		result, detail = wire.FormatErrorCode(denied.code), slog.String("reason", denied.message)
	} else {
		var offers []byte
		for _, offer := range current.offers {
			offers = offer.appendSummary(offers)
		}
		for _, offer := range []*plannedOffer{current.standby, current.fallback} {
			if offer != nil {
				offers = offer.appendSummary(offers)
			}
		}
		tenant, detail = current.offers[0].ticket.Tenant, slog.String("offers", string(offers[1:]))
	}
	broker.requestCount.WithLabelValues(result).Inc()
	broker.config.Logger.LogAttrs(ctx, slog.LevelInfo, "audit", slog.String("event", "ticket_request"), slog.String("result", result),
		slog.String("tenant", tenant), slog.String("user", token.GetUser()), slog.String("token", token.GetName()),
		slog.String("client", current.clientAddress), slog.String("target", current.request.Target),
		slog.Uint64("port", uint64(current.request.Port)), detail)
}

func (offer plannedOffer) appendSummary(list []byte) []byte {
	return fmt.Appendf(list, ",%s:%016x", offer.registration.Name, offer.ticket.Id)
}

func (denied *refusal) encode() error {
	encoded := connect.NewError(connectCodes[denied.code], errors.New(denied.message))
	detail, err := connect.NewErrorDetail(&ovgatev1.Failure{
		Code: denied.code, Cause: denied.cause, Message: denied.message, RetryAfterMs: uint32(denied.retryAfter.Milliseconds()), AcceptsWait: denied.acceptsWait,
	})
	if err != nil {
		return fmt.Errorf("encode refusal %q: %w", denied.message, err)
	}
	encoded.AddDetail(detail)
	return encoded
}

// GetVerdict implements BrokerService. It needs neither a token nor the store: verdicts are
// signed, and the UDP port gives them to anyone who knows the incarnation.
func (broker *Broker) GetVerdict(_ context.Context, request *ovgatev1.GetVerdictRequest) (*ovgatev1.GetVerdictResponse, error) {
	response, hasState := &ovgatev1.GetVerdictResponse{Verdict: broker.config.GetVerdict(model.IncarnationID(request.Incarnation))}, true
	if request.NeedsRevocations {
		broker.config.Directory.Read(func(state *directory.State) {
			response.Revocations, hasState = state.ListServerRevocations(), len(state.ListBrokers()) > 0
		})
	}
	if !hasState {
		return nil, newUnavailable("the control node has not read the store since its start").encode()
	}
	return response, nil
}

// GetAuthority implements BrokerService.
func (broker *Broker) GetAuthority(ctx context.Context, request *ovgatev1.GetAuthorityRequest) (*ovgatev1.GetAuthorityResponse, error) {
	if err := broker.config.Directory.SynchronizePaced(ctx); err != nil {
		return nil, err
	}
	stored := broker.findToken(request.TokenHint)
	if stored == nil {
		return nil, directory.NewError(connect.CodeUnauthenticated, "the token is unknown or revoked")
	}
	ca := broker.config.GetCA()
	// The store may not yet have the document for a CA that has just been added.
	current, err := broker.config.Sign(&ovgatev1.Authorities{CaPem: ca})
	if err != nil {
		return nil, err
	}
	response := &ovgatev1.GetAuthorityResponse{CaPem: ca, Proof: admission.ComputeAuthorityProof(directory.GetSecretHash(stored), ca)}
	broker.config.Directory.Read(func(state *directory.State) { response.Rotations = append(state.ListRotations(), current) })
	return response, nil
}

// ClassifyHint maps a client's admission hint to its tenant, or to "" if it is unknown. Operators
// form a class of their own, whose name no tenant can have.
func (broker *Broker) ClassifyHint(hint string) string {
	token := broker.findToken(hint).GetToken()
	if token.GetRole() == directory.RoleOperator {
		return "/" + directory.RoleOperator
	}
	return token.GetTenant()
}

func (broker *Broker) findToken(hint string) (stored *ovgatev1.StoredToken) {
	broker.config.Directory.Read(func(state *directory.State) { stored = state.GetTokenByHint(hint) })
	return stored
}
