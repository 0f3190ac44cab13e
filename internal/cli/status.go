package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
)

const (
	// maxNamedHosts and maxNamedServices keep the summary on one screen.
	maxNamedHosts      = 10
	maxNamedServices   = 5
	brokerCheckTimeout = 3 * time.Second
)

// fleetStatus is the output of the status command.
type fleetStatus struct {
	Brokers             []string       `json:"brokers"`
	GatewayCounts       map[string]int `json:"gateway_counts"` // by state
	HostCount           int            `json:"host_count"`
	VMCount             uint64         `json:"vm_count"`
	SessionCount        uint64         `json:"session_count"`
	StalledSessionCount uint64         `json:"stalled_session_count"`
	// FreeSessionCapacity counts the ready gateways that are not degraded.
	FreeSessionCapacity uint64        `json:"free_session_capacity"`
	Zones               []zoneStatus  `json:"zones"`
	Problems            []string      `json:"problems"`
	Gateways            []jsonMessage `json:"gateways"`
}

func (app *application) newStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show the fleet's health",
		Example: `  ovgate status
  ovgate status --output json | jq .problems`,
		Args: cobra.NoArgs,
		RunE: app.runAdmin(func(ctx context.Context, _ []string) error {
			var identity *ovgatev1.GetIdentityResponse
			var gateways []*ovgatev1.Gateway
			var hosts []*ovgatev1.Host
			var misplaced *ovgatev1.ListVMsResponse
			var unserved *ovgatev1.ListServicesResponse
			var group errgroup.Group
			group.Go(func() (err error) {
				identity, err = callAdmin(ctx, app, adminClient.GetIdentity, &ovgatev1.GetIdentityRequest{})
				return err
			})
			group.Go(func() (err error) { gateways, err = listGateways(ctx, app); return err })
			group.Go(func() (err error) { hosts, err = listHosts(ctx, app); return err })
			group.Go(func() (err error) {
				misplaced, err = callAdmin(ctx, app, adminClient.ListVMs, &ovgatev1.ListVMsRequest{Tenant: app.tenant, Misplaced: true})
				return err
			})
			group.Go(func() (err error) {
				unserved, err = callAdmin(ctx, app, adminClient.ListServices, &ovgatev1.ListServicesRequest{Tenant: app.tenant, Unserved: true})
				return err
			})
			if err := group.Wait(); err != nil {
				return err
			}
			config, err := app.loadConfig()
			if err != nil {
				return err
			}
			status := summarizeFleet(identity.Brokers, gateways, hosts)
			status.Zones = summarizeZones(identity.ControlZones, gateways, hosts)
			status.Problems = slices.Insert(status.Problems, 0, identity.Restrictions...)
			status.Problems = append(status.Problems, listZoneProblems(status.Zones)...)
			status.Problems = append(status.Problems, listRemovedHostProblems(hosts, misplaced.Vms)...)
			status.Problems = append(status.Problems, listPlacementProblems(selectMisplacedVMs(misplaced.Vms))...)
			status.Problems = append(status.Problems, listServiceProblems(unserved.Services)...)
			status.Problems = append(status.Problems, app.checkBrokers(ctx, config, identity.Brokers, gateways)...)
			return app.printStatus(status, gateways)
		}),
	}
}

