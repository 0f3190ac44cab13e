package admin

import (
	"context"
	"log/slog"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/audit"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
)

// RemoveNode implements AdminService.
func (server *Server) RemoveNode(ctx context.Context, request *ovgatev1.RemoveNodeRequest) (*ovgatev1.RemoveNodeResponse, error) {
	checkMajority, err := server.CheckControlRemoval(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := directory.ValidateName("node", request.Name); err != nil {
		return nil, err
	}
	// A forced removal must not wait for a gateway that may be compromised.
	if !request.Force {
		server.storeFinalUsage(ctx, request.Name)
	}
	limit := time.Now().Truncate(time.Second).Add(time.Second)
	if err := server.writeParts(ctx, func(transaction *directory.Transaction, partIndex int) (records []audit.Record, isLast bool, err error) {
		drained := server.findDrainedIncarnations(transaction.State, request.Name)
		if partIndex == 0 {
			if err := checkMajority(transaction.State); err != nil {
				return nil, false, err
			}
			if !request.Force {
				if err := transaction.CheckRemoval(request.Name, drained); err != nil {
					return nil, false, err
				}
			}
			transaction.RemoveNode(request.Name, limit.Unix())
			records = describeChange("", request.Name, slog.Bool("force", request.Force))
		}
		// The verdicts must not be known before the revocation, or the node would register a new incarnation.
		isLast, err = transaction.RemoveIncarnations(transaction.ListUnremovedIncarnations(request.Name), drained, server.Sign)
		return records, isLast, err
	}); err != nil {
		return nil, err
	}
	// A certificate's times are whole seconds, and one that is issued after the reply must be valid.
	time.Sleep(time.Until(limit))
	return &ovgatev1.RemoveNodeResponse{}, nil
}

func (server *Server) findDrainedIncarnations(state *directory.State, name string) map[model.IncarnationID]bool {
	drained := map[model.IncarnationID]bool{}
	for _, gateway := range server.listIncarnations(state, name) {
		drained[model.IncarnationID(gateway.Record.Registration.Incarnation)] = gateway.GetState(time.Now()) == "drained"
	}
	return drained
}
