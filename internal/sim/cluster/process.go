package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/ovgate/ovgate/internal/control/enrollment"
)

// NodeCommand is the first argument of a node process. The state directory, the node's name and
// the process's index follow.
const NodeCommand = "node-process"

// AgentSocket is the local API of a standalone agent, relative to the host's working directory.
const AgentSocket = "agent.sock"

const (
	// killTimeout leaves time for the kernel to free the memory of thousands of processes.
	killTimeout = 2 * time.Minute
	// A host with a standalone agent has two processes.
	agentProcessIndex, hypervisorProcessIndex = 0, 1
)

// Process is one process of a node.
type Process struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Index distinguishes the processes of a gateway node. With a standalone agent, process 0 of
	// a host is the agent and process 1 the hypervisor.
	Index int `json:"process"`
	// PID is zero if the process is not running.
	PID           int    `json:"pid"`
	Address       string `json:"address"`
	DataDirectory string `json:"data_dir"`
	MetricsURL    string `json:"metrics_url"`
	LogFile       string `json:"log_file"`

	record processRecord
}

// getLabel returns the base name of the process's log and record.
func (process Process) getLabel() string {
	if process.Index == 0 {
		return process.Name
	}
	return process.Name + "." + strconv.Itoa(process.Index)
}

func (c *Cluster) getRecordPath(label string) string { return c.getPath(runDirectory, label+".json") }
func (c *Cluster) getLogPath(label string) string    { return c.getPath(logDirectory, label+".log") }

// GetWorkingDirectory returns the directory that holds a node's sockets.
func (c *Cluster) GetWorkingDirectory(name string) string { return c.getPath(runDirectory, name) }

// getProcessCount returns the number of processes that StartNodes starts.
func (c *Cluster) getProcessCount(role Role) int {
	switch {
	case role == RoleGateway:
		return c.state.Config.getGatewayProcessCount()
	case role == RoleHost && c.state.Config.StandaloneAgent != "":
		return hypervisorProcessIndex + 1
	}
	return 1
}

// getProcessLimit also counts the gateway processes that only StartProcess starts.
func (c *Cluster) getProcessLimit(role Role) int {
	if role == RoleGateway {
		return MaxGatewayProcessCount
	}
	return c.getProcessCount(role)
}

func (c *Cluster) isStandaloneAgent(process Process) bool {
	return process.Role == RoleHost && c.state.Config.StandaloneAgent != "" && process.Index == agentProcessIndex
}

func (c *Cluster) describeProcess(node Node, index int) (Process, error) {
	process := Process{
		Name: node.Name, Role: node.Role, Index: index, Address: node.Address.String(),
		DataDirectory: c.getPath(dataDirectory, node.Name),
		MetricsURL:    "http://" + node.getEndpoint(index, metricsPortOffset).String() + "/metrics",
	}
	process.LogFile = c.getLogPath(process.getLabel())
	var err error
	if process.record, err = readProcessRecord(c.getRecordPath(process.getLabel())); process.record.isRunning() {
		process.PID = process.record.PID
	}
	return process, err
}

func (c *Cluster) getProcess(name string, index int) (Process, error) {
	node, err := c.GetNode(name)
	if err != nil {
		return Process{}, err
	}
	if !c.IsLocal(name) {
		return Process{}, fmt.Errorf("%s runs on the machine with the address %s", name, node.Address)
	}
	if limit := c.getProcessLimit(node.Role); index < 0 || index >= limit {
		return Process{}, fmt.Errorf("process index of %s is %d, expected 0 to %d", name, index, limit-1)
	}
	return c.describeProcess(node, index)
}

// Processes returns the processes of the named nodes, or of all nodes if no name is given.
func (c *Cluster) Processes(names ...string) ([]Process, error) {
	if len(names) == 0 {
		names = c.Names()
	}
	return c.listProcesses(names)
}

