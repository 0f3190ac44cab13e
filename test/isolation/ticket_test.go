// Package isolation checks on real processes that no byte reaches another VM or tenant, whatever
// clients, guests, unregistered machines and clocks do.
package isolation

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/control/broker"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/test/harness"
)

// opened is the result of presentTicket for a session that the guest accepted.
const opened = "opened"

// isolationTest has one control node, and a second tenant "other" whose overlay "foreign" has the
// addresses of the first.
type isolationTest struct {
	*harness.Cluster
	t       *testing.T
	control harness.ControlClient
	tls     *tls.Config
}

func startIsolationTest(t *testing.T, flags ...string) isolationTest {
	t.Parallel()
	c := harness.Start(t, append([]string{"--controls=1", "--gateways=2", "--hosts=2", "--gateway-cores=2"}, flags...)...)
	c.RunOvgate("tenant", "create", "other")
	c.RunOvgate("overlay", "create", "foreign", "--tenant=other", "--cidr=10.0.0.0/16")
	test := isolationTest{Cluster: c, t: t, control: c.NewControlClient("control-0", "")}
	test.tls = test.loadCredentials("host-0", ovgatev1.Role_ROLE_HOST).NewClientTLS(ovgatev1.Role_ROLE_GATEWAY)
	test.tls.NextProtos = []string{frame.ALPN}
	return test
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (test isolationTest) loadCredentials(name string, role ovgatev1.Role) *pki.Credentials {
	credentials, err := pki.LoadCredentials(test.GetNodeFlag(name, "credentials"), role)
	requireSuccess(test.t, err)
	return credentials
}

// newForeignCredentials returns credentials from the CA of another cluster.
func newForeignCredentials(t *testing.T, role ovgatev1.Role, name string) *pki.Credentials {
	authority, err := pki.NewAuthority()
	requireSuccess(t, err)
	files, err := authority.Issue(role, name)
	requireSuccess(t, err)
	credentials, err := pki.NewCredentials(files)
	requireSuccess(t, err)
	return credentials
}

func signDocument(t *testing.T, credentials *pki.Credentials, document proto.Message) *ovgatev1.Signed {
	signed, err := credentials.Sign(document)
	requireSuccess(t, err)
	return signed
}

// getOffer returns a new ticket for target at the named gateway.
func (test isolationTest) getOffer(target, gateway string) (found *ovgatev1.Offer) {
	test.t.Helper()
	harness.WaitUntil(test.t, harness.IOTimeout, func() error {
		offers, err := test.control.RequestOffers(test.t.Context(), target)
		for _, offer := range offers {
			if offer.Gateway == gateway {
				found = offer
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("%s is not among %d offers", gateway, len(offers)))
	})
	return found
}

func (test isolationTest) getBrokerCertificate() []byte {
	conn, err := tls.Dial("tcp", test.GetNodeFlag("control-0", "listen"), &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true})
	requireSuccess(test.t, err)
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0].Raw
}

func decodeTicket(t *testing.T, offer *ovgatev1.Offer) *ovgatev1.Ticket {
	ticket := &ovgatev1.Ticket{}
	requireSuccess(t, proto.Unmarshal(offer.Ticket.Payload, ticket))
	return ticket
}

// presentTicket returns "opened VM", or the code and message of the gateway's refusal.
func (test isolationTest) presentTicket(endpoint string, ticket *ovgatev1.Signed) string {
	connection, err := tls.DialWithDialer(&net.Dialer{Timeout: harness.IOTimeout}, "tcp", endpoint, test.tls)
	if err != nil {
		return err.Error()
	}
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(harness.IOTimeout))
	request, err := frame.AppendMessage(nil, frame.TypeOpen, &ovgatev1.Open{Ticket: ticket})
	if err == nil {
		_, err = connection.Write(request)
	}
	var decoder frame.Decoder
	for input := make([]byte, 1); err == nil; {
		var received frame.Frame
		if _, err = connection.Read(input); err == nil {
			received, _, err = decoder.Next(input)
		}
		switch answer, failure := new(ovgatev1.Opened), new(ovgatev1.Failure); {
		case received.Type == frame.TypeOpened && proto.Unmarshal(received.Payload, answer) == nil:
			return opened + " " + answer.Vm
		case received.Type == frame.TypeReset && proto.Unmarshal(received.Payload, failure) == nil:
			return wire.FormatErrorCode(failure.Code) + ": " + failure.Message
		}
	}
	return err.Error()
}

