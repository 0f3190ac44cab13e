package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// offerWitnessTimeout, with the broker's latency, is the wait for an offer's witnesses, which may all be down.
const offerWitnessTimeout = 500 * time.Millisecond

// removeDeadOffers removes the offers on whose incarnation one of their witnesses has a verdict. On the
// losing side of a partition, neither the broker nor the gateway can learn it.
func (client *Client) removeDeadOffers(ctx context.Context, tickets *ovgatev1.IssueTicketsResponse, brokerLatency time.Duration) *Error {
	if !slices.ContainsFunc(tickets.Offers, func(offer *ovgatev1.Offer) bool { return len(offer.Witnesses) > 0 }) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, offerWitnessTimeout+brokerLatency)
	defer cancel()
	first := tickets.Offers[0]
	var group sync.WaitGroup
	for index, offer := range tickets.Offers {
		group.Go(func() {
			if client.monitor.hasVerdict(ctx, offer) {
				tickets.Offers[index] = nil
			}
		})
	}
	group.Wait()
	if tickets.Offers = slices.DeleteFunc(tickets.Offers, func(offer *ovgatev1.Offer) bool { return offer == nil }); len(tickets.Offers) > 0 {
		return nil
	}
	return &Error{
		Code: CodeIngressUnavailable, Step: StepGateway, Gateway: first.Gateway, Incarnation: first.Incarnation,
		Message: fmt.Sprintf("gateway %s was declared dead by nodes that the broker does not reach", first.Gateway),
	}
}

// hasVerdict asks each witness of offer over UDP and TCP, until all have answered or ctx ends.
func (monitor *monitor) hasVerdict(ctx context.Context, offer *ovgatev1.Offer) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, pending := make(chan answer), map[string]bool{}
	for _, endpoint := range offer.Witnesses {
		pending[endpoint] = true
		for _, transport := range []queryTransport{transportDatagram, transportStream} {
			go monitor.runQuery(ctx, query{transport, endpoint}, offer.Incarnation, func(result answer) {
				select {
				case answers <- result:
				case <-ctx.Done():
				}
			})
		}
	}
	for len(pending) > 0 {
		select {
		case <-ctx.Done():
			return false
		case received := <-answers:
			if monitor.verifyVerdict(received.GetVerdict(), offer.Incarnation) != nil {
				return true
			}
			if received.VerdictAnswer != nil {
				delete(pending, received.endpoint)
			}
		}
	}
	return false
}
