// Package topology reads the file that assigns the parts of a workload to several machines.
package topology

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"

	"github.com/ovgate/ovgate/internal/util/configfile"
)

const schemaVersion = 1

// The roles of a machine. The first three equal the values of cluster.Role.
const (
	RoleControl = "control"
	RoleGateway = "gateway"
	RoleHost    = "host"
	RoleClient  = "client"
)

var roles = []string{RoleControl, RoleGateway, RoleHost, RoleClient}

// Topology lists the machines of a run. The first one holds the clock and registers the fleet.
type Topology struct {
	SchemaVersion int `yaml:"schema_version" required:"true"`
	// Credentials is the output of `ovgate-sim credentials`. In the file it is relative to the file.
	Credentials string    `yaml:"credentials" required:"true"`
	Machines    []Machine `yaml:"machines" required:"true"`
}

// Machine runs an equal share of each of its roles.
type Machine struct {
	Name    string     `yaml:"name" required:"true"`
	Address netip.Addr `yaml:"address" required:"true"`
	Roles   []string   `yaml:"roles"`
	// LossAtS, if not zero, is the time from the start of the first phase at which the machine's
	// hosts are lost with their VMs. The machine then writes its result and leaves the run.
	LossAtS float64 `yaml:"loss_at_s"`
}

// Load reads and validates a topology file.
func Load(path string) (*Topology, error) {
	data, err := configfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	topology := &Topology{}
	document, err := configfile.DecodeDocument(path, data, topology)
	if err != nil {
		return nil, err
	}
	if err := topology.validate(document); err != nil {
		return nil, err
	}
	if !filepath.IsAbs(topology.Credentials) {
		topology.Credentials, err = filepath.Abs(filepath.Join(filepath.Dir(path), topology.Credentials))
	}
	return topology, err
}

func (topology *Topology) validate(document *configfile.Document) error {
	if topology.SchemaVersion != schemaVersion {
		return document.Errorf("schema_version", "value is %d, expected %d", topology.SchemaVersion, schemaVersion)
	}
	for index, machine := range topology.Machines {
		field := fmt.Sprintf("machines[%d]", index)
		if !machine.Address.Is4() {
			return document.Errorf(field+".address", "value is %s, expected an IPv4 address", machine.Address)
		}
		if slices.ContainsFunc(topology.Machines[:index], func(other Machine) bool { return other.Name == machine.Name || other.Address == machine.Address }) {
			return document.Errorf(field, "an earlier machine has the name %q or the address %s", machine.Name, machine.Address)
		}
		if machine.LossAtS != 0 && (machine.LossAtS < 0 || index == 0 || !slices.Equal(machine.Roles, []string{RoleHost})) {
			return document.Errorf(field+".loss_at_s", "value is %v, expected a positive time, on a machine that is not the first and has only the role %q", machine.LossAtS, RoleHost)
		}
		for _, role := range machine.Roles {
			if !slices.Contains(roles, role) {
				return document.Errorf(field+".roles", "role is %q, expected one of %v", role, roles)
			}
		}
	}
	for _, role := range roles {
		if len(topology.ListMachines(role)) == 0 {
			return document.Errorf("machines", "no machine has the role %q", role)
		}
	}
	return nil
}

// ListMachines returns the machines that have role.
func (topology *Topology) ListMachines(role string) []Machine {
	return slices.DeleteFunc(slices.Clone(topology.Machines), func(machine Machine) bool { return !slices.Contains(machine.Roles, role) })
}

// GetNodeMachine returns the machine of the node with the given role and index.
func (topology *Topology) GetNodeMachine(role string, index int) Machine {
	machines := topology.ListMachines(role)
	return machines[index%len(machines)]
}

// FindMachine returns the named machine.
func (topology *Topology) FindMachine(name string) (Machine, error) {
	index := slices.IndexFunc(topology.Machines, func(machine Machine) bool { return machine.Name == name })
	if index < 0 {
		return Machine{}, fmt.Errorf("the topology has no machine named %q", name)
	}
	return topology.Machines[index], nil
}
