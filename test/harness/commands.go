package harness

import (
	"strconv"
	"strings"

	"github.com/ovgate/ovgate/client"
)

// Node is a row of `ovgate-sim node list`.
type Node struct {
	Name          string `json:"name"`
	Role          string `json:"role"`
	ProcessIndex  int    `json:"process"`
	PID           int    `json:"pid"`
	Address       string `json:"address"`
	DataDirectory string `json:"data_dir"`
	MetricsURL    string `json:"metrics_url"`
	LogFile       string `json:"log_file"`
}

// VM is a row of `ovgate vm list`.
type VM struct {
	Name    string `json:"name"`
	ID      string `json:"id"`
	Tenant  string `json:"tenant"`
	Overlay string `json:"overlay"`
	Address string `json:"address"`
	Host    string `json:"host"`
	Epoch   uint64 `json:"epoch"`
}

// Gateway is a row of `ovgate gateway list`.
type Gateway struct {
	Name           string `json:"name"`
	State          string `json:"state"`
	Reason         string `json:"reason"`
	DegradedReason string `json:"degraded_reason"`
	IngressAddress string `json:"ingress_address"`
	SessionCount   int    `json:"session_count"`
}

// Session is a row of `ovgate session list`.
type Session struct {
	ID             string `json:"id"`
	Tenant         string `json:"tenant"`
	VM             string `json:"vm"`
	Port           int    `json:"port"`
	Gateway        string `json:"gateway"`
	MigrationCount int    `json:"migration_count"`
	TransferCount  int    `json:"transfer_count"`
}

// ListNodes returns one row for each process.
func (c *Cluster) ListNodes() []Node {
	c.t.Helper()
	return DecodeRows[Node](c.t, c.RunSim("node", "list", "--output", "json"))
}

// GetNode returns the first process of the named node.
func (c *Cluster) GetNode(name string) Node {
	c.t.Helper()
	for _, node := range c.ListNodes() {
		if node.Name == name {
			return node
		}
	}
	c.t.Fatalf("node %q is not listed", name)
	return Node{}
}

// ListVMs returns the control plane's directory.
func (c *Cluster) ListVMs() []VM {
	c.t.Helper()
	return DecodeRows[VM](c.t, c.RunOvgate("vm", "list", "--output", "json"))
}

// ListGateways returns one row for each gateway incarnation.
func (c *Cluster) ListGateways() []Gateway {
	c.t.Helper()
	return DecodeRows[Gateway](c.t, c.RunOvgate("gateway", "list", "--output", "json"))
}

// ListSessions returns the sessions of all gateways.
func (c *Cluster) ListSessions() []Session {
	c.t.Helper()
	return DecodeRows[Session](c.t, c.RunOvgate("session", "list", "--output", "json"))
}

// Connect runs `ovgate connect` with input, and returns its output. Any goroutine may call it.
func (c *Cluster) Connect(target string, port int, input string) (string, error) {
	command := c.NewOvgateCommand("connect", target, strconv.Itoa(port))
	command.Stdin = strings.NewReader(input)
	return Run(command)
}

// StartForward runs `ovgate forward` until the test ends, and returns the address that it listens on.
func (c *Cluster) StartForward(target string, port int) string {
	c.t.Helper()
	line := StartProcess(c.t, c.NewOvgateCommand("forward", target, "0:"+strconv.Itoa(port)))
	address, found := strings.CutPrefix(line, "listening on ")
	if !found {
		c.t.Fatalf("first line of forward is %q, expected \"listening on ADDRESS\"", line)
	}
	return address
}

// NewClient returns a client with the operator's token, which is closed when the test ends.
func (c *Cluster) NewClient(options client.Options) *client.Client {
	c.t.Helper()
	config, err := client.LoadConfig(c.ConfigFile)
	if err != nil {
		c.t.Fatal(err)
	}
	operator, err := client.New(config, options)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { operator.Close() })
	return operator
}
