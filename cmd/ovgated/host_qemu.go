package main

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host"
)

// agentCallTimeout bounds a command whose agent is frozen.
const agentCallTimeout = 30 * time.Second

// bindAgentCall makes command call the agent of this machine.
func bindAgentCall(command *cobra.Command, call func(ctx context.Context, client *host.Client, arguments []string) error) *cobra.Command {
	socketPath := command.Flags().String("api-socket", host.DefaultAPISocket, "`path` of the running agent's socket")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), agentCallTimeout)
		defer cancel()
		return call(ctx, host.NewClient(*socketPath), arguments)
	}
	return command
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// addProcessFlags returns a function that yields the QEMU process which the flags describe.
func addProcessFlags(command *cobra.Command) func() (*ovgatev1.QEMUProcess, error) {
	process, flags := &ovgatev1.QEMUProcess{}, command.Flags()
	flags.Int32Var(&process.Pid, "pid", 0, "`PID` of the QEMU process")
	flags.StringVar(&process.QmpSocket, "qmp", "", "`path` of a QMP socket that only the agent uses")
	flags.StringVar(&process.Tap, "tap", "", "`name` of QEMU's TAP device, which stays on its bridge")
	flags.StringVar(&process.Mac, "mac", "", "the guest's MAC `address` on that device")
	requireFlags(command, "pid", "qmp", "tap", "mac")
	return func() (_ *ovgatev1.QEMUProcess, err error) {
		process.QmpSocket, err = filepath.Abs(process.QmpSocket)
		return process, err
	}
}

func newAttachCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "attach VM_ID",
		Short: "Connect a VM that runs in QEMU on this machine",
		Long: `Connect a VM that runs in QEMU on this machine. The ID, the VNI and the address are those of
"ovgate vm list". The agent follows the process until it exits, also through its own restarts.`,
		Example: "  ovgated host attach 5f1c9a0e7b3d4c268a91e0d4b7c3f582 --vni 5001 --address 10.1.0.5 \\\n" +
			"    --pid 4711 --qmp /run/qemu/web-1.ovgate --tap vnet3 --mac 52:54:00:12:34:56",
		Args: cobra.ExactArgs(1),
	}
	vm, getProcess := &ovgatev1.VMIdentity{}, addProcessFlags(command)
	command.Flags().Uint32Var(&vm.Vni, "vni", 0, "`VNI` of the VM's overlay")
	command.Flags().StringVar(&vm.Address, "address", "", "the guest's IPv4 `address` in that overlay")
	requireFlags(command, "vni", "address")
	return bindAgentCall(command, func(ctx context.Context, client *host.Client, arguments []string) error {
		process, err := getProcess()
		if vm.Id = arguments[0]; err == nil {
			_, err = client.NewQEMUStub().AttachQEMU(ctx, &ovgatev1.AttachQEMURequest{Vm: vm, Process: process})
		}
		return err
	})
}

func newOfferCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "offer VM_ID",
		Short: "Begin a migration on the source, and print the offer for the destination",
		Long: `Name the destination of a QEMU migration, and print the offer for "ovgated host prepare" there.
The name and the endpoint are those of "ovgate host list". A new offer supersedes an earlier one.`,
		Example: "  ovgated host offer 5f1c9a0e7b3d4c268a91e0d4b7c3f582 --to host-8=192.0.2.32:6081 > offer",
		Args:    cobra.ExactArgs(1),
	}
	destination := command.Flags().String("to", "", "the destination, as `NAME=IP:PORT`")
	requireFlags(command, "to")
	return bindAgentCall(command, func(ctx context.Context, client *host.Client, arguments []string) error {
		name, endpoint, found := strings.Cut(*destination, "=")
		if !found {
			return fmt.Errorf("--to is %q, expected NAME=IP:PORT", *destination)
		}
		request := &ovgatev1.OfferQEMURequest{VmId: arguments[0], Destination: &ovgatev1.HostIdentity{Name: name, Endpoint: endpoint}}
		response, err := client.NewQEMUStub().OfferQEMU(ctx, request)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), base64.StdEncoding.EncodeToString(response.Offer))
		}
		return err
	})
}

func newPrepareCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prepare",
		Short: "Name the QEMU process that receives a migration, with the offer on stdin",
		Long: `Name the QEMU process that was started with -incoming, and give the source's offer on stdin.
Start QEMU's migration after this command. The VM becomes active here when its guest runs.`,
		Example: "  ovgated host prepare --pid 4712 --qmp /run/qemu/web-1.ovgate --tap vnet9 --mac 52:54:00:12:34:56 < offer",
		Args:    cobra.NoArgs,
	}
	getProcess := addProcessFlags(command)
	return bindAgentCall(command, func(ctx context.Context, client *host.Client, _ []string) error {
		offer, err := io.ReadAll(base64.NewDecoder(base64.StdEncoding, command.InOrStdin()))
		if err != nil {
			return fmt.Errorf(`read the output of "ovgated host offer" from stdin: %w`, err)
		}
		process, err := getProcess()
		if err == nil {
			_, err = client.NewQEMUStub().PrepareQEMU(ctx, &ovgatev1.PrepareQEMURequest{Offer: offer, Process: process})
		}
		return err
	})
}

func newWithdrawCommand() *cobra.Command {
	return bindAgentCall(&cobra.Command{
		Use:   "withdraw VM_ID",
		Short: "End a failed or cancelled migration on the source",
		Long: `End a failed or cancelled migration on the source, after the destination's QEMU process has exited.
From then on the VM outranks anything that the destination has announced.`,
		Example: "  ovgated host withdraw 5f1c9a0e7b3d4c268a91e0d4b7c3f582",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, client *host.Client, arguments []string) error {
		_, err := client.NewQEMUStub().WithdrawQEMU(ctx, &ovgatev1.WithdrawQEMURequest{VmId: arguments[0]})
		return err
	})
}

func newDeleteCommand() *cobra.Command {
	return bindAgentCall(&cobra.Command{
		Use:   "delete VM_ID",
		Short: "Report that a VM was destroyed here, which resets its sessions with vm_gone",
		Long: `Report that a VM was destroyed here, which resets its sessions with vm_gone. An outstanding offer
needs "ovgated host withdraw" first. If the agent has lost its files, use "ovgate vm delete".`,
		Example: "  ovgated host delete 5f1c9a0e7b3d4c268a91e0d4b7c3f582",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, client *host.Client, arguments []string) error {
		_, err := client.NewHostStub().Delete(ctx, &ovgatev1.DeleteRequest{VmId: arguments[0]})
		return err
	})
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "status",
		Short:   "List the VMs of this machine's agent",
		Example: "  ovgated host status --output json",
		Args:    cobra.NoArgs,
	}
	format := command.Flags().StringP("output", "o", "table", "output `format`: table or json")
	return bindAgentCall(command, func(ctx context.Context, client *host.Client, _ []string) error {
		if *format != "table" && *format != "json" {
			return fmt.Errorf("--output is %q, expected table or json", *format)
		}
		status, err := client.NewHostStub().GetStatus(ctx, &ovgatev1.GetStatusRequest{})
		if err != nil {
			return err
		}
		if *format == "table" {
			return printStatusTable(command.OutOrStdout(), status)
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), protojson.MarshalOptions{Multiline: true, UseProtoNames: true, EmitDefaultValues: true}.Format(status))
		return err
	})
}

func printStatusTable(output io.Writer, status *ovgatev1.HostStatus) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "host %s at %s, reboot safe: %t\n", status.Host.GetName(), status.Host.GetEndpoint(), status.RebootSafe)
	fmt.Fprintln(table, "VM_ID\tROLE\tEPOCH\tHOST\tQEMU\tCONNECTIONS\tAWAITED_GATEWAYS")
	for _, vm := range status.Vms {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%d\t%s\n", vm.VmId, vm.Role, vm.Epoch, vm.Host.GetName(), vm.QemuState, vm.ConnectionCount, strings.Join(vm.AwaitedGateways, ","))
	}
	for _, problem := range status.LibvirtProblems {
		fmt.Fprintln(table, "libvirt:", problem)
	}
	return table.Flush()
}
