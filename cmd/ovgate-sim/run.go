package main

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ovgate/ovgate/internal/sim/checker"
	"github.com/ovgate/ovgate/internal/sim/runner"
	"github.com/ovgate/ovgate/internal/sim/topology"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// finalWait exceeds the longest backoff of a Linux guest's retransmissions, which is 2 minutes.
const finalWait = 3 * time.Minute

func newRunCommand(directory *string) *cobra.Command {
	var seed int64
	command := &cobra.Command{
		Use:   "run WORKLOAD",
		Short: "Start a cluster, run a workload, check it and stop",
		Long: `Start a cluster, run a workload, check it and stop.

Progress goes to stderr and the summary to stdout. The exit status is 0 only if the result is
"pass". With --dir, the nodes' logs and the traffic records stay in that directory.

With --topology, this machine runs only its share, and leaves the result in --dir for
"ovgate-sim check". Start every machine with the same workload, flags and start time.`,
		Example: `  ovgate-sim run workloads/smoke.yaml
  ovgate-sim run workloads/storm.yaml --seed 7 --report storm.json --dir /tmp/storm
  ovgate-sim run workloads/gentrix.yaml --topology topology.yaml --machine a --start-time 1800000000 --dir /tmp/a`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	output := addReportFlags(flags)
	flags.Int64Var(&seed, "seed", 0, "use this seed instead of the workload's")
	configureCluster := addDaemonFlags(flags)
	topologyPath := flags.String("topology", "", "YAML `file` that lists the machines of the run")
	machineName := flags.String("machine", "", "`name` of this machine in the topology")
	startTime := flags.Int64("start-time", 0, "start of the ramp-up in Unix `seconds`, by the first machine's clock")
	command.MarkFlagsRequiredTogether("topology", "machine", "start-time")
	command.MarkFlagsMutuallyExclusive("topology", "report")
	command.MarkFlagsMutuallyExclusive("topology", "samples")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		definition, err := workload.Load(arguments[0])
		if err != nil {
			return err
		}
		if flags.Changed("seed") {
			definition.Seed = seed
		}
		options := runner.Options{Directory: *directory, ConfigureCluster: configureCluster, Progress: command.ErrOrStderr(), FinalWait: finalWait}
		if *topologyPath != "" {
			return runShare(command.Context(), definition, options, *topologyPath, *machineName, time.Unix(*startTime, 0))
		}
		if err := output.createFiles(); err != nil {
			return err
		}
		if options.Directory == "" {
			if options.Directory, err = os.MkdirTemp("", "ovgate-run-"); err != nil {
				return err
			}
			defer func() { err = errors.Join(err, os.RemoveAll(options.Directory)) }()
		}
		report, err := runner.Run(command.Context(), definition, options)
		return output.writeReport(command, report, err)
	}
	return command
}

func runShare(ctx context.Context, definition *workload.Workload, options runner.Options, topologyPath, machineName string, startTime time.Time) (err error) {
	if options.Directory == "" {
		return errors.New("--topology needs --dir, which receives this machine's result")
	}
	share := runner.Share{StartTime: startTime}
	if share.Topology, err = topology.Load(topologyPath); err != nil {
		return err
	}
	if share.Machine, err = share.Topology.FindMachine(machineName); err != nil {
		return err
	}
	return runner.RunShare(ctx, definition, share, options)
}

// reportOutput names the files that receive a report.
type reportOutput struct{ reportPath, samplesPath string }

func addReportFlags(flags *pflag.FlagSet) *reportOutput {
	output := &reportOutput{}
	flags.StringVar(&output.reportPath, "report", "", "write the report to this JSON `file`")
	flags.StringVar(&output.samplesPath, "samples", "", "write every stall sample to this CSV `file`")
	return output
}

// createFiles finds a bad path before the work, and leaves no earlier report in place.
func (output *reportOutput) createFiles() error {
	writeNothing := func(io.Writer) error { return nil }
	return errors.Join(writeOutputFile(output.reportPath, writeNothing), writeOutputFile(output.samplesPath, writeNothing))
}

// writeReport writes report, or the failure runErr, and returns the command's result.
func (output *reportOutput) writeReport(command *cobra.Command, report *checker.Report, runErr error) error {
	if runErr != nil {
		report = &checker.Report{Result: checker.ResultFail, Violations: []string{"goal: the run did not reach its end: " + runErr.Error()}}
		return errors.Join(runErr, writeOutputFile(output.reportPath, report.WriteJSON))
	}
	if err := errors.Join(
		writeOutputFile(output.reportPath, report.WriteJSON),
		writeOutputFile(output.samplesPath, report.WriteSamples),
		report.WriteSummary(command.OutOrStdout()),
	); err != nil || report.Passed() {
		return err
	}
	return exitCodeError(1) // The summary stays the last output.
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
