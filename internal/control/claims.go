package control

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// refusalAuditInterval separates the audit records of one host's refused claims on one VM, which it repeats.
const refusalAuditInterval = time.Minute

func (service nodeService) ReportLocations(ctx context.Context, request *ovgatev1.ReportLocationsRequest) (*ovgatev1.ReportLocationsResponse, error) {
	if err := requirePeerRole(ctx, ovgatev1.Role_ROLE_HOST); err != nil {
		return nil, err
	}
	sender := getPeer(ctx).Name
	claims, err := feed.DecodeEach(request.Locations, func(message *ovgatev1.Location) (model.Claim, error) { return wire.DecodeClaim(sender, message) })
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	for index := range claims {
		claims[index].Grants = service.selectVerifiedGrants(claims[index])
	}
	results, refusals := make([]model.Ownership, len(claims)), make([]error, len(claims))
	if err := service.mirror.Reports.WriteEach(ctx, len(claims), func(transaction *directory.Transaction, index int) error {
		if err := authenticateWriter(transaction, getPeerCertificate(ctx)); err != nil {
			return err
		}
		results[index], refusals[index] = transaction.ApplyClaim(claims[index])
		transaction.RecordUnregisteredVM(claims[index], time.Now())
		return nil
	}); err != nil {
		return nil, err
	}
	response := &ovgatev1.ReportLocationsResponse{}
	for index, claim := range claims {
		if err := service.answerClaim(response, claim, results[index], refusals[index]); err != nil {
			return nil, err
		}
	}
	return response, nil
}

// selectVerifiedGrants returns the grants of claim that lead beyond the directory's location and have a valid signature.
func (n *node) selectVerifiedGrants(claim model.Claim) []model.Grant {
	var stored model.Location
	n.mirror.Read(func(state *directory.State) { stored = state.GetOwnership(claim.Location.VM).Location })
	return slices.DeleteFunc(claim.Grants, func(grant model.Grant) bool {
		return !grant.AssumeGeneration(claim.Location.Generation).GetLocation().Supersedes(stored) || n.credentials.VerifyGrant(grant) != nil
	})
}

// answerClaim adds the outcome of claim to response.
func (n *node) answerClaim(response *ovgatev1.ReportLocationsResponse, claim model.Claim, result model.Ownership, refusal error) error {
	location := result.Location
	switch {
	case location.State == 0:
		response.UnknownVmIds = append(response.UnknownVmIds, claim.Location.VM[:])
	case errors.Is(refusal, model.ErrOutdated):
		response.Newer = append(response.Newer, wire.EncodeLocation(location))
	case refusal != nil:
		response.Newer = append(response.Newer, wire.EncodeLocation(location))
		response.UnknownVmIds = append(response.UnknownVmIds, claim.Location.VM[:])
		n.auditRefusal(claim, location, refusal)
	case location.State == model.StateRunning && location.Host.Name == claim.Sender:
		// The placement shortens the host's chain, and proves its ownership to a node that has lost its state.
		var domainHash uint64
		n.mirror.Read(func(state *directory.State) { domainHash = state.GetDomainHash(location.VM) })
		placement, err := n.credentials.SignGrant(model.Grant{
			VM: location.VM, Generation: location.Generation, Epoch: location.Epoch, To: claim.Sender, IssuedUnixMS: time.Now().UnixMilli(), DomainHash: domainHash,
		})
		if err != nil {
			return err
		}
		response.Grants = append(response.Grants, wire.EncodeGrants(result.Chain.Add(placement)...)...)
	}
	return nil
}

func (n *node) auditRefusal(claim model.Claim, stored model.Location, refusal error) {
	if n.auditedRefusals.addRefusal(refusalKey{claim.Sender, claim.Location.VM}, time.Now()) {
		n.logger.Info("audit", "event", "location_refused", "host", claim.Sender, "vm_id", claim.Location.VM, "state", claim.Location.State,
			"epoch", uint64(claim.Location.Epoch), "owner", stored.GetOwner(), "reason", refusal)
	}
}

type refusalKey struct {
	host string
	vm   model.VMID
}

// refusalSet holds the refusals of the current refusalAuditInterval.
type refusalSet struct {
	mutex     sync.Mutex
	keys      map[refusalKey]bool
	expiresAt time.Time
}

// addRefusal reports whether key is new.
func (set *refusalSet) addRefusal(key refusalKey, now time.Time) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if now.After(set.expiresAt) {
		set.keys = map[refusalKey]bool{}
		set.expiresAt = now.Add(refusalAuditInterval)
	}
	isNew := !set.keys[key]
	set.keys[key] = true
	return isNew
}
