package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/internal/daemon"
	"github.com/ovgate/ovgate/internal/gateway"
)

func newGatewayCommand() *cobra.Command {
	config := gateway.DefaultConfig()
	var options gateway.Options
	var background daemon.Background
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Run a gateway process",
		Long: `Run a gateway process, which carries clients' sessions to VMs.

SIGTERM drains this process: it accepts no new session and exits after its last one.
A second signal ends it at once, which resets its sessions.

With --replace, this process takes over the ports, the public address and the sessions of the
running one that has the same credentials and --cluster-listen. If that fails, the running one continues.`,
		Example: "  ovgated gateway --credentials /etc/ovgate/credentials --cluster-listen 192.0.2.21:7450 \\\n" +
			"    --controls 192.0.2.11:7444,192.0.2.12:7444,192.0.2.13:7444",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if background.IsRequested {
				if !options.Replace {
					return errors.New("--background needs --replace")
				}
				return background.Start(command.OutOrStdout())
			}
			background.WaitUntilDetached()
			options.OnReplaced = func(sessionCount int) {
				background.ReportSuccess(fmt.Sprintf("process %d has replaced the gateway process, and has %d sessions", os.Getpid(), sessionCount))
			}
			options.OnReplacementFailed = background.ReportFailure
			config.StartLogSpool()
			return gateway.Run(command.Context(), config, options)
		},
	}
	config.AddFlags(command.Flags())
	command.Flags().BoolVar(&options.Replace, "replace", false, "take over from the running gateway process, without the loss of a session")
	background.AddFlags(command.Flags(), "with --replace, return once a detached process has taken over")
	daemon.BindConfig(command, &config, &config.Config)
	return command
}
