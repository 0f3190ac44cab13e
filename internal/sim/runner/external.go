package runner

import (
	"fmt"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/sim/checker"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/topology"
	"github.com/ovgate/ovgate/internal/sim/workload"
	"github.com/ovgate/ovgate/internal/util/configfile"
)

// ExternalFaults states what was done to the machines of a run from outside, such as a power cut.
// The check then expects the outcome of the workload fault with the same type.
type ExternalFaults struct {
	Faults []ExternalFault `yaml:"faults"`
	// LostMachines wrote no result.
	LostMachines []string `yaml:"lost_machines"`
}

// ExternalFault is one fault, with times by the first machine's wall clock.
type ExternalFault struct {
	Type    workload.FaultType `yaml:"type" required:"true"`
	Gateway int                `yaml:"gateway"`
	// Machines are those whose hosts a host_partition cuts off.
	Machines   []string `yaml:"machines"`
	StartUnixS float64  `yaml:"start_unix_s" required:"true"`
	EndUnixS   float64  `yaml:"end_unix_s" required:"true"`
}

var (
	gatewayFaultTypes  = append([]workload.FaultType{workload.FaultGatewayControlPartition}, singleGatewayFaultTypes...)
	externalFaultTypes = append([]workload.FaultType{workload.FaultControlPlaneOutage, workload.FaultNetworkChange, checker.FaultHostPartition}, gatewayFaultTypes...)
)

// LoadExternalFaults reads and validates a file.
func LoadExternalFaults(path string) (external ExternalFaults, err error) {
	data, err := configfile.ReadFile(path)
	if err != nil {
		return external, err
	}
	document, err := configfile.DecodeDocument(path, data, &external)
	if err != nil {
		return external, err
	}
	for index, fault := range external.Faults {
		switch field := fmt.Sprintf("faults[%d]", index); {
		case !slices.Contains(externalFaultTypes, fault.Type):
			return external, document.Errorf(field+".type", "value is %q, expected one of %v", fault.Type, externalFaultTypes)
		case slices.Contains(gatewayFaultTypes, fault.Type) && !document.Has(field+".gateway"):
			return external, document.Errorf(field, "type %s needs the field gateway", fault.Type)
		case (fault.Type == checker.FaultHostPartition) != (len(fault.Machines) > 0):
			return external, document.Errorf(field, "the field machines is required for type %s, and invalid for any other", checker.FaultHostPartition)
		case fault.EndUnixS < fault.StartUnixS:
			return external, document.Errorf(field+".end_unix_s", "value is %f, expected at least start_unix_s", fault.EndUnixS)
		}
	}
	return external, nil
}

// addFaults adds the faults to the merged input of machines.
func (external ExternalFaults) addFaults(input *checker.Input, machines []topology.Machine) error {
	for index, fault := range external.Faults {
		hosts, err := listMachineHosts(&topology.Topology{Machines: machines}, fault.Machines, input.Workload.Fleet.HostCount)
		if err != nil {
			return fmt.Errorf("faults[%d].machines: %w", index, err)
		}
		converted := checker.Fault{Type: fault.Type, Hosts: hosts, Start: int64(fault.StartUnixS * float64(time.Second)), End: int64(fault.EndUnixS * float64(time.Second))}
		converted.RequestTime = converted.Start
		if slices.Contains(gatewayFaultTypes, fault.Type) {
			converted.Gateway = cluster.GatewayName(fault.Gateway)
		}
		input.Faults = append(input.Faults, converted)
		for _, host := range hosts {
			input.HostOutages = append(input.HostOutages, checker.HostOutage{Host: host, Start: converted.Start, End: converted.End})
		}
	}
	return nil
}

func listMachineHosts(layout *topology.Topology, names []string, hostCount int) (hosts []string, err error) {
	for _, name := range names {
		index := slices.IndexFunc(layout.Machines, func(machine topology.Machine) bool { return machine.Name == name })
		if index < 0 || !slices.Equal(layout.Machines[index].Roles, []string{topology.RoleHost}) {
			return nil, fmt.Errorf("value is %q, expected a machine of the topology with only the role %q", name, topology.RoleHost)
		}
	}
	for host := range hostCount {
		if slices.Contains(names, layout.GetNodeMachine(topology.RoleHost, host).Name) {
			hosts = append(hosts, cluster.HostName(host))
		}
	}
	return hosts, nil
}
