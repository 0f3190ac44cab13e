package admin

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/broker"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
)

// RemoveNode implements AdminService.
func (server *Server) RemoveNode(ctx context.Context, request *ovgatev1.RemoveNodeRequest) (*ovgatev1.RemoveNodeResponse, error) {
	if slices.Contains(server.RequiredNodes, request.Name) {
		return nil, directory.NewError(connect.CodeFailedPrecondition,
			"control node %q is a member of the store, or received this request: stop it and take it out of --members first", request.Name)
	}
	verdicts, err := server.signRetirements(request.Name)
	if err != nil {
		return nil, err
	}
	limit := time.Now().Truncate(time.Second).Add(time.Second)
	err = server.writeTenant(ctx, "", request.Name, func(transaction *directory.Transaction, _ string) error {
		for incarnation, verdict := range verdicts {
			transaction.RecordVerdict(incarnation, verdict)
		}
		return transaction.RemoveNode(&ovgatev1.Revocation{Name: request.Name, IssuedBeforeUnix: limit.Unix()})
	})
	if err != nil {
		return nil, err
	}
	// A certificate's times are whole seconds, and one that is issued after the reply must be valid.
	time.Sleep(time.Until(limit))
	return &ovgatev1.RemoveNodeResponse{}, nil
}

// signRetirements returns verdicts on the incarnations of a gateway node, if all are drained. They
// must not be known before the revocation, or the node would register a new incarnation.
func (server *Server) signRetirements(name string) (map[model.IncarnationID]*ovgatev1.Signed, error) {
	var gateways []broker.Gateway
	server.Mirror.Read(func(state *directory.State) { gateways = server.Fleet.ListGateways(state) })
	gateways = slices.DeleteFunc(gateways, func(gateway broker.Gateway) bool { return gateway.Record.Registration.Name != name })
	if slices.ContainsFunc(gateways, func(gateway broker.Gateway) bool { return gateway.GetState(time.Now()) != "drained" }) {
		return nil, nil
	}
	verdicts := map[model.IncarnationID]*ovgatev1.Signed{}
	for _, gateway := range gateways {
		registration := gateway.Record.Registration
		signed, err := server.Sign(&ovgatev1.Verdict{Incarnation: registration.Incarnation, Gateway: name, IngressAddress: registration.IngressAddress, Retired: true})
		if err != nil {
			return nil, err
		}
		verdicts[model.IncarnationID(registration.Incarnation)] = signed
	}
	return verdicts, nil
}
