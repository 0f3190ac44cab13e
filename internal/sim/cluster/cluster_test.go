package cluster

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func newTestCluster(config Config) *Cluster {
	return newCluster("", state{Config: config, Block: netip.MustParseAddr("127.16.0.0")})
}

func TestBlockedAddresses(t *testing.T) {
	c := newTestCluster(Config{ControlCount: 3, GatewayCount: 2, HostCount: 2})
	faults := &Faults{Partitions: []Partition{
		{A: c.Names(RoleControl), B: []string{Clients, "host-0"}},
		{A: []string{"gateway-0"}, B: []string{"host-1"}, OneWay: true},
	}}
	for name, expected := range map[string][]string{
		"control-1": {"host-0", Clients},
		"gateway-0": nil,
		"host-0":    c.Names(RoleControl),
		"host-1":    {"gateway-0"},
	} {
		blocked := c.getBlockedAddresses(faults, name)
		var actual []string
		for _, node := range append(c.Nodes(), Node{Name: Clients, Address: c.ClientPrefix().Addr()}) {
			if blocked.Contains(node.Address) {
				actual = append(actual, node.Name)
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("%s blocks %v, expected %v", name, actual, expected)
		}
	}
}

func TestNodesThatShareAnAddressHaveDistinctPorts(t *testing.T) {
	config := Config{ControlCount: 3, GatewayCount: 2, HostCount: 50, Addresses: map[string]netip.Addr{}}
	for _, name := range newTestCluster(config).Names() {
		config.Addresses[name] = netip.MustParseAddr("192.0.2.1")
	}
	c, owners := newTestCluster(config), map[uint16]string{}
	claimPort := func(port uint16, name string) {
		if owners[port] != "" {
			t.Fatalf("port %d belongs to %s and %s", port, owners[port], name)
		}
		owners[port] = name
	}
	for _, node := range c.Nodes() {
		for index := range c.getProcessLimit(node.Role) {
			for offset := range portsPerNode {
				claimPort(node.getEndpoint(index, offset).Port(), node.Name)
			}
		}
		if node.Role == RoleHost {
			claimPort(node.tunnelPort, node.Name)
		}
	}
}

func TestCreateKeepsForeignFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), dataDirectory)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Create(filepath.Dir(path), Config{ControlCount: 1}, Options{}); err == nil {
		t.Error("Create accepted a directory with a foreign entry")
	}
	if _, err := os.Stat(path); err != nil {
		t.Error(err)
	}
}
