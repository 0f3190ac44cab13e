package main

import (
	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/internal/daemon"
	"github.com/ovgate/ovgate/internal/gateway"
)

func newGatewayCommand() *cobra.Command {
	config := gateway.DefaultConfig()
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Run a gateway process",
		Long: `Run a gateway process, which carries clients' sessions to VMs.

SIGTERM drains this process: it accepts no new session and exits after its last one.
A second signal ends it at once, which resets its sessions.`,
		Example: "  ovgated gateway --credentials /etc/ovgate/credentials --cluster-listen 192.0.2.21:7450 \\\n" +
			"    --controls 192.0.2.11:7444,192.0.2.12:7444,192.0.2.13:7444",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config.StartLogSpool()
			return gateway.Run(command.Context(), config, gateway.Options{})
		},
	}
	config.AddFlags(command.Flags())
	daemon.BindConfig(command, &config, &config.Config)
	return command
}
