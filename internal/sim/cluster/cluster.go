// Package cluster runs control nodes, gateways and hosts as processes, and injects faults into them.
//
// All state is in one directory, so any process can operate on a cluster. Node processes are
// re-executions of the current binary, whose main function must first call node.RunIfRequested.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/sim/hypervisor"
)

// ErrNoCluster means that a directory holds no cluster.
var ErrNoCluster = errors.New("no cluster")

// Cluster is a handle of a cluster. Its methods are safe for concurrent use.
type Cluster struct {
	directory   string
	state       state
	options     Options
	nodes       []Node
	nodesByName map[string]Node
	client      *client.Client
	// lifeline is the keeper's standard input. Only the creator of an attached cluster has it.
	lifeline *os.File
	// reapers has one goroutine for each child process.
	reapers sync.WaitGroup

	mutex       sync.Mutex
	hypervisors map[string]*hypervisor.Client
	// expectedExits holds the children that this handle has told to exit.
	expectedExits map[processRecord]bool
}

// Start creates a cluster and starts all nodes. It returns when every gateway covers every host.
func Start(ctx context.Context, directory string, config Config, options Options) (*Cluster, error) {
	c, err := Create(directory, config, Options{SharesSession: options.SharesSession, OnExit: options.OnExit})
	if err != nil {
		return nil, err
	}
	err = c.StartNodes(ctx, c.Names(RoleControl)...)
	if err == nil {
		err = c.StartNodes(ctx, c.Names(RoleGateway, RoleHost)...)
	}
	if err == nil {
		err = c.WaitUntilReady(ctx, c.Names(RoleHost)...)
	}
	if err == nil {
		err = c.waitUntilCovered(ctx)
	}
	if err == nil && options.Detach {
		err = c.detachKeeper()
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Create writes the state and credentials of a new cluster, and starts no node.
func Create(directory string, config Config, options Options) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if err := config.validate(); err != nil {
		return nil, err
	}
	reservation, block, err := reserveBlock()
	if err != nil {
		return nil, err
	}
	defer reservation.Close()
	c := newCluster(directory, state{Version: stateVersion, Config: config, Block: block})
	c.options = options
	if err := c.validateFaults(&config.Faults); err != nil {
		return nil, err
	}
	if err := prepareDirectory(directory); err != nil {
		return nil, err
	}
	if err := c.writeInitialState(); err != nil {
		return nil, fmt.Errorf("create a cluster in %s: %w", directory, err)
	}
	if err := c.startKeeper(reservation); err != nil {
		return nil, err
	}
	if options.Detach {
		if err := c.detachKeeper(); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	return c, nil
}

// Open returns a handle of the cluster in directory, which may have been closed.
func Open(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	loaded, err := readState(directory)
	if err != nil {
		return nil, err
	}
	c := newCluster(directory, loaded)
	_, err = c.createClient()
	return c, err
}

func newCluster(directory string, state state) *Cluster {
	c := &Cluster{
		directory:     directory,
		state:         state,
		nodes:         layOutNodes(&state.Config, state.Block),
		nodesByName:   map[string]Node{},
		hypervisors:   map[string]*hypervisor.Client{},
		expectedExits: map[processRecord]bool{},
	}
	for _, node := range c.nodes {
		c.nodesByName[node.Name] = node
	}
	return c
}

func (c *Cluster) writeInitialState() (err error) {
	if c.state.OperatorToken, err = c.installCredentials(); err != nil {
		return err
	}
	clientConfig, err := c.createClient()
	if err != nil {
		return err
	}
	return errors.Join(
		clientConfig.Save(c.AdminConfigFile()),
		writeJSON(c.getPath(faultsFile), c.state.Config.Faults),
		writeJSON(c.getPath(stateFile), c.state))
}

func (c *Cluster) createClient() (client.Config, error) {
	ca, err := os.ReadFile(c.CAFile())
	if err != nil {
		return client.Config{}, err
	}
	config := client.Config{Brokers: c.Brokers(), CA: string(ca), Token: c.OperatorToken()}
	c.client, err = client.New(config, client.Options{})
	return config, err
}

// Close ends every process of the cluster and destroys its linux VMs. It keeps the files.
func (c *Cluster) Close() error {
	release, err := c.acquireLock(processLockFile)
	if err != nil {
		return err
	}
	defer release()
	err = errors.Join(
		os.WriteFile(c.getPath(runDirectory, closedFile), nil, 0o600),
		c.Kill(c.Names()...),
		c.destroyLinuxVMs(),
		c.stopKeeper(),
		c.client.Close())
	c.mutex.Lock()
	for _, hypervisorClient := range c.hypervisors {
		hypervisorClient.Close()
	}
	c.mutex.Unlock()
	if err == nil {
		c.reapers.Wait()
	}
	return err
}

// Config returns the configuration with which the cluster was created.
func (c *Cluster) Config() Config { return c.state.Config }

// Nodes returns the nodes that have one of the roles, or all nodes if no role is given.
func (c *Cluster) Nodes(roles ...Role) []Node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node Node) bool {
		return len(roles) > 0 && !slices.Contains(roles, node.Role)
	})
}

