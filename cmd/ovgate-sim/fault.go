package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/fault"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

func newFaultCommand(directory *string) *cobra.Command {
	return newGroupCommand("fault", "Inject network faults into a running cluster",
		newFaultNetworkCommand(directory),
		newFaultLocationUpdatesCommand(directory),
		newFaultDisablePathsCommand(directory),
		newFaultPartitionCommand(directory),
		newFaultHealCommand(directory),
		newFaultMachineLossCommand(directory),
		newFaultListCommand(directory))
}

func newFaultNetworkCommand(directory *string) *cobra.Command {
	var network fault.Network
	command := &cobra.Command{
		Use:     "network",
		Short:   "Delay, drop, duplicate and reorder tunnel datagrams",
		Long:    "Apply faults to every tunnel datagram, control messages included. Each call replaces the last, so one without flags removes them.",
		Example: "  ovgate-sim --dir /tmp/trial fault network --delay 10ms --loss 0.01 --mtu 1500",
		Args:    cobra.NoArgs,
		RunE: withCluster(directory, func(command *cobra.Command, c *cluster.Cluster, _ []string) error {
			return c.UpdateFaults(command.Context(), func(faults *cluster.Faults) { faults.Network = network })
		}),
	}
	flags := command.Flags()
	flags.DurationVar(&network.OneWayDelay, "delay", 0, "one-way delay")
	flags.DurationVar(&network.Jitter, "jitter", 0, "bound of a uniform extra delay")
	flags.Float64Var(&network.LossFraction, "loss", 0, "`fraction` of the datagrams that are dropped")
	flags.Float64Var(&network.DuplicateFraction, "duplicate", 0, "`fraction` of the datagrams that are sent twice")
	flags.Float64Var(&network.ReorderFraction, "reorder", 0, "`fraction` of the datagrams that are held for --reorder-delay")
	flags.DurationVar(&network.ReorderDelay, "reorder-delay", 5*time.Millisecond, "extra delay of a reordered datagram")
	flags.DurationVar(&network.ReplayDelay, "replay-after", 0, "send every datagram once more after this time")
	flags.IntVar(&network.MTUBytes, "mtu", 0, "drop outer IP packets of more than this many `bytes`")
	command.PreRun = func(*cobra.Command, []string) {
		if network.ReorderFraction == 0 {
			network.ReorderDelay = 0
		}
	}
	return command
}

func newFaultLocationUpdatesCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:     "location-updates",
		Short:   "Delay, drop and duplicate the control plane's location records",
		Long:    "Apply faults to the location records at each gateway. Each call replaces the last, so one without flags removes them.",
		Example: "  ovgate-sim --dir /tmp/trial fault location-updates --delay 1s --drop 0.01 --slow-gateway gateway-0=3s",
		Args:    cobra.NoArgs,
	}
	var updates fault.LocationUpdates
	flags := command.Flags()
	delay := flags.Duration("delay", 0, "delay of each record")
	jitter := flags.Duration("jitter", 0, "bound of a uniform extra delay, which reorders records")
	flags.Float64Var(&updates.DropFraction, "drop", 0, "`fraction` of the records that are dropped")
	flags.Float64Var(&updates.DuplicateFraction, "duplicate", 0, "`fraction` of the records that are delivered twice")
	flags.BoolVar(&updates.Stalled, "stall", false, "stop the whole feed at its next location record")
	duplicateDelay := flags.Duration("duplicate-delay", 0, "time from a record to its duplicate")
	slowGateways := flags.StringToString("slow-gateway", nil, "extra delay at one gateway, as `NAME=DURATION` (repeatable)")
	command.RunE = withCluster(directory, func(command *cobra.Command, c *cluster.Cluster, _ []string) (err error) {
		if shortest := min(*delay, *jitter, *duplicateDelay); shortest < 0 {
			return fmt.Errorf("delay %s is negative", shortest)
		}
		if *delay+*jitter > 0 {
			updates.DelayMS = workload.Distribution{Type: workload.Uniform, Min: delay.Seconds() * 1000, Max: (*delay + *jitter).Seconds() * 1000}
		}
		updates.DuplicateDelayMS = workload.NewConstant(duplicateDelay.Seconds() * 1000)
		updates.ExtraDelay = map[string]time.Duration{}
		for name, text := range *slowGateways {
			if updates.ExtraDelay[name], err = time.ParseDuration(text); err != nil {
				return fmt.Errorf("--slow-gateway %s: %w", name, err)
			}
		}
		return c.UpdateFaults(command.Context(), func(faults *cluster.Faults) { faults.LocationUpdates = updates })
	})
	return command
}

func newFaultDisablePathsCommand(directory *string) *cobra.Command {
	pathNames := []string{"announcement", "forwarding", "feed"}
	return &cobra.Command{
		Use:   "disable-paths [announcement] [forwarding] [feed]",
		Short: "Disable ways in which gateways learn a VM's location",
		Long: `Drop the new host's announcements, the old host's forwarded packets and redirects, or the control
plane's location records. Each call replaces the last, so one without arguments enables all three.`,
		Example:   "  ovgate-sim --dir /tmp/trial fault disable-paths announcement feed",
		ValidArgs: pathNames,
		Args:      cobra.OnlyValidArgs,
		RunE: withCluster(directory, func(command *cobra.Command, c *cluster.Cluster, names []string) error {
			return c.UpdateFaults(command.Context(), func(faults *cluster.Faults) {
				faults.DisabledPaths = fault.DisabledPaths{
					Announcement: slices.Contains(names, "announcement"),
					Forwarding:   slices.Contains(names, "forwarding"),
					Feed:         slices.Contains(names, "feed"),
				}
			})
		}),
	}
}

func newFaultPartitionCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:   "partition NAME[,NAME...] NAME[,NAME...]",
		Short: "Drop all packets between two sets of nodes (needs root)",
		Long: `Silently drop all packets between two sets of nodes, and print the partition's ID. Partitions add up.
A name may also be "controls", "gateways", "hosts", or "clients" for everything that is not a node.
A node that both sets include stays only in the first.`,
		Example: `  ovgate-sim --dir /tmp/trial fault partition gateway-0 controls
  ovgate-sim --dir /tmp/trial fault partition gateway-0 gateways
  ovgate-sim --dir /tmp/trial fault partition controls gateways,hosts,clients`,
		Args: cobra.ExactArgs(2),
	}
	isOneWay := command.Flags().Bool("one-way", false, "drop only the packets from the first set to the second")
	command.RunE = withCluster(directory, func(command *cobra.Command, c *cluster.Cluster, sides []string) error {
		first, second := expandRoles(c, strings.Split(sides[0], ",")), expandRoles(c, strings.Split(sides[1], ","))
		second = slices.DeleteFunc(second, func(name string) bool { return slices.Contains(first, name) })
		id, err := c.AddPartition(command.Context(), cluster.Partition{A: first, B: second, OneWay: *isOneWay})
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), id)
		}
		return err
	})
	return command
}

func newFaultHealCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:     "heal [ID]",
		Short:   "Remove one partition, or all",
		Example: "  ovgate-sim --dir /tmp/trial fault heal",
		Args:    cobra.MaximumNArgs(1),
		RunE: withCluster(directory, func(command *cobra.Command, c *cluster.Cluster, ids []string) error {
			if len(ids) == 1 {
				return c.Heal(command.Context(), ids[0])
			}
			return c.UpdateFaults(command.Context(), func(faults *cluster.Faults) { faults.Partitions = nil })
		}),
	}
}

func newFaultMachineLossCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:     "machine-loss NAME",
		Short:   "Make a node vanish without a FIN, RST or ACK (needs root)",
		Long:    `Make a node vanish without a FIN, RST or ACK. "node start" reboots it.`,
		Example: "  ovgate-sim --dir /tmp/trial fault machine-loss gateway-1",
		Args:    cobra.ExactArgs(1),
		RunE: withCluster(directory, func(command *cobra.Command, c *cluster.Cluster, names []string) error {
			return c.LoseMachine(command.Context(), names[0])
		}),
	}
}

type faultRow struct {
	Type        string `json:"type"`
	ID          string `json:"id"`
	Description string `json:"description"`
}

func newFaultListCommand(directory *string) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the active faults", Example: "  ovgate-sim --dir /tmp/trial fault list", Args: cobra.NoArgs}
	format := addOutputFlag(command)
	command.RunE = withCluster(directory, func(command *cobra.Command, c *cluster.Cluster, _ []string) error {
		faults, err := c.GetFaults()
		if err != nil {
			return err
		}
		return printRows(command.OutOrStdout(), *format, describeFaults(faults), "TYPE\tID\tDESCRIPTION", func(row faultRow) string {
			return row.Type + "\t" + row.ID + "\t" + row.Description
		})
	})
	return command
}

func describeFaults(faults cluster.Faults) []faultRow {
	var rows []faultRow
	if faults.Network != (fault.Network{}) {
		rows = append(rows, faultRow{Type: "network", Description: fmt.Sprintf("%+v", faults.Network)})
	}
	if updates := faults.LocationUpdates; updates.DelayMS.IsSet() || updates.DropFraction+updates.DuplicateFraction > 0 || len(updates.ExtraDelay) > 0 || updates.Stalled {
		rows = append(rows, faultRow{Type: "location-updates", Description: fmt.Sprintf("mean delay %g ms, drop %g, duplicate %g, slow gateways %v, stalled %t",
			updates.DelayMS.Expectation(), updates.DropFraction, updates.DuplicateFraction, updates.ExtraDelay, updates.Stalled)})
	}
	if faults.DisabledPaths != (fault.DisabledPaths{}) {
		rows = append(rows, faultRow{Type: "disable-paths", Description: fmt.Sprintf("%+v", faults.DisabledPaths)})
	}
	for _, partition := range faults.Partitions {
		direction := " <-> "
		if partition.OneWay {
			direction = " -> "
		}
		rows = append(rows, faultRow{Type: "partition", ID: partition.ID, Description: strings.Join(partition.A, ",") + direction + strings.Join(partition.B, ",")})
	}
	for _, name := range faults.LostMachines {
		rows = append(rows, faultRow{Type: "machine-loss", Description: name})
	}
	return rows
}
