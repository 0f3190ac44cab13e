package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// Pinger measures the two legs that a session to one target would have. It opens no session.
type Pinger struct {
	// Gateway is the gateway's name, and VM that of the target or its first backend.
	Gateway, VM string

	client          *Client
	offer           *ovgatev1.Offer
	tenant, service string
}

// NewPinger asks a broker for the gateway that a session to target would try first.
func (client *Client) NewPinger(ctx context.Context, target Target) (*Pinger, error) {
	tickets, _, failure := client.requestTickets(ctx, target, false)
	if failure != nil {
		return nil, explainFailure(ctx, failure)
	}
	var ticket ovgatev1.Ticket
	if len(tickets.Offers) == 0 || proto.Unmarshal(tickets.Offers[0].Ticket.GetPayload(), &ticket) != nil || len(ticket.Targets) == 0 {
		return nil, &Error{Code: CodeIngressUnavailable, Step: StepBroker, Message: "the broker offered no gateway"}
	}
	return &Pinger{Gateway: tickets.Offers[0].Gateway, VM: ticket.Targets[0].Name, client: client, offer: tickets.Offers[0], tenant: ticket.Tenant, service: ticket.Service}, nil
}

// MeasureGateway returns the round trip to the gateway, on a new TCP connection and through the proxy if
// one applies. The result is zero if the gateway does not answer.
func (pinger *Pinger) MeasureGateway(ctx context.Context) time.Duration {
	socket, closeSocket, err := pinger.client.monitor.dialQuerySocket(ctx, query{transportStream, pinger.offer.Endpoint})
	if err != nil {
		return 0
	}
	defer closeSocket()
	start := readClock()
	if exchangeOnStream(socket, pinger.offer.Incarnation) == nil {
		return 0
	}
	return max(readClock()-start, time.Microsecond)
}

// MeasureHost returns the VM's present host, and the round trip from the gateway to it, which is zero if it does not answer.
func (pinger *Pinger) MeasureHost(ctx context.Context) (host string, roundTrip time.Duration, err error) {
	response, err := pinger.client.Admin().CheckHostPath(ctx, &ovgatev1.CheckHostPathRequest{Tenant: pinger.tenant, Service: pinger.service, Vm: pinger.VM, Incarnation: pinger.offer.Incarnation})
	return response.GetHost(), time.Duration(response.GetRoundTripUs()) * time.Microsecond, err
}
