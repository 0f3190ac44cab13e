package client

import (
	"context"
	"net"
	"slices"
	"strings"
	"time"
)

// maxSuccessorCount is the number of a lost holder's witnesses to which one attempt may connect.
const maxSuccessorCount = 3

// dialHolder returns a TCP connection to gateway. A witness that a failover has chosen blindly may be lost with the holder, as
// in a zone's loss, so the next ones are tried as well, and reached is the first that connects.
//
// Only TCP is hedged. A slow TLS handshake means that the successors are busy, and further ones would add to that.
func (conn *Conn) dialHolder(ctx context.Context, gateway *holder, extension time.Duration, waitForHandshakeTurn turnFunction) (socket net.Conn, reached *holder, err error) {
	options, endpoints := conn.client.options, conn.listSuccessorEndpoints(gateway)
	if len(endpoints) < 2 {
		socket, err = options.dialServerWithExtension(ctx, gateway.endpoint, extension, waitForHandshakeTurn)
		return socket, gateway, err
	}
	socket, index, err := (&hedge[net.Conn]{
		latency: &latencyEstimate{pacer: options.pacer},
		count:   len(endpoints),
		discard: func(late net.Conn) { late.Close() },
		attempt: func(ctx context.Context, index int, _ turnFunction) (net.Conn, error) {
			return options.dialServer(ctx, endpoints[index], waitForHandshakeTurn)
		},
	}).run(ctx)
	reached = new(*gateway)
	reached.endpoint = endpoints[index]
	return socket, reached, err
}

// listSuccessorEndpoints returns nil unless gateway is a witness that selectSuccessor has chosen, and otherwise starts with that one.
func (conn *Conn) listSuccessorEndpoints(gateway *holder) []string {
	if !gateway.isFailover || gateway.incarnation != 0 {
		return nil
	}
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	endpoints := conn.listWitnessGateways()
	first := slices.Index(endpoints, gateway.endpoint)
	if first < 0 {
		return nil
	}
	return slices.Concat(endpoints[first:], endpoints[:first])[:min(len(endpoints), maxSuccessorCount)]
}

// listWitnessGateways returns the endpoints that a failover may try without a search. After a Redirect frame,
// the witnesses are the previous holder's, and may include the lost one. It requires the mutex.
func (conn *Conn) listWitnessGateways() []string {
	holderEndpoint := conn.holder.Load().endpoint
	return slices.DeleteFunc(conn.listWitnessEndpoints(), func(endpoint string) bool { return endpoint == holderEndpoint })
}

// listWitnessEndpoints is listWitnessGateways with the holder's endpoint, if that is a witness. It requires the mutex.
func (conn *Conn) listWitnessEndpoints() []string {
	endpoints := strings.Fields(conn.gatewayWitnesses.Value())
	return endpoints[:min(len(endpoints), conn.witnessGatewayCount)]
}
