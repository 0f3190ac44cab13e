package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/internal/control"
	"github.com/ovgate/ovgate/internal/daemon"
)

func newRestoreCommand() *cobra.Command {
	config := control.DefaultConfig()
	command := &cobra.Command{
		Use:   "restore BACKUP_FILE",
		Short: "Write a control node's data directory from a backup",
		Long: `Write a control node's data directory from a backup.

Stop every control node and move its data directory away. Run this command on one
of them, with the settings of "ovgated control". Then start all control nodes: the
others copy the restored data.

Open sessions continue, but the restored store admits no new one until an operator
has repeated the changes since the backup and run "ovgate confirm-restore".`,
		Example: "  ovgated restore ovgate.backup --config /etc/ovgate/control.yaml",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			backup, err := os.Open(arguments[0])
			if err != nil {
				return fmt.Errorf("open the backup: %w", err)
			}
			defer backup.Close()
			if err := control.Restore(config, backup); err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), "restored the backup; start the control nodes, repeat the changes since the backup, and run 'ovgate confirm-restore' to admit sessions again")
			return err
		},
	}
	config.AddFlags(command.Flags())
	daemon.BindConfig(command, &config, &config.Config)
	return command
}

func newCreateStoreCommand() *cobra.Command {
	config := control.DefaultConfig()
	command := &cobra.Command{
		Use:   "create-store",
		Short: "Let a cluster start without any record",
		Long: `Create an empty store. Control nodes do that by themselves only at a cluster's first start, and only
if they can write to their credentials directories.

After the loss of a store, prefer "ovgated restore": an empty store has no tenant, VM or removal, and
accepts the first operator token again, even if it was deleted.

Stop one control node, run this command with the settings of "ovgated control", and start it again.`,
		Example: "  ovgated create-store --config /etc/ovgate/control.yaml",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return control.CreateStore(command.Context(), config) },
	}
	config.AddFlags(command.Flags())
	daemon.BindConfig(command, &config, &config.Config)
	return command
}
