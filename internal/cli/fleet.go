package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/internal/util/atomicfile"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const drainPollInterval = 250 * time.Millisecond

const degradedColumn = "degraded_reason"

var gatewayColumns = []string{"name", "state", "ingress_address", "session_count", "session_capacity", "feed_lag_ms", "version", zoneColumn, "reason", degradedColumn}

func listGateways(ctx context.Context, app *application) ([]*ovgatev1.Gateway, error) {
	response, err := callAdmin(ctx, app, adminClient.ListGateways, &ovgatev1.ListGatewaysRequest{})
	return response.GetGateways(), err
}

func (app *application) newGatewayCommand() *cobra.Command {
	undrain := &cobra.Command{
		Use:               "undrain NAME",
		Short:             "Let a drained gateway take new sessions again",
		Example:           "  ovgate gateway undrain gateway-0",
		Args:              expectArguments("NAME"),
		ValidArgsFunction: completeFirstName(app, listGateways),
		RunE: app.runAdmin(func(ctx context.Context, arguments []string) error {
			response, err := callAdmin(ctx, app, adminClient.UndrainGateway, &ovgatev1.UndrainGatewayRequest{Name: arguments[0]})
			if err != nil {
				return err
			}
			return app.printResult(response, "gateway %s is no longer draining", arguments[0])
		}),
	}
	return newParentCommand("gateway", "List, drain and rebalance gateways", newListCommand(app, "gateway", listGateways, gatewayColumns...),
		app.newDrainCommand(), undrain, app.newRebalanceCommand())
}

func (app *application) newDrainCommand() *cobra.Command {
	var shouldWait, shouldTransfer bool
	var deadline time.Duration
	command := &cobra.Command{
		Use:   "drain NAME",
		Short: "Stop new sessions on a gateway, and optionally move its open ones",
		Long: `Return once no new session can start on the gateway. Its open sessions continue, and the drain
lasts through restarts until 'gateway undrain'.

With --transfer or --deadline, the sessions move to other gateways and continue there. Those of
published services and of old clients cannot move. To end the sessions instead, use --deadline with
--transfer=false.`,
		Example: `  ovgate gateway drain gateway-0
  ovgate gateway drain gateway-0 --transfer --wait
  ovgate gateway drain gateway-0 --wait --deadline 2h
  ovgate gateway drain gateway-0 --deadline 0s --transfer=false
  ovgate session list --gateway gateway-0`,
		Args:              expectArguments("NAME"),
		ValidArgsFunction: completeFirstName(app, listGateways),
	}
	command.RunE = app.runAdmin(func(ctx context.Context, arguments []string) error {
		request := &ovgatev1.DrainGatewayRequest{Name: arguments[0]}
		if command.Flags().Changed("deadline") {
			request.Deadline = durationpb.New(deadline)
		}
		if command.Flags().Changed("transfer") {
			request.Transfer = &shouldTransfer
		}
		response, err := callAdmin(ctx, app, adminClient.DrainGateway, request)
		switch {
		case err != nil:
			return err
		case shouldTransfer && !response.Transfer:
			return newOldControlFailure("gateway %s takes no new sessions, but the control node has not ordered their transfer", request.Name)
		case !shouldWait && response.Transfer:
			return app.printResult(response, "gateway %s takes no new sessions, and transfers its open ones", request.Name)
		case !shouldWait:
			return app.printResult(response, "gateway %s takes no new sessions", request.Name)
		}
		if err := app.waitUntilDrained(ctx, request.Name, response.Transfer); err != nil {
			return err
		}
		return app.printResult(response, "gateway %s has no sessions", request.Name)
	})
	command.Flags().BoolVar(&shouldWait, "wait", false, "wait until the last session has ended or moved, with progress on stderr")
	command.Flags().BoolVar(&shouldTransfer, "transfer", false, "move the sessions to other gateways (default: true with --deadline, otherwise as the drain has it)")
	command.Flags().Var((*longDuration)(&deadline), "deadline", "transfer the sessions, and reset those that remain, spread over a period that ends after this duration (default: never)")
	return command
}

