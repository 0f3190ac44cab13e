package admin

import (
	"context"
	"log/slog"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
)

// RemoveNode implements AdminService.
func (server *Server) RemoveNode(ctx context.Context, request *ovgatev1.RemoveNodeRequest) (*ovgatev1.RemoveNodeResponse, error) {
	if err := server.CheckControlRemoval(ctx, request); err != nil {
		return nil, err
	}
	if err := directory.ValidateName("node", request.Name); err != nil {
		return nil, err
	}
	limit := time.Now().Truncate(time.Second).Add(time.Second)
	if err := server.Mirror.Catalog.Write(ctx, func(transaction *directory.Transaction) error {
		err := server.endIncarnations(transaction, request)
		if err == nil && !request.Force {
			err = transaction.CheckRemoval(request.Name)
		}
		if err == nil {
			transaction.RemoveNode(request.Name, limit.Unix())
		}
		return err
	}); err != nil {
		return nil, err
	}
	server.logChange(ctx, slog.String("tenant", ""), slog.String("name", request.Name), slog.Bool("force", request.Force))
	// A certificate's times are whole seconds, and one that is issued after the reply must be valid.
	time.Sleep(time.Until(limit))
	return &ovgatev1.RemoveNodeResponse{}, nil
}

// endIncarnations stores verdicts on the drained incarnations of a gateway node, or with request.Force on
// all. They must not be known before the revocation, or the node would register a new incarnation.
func (server *Server) endIncarnations(transaction *directory.Transaction, request *ovgatev1.RemoveNodeRequest) error {
	for _, gateway := range server.listIncarnations(transaction.State, request.Name) {
		isDrained := gateway.GetState(time.Now()) == "drained"
		if !isDrained && !request.Force {
			continue
		}
		registration := gateway.Record.Registration
		verdict, err := server.Sign(&ovgatev1.Verdict{Incarnation: registration.Incarnation, Gateway: request.Name, IngressAddress: registration.IngressAddress, Retired: isDrained})
		if err != nil {
			return err
		}
		transaction.RecordVerdict(model.IncarnationID(registration.Incarnation), verdict)
	}
	return nil
}
