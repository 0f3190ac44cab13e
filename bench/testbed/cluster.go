package testbed

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/ovgate/ovgate/bench/load"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/usage"
)

// ClusterConfig describes a Cluster.
type ClusterConfig struct {
	// BinaryDirectory holds ovgate, ovgated and ovgate-sim.
	BinaryDirectory string
	// ParentDirectory receives a subdirectory with the state and the logs.
	ParentDirectory string
	GatewayCount    int
	// GatewayCPUs are shared by all gateways. ControlCPUs also run the commands.
	GatewayCPUs, ControlCPUs CPUSet
	// HostCPUs has an element for each host.
	HostCPUs []CPUSet
	// Flags are further flags of `ovgate-sim up`.
	Flags []string
}

// VM describes a linux VM that serves the ports of package load.
type VM struct {
	Name, Tenant      string
	HostIndex         int
	CPUs              CPUSet
	CongestionControl string
	// Sysctls are NAME=VALUE pairs for the guest's network namespace.
	Sysctls []string
}

// Cluster is a cluster of ovgate-sim in a network namespace of its own. It uses only the programs'
// commands, so they may be of another version. The caller must close it.
type Cluster struct {
	ClusterConfig
	resources
	executable string
	machine    *Machine
	tokens     map[string]string // By tenant.
	gateways   []cluster.Process
}

// StartCluster returns when all nodes are ready.
func StartCluster(config ClusterConfig) (_ *Cluster, err error) {
	name := fmt.Sprintf("%d-cluster", deploymentCount.Add(1))
	c := &Cluster{
		ClusterConfig: config, resources: resources{Directory: filepath.Join(config.ParentDirectory, name)},
		machine: &Machine{Namespace: fmt.Sprintf("ovgate-bench-%d-%s", os.Getpid(), name)}, tokens: map[string]string{},
	}
	if c.executable, err = os.Executable(); err != nil {
		return nil, err
	}
	if err := os.Mkdir(c.Directory, 0o700); err != nil {
		return nil, err
	}
	for _, step := range []func() error{c.createNamespace, c.startNodes, c.pinNodes} {
		if err := step(); err != nil {
			return nil, errors.Join(fmt.Errorf("start the cluster: %w", err), c.Close())
		}
	}
	return c, nil
}

func (c *Cluster) createNamespace() error {
	if err := runCommand("ip", "netns", "add", c.machine.Namespace); err != nil {
		return err
	}
	c.addCleanup(func() error { return runCommand("ip", "netns", "delete", c.machine.Namespace) })
	// All clients have one address, and Linux searches slowly once half of its ports are in use.
	return runCommand(c.wrapCommand(c.ControlCPUs, "sh", "-ec", "ip link set lo up; sysctl -q net.ipv4.ip_local_port_range='22000 65535'")...)
}

// wrapCommand returns a command line that runs in the cluster's namespace, on cpus.
func (c *Cluster) wrapCommand(cpus CPUSet, arguments ...string) []string {
	return pinArguments(cpus, append([]string{"nsenter", "--net=/run/netns/" + c.machine.Namespace}, arguments...))
}

func (c *Cluster) getStateDirectory() string { return filepath.Join(c.Directory, "state") }
func (c *Cluster) getConfigFile() string     { return filepath.Join(c.getStateDirectory(), "admin.yaml") }

func (c *Cluster) getSimulatorCommand(cpus CPUSet, arguments ...string) []string {
	return append(c.wrapCommand(cpus, filepath.Join(c.BinaryDirectory, "ovgate-sim"), "--dir", c.getStateDirectory()), arguments...)
}

// RunSimulator runs a subcommand of ovgate-sim, and returns its output.
func (c *Cluster) RunSimulator(arguments ...string) ([]byte, error) {
	return readCommandOutput(c.getSimulatorCommand(c.ControlCPUs, arguments...)...)
}

func (c *Cluster) runClient(arguments ...string) ([]byte, error) {
	return readCommandOutput(append(c.wrapCommand(c.ControlCPUs, filepath.Join(c.BinaryDirectory, "ovgate"), "--config", c.getConfigFile()), arguments...)...)
}

