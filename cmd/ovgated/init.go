package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/internal/control"
	"github.com/ovgate/ovgate/internal/pki"
)

func newInitCommand() *cobra.Command {
	config := control.InitConfig{Controls: []string{"control-0"}}
	command := &cobra.Command{
		Use:     "init",
		Short:   "Write a new cluster's CA, node credentials and first operator token",
		Example: "  ovgated init --dir cluster --controls control-0,control-1,control-2 --gateways gateway-0,gateway-1 --hosts host-0,host-1",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if _, err := control.Initialize(config); err != nil {
				return err
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "CA for clients:    %s\nCA key (secret):   %s\noperator token:    %s\nnode credentials:  %s\n",
				filepath.Join(config.Directory, pki.CAFile), filepath.Join(config.Directory, pki.CAKeyFile),
				filepath.Join(config.Directory, control.OperatorTokenFile), control.CredentialsDirectory(config.Directory, "NAME"))
			return err
		},
	}
	addNodeFlags(command, &config)
	return command
}

func newEnrollCommand() *cobra.Command {
	var config control.InitConfig
	command := &cobra.Command{
		Use:   "enroll",
		Short: "Issue or renew node credentials from a cluster's CA",
		Long: `Issue or renew node credentials from the CA that "ovgated init" wrote.

Copy DIR/nodes/NAME to the node. A running daemon reloads it within seconds.`,
		Example: "  ovgated enroll --dir cluster --hosts host-2,host-3",
		Args:    cobra.NoArgs,
		RunE:    func(*cobra.Command, []string) error { return control.Enroll(config) },
	}
	addNodeFlags(command, &config)
	command.MarkFlagsOneRequired("controls", "gateways", "hosts")
	return command
}

func addNodeFlags(command *cobra.Command, config *control.InitConfig) {
	flags := command.Flags()
	flags.StringVar(&config.Directory, "dir", "ovgate-cluster", "cluster `directory`, which holds the CA's key")
	flags.StringSliceVar(&config.Controls, "controls", config.Controls, "`names` of control nodes")
	flags.StringSliceVar(&config.Gateways, "gateways", nil, "`names` of gateway nodes")
	flags.StringSliceVar(&config.Hosts, "hosts", nil, "`names` of hosts")
}
