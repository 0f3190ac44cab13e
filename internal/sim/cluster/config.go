package cluster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
)

// MaxGatewayProcessCount is the number of processes for which each gateway node has ports.
const MaxGatewayProcessCount = 16

// defaultHostCoreCount keeps the thread count low, so that thousands of hosts fit one machine.
const defaultHostCoreCount = 2

// Config describes a cluster.
type Config struct {
	ControlCount, GatewayCount, HostCount int
	// ZoneCount, unless zero, puts the node with index i of each role in the zone "zone-N", with N = i mod ZoneCount.
	ZoneCount int `json:",omitempty"`
	// GatewayProcessCount is the number of processes of each gateway node. Zero means 1.
	GatewayProcessCount int
	// GatewayCoreCount is GOMAXPROCS of a gateway process. Zero divides the machine's cores among them.
	GatewayCoreCount int
	// HostCoreCount is GOMAXPROCS of a host process. Zero means 2, or 1 if hosts outnumber the cores.
	HostCoreCount int
	// ControlFlags, GatewayFlags and HostFlags are further ovgated flags, such as "--loops=2".
	ControlFlags, GatewayFlags, HostFlags []string
	// Addresses maps node names to IPv4 addresses, which several nodes may share. Every other node
	// gets a loopback address of its own.
	Addresses map[string]netip.Addr
	// MachineAddress is set in a cluster that spans machines. The cluster's directory then has the
	// processes of the nodes with this address, and operations skip the other nodes.
	MachineAddress netip.Addr `json:",omitzero"`
	// GatewayMachineCount machines each run GatewayProcessCount processes of a gateway node. Zero means 1.
	GatewayMachineCount int
	// CredentialsDirectory is a result of CreateCredentials. If it is empty, the cluster creates its own.
	CredentialsDirectory string
	// StandaloneAgent is the path of ovgated. If it is set, each host runs `ovgated host` beside
	// its hypervisor, and accepts only linux VMs.
	StandaloneAgent string
	// PublishesServices gives each gateway process a public loopback address, and each control node a name server.
	PublishesServices bool `json:",omitempty"`
	// Seed determines the random choices of the fault injection.
	Seed uint64
	// Traffic is the setup of the workload's guest application, if there is one.
	Traffic json.RawMessage `json:",omitempty"`
	// Faults are the initial faults.
	Faults Faults
}

// Options belong to one handle of a cluster.
type Options struct {
	// Detach lets the cluster outlive this process. Otherwise it ends with it, even on SIGKILL.
	Detach bool
	// SharesSession starts the nodes with scheduling.StartProcess. Otherwise each has its own session.
	SharesSession bool
	// ExtraFlags are further ovgated flags for the processes that this handle starts.
	ExtraFlags []string
	// OnExit is called when a process that this handle started exits without having been asked to.
	OnExit func(process Process, err error)
}

func (config *Config) getGatewayProcessCount() int { return cmp.Or(config.GatewayProcessCount, 1) }

// ListNames returns the names of the nodes of each role, in the order of their indexes.
func (config *Config) ListNames() map[Role][]string {
	names := map[Role][]string{}
	for role, count := range map[Role]int{RoleControl: config.ControlCount, RoleGateway: config.GatewayCount, RoleHost: config.HostCount} {
		for index := range count {
			names[role] = append(names[role], formatName(role, index))
		}
	}
	return names
}

func (config *Config) validate() error {
	switch nodeCount := config.ControlCount + config.GatewayCount + config.HostCount; {
	case !slices.Contains([]int{1, 3, 5}, config.ControlCount):
		return fmt.Errorf("control node count is %d, expected 1, 3 or 5", config.ControlCount)
	case config.GatewayCount < 0 || config.HostCount < 0:
		return fmt.Errorf("gateway count is %d and host count %d, expected 0 or more", config.GatewayCount, config.HostCount)
	case max(nodeCount, config.GatewayCount, config.HostCount) > maxNodeCount:
		return fmt.Errorf("node count is %d, expected at most %d", nodeCount, maxNodeCount)
	case config.ZoneCount < 0:
		return fmt.Errorf("zone count is %d, expected 0 or more", config.ZoneCount)
	case config.GatewayProcessCount < 0 || config.GatewayProcessCount > MaxGatewayProcessCount:
		return fmt.Errorf("gateway process count is %d, expected 1 to %d", config.GatewayProcessCount, MaxGatewayProcessCount)
	case config.GatewayCoreCount < 0 || config.HostCoreCount < 0:
		return fmt.Errorf("gateway core count is %d and host core count %d, expected 0 or more", config.GatewayCoreCount, config.HostCoreCount)
	}
	for name, address := range config.Addresses {
		if !address.Is4() {
			return fmt.Errorf("address %s of node %q is not an IPv4 address", address, name)
		}
	}
	return nil
}