func (c *Cluster) listProcesses(names []string) ([]Process, error) {
	var processes []Process
	for _, name := range names {
		node, err := c.GetNode(name)
		if err != nil {
			return nil, err
		}
		if !c.IsLocal(name) {
			continue
		}
		for index := range c.getProcessLimit(node.Role) {
			process, err := c.describeProcess(node, index)
			if err != nil {
				return nil, err
			}
			if index < c.getProcessCount(node.Role) || process.PID != 0 {
				processes = append(processes, process)
			}
		}
	}
	return processes, nil
}

// GetDaemonFlags returns the ovgated flags of one process of a node.
func (c *Cluster) GetDaemonFlags(node Node, processIndex int) []string {
	config := &c.state.Config
	formatEndpoint := func(portOffset int) string { return node.getEndpoint(processIndex, portOffset).String() }
	flags := []string{
		"--credentials=" + enrollment.CredentialsDirectory(c.getPath(credentialsDirectory), node.Name),
		"--metrics-listen=" + formatEndpoint(metricsPortOffset),
	}
	if config.ZoneCount > 0 {
		flags = append(flags, fmt.Sprintf("--zone=zone-%d", node.Index%config.ZoneCount))
	}
	dataFlag := "--data-dir=" + c.getPath(dataDirectory, node.Name)
	controlsFlag := "--controls=" + strings.Join(c.getControlEndpoints(clusterPortOffset), ",")
	if node.Role == RoleHost {
		flags = append(flags, dataFlag, controlsFlag, fmt.Sprintf("--tunnel-listen=%s:%d", node.Address, node.tunnelPort))
		return append(flags, config.HostFlags...)
	}
	flags = append(flags, "--listen="+formatEndpoint(listenPortOffset), "--cluster-listen="+formatEndpoint(clusterPortOffset))
	flags = append(flags, c.getPublicationFlags(node, processIndex)...)
	if node.Role == RoleGateway {
		return append(append(flags, controlsFlag), config.GatewayFlags...)
	}
	members := c.getControlEndpoints(storePortOffset)
	for index := range members {
		members[index] = ControlName(index) + "=" + members[index]
	}
	return append(append(flags, dataFlag, "--members="+strings.Join(members, ",")), config.ControlFlags...)
}

// Signal sends signal to all processes of the named nodes.
func (c *Cluster) Signal(signal syscall.Signal, names ...string) error {
	records, err := c.listRecords(names, signal == syscall.SIGKILL || signal == syscall.SIGTERM)
	for _, record := range records {
		err = errors.Join(err, record.sendSignal(signal))
	}
	return err
}

// Kill sends SIGKILL to all processes of the named nodes, and returns when they have exited.
func (c *Cluster) Kill(names ...string) error {
	records, err := c.listRecords(names, true)
	return errors.Join(err, killProcesses(records))
}

// Terminate sends SIGTERM to all processes of the named nodes, and returns when they have exited.
func (c *Cluster) Terminate(ctx context.Context, names ...string) error {
	records, err := c.listRecords(names, true)
	return errors.Join(err, stopProcesses(ctx, records, syscall.SIGTERM))
}

// listRecords returns the running processes of the named nodes.
func (c *Cluster) listRecords(names []string, expectExit bool) ([]processRecord, error) {
	processes, err := c.listProcesses(names)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var records []processRecord
	for _, process := range processes {
		if process.PID == 0 {
			continue
		}
		records = append(records, process.record)
		if expectExit {
			c.expectedExits[process.record] = true
		}
	}
	return records, err
}

func killProcesses(records []processRecord) error {
	ctx, cancel := context.WithTimeout(context.Background(), killTimeout)
	defer cancel()
	return stopProcesses(ctx, records, syscall.SIGKILL)
}

func stopProcesses(ctx context.Context, records []processRecord, signal syscall.Signal) (err error) {
	for _, record := range records {
		err = errors.Join(err, record.sendSignal(signal))
	}
	for _, record := range records {
		err = cmp.Or(err, record.waitForExit(ctx))
	}
	return err
}
