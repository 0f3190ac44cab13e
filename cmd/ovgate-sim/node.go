package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/internal/sim/cluster"
)

func newNodeCommand(directory *string) *cobra.Command {
	sendSignal := func(signal syscall.Signal) func(*cluster.Cluster, ...string) error {
		return func(c *cluster.Cluster, names ...string) error { return c.Signal(signal, names...) }
	}
	return newGroupCommand("node", "List, start, kill and freeze nodes",
		newNodeListCommand(directory),
		newNodeStartCommand(directory),
		newNodeFlagsCommand(directory),
		newNodeActionCommand(directory, "kill", "Send SIGKILL to the processes of nodes, and wait for their exit", (*cluster.Cluster).Kill),
		newNodeActionCommand(directory, "stop", "Send SIGTERM to the processes of nodes, on which a gateway drains", sendSignal(syscall.SIGTERM)),
		newNodeActionCommand(directory, "freeze", "Send SIGSTOP to the processes of nodes", sendSignal(syscall.SIGSTOP)),
		newNodeActionCommand(directory, "unfreeze", "Send SIGCONT to the processes of nodes", sendSignal(syscall.SIGCONT)))
}

func newNodeListCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the nodes, with one row for each process",
		Long:    "List the nodes, with one row for each process. The PID of a dead process is 0.",
		Example: "  ovgate-sim --dir /tmp/trial node list --output json",
		Args:    cobra.NoArgs,
	}
	format := addOutputFlag(command)
	command.RunE = withCluster(directory, func(command *cobra.Command, c *cluster.Cluster, _ []string) error {
		processes, err := c.Processes()
		if err != nil {
			return err
		}
		return printRows(command.OutOrStdout(), *format, processes, "NAME\tROLE\tPROCESS\tPID\tMETRICS URL", func(process cluster.Process) string {
			return fmt.Sprintf("%s\t%s\t%d\t%d\t%s", process.Name, process.Role, process.Index, process.PID, process.MetricsURL)
		})
	})
	return command
}

func newNodeFlagsCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:     "flags NAME",
		Short:   "Print the ovgated flags of a node's first process, one on each line",
		Example: "  ovgate-sim --dir /tmp/trial node flags control-0",
		Args:    cobra.ExactArgs(1),
		RunE: withCluster(directory, func(command *cobra.Command, c *cluster.Cluster, names []string) error {
			node, err := c.GetNode(names[0])
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), strings.Join(c.GetDaemonFlags(node, 0), "\n"))
			}
			return err
		}),
	}
}

func newNodeStartCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:   "start NAME...",
		Short: "Start dead nodes again",
		Long: `Start the dead processes of nodes on their data directories, which may be missing or old, and
reboot lost machines. Return when the nodes are ready, or with a warning after the timeout:
a node may rightly wait, for example for a quorum. Fail if a process exits.`,
		Example: `  ovgate-sim --dir /tmp/trial node start control-0 control-1 control-2
  ovgate-sim --dir /tmp/trial node start gateway-0 --process 1`,
		Args: cobra.MinimumNArgs(1),
	}
	timeout := command.Flags().Duration("timeout", time.Minute, "time limit for the nodes to become ready")
	processIndex := command.Flags().Int("process", 0, "start only the process with this `index`, which on a gateway node may be a new one")
	extraFlags := command.Flags().StringArray("flag", nil, "a further ovgated `flag` for this start only, as in --flag=--assume-lost=control-2 (repeatable)")
	command.RunE = withCluster(directory, func(command *cobra.Command, c *cluster.Cluster, arguments []string) error {
		c.SetExtraFlags(*extraFlags)
		names := expandRoles(c, arguments)
		var err error
		if command.Flags().Changed("process") {
			for _, name := range names {
				err = errors.Join(err, c.SpawnProcess(name, *processIndex))
			}
		} else {
			err = c.SpawnNodes(command.Context(), names...)
		}
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		if command.Flags().Changed("process") {
			err = c.WaitUntilProcessReady(ctx, *processIndex, names...)
		} else {
			err = c.WaitUntilReady(ctx, names...)
		}
		if errors.Is(err, context.DeadlineExceeded) {
			fmt.Fprintf(command.ErrOrStderr(), "ovgate-sim: warning: still starting after %s: %v\n", *timeout, err)
			return nil
		}
		return err
	})
	return command
}

func newNodeActionCommand(directory *string, name, summary string, act func(*cluster.Cluster, ...string) error) *cobra.Command {
	return &cobra.Command{
		Use:     name + " NAME...",
		Short:   summary,
		Example: "  ovgate-sim --dir /tmp/trial node " + name + " gateway-1\n  ovgate-sim --dir /tmp/trial node " + name + " controls",
		Args:    cobra.MinimumNArgs(1),
		RunE: withCluster(directory, func(_ *cobra.Command, c *cluster.Cluster, names []string) error {
			return act(c, expandRoles(c, names)...)
		}),
	}
}

// expandRoles replaces "controls", "gateways" and "hosts" with the names of those nodes.
func expandRoles(c *cluster.Cluster, names []string) []string {
	roles := map[string]cluster.Role{"controls": cluster.RoleControl, "gateways": cluster.RoleGateway, "hosts": cluster.RoleHost}
	var expanded []string
	for _, name := range names {
		if role, found := roles[name]; found {
			expanded = append(expanded, c.Names(role)...)
		} else {
			expanded = append(expanded, name)
		}
	}
	return expanded
}
