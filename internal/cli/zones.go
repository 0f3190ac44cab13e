package cli

import (
	"fmt"
	"maps"
	"slices"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

const zoneColumn = "zone"

// zoneStatus is one zone in the output of the status command. The nodes without a zone have an empty Name.
type zoneStatus struct {
	Name              string `json:"name"`
	ControlCount      int    `json:"control_count"`
	ReadyGatewayCount int    `json:"ready_gateway_count"`
	HostCount         int    `json:"host_count"`
	VMCount           uint64 `json:"vm_count"`
	SessionCount      uint64 `json:"session_count"`
}

func (zone zoneStatus) formatCounts() string {
	return fmt.Sprintf("control nodes: %d; ready gateways: %d, with %d sessions; hosts: %d, with %d VMs",
		zone.ControlCount, zone.ReadyGatewayCount, zone.SessionCount, zone.HostCount, zone.VMCount)
}

// summarizeZones returns the zones by name. It returns none if no node has one.
func summarizeZones(controlZones []string, gateways []*ovgatev1.Gateway, hosts []*ovgatev1.Host) []zoneStatus {
	byName := map[string]*zoneStatus{}
	getZone := func(name string) *zoneStatus {
		if byName[name] == nil {
			byName[name] = &zoneStatus{Name: name}
		}
		return byName[name]
	}
	for _, name := range controlZones {
		getZone(name).ControlCount++
	}
	for _, gateway := range gateways {
		zone := getZone(gateway.Zone)
		zone.SessionCount += uint64(gateway.SessionCount)
		if gateway.State == "ready" {
			zone.ReadyGatewayCount++
		}
	}
	for _, host := range hosts {
		zone := getZone(host.Zone)
		zone.HostCount++
		zone.VMCount += uint64(host.VmCount)
	}
	zones := []zoneStatus{}
	if len(byName) == 1 && byName[""] != nil {
		return zones
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		zones = append(zones, *byName[name])
	}
	return zones
}

// listZoneProblems names the zones whose loss, or whose lack of gateways, would affect the VMs of another.
func listZoneProblems(zones []zoneStatus) (problems []string) {
	controlCount := 0
	for _, zone := range zones {
		controlCount += zone.ControlCount
	}
	zones = slices.DeleteFunc(slices.Clone(zones), func(zone zoneStatus) bool { return zone.Name == "" })
	if len(zones) < 2 {
		return nil
	}
	hasZonedGateway := slices.ContainsFunc(zones, func(zone zoneStatus) bool { return zone.ReadyGatewayCount > 0 })
	for _, zone := range zones {
		if zone.ControlCount > 0 && 2*zone.ControlCount >= controlCount {
			problems = append(problems, fmt.Sprintf("zone %s has %d of the %d control nodes, so its loss leaves no majority; spread them over three zones",
				zone.Name, zone.ControlCount, controlCount))
		}
		if hasZonedGateway && zone.VMCount > 0 && zone.ReadyGatewayCount == 0 {
			problems = append(problems, fmt.Sprintf("zone %s has VMs and no ready gateway, so their new sessions depend on another zone", zone.Name))
		}
	}
	return problems
}
