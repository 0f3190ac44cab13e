package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/control/enrollment"
)

func newInitCommand() *cobra.Command {
	config := enrollment.Config{Controls: []string{"control-0"}}
	command := &cobra.Command{
		Use:     "init",
		Short:   "Write a new cluster's CA, node credentials and first operator token",
		Example: "  ovgated init --dir cluster --controls control-0,control-1,control-2 --gateways gateway-0,gateway-1 --hosts host-0,host-1",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if _, err := enrollment.Initialize(config); err != nil {
				return err
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "CA for clients:    %s\nCA key (secret):   %s\noperator token:    %s\nnode credentials:  %s\n",
				filepath.Join(config.Directory, pki.CAFile), filepath.Join(config.Directory, pki.CAKeyFile),
				filepath.Join(config.Directory, enrollment.OperatorTokenFile), enrollment.CredentialsDirectory(config.Directory, "NAME"))
			return err
		},
	}
	config.AddFlags(command.Flags())
	return command
}

func newCACommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ca",
		Short: "Replace a cluster's CA",
		Long: `Replace a cluster's CA in three steps: add, activate and retire. Each rewrites the credentials
in DIR/nodes, and may be repeated. Copy them to every node before the next step.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	directory := command.PersistentFlags().String("dir", enrollment.DefaultDirectory, "cluster `directory`, which holds the CA's key")
	addStep := func(name, description string, run func(string) error, nextStep string) {
		command.AddCommand(&cobra.Command{
			Use: name, Short: description, Example: "  ovgated ca " + name + " --dir cluster", Args: cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error {
				if err := run(*directory); err != nil {
					return err
				}
				_, err := fmt.Fprintf(command.OutOrStdout(), "copy %s to every node%s\n", enrollment.CredentialsDirectory(*directory, "NAME"), nextStep)
				return err
			},
		})
	}
	addStep("add", "Step 1: create a second CA, and trust both", enrollment.AddAuthority, `, and have users run "ovgate login", before "ovgated ca activate"`)
	addStep("activate", "Step 2: issue all node certificates from the second CA", enrollment.ActivateAuthority, ` before "ovgated ca retire"`)
	addStep("retire", "Step 3: stop trusting the first CA", enrollment.RetireAuthorities, "")
	return command
}
