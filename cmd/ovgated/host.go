package main

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/internal/daemon"
	"github.com/ovgate/ovgate/internal/host"
	"github.com/ovgate/ovgate/internal/util/configfile"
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
			// Close lets the agent finish a fetch of replay records, which the end of its context would not.
			agent, err := host.Start(context.WithoutCancel(command.Context()), config, host.Options{})
			if err != nil {
				return err
			}
			<-command.Context().Done()
			return agent.Close()
		},
	}
	config.AddFlags(command.Flags())
	daemon.BindConfig(command, &config, &config.Config)
	command.AddCommand(newAttachCommand(), newOfferCommand(), newPrepareCommand(), newWithdrawCommand(), newDeleteCommand(), newStatusCommand(), newLibvirtHookCommand())
	return command
}

func newLibvirtHookCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "libvirt-hook OPERATION",
		Short: "Protect a domain's TAP devices, as libvirt's qemu hook",
		Long: `Keep the session packets of the domain whose XML is on stdin from every bridge, switch and router.
libvirt runs this through /etc/libvirt/hooks/qemu.d/ovgate. It needs no running agent.`,
		Example: "  virsh dumpxml web-1 | ovgated host libvirt-hook --config /etc/ovgate/host.yaml started",
		Args:    cobra.ExactArgs(1),
	}
	path := command.Flags().String("config", "", "the agent's YAML `file`, for its data-dir, libvirt, ingress-range and accept-persistent-taps")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		config := host.DefaultConfig()
		var loadErr error
		if *path != "" {
			_, loadErr = configfile.LoadDocument(*path, &config)
		}
		// An invalid file also keeps the agent down, so the domain needs the chain of the agent's record.
		hook, err := config.NewLibvirtHook()
		return cmp.Or(loadErr, err, hook.Run(arguments[0], command.InOrStdin()))
	}
	return command
}
