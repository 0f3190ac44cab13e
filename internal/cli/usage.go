package cli

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// usageRow is an element of the JSON listing.
type usageRow struct {
	Tenant         string  `json:"tenant"`
	TenantID       string  `json:"tenant_id"`
	SessionCount   uint64  `json:"session_count"`
	SessionHours   float64 `json:"session_hours"`
	Bytes          uint64  `json:"bytes"`
	BytesToGuests  uint64  `json:"bytes_to_guests"`
	BytesToClients uint64  `json:"bytes_to_clients"`
	// Since is nil if the period starts with the first count.
	Since *time.Time `json:"since"`
	Until time.Time  `json:"until"`
}

func (app *application) newUsageCommand() *cobra.Command {
	request := &ovgatev1.GetUsageRequest{}
	command := &cobra.Command{
		Use:   "usage",
		Short: "Show each tenant's sessions, session hours and bytes",
		Long: `Show each tenant's sessions, session hours and payload bytes, including those of open sessions.

A TIME is a duration before now, a date in UTC, or a time in the format of RFC 3339. It is rounded
down: to the hour within the last day, to the day within 35 days, and to the month within 13 months.
The output states the period that it covers.`,
		Example: `  ovgate usage --since 30d
  ovgate usage --tenant acme --since 2027-01-01 --until 2027-02-01 --output json`,
		Args: cobra.NoArgs,
		PreRunE: func(command *cobra.Command, _ []string) error {
			for name, field := range map[string]**timestamppb.Timestamp{"since": &request.Since, "until": &request.Until} {
				if flag := command.Flags().Lookup(name); flag.Changed {
					parsed, err := parsePastTime("--"+name, flag.Value.String(), time.Now())
					if err != nil {
						return err
					}
					*field = timestamppb.New(parsed)
				}
			}
			return nil
		},
		RunE: app.runAdmin(func(ctx context.Context, _ []string) error {
			request.Tenant = app.tenant
			response, err := callAdmin(ctx, app, adminClient.GetUsage, request)
			if err != nil {
				return err
			}
			app.warnAboutNodes("the latest counts of these gateways are missing", response.UnreachableGateways)
			return app.printUsage(response)
		}),
	}
	command.Flags().String("since", "", "start the period at `TIME` (default: the first count)")
	command.Flags().String("until", "", "end the period at `TIME` (default: now)")
	return command
}

func (app *application) printUsage(response *ovgatev1.GetUsageResponse) error {
	var since *time.Time
	sinceText, until := "-", response.Until.AsTime().Truncate(time.Second)
	if response.Since != nil {
		since = new(response.Since.AsTime())
		sinceText = since.Format(time.RFC3339)
	}
	rows := make([]usageRow, len(response.Rows))
	for index, row := range response.Rows {
		rows[index] = usageRow{
			Tenant: row.Tenant, TenantID: row.TenantId, SessionCount: row.SessionCount, SessionHours: float64(row.SessionMs) / float64(time.Hour.Milliseconds()),
			Bytes: row.BytesToGuests + row.BytesToClients, BytesToGuests: row.BytesToGuests, BytesToClients: row.BytesToClients, Since: since, Until: until,
		}
	}
	if app.isJSON() {
		return app.printJSON(rows)
	}
	lines := bytes.NewBufferString("TENANT\tSESSION_COUNT\tSESSION_HOURS\tBYTES_TO_GUESTS\tBYTES_TO_CLIENTS\tSINCE\tUNTIL\n")
	for _, row := range rows {
		fmt.Fprintf(lines, "%s\t%d\t%.3f\t%d\t%d\t%s\t%s\n",
			flattenText(row.Tenant), row.SessionCount, row.SessionHours, row.BytesToGuests, row.BytesToClients, sinceText, until.Format(time.RFC3339))
	}
	return app.printTable(lines.Bytes())
}
