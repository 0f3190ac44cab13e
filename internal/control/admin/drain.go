package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/control/broker"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/mirror"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// lastTicketExpiry is the time from a drain's commit until no ticket for the node is valid. A broker
	// may answer from older records for MaxQuorumAge. The last second covers differences in clock rates.
	lastTicketExpiry = mirror.MaxQuorumAge + broker.TicketLifetime + time.Second
	// undrainWait bounds a wait that only makes the result visible at once.
	undrainWait = 2 * time.Second
	// cancellationWait bounds the wait of an undrain that may cancel a deadline. It covers the gateway's change to another control node.
	cancellationWait  = 8 * time.Second
	drainPollInterval = 10 * time.Millisecond
)

// DrainGateway implements AdminService. It returns once every incarnation of the node has
// confirmed the drain or stopped, or every ticket that could still be issued has expired.
func (server *Server) DrainGateway(ctx context.Context, request *ovgatev1.DrainGatewayRequest) (*ovgatev1.DrainGatewayResponse, error) {
	drain := &ovgatev1.Drain{Gateway: request.Name, Draining: true}
	if request.Deadline != nil {
		deadline := request.Deadline.AsDuration()
		if deadline < 0 {
			return nil, directory.NewError(connect.CodeInvalidArgument, "deadline is %s, expected a duration that is not negative", deadline)
		}
		drain.DeadlineUnixMs = time.Now().Add(deadline).UnixMilli()
	}
	drain.Transfer = request.GetTransfer() || (request.Transfer == nil && request.Deadline != nil)
	err := server.setDrain(ctx, drain, request.Transfer == nil && request.Deadline == nil, lastTicketExpiry)
	response := &ovgatev1.DrainGatewayResponse{}
	server.Mirror.Read(func(state *directory.State) { response.Transfer = state.Drains[request.Name].GetTransfer() })
	return response, err
}

// UndrainGateway implements AdminService.
func (server *Server) UndrainGateway(ctx context.Context, request *ovgatev1.UndrainGatewayRequest) (*ovgatev1.UndrainGatewayResponse, error) {
	return &ovgatev1.UndrainGatewayResponse{}, server.setDrain(ctx, &ovgatev1.Drain{Gateway: request.Name}, false, undrainWait)
}

// setDrain commits drain, and waits up to maxWait for the node's confirmation. If keepsTransfer, the stored drain's setting stays.
func (server *Server) setDrain(ctx context.Context, drain *ovgatev1.Drain, keepsTransfer bool, maxWait time.Duration) error {
	var needsConfirmation bool
	if err := server.writeTenant(ctx, "", drain.Gateway, func(transaction *directory.Transaction, _ string) error {
		previous, gateways := transaction.Drains[drain.Gateway], server.listIncarnations(transaction.State, drain.Gateway)
		hasDeadline := mayHaveDeadline(previous, gateways)
		needsConfirmation = !drain.Draining && hasDeadline
		decision := proto.CloneOf(drain)
		if keepsTransfer {
			decision.Transfer = previous.GetTransfer()
		}
		if drain.DeadlineUnixMs == 0 && hasDeadline {
			// The store may have lost an undrain that only an unheard gateway knows.
			decision.DeadlineDecidedUnixUs = cmp.Or(previous.GetDeadlineDecidedUnixUs(), previous.GetDecidedUnixUs(), 1)
			isSuperseded := slices.ContainsFunc(gateways, func(gateway broker.Gateway) bool { return feed.IsOlderDrain(previous, gateway.Report.GetDrain()) })
			if drain.Draining && !isSuperseded {
				decision.DeadlineUnixMs = previous.GetDeadlineUnixMs()
			}
		}
		decision.DecidedUnixUs = time.Now().UnixMicro()
		for _, gateway := range gateways {
			decision.DecidedUnixUs = max(decision.DecidedUnixUs, gateway.Report.GetDrain().GetDecidedUnixUs()+1)
		}
		return transaction.SetDrain(decision)
	}); err != nil {
		return err
	}
	for commitTime := time.Now(); ; {
		knowsAllGateways := server.KnowsAllGateways()
		var current *ovgatev1.Drain
		var gateways []broker.Gateway
		var mayAdmitUnheard bool
		server.Mirror.Read(func(state *directory.State) {
			current, gateways = state.Drains[drain.Gateway], server.listIncarnations(state, drain.Gateway)
			mayAdmitUnheard = drain.Draining && len(state.ListRelayingGateways(drain.Gateway)) > 0
		})
		if current.GetDraining() != drain.Draining {
			return directory.NewError(connect.CodeAborted, "another request has changed the drain state of gateway %q", drain.Gateway)
		}
		if (knowsAllGateways && !mayAdmitUnheard && isDrainConfirmed(current, gateways)) || (!needsConfirmation && time.Since(commitTime) >= maxWait) {
			return nil
		}
		if !wait.Sleep(ctx, drainPollInterval) || (needsConfirmation && time.Since(commitTime) >= cancellationWait) {
			return directory.NewError(connect.CodeDeadlineExceeded, "the drain state of gateway %q is stored, but the gateway has not confirmed it", drain.Gateway)
		}
	}
}

// mayHaveDeadline reports whether one of gateways may have a deadline. A process enforces the last one
// that it has received until it receives the undrain.
func mayHaveDeadline(stored *ovgatev1.Drain, gateways []broker.Gateway) bool {
	return stored.GetDeadlineUnixMs() != 0 || (stored.GetDeadlineDecidedUnixUs() != 0 && !isDrainConfirmed(stored, gateways)) ||
		slices.ContainsFunc(gateways, func(gateway broker.Gateway) bool { return gateway.Report.GetDrain().GetDeadlineUnixMs() != 0 })
}

// isDrainConfirmed reports whether each of gateways has applied drain. One that
// registers later finds it in its first snapshot, before which it accepts no session.
func isDrainConfirmed(drain *ovgatev1.Drain, gateways []broker.Gateway) bool {
	return !slices.ContainsFunc(gateways, func(gateway broker.Gateway) bool {
		// The revision alone could be that of another decision, from before a rollback of the store.
		return gateway.Report.GetDrainRevision() != drain.GetRevision() || (drain.GetDraining() && !gateway.Report.GetDraining())
	})
}

// listIncarnations returns the live incarnations of the named gateway node.
func (server *Server) listIncarnations(state *directory.State, name string) []broker.Gateway {
	return slices.DeleteFunc(server.Fleet.ListGateways(state), func(gateway broker.Gateway) bool { return gateway.Record.Registration.Name != name })
}
