// Command ovgate-sim runs a whole ovgate cluster on one machine, with stand-ins for hypervisors and VMs.
//
// The directive repeats go.mod's, which `go install PACKAGE@VERSION` ignores.
//
//go:debug multipathtcp=0
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/node"
	"github.com/ovgate/ovgate/internal/sim/traffic"
	"github.com/ovgate/ovgate/internal/version"
)

// exitCodeError ends the program with the exit code of another one, and prints nothing.
type exitCodeError int

func (code exitCodeError) Error() string { return fmt.Sprintf("exit status %d", int(code)) }

func main() {
	node.RunIfRequested()
	traffic.RunWorkerIfRequested()
	root := &cobra.Command{
		Use:   "ovgate-sim",
		Short: "Run an ovgate cluster with simulated hosts and VMs",
		Example: `  ovgate-sim --dir /tmp/trial up --detach
  ovgate-sim --dir /tmp/trial vm create web
  echo hello | ovgate --config /tmp/trial/admin.yaml connect web 7
  ovgate-sim --dir /tmp/trial down`,
		Version:       version.Get(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	directory := root.PersistentFlags().String("dir", os.Getenv("OVGATE_SIM_DIR"), "state `directory` of the cluster, by default $OVGATE_SIM_DIR")
	root.AddCommand(
		newUpCommand(directory),
		newDownCommand(directory),
		newNodeCommand(directory),
		newVMCommand(directory),
		newFaultCommand(directory),
		newDemoCommand(directory),
		newRunCommand(directory),
		newCredentialsCommand(),
		newCheckCommand(),
	)
	// The first signal ends the command's context. The second one ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	err := root.ExecuteContext(ctx)
	if code, ok := errors.AsType[exitCodeError](err); ok {
		os.Exit(int(code))
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "ovgate-sim:", err)
		os.Exit(1)
	}
}

var errNoDirectory = errors.New("name the cluster's state directory with --dir or OVGATE_SIM_DIR")

// withCluster returns a cobra run function that opens the running cluster in *directory.
func withCluster(directory *string, run func(*cobra.Command, *cluster.Cluster, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		if *directory == "" {
			return errNoDirectory
		}
		c, err := cluster.Open(*directory)
		if err != nil {
			return err
		}
		if err := c.CheckRunning(); err != nil {
			return err
		}
		return run(command, c, arguments)
	}
}

// newGroupCommand returns a command that only has subcommands, and rejects an unknown one.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}

// outputFormat is the value of --output.
type outputFormat string

func addOutputFlag(command *cobra.Command) *outputFormat {
	format := outputFormat("table")
	command.Flags().VarP(&format, "output", "o", "table or json")
	return &format
}

func (format *outputFormat) String() string { return string(*format) }
func (format *outputFormat) Type() string   { return "format" }
func (format *outputFormat) Set(value string) error {
	if value != "table" && value != "json" {
		return errors.New("expected table or json")
	}
	*format = outputFormat(value)
	return nil
}

// printRows writes rows as a JSON array, or as a table whose cells header and formatRow separate with tabs.
func printRows[Row any](output io.Writer, format outputFormat, rows []Row, header string, formatRow func(Row) string) error {
	if format == "json" {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		return encoder.Encode(append([]Row{}, rows...))
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header)
	for _, row := range rows {
		fmt.Fprintln(table, formatRow(row))
	}
	return table.Flush()
}
