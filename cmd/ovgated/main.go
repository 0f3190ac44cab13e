// Command ovgated runs the ovgate daemons: control nodes, gateways and host agents.
//
// The directive repeats go.mod's, which `go install PACKAGE@VERSION` ignores.
//
//go:debug multipathtcp=0
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/internal/util/strictflag"
	"github.com/ovgate/ovgate/internal/version"
)

func main() {
	root := &cobra.Command{
		Use:           "ovgated",
		Short:         "Run the ovgate daemons",
		Version:       version.Get(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newInitCommand(), newCACommand(), newControlCommand(), newRestoreCommand(), newCreateStoreCommand(), newGatewayCommand(), newHostCommand())
	strictflag.UseDecimalIntegers(root)
	// The first signal ends the command's context. The second one ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "ovgated:", err)
		os.Exit(1)
	}
}
