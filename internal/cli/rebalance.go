package cli

import (
	"context"
	"fmt"
	"math"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/util/wait"
)

func (app *application) newRebalanceCommand() *cobra.Command {
	var shouldWait, isDryRun bool
	command := &cobra.Command{
		Use:   "rebalance",
		Short: "Move sessions to the gateways that have too few",
		Long: `Move the fewest sessions with which no ready gateway's share of its capacity is more than a tenth
below another's. The sessions continue. Those of published services and of old clients stay.`,
		Example: `  ovgate gateway rebalance --dry-run
  ovgate gateway rebalance --wait`,
		Args: cobra.NoArgs,
	}
	command.RunE = app.runAdmin(func(ctx context.Context, _ []string) error {
		if shouldWait && isDryRun {
			return newUsageError("--dry-run starts no transfer for which --wait could wait")
		}
		response, err := app.rebalanceGateways(ctx, isDryRun)
		if err == nil && shouldWait {
			response, err = app.waitUntilBalanced(ctx, response)
		}
		if err != nil {
			return err
		}
		for _, obstacle := range response.Obstacles {
			fmt.Fprintln(app.Err, "ovgate: warning:", flattenText(obstacle))
		}
		switch {
		case response.PendingCount > 0:
			return app.printResult(response, "earlier transfers are in progress; sessions left to move: %d", response.PendingCount)
		case response.PlannedCount > 0 && (isDryRun || shouldWait):
			return app.printResult(response, "sessions that would have to move: %d", response.PlannedCount)
		case response.PlannedCount > 0:
			return app.printResult(response, "sessions that are moving: %d", response.PlannedCount)
		case len(response.Obstacles) > 0:
			return app.printResult(response, "no more sessions can move")
		}
		return app.printResult(response, "the gateways are balanced")
	})
	command.Flags().BoolVar(&shouldWait, "wait", false, "wait until the gateways are balanced or no more sessions can move, with progress on stderr")
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "only count the sessions that would move")
	return command
}

func (app *application) rebalanceGateways(ctx context.Context, isDryRun bool) (*ovgatev1.RebalanceGatewaysResponse, error) {
	response, err := callAdmin(ctx, app, adminClient.RebalanceGateways, &ovgatev1.RebalanceGatewaysRequest{DryRun: isDryRun})
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return nil, newOldControlFailure("the control node cannot rebalance")
	}
	return response, err
}

func newOldControlFailure(format string, arguments ...any) error {
	return newFailure("failed_precondition", "upgrade every control node", format, arguments...)
}

// waitUntilBalanced follows started, and starts further rounds while each has less to move than the one before.
// It returns the plan that remains.
func (app *application) waitUntilBalanced(ctx context.Context, started *ovgatev1.RebalanceGatewaysResponse) (*ovgatev1.RebalanceGatewaysResponse, error) {
	progress := progressPrinter{writer: app.Err}
	for current, lastPlannedCount := started, uint32(math.MaxUint32); ; {
		if current.PlannedCount > 0 {
			lastPlannedCount = current.PlannedCount
		} else if current.PendingCount == 0 {
			return current, nil
		}
		progress.printChange(fmt.Sprintf("sessions left to move: %d", current.PlannedCount+current.PendingCount))
		err := wait.SleepOrFail(ctx, drainPollInterval)
		if err == nil {
			current, err = app.rebalanceGateways(ctx, true)
		}
		if err == nil && current.PlannedCount >= lastPlannedCount {
			current.Obstacles = append(current.Obstacles, "the last transfers did not even out the shares: the successors refuse them, or the load changes too fast")
			return current, nil
		}
		if err == nil && current.PlannedCount > 0 {
			current, err = app.rebalanceGateways(ctx, false)
		}
		if err != nil {
			return nil, err
		}
	}
}