// startUntilReady starts a program, sends it input unless that is nil, and waits for its first line.
func (c *Cluster) startUntilReady(label string, arguments []string, input []byte) (*Process, error) {
	process, err := c.startProcess(label, newCommand(arguments...), (*exec.Cmd).Start)
	if err != nil {
		return nil, err
	}
	// If the program has exited, ReadLine returns the reason.
	_, _ = process.Input.Write(input)
	_, err = process.ReadLine()
	return process, err
}

func (c *Cluster) startNodes() error {
	arguments := []string{
		"up", "--controls=1", fmt.Sprint("--gateways=", c.GatewayCount), fmt.Sprint("--hosts=", len(c.HostCPUs)),
		fmt.Sprint("--gateway-cores=", max(len(c.GatewayCPUs)/c.GatewayCount, 1)), fmt.Sprint("--host-cores=", len(c.HostCPUs[0])),
	}
	_, err := c.startUntilReady("simulator", c.getSimulatorCommand(c.GatewayCPUs, append(arguments, c.Flags...)...), nil)
	c.addCleanup(func() error {
		_, err := c.RunSimulator("down")
		return err
	})
	if err != nil {
		return err
	}
	processes, err := c.listProcesses()
	c.gateways = slices.DeleteFunc(processes, func(process cluster.Process) bool { return process.Role != cluster.RoleGateway })
	return err
}

// listProcesses fails if a node has exited.
func (c *Cluster) listProcesses() (processes []cluster.Process, err error) {
	output, err := c.RunSimulator("node", "list", "--output=json")
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(output, &processes); err != nil {
		return nil, fmt.Errorf("parse the list of nodes: %w", err)
	}
	for _, process := range processes {
		if process.PID == 0 {
			return nil, fmt.Errorf("%s has exited: see %s", process.Name, process.LogFile)
		}
	}
	return processes, nil
}

func (c *Cluster) pinNodes() error {
	cpus := map[string]CPUSet{cluster.ControlName(0): c.ControlCPUs}
	for index := range c.GatewayCount {
		cpus[cluster.GatewayName(index)] = c.GatewayCPUs
	}
	for index, hostCPUs := range c.HostCPUs {
		cpus[cluster.HostName(index)] = hostCPUs
	}
	processes, err := c.listProcesses()
	for _, process := range processes {
		err = errors.Join(err, cpus[process.Name].PinProcess(process.PID))
	}
	return err
}

// CreateVM returns when the VM serves its ports. It creates the tenant at its first VM.
func (c *Cluster) CreateVM(vm VM) error {
	if c.tokens[vm.Tenant] == "" {
		if err := c.createTenant(vm.Tenant); err != nil {
			return err
		}
	}
	if _, err := c.RunSimulator("vm", "create", vm.Name, "--kind=linux", "--tenant", vm.Tenant, "--overlay", vm.Tenant, "--host", cluster.HostName(vm.HostIndex)); err != nil {
		return err
	}
	for _, setting := range vm.Sysctls {
		if _, err := c.RunSimulator("vm", "exec", vm.Name, "--", "sysctl", setting); err != nil {
			return err
		}
	}
	_, err := c.startUntilReady("guest", c.getSimulatorCommand(vm.CPUs, "vm", "exec", vm.Name, "--", c.executable, GuestCommand, vm.CongestionControl), nil)
	return err
}

func (c *Cluster) createTenant(name string) error {
	if _, err := c.runClient("tenant", "create", name); err != nil {
		return err
	}
	if _, err := c.runClient("overlay", "create", name, "--tenant", name, "--cidr=10.203.0.0/24"); err != nil {
		return err
	}
	token, err := c.runClient("token", "create", "--tenant", name, "--user", name)
	c.tokens[name] = string(token)
	return err
}

