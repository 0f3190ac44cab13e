package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const pingInterval = 500 * time.Millisecond

// pingResult has zero for a leg without an answer.
type pingResult struct {
	Gateway            string `json:"gateway"`
	GatewayRoundTripUs uint64 `json:"gateway_round_trip_us"`
	Host               string `json:"host"`
	HostRoundTripUs    uint64 `json:"host_round_trip_us"`
}

func (app *application) newPingCommand() *cobra.Command {
	var count uint16
	command := &cobra.Command{
		Use:   "ping TARGET [PORT]",
		Short: "Measure the round trips to the gateway, and from there to the VM's host",
		Long: `Measure the two legs that a session to TARGET would have. No packet reaches the guest. PORT is 22
by default, and only has to be one that the token or the service allows. The command fails if a
leg never answers.`,
		Example:           "  ovgate ping web-1\n  ovgate ping service/web 80 --count 20",
		Args:              cobra.RangeArgs(1, 2),
		ValidArgsFunction: completeFirstName(app, listVMs),
		RunE: func(command *cobra.Command, arguments []string) error {
			target, err := app.parseTarget(arguments[0], append(arguments, "22")[1])
			if err != nil {
				return err
			}
			if count == 0 {
				return newUsageError("--count is 0, expected at least 1")
			}
			return app.runPing(command.Context(), target, int(count))
		},
	}
	command.Flags().Uint16VarP(&count, "count", "c", 4, "measure `N` times")
	return command
}

func (app *application) runPing(ctx context.Context, target client.Target, count int) error {
	dialer, err := app.newClient()
	if err != nil {
		return err
	}
	defer dialer.Close()
	pinger, err := dialer.NewPinger(ctx, target)
	if err != nil {
		return err
	}
	var results []pingResult
	var hasGatewayAnswered, hasHostAnswered bool
	for len(results) < count && (len(results) == 0 || wait.Sleep(ctx, pingInterval)) {
		toGateway := pinger.MeasureGateway(ctx)
		host, toHost, err := pinger.MeasureHost(ctx)
		if err != nil {
			return err
		}
		result := pingResult{pinger.Gateway, uint64(toGateway.Microseconds()), host, uint64(toHost.Microseconds())}
		results, hasGatewayAnswered, hasHostAnswered = append(results, result), hasGatewayAnswered || toGateway > 0, hasHostAnswered || toHost > 0
		if !app.isJSON() {
			fmt.Fprintln(app.Out, flattenText(fmt.Sprintf("to gateway %s: %s; from there to host %s: %s", result.Gateway, formatAnswer(result.GatewayRoundTripUs), host, formatAnswer(result.HostRoundTripUs))))
		}
	}
	if app.isJSON() {
		err = app.printJSON(results)
	}
	switch {
	case !hasGatewayAnswered:
		return newFailure(string(client.CodeIngressUnavailable), "check your network and its firewall", "gateway %s did not answer", pinger.Gateway)
	case !hasHostAnswered:
		return newFailure(string(client.CodeHostTimeout), "ask an operator to check it with 'ovgate host list'", "the host of VM %s did not answer gateway %s", pinger.VM, pinger.Gateway)
	}
	return err
}

func formatAnswer(microseconds uint64) string {
	if microseconds == 0 {
		return "no answer"
	}
	return formatMicroseconds(microseconds)
}
