package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/demo"
	"github.com/ovgate/ovgate/internal/sim/hypervisor"
	"github.com/ovgate/ovgate/internal/sim/linuxvm"
	"github.com/ovgate/ovgate/internal/sim/monotime"
)

// vmOperationTimeout bounds the wait for a frozen host or an unavailable control plane.
const vmOperationTimeout = 30 * time.Second

// signalExitBase plus a signal's number is the exit status with which shells report that signal.
const signalExitBase = 128

func newVMCommand(directory *string) *cobra.Command {
	command := newGroupCommand("vm", "Create, migrate and delete VMs",
		newVMCreateCommand(directory), newVMMigrateCommand(directory), newVMDeleteCommand(directory), newVMExecCommand(directory))
	command.PersistentFlags().String("tenant", "", "`name` of the tenant, if the overlay's or the VM's name is ambiguous")
	return command
}

func getTenant(command *cobra.Command) string { return command.Flag("tenant").Value.String() }

// withVM is withCluster for a command whose first argument names a VM.
func withVM(directory *string, run func(*cobra.Command, *cluster.Cluster, hypervisor.Spec, []string) error) func(*cobra.Command, []string) error {
	return withCluster(directory, func(command *cobra.Command, c *cluster.Cluster, arguments []string) error {
		spec, err := c.FindVM(arguments[0], getTenant(command))
		if err != nil {
			return err
		}
		return run(command, c, spec, arguments[1:])
	})
}

func newVMCreateCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Create a VM, and wait until it can be connected to",
		Long: `Create a VM, and wait until it can be connected to. A netstack VM serves an echo on port 7,
a SHA-256 digest on port 9, and a greeting followed by an echo on port 79. A linux VM is a network
namespace for "vm exec", and needs root.`,
		Example: `  ovgate-sim --dir /tmp/trial vm create web
  ovgate-sim --dir /tmp/trial vm create db --kind linux --host host-1 --address 10.0.0.20`,
		Args: cobra.ExactArgs(1),
	}
	var request cluster.VMRequest
	flags := command.Flags()
	flags.StringVar(&request.Overlay, "overlay", demo.Overlay, "`name` of the overlay")
	flags.StringVar(&request.Host, "host", "", "`name` of the host, by default a random running one")
	flags.StringVar(&request.Address, "address", "", "`IP` address in the overlay, by default a free one")
	flags.StringVar((*string)(&request.Kind), "kind", string(hypervisor.KindNetstack), "netstack or linux")
	command.RunE = withCluster(directory, func(command *cobra.Command, c *cluster.Cluster, arguments []string) error {
		if request.Kind != hypervisor.KindNetstack && request.Kind != hypervisor.KindLinux {
			return fmt.Errorf("--kind is %q, expected netstack or linux", request.Kind)
		}
		request.Name, request.Tenant = arguments[0], getTenant(command)
		if request.Tenant == "" && request.Overlay == demo.Overlay {
			request.Tenant = demo.Tenant
		}
		ctx, cancel := context.WithTimeout(command.Context(), vmOperationTimeout)
		defer cancel()
		spec, hostName, err := c.CreateVM(ctx, request)
		if err != nil {
			return err
		}
		if err := c.WaitUntilConnectable(ctx, spec); err != nil {
			return fmt.Errorf("VM %q runs on %s, but no broker offers a gateway for it: %w", spec.Name, hostName, err)
		}
		fmt.Fprintf(command.OutOrStdout(), "%s runs on %s with address %s\n", spec.Name, hostName, spec.Address.Addr())
		return nil
	})
	return command
}

// migrationRow is the JSON output of `vm migrate`.
type migrationRow struct {
	Host       string    `json:"host"`
	PauseTime  time.Time `json:"pause_time"`
	ResumeTime time.Time `json:"resume_time"`
}

func convertToWallTime(monotonicTime int64) time.Time {
	return time.Now().Add(monotime.Until(monotonicTime))
}

func newVMMigrateCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:     "migrate NAME",
		Short:   "Live-migrate a VM, and wait until it has resumed",
		Long:    "Live-migrate a VM, and wait until it has resumed. This does not need the control plane.",
		Example: "  ovgate-sim --dir /tmp/trial vm migrate web --to host-2 --blackout 3.1s",
		Args:    cobra.ExactArgs(1),
	}
	destination := command.Flags().String("to", "", "destination `host`, by default a random running one")
	blackout := command.Flags().Duration("blackout", 100*time.Millisecond, "time for which the VM is paused")
	isAborted := command.Flags().Bool("abort", false, "resume on the source after the blackout")
	format := addOutputFlag(command)
	command.RunE = withVM(directory, func(command *cobra.Command, c *cluster.Cluster, spec hypervisor.Spec, _ []string) error {
		if *blackout < 0 {
			return fmt.Errorf("--blackout is %s, expected 0 or more", *blackout)
		}
		abort := hypervisor.AbortNone
		if *isAborted {
			abort = hypervisor.AbortAfterPause
		}
		ctx, cancel := context.WithTimeout(command.Context(), *blackout+vmOperationTimeout)
		defer cancel()
		migration, err := c.MigrateVM(ctx, spec, *destination, *blackout, abort)
		if err != nil {
			return err
		}
		hostName := migration.Destination
		if *isAborted {
			hostName = migration.Source
		}
		if *format == "json" {
			return json.NewEncoder(command.OutOrStdout()).Encode(migrationRow{hostName, convertToWallTime(migration.PauseTime), convertToWallTime(migration.ResumeTime)})
		}
		pause := time.Duration(migration.RunningTime - migration.PauseTime).Round(100 * time.Microsecond)
		fmt.Fprintf(command.OutOrStdout(), "%s resumed on %s after %s\n", spec.Name, hostName, pause)
		return nil
	})
	return command
}

func newVMDeleteCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:     "delete NAME",
		Short:   "Destroy a VM, or report one that was lost with its host",
		Example: "  ovgate-sim --dir /tmp/trial vm delete web",
		Args:    cobra.ExactArgs(1),
		RunE: withVM(directory, func(command *cobra.Command, c *cluster.Cluster, spec hypervisor.Spec, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), vmOperationTimeout)
			defer cancel()
			return c.DeleteVM(ctx, spec)
		}),
	}
}

func newVMExecCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:     "exec NAME -- COMMAND...",
		Short:   "Run a program inside a linux VM",
		Long:    "Run a program inside a linux VM, where it pauses with the VM, and exit with its status.",
		Example: "  ovgate-sim --dir /tmp/trial vm exec db -- /usr/sbin/sshd -D -e",
		Args:    cobra.MinimumNArgs(2),
		RunE: withVM(directory, func(command *cobra.Command, _ *cluster.Cluster, spec hypervisor.Spec, arguments []string) error {
			if spec.Kind != hypervisor.KindLinux {
				return fmt.Errorf("VM %q is a %s VM: create one with --kind linux to run programs", spec.Name, spec.Kind)
			}
			return runInVM(command.Context(), spec, arguments)
		}),
	}
}

func runInVM(ctx context.Context, spec hypervisor.Spec, arguments []string) error {
	program := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	program.Stdin, program.Stdout, program.Stderr = os.Stdin, os.Stdout, os.Stderr
	program.Cancel = func() error { return program.Process.Signal(syscall.SIGTERM) }
	if err := linuxvm.StartCommand(spec.ID, program); err != nil {
		return fmt.Errorf("run %q in VM %q: %w", arguments[0], spec.Name, err)
	}
	err := program.Wait()
	exitErr, ok := errors.AsType[*exec.ExitError](err)
	if !ok {
		return err
	}
	if status := exitErr.Sys().(syscall.WaitStatus); status.Signaled() {
		return exitCodeError(signalExitBase + status.Signal())
	}
	return exitCodeError(exitErr.ExitCode())
}
