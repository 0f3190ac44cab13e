package cli

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
)

// vmDescription is the output of vm describe.
type vmDescription struct {
	VM         jsonMessage   `json:"vm"`
	Migrations []jsonMessage `json:"migrations"`
}

func (app *application) newVMDescribeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "describe NAME",
		Short: "Show a VM, and its recent migrations with their stalls",
		Long: `Show a VM, and up to 20 recent migrations during which it had sessions. STALL is the longest wait
of a session after the resume, and is absent if none had bytes waiting. Gateways keep this history
in memory, so their restart ends it.`,
		Example:           "  ovgate vm describe web-1",
		Args:              expectArguments("NAME"),
		ValidArgsFunction: completeFirstName(app, listVMs),
		RunE:              app.runAdmin(func(ctx context.Context, arguments []string) error { return app.describeVM(ctx, arguments[0]) }),
	}
}

func (app *application) describeVM(ctx context.Context, name string) error {
	history, err := callAdmin(ctx, app, adminClient.ListMigrations, &ovgatev1.ListMigrationsRequest{Tenant: app.tenant, Vm: name})
	if err != nil {
		return err
	}
	vms, err := app.findVMs(ctx, &ovgatev1.ListVMsRequest{Name: history.Vm})
	if err != nil {
		return err
	}
	if len(vms) != 1 {
		return &client.Error{Code: client.CodeNotFound, Message: fmt.Sprintf("%d VMs are named %q, expected 1", len(vms), name)}
	}
	if len(history.UnreachableGateways) > 0 {
		fmt.Fprintln(app.Err, "ovgate: warning: these gateways did not report their migrations:", flattenText(strings.Join(history.UnreachableGateways, ", ")))
	}
	if app.isJSON() {
		return app.printJSON(vmDescription{jsonMessage{vms[0]}, wrapRows(history.Migrations)})
	}
	var lines bytes.Buffer
	for _, field := range []string{"name", "id", "tenant", "overlay", "address", "host", "state", "epoch"} {
		fmt.Fprintf(&lines, "%s\t%s\n", field, formatField(vms[0], field))
	}
	lines.WriteString("\n")
	if err := app.printTable(lines.Bytes()); err != nil {
		return err
	}
	return printRows(app, history.Migrations, []string{"resumed_at", "from_host", "to_host", "pause_ms", "session_count", "stall_us"})
}
