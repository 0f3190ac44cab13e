package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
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
		Short:   "Show a session with the progress of each direction",
		Example: "  ovgate session describe 9c41d2e07a5b3f18",
		Args:    expectArguments("ID"),
		RunE: app.runAdmin(func(ctx context.Context, arguments []string) error {
			sessions, err := app.findSessions(ctx, &ovgatev1.ListSessionsRequest{Id: arguments[0]})
			if err != nil {
				return err
			}
			if len(sessions) == 0 {
				return newFailure(string(client.CodeNotFound), "check the ID with 'ovgate session list'", "no gateway reported session %q", arguments[0])
			}
			return app.printSession(sessions[0])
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

func (app *application) printSession(session *ovgatev1.Session) error {
	if app.isJSON() {
		return app.printJSON(jsonMessage{session})
	}
	var lines bytes.Buffer
	for _, name := range []string{"id", "state", "stall_reason", "age_ms", "tenant", "user", "token", "service", "vm", "port", "host", "epoch", "migration_count", "transfer_count", "gateway", "client_endpoint", "ingress_endpoint"} {
		fmt.Fprintf(&lines, "%s\t%s\n", strings.TrimSuffix(name, "_ms"), formatField(session, name))
	}
	fmt.Fprint(&lines, "\n\tTO_GUEST\tTO_CLIENT\n")
	for _, name := range []string{"byte_count", "idle_ms", "queued_bytes", "window_bytes", "retransmission_count"} {
		fmt.Fprintf(&lines, "%s\t%s\t%s\n", strings.TrimSuffix(name, "_ms"), formatField(session.ToGuest, name), formatField(session.ToClient, name))
	}
	return app.printTable(lines.Bytes())
}
