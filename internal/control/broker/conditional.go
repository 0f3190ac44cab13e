package broker

import (
	"math/rand/v2"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/control/directory"
)

// conditionalTicketLifetime equals the longest lifetime of a TLS session ticket.
const conditionalTicketLifetime = 7 * 24 * time.Hour

// planConditionalOffer returns offer with a new ticket that is valid while the caller's token and the
// records of its target are.
func planConditionalOffer(offer plannedOffer, state *directory.State, caller directory.Caller, now time.Time, random *rand.Rand) *plannedOffer {
	lifetime := conditionalTicketLifetime
	if caller.ExpiresAt != nil {
		lifetime = min(lifetime, caller.ExpiresAt.AsTime().Sub(now))
	}
	original := offer.ticket
	conditions := &ovgatev1.TicketConditions{IssuedUptimeMs: original.ExpiresUptimeMs - uint64(TicketLifetime.Milliseconds())}
	addDigest := func(digest feed.AccessDigest) { conditions.AccessDigests = append(conditions.AccessDigests, digest[:]) }
	addDigest(directory.ComputeTokenDigest(caller.Token))
	for _, target := range original.Targets {
		addDigest(directory.ComputeVMDigest(state.VMs[directory.GetVMID(target.Location)]))
	}
	if original.Service != "" {
		service, err := state.ResolveService(original.Tenant, original.Service)
		if err != nil {
			return nil
		}
		addDigest(directory.ComputeServiceDigest(service))
	}
	offer.ticket = &ovgatev1.Ticket{
		Id: random.Uint64(), Incarnation: original.Incarnation, ExpiresUptimeMs: conditions.IssuedUptimeMs + uint64(lifetime.Milliseconds()),
		Tenant: original.Tenant, TenantId: original.TenantId, User: original.User, Token: original.Token, Principal: original.Principal,
		Port: original.Port, Service: original.Service, Targets: original.Targets, Conditions: conditions,
	}
	return &offer
}