func (test isolationTest) requireResult(description, endpoint string, ticket *ovgatev1.Signed, expectedPrefix string) {
	test.t.Helper()
	if result := test.presentTicket(endpoint, ticket); !strings.HasPrefix(result, expectedPrefix) {
		test.t.Errorf("%s: the result is %q, expected %q", description, result, expectedPrefix)
	}
}

func TestTicketRefusals(t *testing.T) {
	test := startIsolationTest(t)
	test.RunSim("vm", "create", "web", "--address=10.0.0.5", "--host=host-0")
	test.RunSim("vm", "create", "victim", "--overlay=foreign", "--address=10.0.0.5", "--host=host-1")
	victimTarget := decodeTicket(t, test.getOffer("victim", "gateway-0")).Targets[0]

	offer := test.getOffer("web", "gateway-0")
	test.requireResult("no ticket", offer.Endpoint, nil, "unauthenticated")
	// The issued ticket usually has an HMAC.
	signed := signDocument(t, test.loadCredentials("control-0", ovgatev1.Role_ROLE_CONTROL), decodeTicket(t, offer))
	for name, alter := range map[string]func(*ovgatev1.Ticket){
		"ID":     func(ticket *ovgatev1.Ticket) { ticket.Id++ },
		"port":   func(ticket *ovgatev1.Ticket) { ticket.Port = 79 },
		"expiry": func(ticket *ovgatev1.Ticket) { ticket.ExpiresUptimeMs *= 2 },
		"tenant": func(ticket *ovgatev1.Ticket) { ticket.Tenant, ticket.Targets[0] = "other", victimTarget },
	} {
		for form, original := range map[string]*ovgatev1.Signed{"issued": offer.Ticket, "signed": signed} {
			ticket, altered := decodeTicket(t, offer), proto.CloneOf(original)
			alter(ticket)
			var err error
			altered.Payload, err = proto.Marshal(ticket)
			requireSuccess(t, err)
			test.requireResult("altered "+name+" of the "+form+" ticket", offer.Endpoint, altered, "unauthenticated")
		}
	}
	for name, signer := range map[string]*pki.Credentials{
		"a host":          test.loadCredentials("host-0", ovgatev1.Role_ROLE_HOST),
		"a gateway":       test.loadCredentials("gateway-0", ovgatev1.Role_ROLE_GATEWAY),
		"another cluster": newForeignCredentials(t, ovgatev1.Role_ROLE_CONTROL, "control-0"),
	} {
		test.requireResult("signed by "+name, offer.Endpoint, signDocument(t, signer, decodeTicket(t, offer)), "unauthenticated")
	}

	// The gateway does not rely on the broker to keep tenants apart.
	offer = test.getOffer("web", "gateway-0")
	crossed := decodeTicket(t, offer)
	crossed.Targets[0] = victimTarget
	test.requireResult("another tenant's VM", offer.Endpoint, signDocument(t, test.loadCredentials("control-0", ovgatev1.Role_ROLE_CONTROL), crossed),
		"ingress_unavailable: the gateway has no overlay")
	test.requireResult("another gateway", test.GetNodeFlag("gateway-1", "listen"), offer.Ticket, "ingress_unavailable: the ticket is for incarnation")

	// No refusal has used up the ticket, and concurrent uses admit one session.
	var openedCount, replayedCount atomic.Int32
	var attempts sync.WaitGroup
	const attemptCount = 8
	for range attemptCount {
		attempts.Go(func() {
			switch result := test.presentTicket(offer.Endpoint, offer.Ticket); result {
			case "opened web":
				openedCount.Add(1)
			case "unauthenticated: the ticket has been used":
				replayedCount.Add(1)
			default:
				t.Errorf("a concurrent use returned %q", result)
			}
		})
	}
	if attempts.Wait(); openedCount.Load() != 1 || replayedCount.Load() != attemptCount-1 {
		t.Errorf("one ticket opened %d sessions and was refused %d times, expected 1 and %d", openedCount.Load(), replayedCount.Load(), attemptCount-1)
	}
	test.RunSim("node", "kill", "gateway-0")
	test.RunSim("node", "start", "gateway-0")
	test.requireResult("replay after a restart", offer.Endpoint, offer.Ticket, "ingress_unavailable: the ticket is for incarnation")

	member := test.NewControlClient("control-0", strings.TrimSpace(test.RunOvgate("token", "create", "--tenant=demo")))
	_, absentErr := member.RequestOffers(t.Context(), "absent")
	_, victimErr := member.RequestOffers(t.Context(), "victim")
	if connect.CodeOf(victimErr) != connect.CodeNotFound || strings.Replace(victimErr.Error(), "victim", "absent", 1) != fmt.Sprint(absentErr) {
		t.Errorf("another tenant's VM returned %v, expected the error of an unknown one: %v", victimErr, absentErr)
	}
	if _, err := member.IssueTickets(t.Context(), &ovgatev1.IssueTicketsRequest{Target: "victim", Tenant: "other", Port: harness.EchoPort}); connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("a request that names another tenant returned %v, expected not_found", err)
	}
	if count := harness.SumMetric(t, test.GetNode("host-1"), "ovgate_host_packets_total", `"to_guest"`); count != 0 {
		t.Errorf("the other tenant's VM received %g packets, expected 0", count)
	}
}