// PublishPort publishes a VM's port, and returns the service's endpoint at each gateway.
func (c *Cluster) PublishPort(tenant, vm string, port int) (endpoints []load.Endpoint, err error) {
	const publicPort = "20000"
	if _, err := c.runClient("service", "create", vm, "--tenant", tenant, "--overlay", tenant, "--port", strconv.Itoa(port), "--backend", vm); err != nil {
		return nil, err
	}
	if _, err := c.runClient("service", "publish", vm, "--tenant", tenant, "--public-port", publicPort); err != nil {
		return nil, err
	}
	for _, gateway := range c.gateways {
		flags, err := c.RunSimulator("node", "flags", gateway.Name)
		if err != nil {
			return nil, err
		}
		for flag := range strings.FieldsSeq(string(flags)) {
			if address, found := strings.CutPrefix(flag, "--public-address="); found {
				endpoints = append(endpoints, load.Endpoint{Transport: load.TransportTCP, Address: address + ":" + publicPort})
			}
		}
	}
	return endpoints, nil
}

// MigrateVM returns the times of the pause and the resume, in CLOCK_MONOTONIC ns.
func (c *Cluster) MigrateVM(vm string, hostIndex int, blackout time.Duration) (pauseTime, resumeTime int64, err error) {
	output, err := c.RunSimulator("vm", "migrate", vm, "--to", cluster.HostName(hostIndex), "--blackout", blackout.String(), "--output=json")
	if err != nil {
		return 0, 0, err
	}
	var migration struct {
		PauseTime  time.Time `json:"pause_time"`
		ResumeTime time.Time `json:"resume_time"`
	}
	err = json.Unmarshal(output, &migration)
	clockOffset := monotime.Now() - time.Now().UnixNano()
	return migration.PauseTime.UnixNano() + clockOffset, migration.ResumeTime.UnixNano() + clockOffset, err
}

// KillAgent kills a host's standalone agent, and leaves its VMs running.
func (c *Cluster) KillAgent(hostIndex int) error {
	processes, err := c.listProcesses()
	if err != nil {
		return err
	}
	index := slices.IndexFunc(processes, func(process cluster.Process) bool { return process.Name == cluster.HostName(hostIndex) })
	return syscall.Kill(processes[index].PID, syscall.SIGKILL)
}

// RestartAgent undoes KillAgent.
func (c *Cluster) RestartAgent(hostIndex int) error {
	if _, err := c.RunSimulator("node", "start", cluster.HostName(hostIndex)); err != nil {
		return err
	}
	return c.pinNodes()
}

// ReadGatewayMemory returns the largest sum of a gateway's resident memory and its sockets' kernel memory.
func (c *Cluster) ReadGatewayMemory() (maxBytes int64, err error) {
	for _, gateway := range c.gateways {
		address, err := netip.ParseAddr(gateway.Address)
		if err != nil {
			return 0, err
		}
		sockets, err := runInNamespace(c.machine, func() (usage.SocketMemory, error) {
			return usage.ReadSocketMemory(map[netip.Addr]bool{address: true})
		})
		if err != nil {
			return 0, err
		}
		maxBytes = max(maxBytes, new(usage.Meter).Sample([]int{gateway.PID})+sockets.GetTotalBytes())
	}
	return maxBytes, nil
}

// Recorder is a load.RunRecorder process.
type Recorder struct{ process *Process }

// StartRecorder returns when the sessions of plan are open.
func (c *Cluster) StartRecorder(plan load.Plan, tenant string, cpus CPUSet) (Recorder, error) {
	plan.ConfigFile, plan.Token = c.getConfigFile(), c.tokens[tenant]
	input, err := json.Marshal(plan)
	if err != nil {
		return Recorder{}, err
	}
	process, err := c.startUntilReady("recorder", c.wrapCommand(cpus, c.executable, RecorderCommand), input)
	return Recorder{process}, err
}

// SetStartTime starts the plan's steps at startTime, in CLOCK_MONOTONIC ns.
func (recorder Recorder) SetStartTime(startTime int64) {
	// If the recorder has exited, ReadRecording returns the reason.
	fmt.Fprintln(recorder.process.Input, startTime)
}

// ReadRecording waits for the end of the plan.
func (recorder Recorder) ReadRecording() (recording load.Recording, err error) {
	line, err := recorder.process.ReadLine()
	if err != nil {
		return recording, fmt.Errorf("read the recording: %w", err)
	}
	err = json.Unmarshal(line, &recording)
	return recording, err
}