// Names returns the names of Nodes(roles...).
func (c *Cluster) Names(roles ...Role) []string {
	var names []string
	for _, node := range c.Nodes(roles...) {
		names = append(names, node.Name)
	}
	return names
}

// IsLocal reports whether the named node runs on this machine.
func (c *Cluster) IsLocal(name string) bool {
	address := c.state.Config.MachineAddress
	return !address.IsValid() || c.nodesByName[name].Address == address
}

// LocalNames returns those of Names(roles...) that run on this machine.
func (c *Cluster) LocalNames(roles ...Role) []string {
	return slices.DeleteFunc(c.Names(roles...), func(name string) bool { return !c.IsLocal(name) })
}

// GetNode returns the named node.
func (c *Cluster) GetNode(name string) (Node, error) {
	node, found := c.nodesByName[name]
	if !found {
		return Node{}, fmt.Errorf("node %q does not exist: see `ovgate-sim node list`", name)
	}
	return node, nil
}

// Admin returns a client with the operator's token that fails over between the control nodes.
func (c *Cluster) Admin() ovgatev1connect.AdminServiceClient { return c.client.Admin() }

// Brokers returns the public endpoint of each control node.
func (c *Cluster) Brokers() []string { return c.getControlEndpoints(listenPortOffset) }

func (c *Cluster) getControlEndpoints(portOffset int) []string {
	var endpoints []string
	for _, node := range c.nodes[:c.state.Config.ControlCount] {
		endpoints = append(endpoints, node.getEndpoint(0, portOffset).String())
	}
	return endpoints
}

// CAFile returns the path of the certificate that clients trust.
func (c *Cluster) CAFile() string { return c.getPath(credentialsDirectory, pki.CAFile) }

// OperatorToken returns the cluster's first operator token.
func (c *Cluster) OperatorToken() string { return c.state.OperatorToken }

// AdminConfigFile returns the path of the operator's client configuration.
func (c *Cluster) AdminConfigFile() string { return c.getPath(adminConfigFile) }

// ClientPrefix returns loopback source addresses that no other cluster uses.
func (c *Cluster) ClientPrefix() netip.Prefix {
	return netip.PrefixFrom(offsetAddress(c.state.Block, blockSize-clientCount), 24)
}

// HypervisorAddress returns the endpoint of the named host's hypervisor.
func (c *Cluster) HypervisorAddress(hostName string) string {
	return c.nodesByName[hostName].getEndpoint(0, listenPortOffset).String()
}

// Hypervisor returns the client of the named host's hypervisor. It reconnects after a restart.
func (c *Cluster) Hypervisor(hostName string) *hypervisor.Client {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hypervisors[hostName] == nil {
		c.hypervisors[hostName] = hypervisor.NewClient(c.HypervisorAddress(hostName))
	}
	return c.hypervisors[hostName]
}