func TestKeyRotationAndExpiry(t *testing.T) {
	test := startIsolationTest(t)
	test.RunSim("vm", "create", "web")
	token := strings.TrimSpace(test.RunOvgate("token", "create", "--tenant=demo", "--ttl="+broker.TicketLifetime.String()))
	member, target := test.NewClient(client.Options{}).WithToken(token), client.Target{Name: "web", Port: harness.EchoPort}
	session, err := member.Dial(t.Context(), target)
	requireSuccess(t, err)
	defer session.Abort()
	unused, used := test.getOffer("web", "gateway-0"), test.getOffer("web", "gateway-0")
	expiry := time.Now().Add(broker.TicketLifetime)
	test.requireResult("first use", used.Endpoint, used.Ticket, opened)

	previousKey, previousCertificate := test.loadCredentials("control-0", ovgatev1.Role_ROLE_CONTROL), test.getBrokerCertificate()
	if _, err := harness.Run(test.NewCommand(harness.GetBinary(t, "ovgate"), "node", "enroll", "--dir", filepath.Join(test.Directory, "credentials"),
		"--controls=control-0", "--gateways=gateway-0,gateway-1", "--hosts=host-0,host-1")); err != nil {
		t.Fatal(err)
	}
	lastOld := unused
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		harness.RequireEcho(t, session)
		if offer := test.getOffer("web", "gateway-0"); bytes.Equal(test.getBrokerCertificate(), previousCertificate) {
			lastOld = offer
			return errors.New("the broker still uses its first key")
		}
		return nil
	})
	firstNew := test.getOffer("web", "gateway-0")
	test.requireResult("the new key", firstNew.Endpoint, firstNew.Ticket, opened)
	// A broker signs for a gateway that is not yet its peer.
	for name, key := range map[string]*pki.Credentials{"previous": previousKey, "new": test.loadCredentials("control-0", ovgatev1.Role_ROLE_CONTROL)} {
		offer := test.getOffer("web", "gateway-0")
		test.requireResult("a signature with the "+name+" key", offer.Endpoint, signDocument(t, key, decodeTicket(t, offer)), opened)
	}
	if lastOld != unused {
		test.requireResult("the previous key", lastOld.Endpoint, lastOld.Ticket, opened)
	}
	if result := test.presentTicket(used.Endpoint, used.Ticket); !strings.Contains(result, "the ticket has") {
		t.Errorf("a replay after the rotation returned %q, expected a used or expired ticket", result)
	}

	time.Sleep(time.Until(expiry))
	test.requireResult("expired", unused.Endpoint, unused.Ticket, "ingress_unavailable: the ticket has expired")
	test.requireResult("expired and replayed", used.Endpoint, used.Ticket, "ingress_unavailable: the ticket has expired")
	if _, err := member.Dial(t.Context(), target); client.GetCode(err) != client.CodeUnauthenticated {
		t.Errorf("the expired token returned %v, expected unauthenticated", err)
	}
	test.RunSim("vm", "migrate", "web")
	harness.RequireEcho(t, session)
	test.OpenEchoSession("web", "gateway-1")
}

func TestMain(m *testing.M) {
	harness.RunGuestProgramIfRequested()
	runSpooferIfRequested()
	os.Exit(m.Run())
}
