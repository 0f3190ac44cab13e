package main

import (
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/internal/sim/checker"
	"github.com/ovgate/ovgate/internal/sim/runner"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

func newRunCommand(directory *string) *cobra.Command {
	var reportPath, samplesPath string
	var seed int64
	command := &cobra.Command{
		Use:   "run WORKLOAD",
		Short: "Start a cluster, run a workload, check it and stop",
		Long: `Start a cluster, run a workload, check it and stop.

Progress goes to stderr and the summary to stdout. The exit status is 0 only if the result is
"pass". With --dir, the nodes' logs and the traffic records stay in that directory.`,
		Example: `  ovgate-sim run workloads/smoke.yaml
  ovgate-sim run workloads/storm.yaml --seed 7 --report storm.json --dir /tmp/storm`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&reportPath, "report", "", "write the report to this JSON `file`")
	flags.StringVar(&samplesPath, "samples", "", "write every stall sample to this CSV `file`")
	flags.Int64Var(&seed, "seed", 0, "use this seed instead of the workload's")
	configureCluster := addDaemonFlags(flags)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		definition, err := workload.Load(arguments[0])
		if err != nil {
			return err
		}
		if flags.Changed("seed") {
			definition.Seed = seed
		}
		// Creating the files now finds a bad path before the run, and leaves no earlier report in place.
		for _, path := range []string{reportPath, samplesPath} {
			if err := writeOutputFile(path, func(io.Writer) error { return nil }); err != nil {
				return err
			}
		}
		options := runner.Options{Directory: *directory, ConfigureCluster: configureCluster, Progress: command.ErrOrStderr()}
		if options.Directory == "" {
			if options.Directory, err = os.MkdirTemp("", "ovgate-run-"); err != nil {
				return err
			}
			defer func() { err = errors.Join(err, os.RemoveAll(options.Directory)) }()
		}
		report, err := runner.Run(command.Context(), definition, options)
		if err != nil {
			report = &checker.Report{Result: checker.ResultFail, Violations: []string{"goal: the run did not reach its end: " + err.Error()}}
			return errors.Join(err, writeOutputFile(reportPath, report.WriteJSON))
		}
		if err := errors.Join(
			writeOutputFile(reportPath, report.WriteJSON),
			writeOutputFile(samplesPath, report.WriteSamples),
			report.WriteSummary(command.OutOrStdout()),
		); err != nil || report.Passed() {
			return err
		}
		return exitCodeError(1) // The summary stays the last output.
	}
	return command
}

// writeOutputFile replaces the file at path with the output of write. An empty path writes nothing.
func writeOutputFile(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
