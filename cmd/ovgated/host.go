package main

import (
	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/internal/daemon"
	"github.com/ovgate/ovgate/internal/host"
)

func newHostCommand() *cobra.Command {
	config := host.DefaultConfig()
	config.APISocket = host.DefaultAPISocket
	command := &cobra.Command{
		Use:   "host",
		Short: "Run a host agent",
		Long: `Run a host agent, which connects this machine's VMs to the gateways.

With --libvirt, it follows this machine's libvirt domains. Without libvirt, the subcommands give the
running agent QEMU processes to follow. Another hypervisor attaches TAP devices and reports
migrations through --api-socket. Sessions wait while the agent restarts.`,
		Example: "  ovgated host --credentials /etc/ovgate/credentials --tunnel-listen 192.0.2.31 \\\n" +
			"    --controls 192.0.2.11:7444,192.0.2.12:7444,192.0.2.13:7444",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			agent, err := host.Start(command.Context(), config, host.Options{})
			if err != nil {
				return err
			}
			<-command.Context().Done()
			return agent.Close()
		},
	}
	config.AddFlags(command.Flags())
	daemon.BindConfig(command, &config, &config.Config)
	command.AddCommand(newAttachCommand(), newOfferCommand(), newPrepareCommand(), newWithdrawCommand(), newDeleteCommand(), newStatusCommand())
	return command
}
