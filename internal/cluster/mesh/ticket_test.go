package mesh

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestTicketAuthentication(t *testing.T) {
	network, gateway, host := startPair(t)
	control := network.start(ovgatev1.Role_ROLE_CONTROL, "c", "127.0.0.1:0")
	issue := func(issuer *testNode, acceptedIssuers []uint64) *ovgatev1.Signed {
		signed, err := issuer.IssueTicket(&ovgatev1.Ticket{Incarnation: gateway.registration.Incarnation, Port: 22}, acceptedIssuers)
		if err != nil {
			t.Fatal(err)
		}
		return signed
	}
	expectResult := func(description string, signed *ovgatev1.Signed, isValid, isStale bool) {
		t.Helper()
		var ticket ovgatev1.Ticket
		err := gateway.VerifyTicket(signed, &ticket)
		if (err == nil) != isValid || errors.Is(err, ErrStaleTicket) != isStale || (ticket.Port == 22) != isValid {
			t.Errorf("%s: got error %v and port %d, expected valid %t and stale %t", description, err, ticket.Port, isValid, isStale)
		}
	}
	expectResult("before the nodes are peers", issue(control, gateway.ListTicketIssuers()), true, false)
	gateway.sendProbe(control)
	network.deliverAll()
	withSignature, withMAC := issue(control, nil), issue(control, gateway.ListTicketIssuers())
	if len(withSignature.Certificate) == 0 || len(withMAC.Certificate) != 0 {
		t.Fatalf("the certificates have %d and %d bytes, expected one only for a gateway that lists no issuer", len(withSignature.Certificate), len(withMAC.Certificate))
	}
	expectResult("signature", withSignature, true, false)
	expectResult("HMAC", withMAC, true, false)
	expectResult("HMAC of a host", issue(host, []uint64{host.registration.Incarnation}), false, true)
	expectResult("no HMAC", &ovgatev1.Signed{Payload: withMAC.Payload}, false, false)
	altered := proto.CloneOf(withMAC)
	altered.Payload = append(altered.Payload, 0x30, 23) // Field 6, the port.
	expectResult("altered port", altered, false, false)

	gateway.Revoke(&ovgatev1.Revocation{Name: "c", IssuedBeforeUnix: time.Now().Add(time.Hour).Unix()})
	expectResult("HMAC of a removed node", withMAC, false, true)
	expectResult("signature of a removed node", withSignature, false, false)
}