// waitUntilDrained returns once every incarnation of the named gateway is drained, or dead without sessions.
func (app *application) waitUntilDrained(ctx context.Context, name string, isTransferring bool) error {
	for printer := (progressPrinter{writer: app.Err}); ; {
		response, err := callAdmin(ctx, app, adminClient.ListGateways, &ovgatev1.ListGatewaysRequest{})
		progress, sessionCount := "", uint32(0)
		if connect.CodeOf(err) == connect.CodeUnavailable {
			progress = "no broker answers; the drain stays in effect"
		} else if err != nil {
			return err
		}
		if response.GetIncomplete() {
			progress = "the control node has just started, and may not know every gateway process yet"
		}
		if slices.Contains(response.GetRelayingGateways(), name) {
			progress = fmt.Sprintf("gateway %s is dead, but may still relay for a host that does not answer; remove hosts that are gone for good", name)
		}
		for _, gateway := range response.GetGateways() {
			if gateway.Name != name || gateway.State == "drained" || gateway.State == "dead" {
				continue
			}
			if gateway.State == "ready" {
				return newFailure("aborted", "drain it again", "gateway %s was undrained during the wait", name)
			}
			if gateway.State == "unavailable" {
				progress = fmt.Sprintf("gateway %s is unavailable, so its session count is unknown", name)
				break
			}
			sessionCount += gateway.SessionCount
			progress = fmt.Sprintf("gateway %s is %s; open sessions: %d", name, gateway.State, sessionCount)
			if count := gateway.TransferStatus.GetUnacknowledgedCount(); count > 0 {
				progress += fmt.Sprintf("; transfers that their successors have not acknowledged: %d", count)
			}
			if obstacles := wire.DescribeTransferObstacles(gateway.TransferStatus); isTransferring && obstacles != "" {
				progress += "; " + flattenText(obstacles)
			}
		}
		if progress == "" {
			return nil
		}
		printer.printChange(progress)
		if err := wait.SleepOrFail(ctx, drainPollInterval); err != nil {
			return err
		}
	}
}

// progressPrinter prints the progress of a wait, without repeating a line.
type progressPrinter struct {
	writer   io.Writer
	lastLine string
}

func (printer *progressPrinter) printChange(line string) {
	if line != printer.lastLine {
		fmt.Fprintln(printer.writer, line)
		printer.lastLine = line
	}
}

func listLeases(ctx context.Context, app *application) ([]*ovgatev1.Lease, error) {
	response, err := callAdmin(ctx, app, adminClient.ListLeases, &ovgatev1.ListLeasesRequest{})
	return response.GetLeases(), err
}

func (app *application) newLeaseCommand() *cobra.Command {
	return newParentCommand("lease", "List the ingress addresses that are held, retained by transferred sessions or in quarantine",
		newListCommand(app, "lease", listLeases, "address", "gateway", "incarnation", "reusable_at", "retained_by"))
}

func (app *application) newBackupCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "backup FILE",
		Short: "Save a consistent copy of the control plane's store",
		Long: `Save a consistent copy of the control plane's store, for 'ovgated restore'. FILE is replaced only
once the copy is complete. The copy holds token hashes, so only the user can read the file.`,
		Example: "  ovgate backup ovgate-$(date +%F).backup",
		Args: cobra.MatchAll(expectArguments("FILE"), func(_ *cobra.Command, arguments []string) error {
			if arguments[0] == "-" {
				return newUsageError(`FILE is "-", expected a path: a backup cannot be written to stdout`)
			}
			return nil
		}),
		RunE: app.runAdmin(func(ctx context.Context, arguments []string) error {
			stream, err := callAdmin(ctx, app, adminClient.Backup, &ovgatev1.BackupRequest{})
			if err != nil {
				return err
			}
			defer stream.Close()
			size := 0
			if err := atomicfile.Write(arguments[0], 0o600, func(file io.Writer) (err error) {
				for err == nil && stream.Receive() {
					size += len(stream.Msg().Data)
					_, err = file.Write(stream.Msg().Data)
				}
				return cmp.Or(err, stream.Err())
			}); err != nil {
				return err
			}
			_, err = fmt.Fprintf(app.Out, "wrote %d bytes to %s\n", size, arguments[0])
			return err
		}),
	}
}
