package mesh

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// A ticket has one reader, the gateway incarnation that it names. So it needs no signature if that
// gateway and the broker are peers: an HMAC under a key of the pair replaces it.

// ErrStaleTicket marks a ticket that may have been valid before a restart of its gateway or its issuer.
var ErrStaleTicket = errors.New("a new ticket is required")

// ListTicketIssuers returns the incarnations for which VerifyTicket accepts an HMAC.
func (mesh *Mesh) ListTicketIssuers() (incarnations []uint64) {
	for _, peer := range mesh.ListPeers(ovgatev1.Role_ROLE_CONTROL) {
		if mesh.isTicketIssuer(peer) {
			incarnations = append(incarnations, uint64(peer.Incarnation))
		}
	}
	return incarnations
}

// isTicketIssuer applies the checks that the certificate of a signature would get. peer may be nil.
func (mesh *Mesh) isTicketIssuer(peer *Peer) bool {
	if peer == nil || peer.Role != ovgatev1.Role_ROLE_CONTROL {
		return false
	}
	_, err := mesh.credentials.CheckCertificate(peer.GetSigned().Certificate)
	return err == nil
}

// IssueTicket authenticates ticket for its gateway, whose last ListTicketIssuers returned
// acceptedIssuers. It sets ticket.Issuer if it uses an HMAC, and otherwise signs.
func (mesh *Mesh) IssueTicket(ticket *ovgatev1.Ticket, acceptedIssuers []uint64) (*ovgatev1.Signed, error) {
	gateway := mesh.GetPeer(model.IncarnationID(ticket.Incarnation))
	if gateway == nil || !slices.Contains(acceptedIssuers, uint64(mesh.identity.Incarnation)) {
		return mesh.credentials.Sign(ticket)
	}
	ticket.Issuer = uint64(mesh.identity.Incarnation)
	payload, err := proto.Marshal(ticket)
	if err != nil {
		return nil, fmt.Errorf("encode ticket: %w", err)
	}
	code, err := gateway.computeTicketMAC(payload)
	if err != nil {
		return nil, err
	}
	return &ovgatev1.Signed{Payload: payload, Signature: code}, nil
}

// VerifyTicket checks that a control node issued signed for the local incarnation. It decodes
// signed into ticket only if it is authentic.
func (mesh *Mesh) VerifyTicket(signed *ovgatev1.Signed, ticket *ovgatev1.Ticket) error {
	unverified := &ovgatev1.Ticket{}
	if len(signed.GetCertificate()) > 0 || proto.Unmarshal(signed.GetPayload(), unverified) != nil || unverified.Issuer == 0 {
		if _, err := mesh.credentials.Verify(signed, ticket, ovgatev1.Role_ROLE_CONTROL); err != nil {
			return err
		}
		return mesh.checkTicketIncarnation(ticket)
	}
	if err := mesh.checkTicketIncarnation(unverified); err != nil {
		return err
	}
	issuerID := model.IncarnationID(unverified.Issuer)
	issuer := mesh.GetPeer(issuerID)
	if unverified.Conditions != nil {
		issuer = mesh.getCurrentOrFormerPeer(issuerID)
	}
	if !mesh.isTicketIssuer(issuer) {
		return fmt.Errorf("the ticket's issuer %s is no known control node: %w", issuerID, ErrStaleTicket)
	}
	expected, err := issuer.computeTicketMAC(signed.Payload)
	if err != nil {
		return err
	}
	if !hmac.Equal(signed.Signature, expected) {
		return fmt.Errorf("verify ticket: invalid authentication code of %q", issuer.Name)
	}
	proto.Merge(ticket, unverified)
	return nil
}

func (mesh *Mesh) checkTicketIncarnation(ticket *ovgatev1.Ticket) error {
	if id := model.IncarnationID(ticket.Incarnation); id != mesh.identity.Incarnation {
		return fmt.Errorf("the ticket is for incarnation %s, not %s: %w", id, mesh.identity.Incarnation, ErrStaleTicket)
	}
	return nil
}

func (peer *Peer) computeTicketMAC(payload []byte) ([]byte, error) {
	channel, err := peer.getChannel()
	if err != nil {
		return nil, fmt.Errorf("derive ticket key for %q: %w", peer.Name, err)
	}
	mac := hmac.New(sha256.New, channel.ticketKey)
	mac.Write(payload)
	return mac.Sum(nil), nil
}
