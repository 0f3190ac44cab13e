package main

import (
	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/internal/sim/runner"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check DIRECTORY...",
		Short: "Merge and check the records of a run on several machines",
		Long: `Merge and check the records of a run on several machines.

Each DIRECTORY is a copy of one machine's --dir, of which share.json and records-* suffice.
The output and the exit status are those of a run on one machine.`,
		Example: "  ovgate-sim check results/* --report gentrix.json",
		Args:    cobra.MinimumNArgs(1),
	}
	output := addReportFlags(command.Flags())
	faultsPath := command.Flags().String("faults", "", "YAML `file` with the faults that were injected from outside")
	command.RunE = func(command *cobra.Command, directories []string) (err error) {
		var external runner.ExternalFaults
		if *faultsPath != "" {
			if external, err = runner.LoadExternalFaults(*faultsPath); err != nil {
				return err
			}
		}
		if err := output.createFiles(); err != nil {
			return err
		}
		report, err := runner.CheckShares(directories, external)
		return output.writeReport(command, report, err)
	}
	return command
}

func newCredentialsCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "credentials WORKLOAD DIRECTORY",
		Short:   "Create the credentials that all machines of a run share",
		Example: "  ovgate-sim credentials workloads/gentrix.yaml credentials",
		Args:    cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			definition, err := workload.Load(arguments[0])
			if err != nil {
				return err
			}
			return runner.CreateCredentials(definition, arguments[1])
		},
	}
}
