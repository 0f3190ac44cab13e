package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// findSessions warns about gateways whose sessions are missing from the result.
func (app *application) findSessions(ctx context.Context, filter *ovgatev1.ListSessionsRequest) ([]*ovgatev1.Session, error) {
	filter.Tenant = app.tenant
	var gateways []string
	sessions, err := collectPages(compareSessions, func(token string) ([]*ovgatev1.Session, string, error) {
		filter.PageSize, filter.PageToken = listingPageSize, token
		response, err := callAdmin(ctx, app, adminClient.ListSessions, filter)
		gateways = append(gateways, response.GetUnreachableGateways()...)
		return response.GetSessions(), response.GetNextPageToken(), err
	})
	if slices.Sort(gateways); len(gateways) > 0 {
		fmt.Fprintln(app.Err, "ovgate: warning: the sessions of these gateways are missing, because they did not answer:", flattenText(strings.Join(slices.Compact(gateways), ", ")))
	}
	return sessions, err
}

func compareSessions(left, right *ovgatev1.Session) int {
	return cmp.Or(cmp.Compare(left.Tenant, right.Tenant), cmp.Compare(left.Vm, right.Vm), cmp.Compare(left.Id, right.Id))
}

func (app *application) newSessionCommand() *cobra.Command {
	filter := &ovgatev1.ListSessionsRequest{}
	list := newListCommand(app, "session", func(ctx context.Context, _ *application) ([]*ovgatev1.Session, error) {
		return app.findSessions(ctx, filter)
	},
		"id", "tenant", "user", "vm", "port", "gateway", "state", "age_ms", "migration_count", "transfer_count", "stall_reason")
	list.Example += "\n  ovgate session list --tenant acme --user alice --stalled"
	list.Flags().StringVar(&filter.User, "user", "", "only sessions of this `USER`; an operator also names the tenant")
	list.Flags().StringVar(&filter.Vm, "vm", "", "only sessions to this `VM`")
	list.Flags().StringVar(&filter.Gateway, "gateway", "", "only sessions on this `GATEWAY`")
	list.Flags().BoolVar(&filter.Stalled, "stalled", false, "only sessions that make no progress")
	mustSucceed(list.RegisterFlagCompletionFunc("vm", completeNames(app, listVMs)))
	mustSucceed(list.RegisterFlagCompletionFunc("gateway", completeNames(app, listGateways)))

	describe := &cobra.Command{
		Use:     "describe ID",
		Short:   "Show a session with each direction's progress, round trip, rate and loss",
		Example: "  ovgate session describe 9c41d2e07a5b3f18",
		Args:    expectArguments("ID"),
		RunE: app.runAdmin(func(ctx context.Context, arguments []string) error {
			session, err := app.measureSession(ctx, arguments[0])
			if err != nil {
				return err
			}
			return app.printSession(session)
		}),
	}
	remove := &cobra.Command{
		Use:     "delete ID",
		Short:   "Reset a session at both ends",
		Example: "  ovgate session delete 9c41d2e07a5b3f18",
		Args:    expectArguments("ID"),
		RunE: app.runAdmin(func(ctx context.Context, arguments []string) error {
			response, err := callAdmin(ctx, app, adminClient.DeleteSession, &ovgatev1.DeleteSessionRequest{Id: arguments[0], Tenant: app.tenant})
			if err != nil {
				return err
			}
			return app.printResult(response, "deleted session %s", arguments[0])
		}),
	}
	return newParentCommand("session", "Inspect and end sessions", list, describe, remove)
}

// measureSession lists a session twice, and derives its rates. They stay zero if it ends or moves meanwhile.
func (app *application) measureSession(ctx context.Context, id string) (*ovgatev1.Session, error) {
	const interval = 500 * time.Millisecond
	earlier, err := app.findSessions(ctx, &ovgatev1.ListSessionsRequest{Id: id})
	if err != nil {
		return nil, err
	}
	if len(earlier) == 0 {
		return nil, newFailure(string(client.CodeNotFound), "check the ID with 'ovgate session list'", "no gateway reported session %q", id)
	}
	if err := wait.SleepOrFail(ctx, interval); err != nil {
		return nil, err
	}
	first := earlier[0]
	later, err := app.findSessions(ctx, &ovgatev1.ListSessionsRequest{Id: id, Gateway: first.Gateway})
	if err != nil || len(later) == 0 || later[0].TransferCount != first.TransferCount || later[0].AgeMs <= first.AgeMs {
		return first, err
	}
	last := later[0]
	for before, after := range map[*ovgatev1.SessionLeg]*ovgatev1.SessionLeg{first.ToGuest: last.ToGuest, first.ToClient: last.ToClient} {
		after.BytesPerSecond = (after.ByteCount - before.ByteCount) * 1000 / (last.AgeMs - first.AgeMs)
	}
	return last, nil
}

func formatLoss(leg *ovgatev1.SessionLeg) string {
	if leg.GetPacketCount() == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f%%", 100*float64(leg.RetransmissionCount)/float64(leg.PacketCount))
}

func (app *application) printSession(session *ovgatev1.Session) error {
	if app.isJSON() {
		return app.printJSON(jsonMessage{session})
	}
	var lines bytes.Buffer
	for _, name := range []string{"id", "state", "stall_reason", "age_ms", "tenant", "user", "token", "service", "vm", "port", "host", "epoch", "migration_count", "transfer_count", "gateway", "client_endpoint", "ingress_endpoint"} {
		fmt.Fprintf(&lines, "%s\t%s\n", trimUnit(name), formatField(session, name))
	}
	fmt.Fprint(&lines, "\n\tTO_GUEST\tTO_CLIENT\n")
	for _, name := range []string{"byte_count", "idle_ms", "queued_bytes", "window_bytes", "retransmission_count", "round_trip_us", "bytes_per_second"} {
		fmt.Fprintf(&lines, "%s\t%s\t%s\n", trimUnit(name), formatField(session.ToGuest, name), formatField(session.ToClient, name))
	}
	fmt.Fprintf(&lines, "loss\t%s\t%s\n", formatLoss(session.ToGuest), formatLoss(session.ToClient))
	return app.printTable(lines.Bytes())
}