// checkBrokers returns a problem for each broker that does not serve a request, or lacks the reports of some of gateways. Other requests fail
// over, and so hide the loss of a minority.
func (app *application) checkBrokers(ctx context.Context, config client.Config, brokers []string, gateways []*ovgatev1.Gateway) []string {
	ctx, cancel := context.WithTimeout(ctx, brokerCheckTimeout)
	defer cancel()
	problems := make([]string, len(brokers))
	var group sync.WaitGroup
	for index, broker := range brokers {
		single := config
		single.Brokers = []string{broker}
		group.Go(func() {
			var listing *ovgatev1.ListGatewaysResponse
			dialer, err := client.New(single, app.getClientOptions())
			if err == nil {
				defer dialer.Close()
				_, err = dialer.Admin().GetIdentity(ctx, &ovgatev1.GetIdentityRequest{})
			}
			if err == nil {
				// A node with a slow disk refuses this, and still issues tickets.
				listing, _ = dialer.Admin().ListGateways(ctx, &ovgatev1.ListGatewaysRequest{})
			}
			if err != nil {
				problems[index] = fmt.Sprintf("control node %s does not serve this client: %s", broker, classifyError(err).message)
			} else if names := listUnheardGateways(listing.GetGateways(), gateways); len(names) > 0 {
				problems[index] = fmt.Sprintf("control node %s gets no reports from these gateways: %s; check their 'controls' and the network", broker, strings.Join(names, ", "))
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(problems, func(problem string) bool { return problem == "" })
}

// listUnheardGateways returns the names of the processes that lack a report in listing, and not in reference.
func listUnheardGateways(listing, reference []*ovgatev1.Gateway) (names []string) {
	const noReport = "no_recent_report"
	for _, gateway := range listing {
		if gateway.Reason == noReport && slices.ContainsFunc(reference, func(other *ovgatev1.Gateway) bool {
			return other.Incarnation == gateway.Incarnation && other.Reason != noReport
		}) {
			names = append(names, gateway.Name)
		}
	}
	return names
}

func summarizeFleet(brokers []string, gateways []*ovgatev1.Gateway, hosts []*ovgatev1.Host) fleetStatus {
	status := fleetStatus{Brokers: brokers, GatewayCounts: map[string]int{}, HostCount: len(hosts), Problems: []string{}, Gateways: wrapRows(gateways)}
	addProblem := func(format string, arguments ...any) {
		status.Problems = append(status.Problems, fmt.Sprintf(format, arguments...))
	}
	for _, gateway := range gateways {
		status.GatewayCounts[gateway.State]++
		status.SessionCount += uint64(gateway.SessionCount)
		status.StalledSessionCount += uint64(gateway.StalledSessionCount)
		if gateway.DegradedReason != "" {
			addProblem("gateway %s is degraded: %s; sessions that have not moved: %d", gateway.Name, gateway.DegradedReason, gateway.SessionCount)
		}
		switch gateway.State {
		case "ready":
			if gateway.DegradedReason == "" {
				status.FreeSessionCapacity += uint64(gateway.SessionCapacity - min(gateway.SessionCount, gateway.SessionCapacity))
			}
		case "unavailable":
			addProblem("gateway %s is unavailable: %s", gateway.Name, gateway.Reason)
		case "dead":
			addProblem("gateway %s is dead", gateway.Name)
		}
	}
	if status.GatewayCounts["ready"] == 0 {
		addProblem("no gateway is ready, so new sessions are refused")
	}
	var unheardHosts []string
	for _, host := range hosts {
		status.VMCount += uint64(host.VmCount)
		if int(host.GatewayCount-host.UnreadyGatewayCount) < status.GatewayCounts["ready"] {
			unheardHosts = append(unheardHosts, host.Name)
		}
	}
	if count := len(unheardHosts); count > 0 {
		addProblem("hosts that not every ready gateway hears: %d (%s); see 'ovgate host list'", count, strings.Join(unheardHosts[:min(count, maxNamedHosts)], ", "))
	}
	if status.StalledSessionCount > 0 {
		addProblem("stalled sessions: %d; see 'ovgate session list --stalled'", status.StalledSessionCount)
	}
	return status
}

// listRemovedHostProblems names the hosts that are missing from hosts, although some of vms run there.
func listRemovedHostProblems(hosts []*ovgatev1.Host, vms []*ovgatev1.VM) (problems []string) {
	vmCounts := map[string]int{}
	for _, vm := range vms {
		if vm.Host != "" && vm.State != ovgatev1.State_STATE_STOPPED {
			vmCounts[vm.Host]++
		}
	}
	for _, host := range hosts {
		delete(vmCounts, host.Name)
	}
	names := slices.Sorted(maps.Keys(vmCounts))
	for _, name := range names[:min(len(names), maxNamedHosts)] {
		problems = append(problems, fmt.Sprintf("VMs on host %s, which is not registered: %d; see 'ovgate vm list --host %s'", name, vmCounts[name], name))
	}
	if len(names) > maxNamedHosts {
		problems = append(problems, fmt.Sprintf("unregistered hosts with VMs: %d; see 'ovgate vm list'", len(names)))
	}
	return problems
}

// listServiceProblems returns one problem for each reason for which some of services are not served.
func listServiceProblems(services []*ovgatev1.Service) (problems []string) {
	namesByReason := map[string][]string{}
	for _, service := range services {
		if reason := service.UnservedReason; reason != "" {
			namesByReason[reason] = append(namesByReason[reason], service.Tenant+"/"+service.Name)
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(namesByReason)) {
		names := namesByReason[reason]
		problems = append(problems, fmt.Sprintf("unserved published services: %d (%s); %s", len(names), strings.Join(names[:min(len(names), maxNamedServices)], ", "), reason))
	}
	return problems
}

func (app *application) printStatus(status fleetStatus, gateways []*ovgatev1.Gateway) error {
	if app.isJSON() {
		return app.printJSON(status)
	}
	var states []string
	for _, state := range slices.Sorted(maps.Keys(status.GatewayCounts)) {
		states = append(states, fmt.Sprintf("%d %s", status.GatewayCounts[state], state))
	}
	var lines bytes.Buffer
	fmt.Fprintf(&lines, "control plane\thas quorum; brokers: %s\n", strings.Join(status.Brokers, ", "))
	fmt.Fprintf(&lines, "gateways\t%s\n", cmp.Or(strings.Join(states, ", "), "none"))
	fmt.Fprintf(&lines, "hosts\t%d, with %d VMs\n", status.HostCount, status.VMCount)
	fmt.Fprintf(&lines, "sessions\t%d open, %d stalled, capacity for %d more\n", status.SessionCount, status.StalledSessionCount, status.FreeSessionCapacity)
	for _, zone := range status.Zones {
		fmt.Fprintf(&lines, "zone %s\t%s\n", cmp.Or(flattenText(zone.Name), "-"), zone.formatCounts())
	}
	for _, problem := range status.Problems {
		fmt.Fprintf(&lines, "problem\t%s\n", flattenText(problem))
	}
	lines.WriteString("\n")
	if err := app.printTable(lines.Bytes()); err != nil {
		return err
	}
	return printRows(app, gateways, gatewayColumns)
}
