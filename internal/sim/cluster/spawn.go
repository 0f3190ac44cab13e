package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/ovgate/ovgate/internal/sim/scheduling"
)

// StartNodes starts the dead processes of the named nodes, and reboots lost machines. It returns
// when the control nodes and gateways are ready and the hypervisors answer. A host needs no
// control plane for that. If ctx ends first, the processes keep running.
func (c *Cluster) StartNodes(ctx context.Context, names ...string) error {
	if err := c.SpawnNodes(ctx, names...); err != nil {
		return err
	}
	processes, err := c.listProcesses(names)
	if err != nil {
		return err
	}
	return waitForProcesses(ctx, processes, c.checkStarted)
}

// SetExtraFlags replaces Options.ExtraFlags. No other method may run at the same time.
func (c *Cluster) SetExtraFlags(flags []string) { c.options.ExtraFlags = flags }

// SpawnNodes is StartNodes without the wait.
func (c *Cluster) SpawnNodes(ctx context.Context, names ...string) error {
	if err := c.rebootLostMachines(ctx, names); err != nil {
		return err
	}
	return c.spawnDeadProcesses(func() ([]Process, error) { return c.listProcesses(names) })
}

// SpawnProcess starts one process of a node unless it runs. The index may exceed a gateway node's
// process count, which is how a gateway is upgraded in place.
func (c *Cluster) SpawnProcess(name string, index int) error {
	return c.spawnDeadProcesses(func() ([]Process, error) {
		process, err := c.getProcess(name, index)
		return []Process{process}, err
	})
}

func (c *Cluster) spawnDeadProcesses(list func() ([]Process, error)) error {
	release, err := c.acquireLock(processLockFile)
	if err != nil {
		return err
	}
	defer release()
	processes, err := list()
	if err := errors.Join(err, c.CheckRunning()); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	isSpawned := map[string]bool{}
	for _, process := range processes {
		if process.PID == 0 && !isSpawned[process.getLabel()] {
			isSpawned[process.getLabel()] = true
			group.Go(func() error { return c.spawnNodeProcess(process) })
		}
	}
	return group.Wait()
}

func (c *Cluster) spawnNodeProcess(process Process) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.Command(executable, NodeCommand, c.directory, process.Name, strconv.Itoa(process.Index))
	if c.isStandaloneAgent(process) {
		arguments := append([]string{"host", "--api-socket=" + AgentSocket}, c.GetDaemonFlags(c.nodesByName[process.Name], 0)...)
		command = exec.Command(c.state.Config.StandaloneAgent, arguments...)
	}
	command.Args = append(command.Args, c.options.ExtraFlags...)
	command.Dir = c.GetWorkingDirectory(process.Name)
	command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(c.getCoreCount(process.Role)))
	if err := errors.Join(os.MkdirAll(command.Dir, 0o700), os.MkdirAll(process.DataDirectory, 0o700)); err != nil {
		return err
	}
	input, err := c.spawnProcess(process.getLabel(), command, c.getStartFunction(), func(record processRecord, exitErr error) {
		c.mutex.Lock()
		isExpected := c.expectedExits[record]
		delete(c.expectedExits, record)
		c.mutex.Unlock()
		if !isExpected && c.options.OnExit != nil && !c.isClosed() {
			process.PID = record.PID
			c.options.OnExit(process, cmp.Or(exitErr, errors.New("exit status 0")))
		}
	})
	if err != nil {
		return err
	}
	return input.Close()
}

func (c *Cluster) getCoreCount(role Role) int {
	config, machineCoreCount := &c.state.Config, runtime.GOMAXPROCS(0)
	switch role {
	case RoleHost:
		if config.HostCount > machineCoreCount {
			// With a second processor, the runtime wakes a second thread for each packet.
			return cmp.Or(config.HostCoreCount, 1)
		}
		return cmp.Or(config.HostCoreCount, defaultHostCoreCount)
	case RoleGateway:
		if c.hasMoreHostsThanCores() {
			// Hosts and clients need the rest, and each further event loop finds smaller batches.
			machineCoreCount = machineCoreCount * 3 / 8
		}
		share := machineCoreCount / (len(c.LocalNames(RoleGateway)) * config.getGatewayProcessCount())
		return cmp.Or(config.GatewayCoreCount, max(share, 2))
	}
	return machineCoreCount
}

func (c *Cluster) getStartFunction() func(*exec.Cmd) error {
	if !c.options.SharesSession {
		return startInOwnSession
	}
	return scheduling.StartProcess
}

func (c *Cluster) hasMoreHostsThanCores() bool {
	return len(c.LocalNames(RoleHost)) > runtime.GOMAXPROCS(0)
}

func startInOwnSession(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return command.Start()
}

// spawnProcess starts command, records it, and returns its standard input.
func (c *Cluster) spawnProcess(label string, command *exec.Cmd, start func(*exec.Cmd) error, onExit func(processRecord, error)) (*os.File, error) {
	log, err := os.OpenFile(c.getLogPath(label), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	inputReader, input, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer inputReader.Close()
	command.Stdin, command.Stdout, command.Stderr = inputReader, log, log
	if err := start(command); err != nil {
		input.Close()
		return nil, fmt.Errorf("start %s: %w", label, err)
	}
	record := processRecord{PID: command.Process.Pid}
	if _, record.StartTime, err = readProcessStatus(record.PID); err == nil {
		err = writeJSON(c.getRecordPath(label), record)
	}
	if err != nil {
		input.Close()
		return nil, errors.Join(fmt.Errorf("record %s: %w", label, err), command.Process.Kill(), command.Wait())
	}
	c.reapers.Go(func() {
		// Wait alone would occupy a thread for each of thousands of children.
		waitErr := record.waitForExit(context.Background())
		onExit(record, errors.Join(waitErr, command.Wait()))
	})
	return input, nil
}

// ConfirmRecorded is the first call of a node process. It fails if the parent died before it
// could record the process, which Close would then not find.
func (c *Cluster) ConfirmRecorded(node Node, processIndex int) error {
	if _, err := io.Copy(io.Discard, os.Stdin); err != nil {
		return err
	}
	process, err := c.describeProcess(node, processIndex)
	if err == nil && process.PID != os.Getpid() {
		err = fmt.Errorf("process %d is not recorded as %s", os.Getpid(), process.getLabel())
	}
	return err
}
