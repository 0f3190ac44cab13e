package drain

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/test/duplex"
)

// heldTicket is a ticket that a client has received and not yet presented.
type heldTicket struct {
	offer *ovgatev1.Offer
	roots *x509.CertPool
}

// requestTicket needs a fleet with one gateway.
func requestTicket(t *testing.T, fleet *duplex.Fleet) heldTicket {
	t.Helper()
	config, err := client.LoadConfig(fleet.ConfigFile)
	if err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(config.CA))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: "control.ovgate"}, DisableKeepAlives: true}
	ctx, call := connect.NewClientContext(t.Context())
	call.RequestHeader().Set("Authorization", "Bearer "+config.Token)
	broker := ovgatev1connect.NewBrokerServiceClient(&http.Client{Transport: transport, Timeout: duplex.Timeout}, "https://"+config.Brokers[0])
	response, err := broker.IssueTickets(ctx, &ovgatev1.IssueTicketsRequest{Target: fleet.Guest.Name, Port: duplex.Port})
	if err != nil {
		t.Fatal(err)
	}
	return heldTicket{offer: response.Offers[0], roots: roots}
}

// present returns the gateway's refusal, or nil if it accepts the ticket.
func (ticket heldTicket) present(t *testing.T) *ovgatev1.Failure {
	t.Helper()
	conn, err := tls.Dial("tcp", ticket.offer.Endpoint, &tls.Config{RootCAs: ticket.roots, ServerName: "gateway.ovgate", NextProtos: []string{frame.ALPN}})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	request, err := frame.AppendMessage(nil, frame.TypeOpen, &ovgatev1.Open{Ticket: ticket.offer.Ticket})
	if err == nil {
		err = conn.SetDeadline(time.Now().Add(duplex.Timeout))
	}
	if err == nil {
		_, err = conn.Write(request)
	}
	var decoder frame.Decoder
	var input []byte
	for buffer := make([]byte, frame.MaxControlSize); err == nil; {
		if len(input) == 0 {
			var count int
			count, err = conn.Read(buffer)
			input = buffer[:count]
			continue
		}
		var received frame.Frame
		if received, input, err = decoder.Next(input); received.Type == frame.TypeOpened {
			return nil
		}
		if failure := (&ovgatev1.Failure{}); received.Type == frame.TypeReset && proto.Unmarshal(received.Payload, failure) == nil {
			return failure
		}
	}
	t.Fatalf("present a ticket: %v", err)
	return nil
}

func TestDrainRefusesEarlierTicket(t *testing.T) {
	t.Parallel()
	// A gateway that cannot hear of the drain makes the command wait for the expiry of every ticket.
	for name, isCutOff := range map[string]bool{"gateway_confirms": false, "gateway_cut_off_from_control_plane": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1")
			session := fleet.Guest.Open(fleet.Dialer)
			earlier, later := requestTicket(t, fleet), requestTicket(t, fleet)
			if isCutOff {
				fleet.RunSim("fault", "partition", gateway, "controls")
			}
			if failure := earlier.present(t); failure != nil {
				t.Fatalf("before the drain, the gateway refused a ticket: %v", failure)
			}
			start := time.Now()
			fleet.RunOvgate("gateway", "drain", gateway)
			t.Logf("%s: drain returned after %s", t.Name(), time.Since(start).Round(time.Millisecond))
			if failure := later.present(t); failure.GetCode() != ovgatev1.ErrorCode_ERROR_CODE_INGRESS_UNAVAILABLE {
				t.Errorf("after the drain, the refusal is %v, expected ingress_unavailable", failure)
			}
			duplex.RequireRefusal(t, fleet.Dialer, fleet.Guest.Target())
			duplex.RequireExchange(t, session)
		})
	}
}
