package wire

import (
	"fmt"
	"net/netip"
	"unique"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// maxGrantSize bounds what a host can make other nodes keep. A grant between hosts with the longest names is smaller.
const maxGrantSize = 320

// EncodeGrants returns the signed form of grants, each of which has a proof.
func EncodeGrants(grants ...model.Grant) []*ovgatev1.Signed {
	var encoded []*ovgatev1.Signed
	for _, grant := range grants {
		proof := grant.Proof
		encoded = append(encoded, &ovgatev1.Signed{Payload: []byte(proof.Payload), Signature: []byte(proof.Signature), Certificate: []byte(proof.Certificate.Value())})
	}
	return encoded
}

// NewGrantDocument returns what the signer of grant signs.
func NewGrantDocument(grant model.Grant) *ovgatev1.Grant {
	return &ovgatev1.Grant{
		VmId: grant.VM[:], Generation: uint64(grant.Generation), LacksGeneration: grant.LacksGeneration, Epoch: uint64(grant.Epoch), From: grant.From, To: grant.To,
		IssuedUnixMs: grant.IssuedUnixMS, DomainHash: grant.DomainHash,
	}
}

// DecodeGrant converts signed without verifying it.
func DecodeGrant(signed *ovgatev1.Signed) (model.Grant, error) {
	if size := len(signed.GetPayload()); size > maxGrantSize {
		return model.Grant{}, fmt.Errorf("decode grant: it has %d bytes, expected at most %d", size, maxGrantSize)
	}
	document := &ovgatev1.Grant{}
	if err := proto.Unmarshal(signed.GetPayload(), document); err != nil {
		return model.Grant{}, fmt.Errorf("decode grant: %w", err)
	}
	id, err := model.DecodeVMID(document.VmId)
	if err != nil {
		return model.Grant{}, fmt.Errorf("decode grant: %w", err)
	}
	return model.Grant{
		VM:              id,
		Generation:      model.Generation(document.Generation),
		LacksGeneration: document.LacksGeneration,
		Epoch:           model.Epoch(document.Epoch),
		From:            document.From,
		To:              document.To,
		IssuedUnixMS:    document.IssuedUnixMs,
		DomainHash:      document.DomainHash,
		Proof:           model.Proof{Payload: string(signed.Payload), Signature: string(signed.Signature), Certificate: unique.Make(string(signed.Certificate))},
	}, nil
}

// DecodeGrants is DecodeGrant for grants that must belong to the VM id.
func DecodeGrants(id model.VMID, messages []*ovgatev1.Signed) ([]model.Grant, error) {
	var grants []model.Grant
	for _, signed := range messages {
		grant, err := DecodeGrant(signed)
		if err != nil {
			return nil, err
		}
		if grant.VM != id {
			return nil, fmt.Errorf("decode grant: it is for VM %s, expected %s", grant.VM, id)
		}
		grants = append(grants, grant)
	}
	return grants, nil
}

// EncodeClaim returns the protobuf form of claim. The transport identifies the sender.
func EncodeClaim(claim model.Claim) *ovgatev1.Location {
	message := EncodeLocation(claim.Location)
	message.Unconfirmed = claim.IsUnconfirmed
	message.Grants = EncodeGrants(claim.Grants...)
	if claim.Address.IsValid() {
		message.Vni, message.Address = uint32(claim.VNI), claim.Address.String()
	}
	return message
}

// DecodeClaim converts the message of sender without verifying its grants.
func DecodeClaim(sender string, message *ovgatev1.Location) (model.Claim, error) {
	location, err := DecodeLocation(message)
	if err != nil {
		return model.Claim{}, err
	}
	grants, err := DecodeGrants(location.VM, message.Grants)
	claim := model.Claim{Sender: sender, Location: location, IsUnconfirmed: message.Unconfirmed, Grants: grants}
	if message.Address != "" {
		claim.VNI = model.VNI(message.Vni)
		claim.Address, _ = netip.ParseAddr(message.Address) // An invalid address reserves nothing.
	}
	return claim, err
}

// DecodeHostRegistration converts a verified registration, which is nil for an unknown host.
func DecodeHostRegistration(registration *ovgatev1.Registration) model.HostRegistration {
	if registration == nil {
		return model.HostRegistration{}
	}
	endpoint, _ := netip.ParseAddrPort(registration.Endpoint) // Every receiver of a registration validates it.
	return model.HostRegistration{Endpoint: endpoint}
}
