package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/ovgate/ovgate/internal/sim/fault"
)

// A node process reloads faultsFile for each connection to its Unix socket, which no partition
// affects. It answers with reloadSuccess or an error message, and closes the connection.
const reloadSuccess = "ok"

// frozenCheckInterval is how often a wait for the answer checks whether the process is frozen.
const frozenCheckInterval = 50 * time.Millisecond

func getReloadSocketName(processIndex int) string { return fmt.Sprintf("faults-%d.sock", processIndex) }

func (c *Cluster) requestReload(ctx context.Context, process Process) error {
	directory, err := os.Open(c.GetWorkingDirectory(process.Name))
	if err != nil {
		return err
	}
	defer directory.Close()
	// The directory's own path may exceed the 108 bytes of a socket address.
	connection, err := net.Dial("unix", fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), getReloadSocketName(process.Index)))
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ECONNREFUSED) {
		return nil // The process has exited, or has yet to read the file.
	} else if err != nil {
		return fmt.Errorf("apply faults at %s: %w", process.getLabel(), err)
	}
	defer connection.Close()
	var answer []byte
	for ctx.Err() == nil {
		_ = connection.SetReadDeadline(time.Now().Add(frozenCheckInterval))
		part, err := io.ReadAll(connection)
		answer = append(answer, part...)
		switch isWaiting := errors.Is(err, os.ErrDeadlineExceeded); {
		case string(answer) == reloadSuccess, len(answer) == 0 && (!isWaiting || process.record.isStopped()):
			return nil // Without an answer, the process has exited or is frozen.
		case !isWaiting:
			return fmt.Errorf("apply faults at %s: %s", process.getLabel(), answer)
		}
	}
	return fmt.Errorf("apply faults at %s: %w", process.getLabel(), ctx.Err())
}

// FollowFaults applies the cluster's faults to the calling node process for as long as it runs,
// and returns the Injector for its daemon's hooks.
func (c *Cluster) FollowFaults(node Node, processIndex int) (*fault.Injector, error) {
	injector := fault.NewInjector(c.state.Config.Seed, node.Name, processIndex)
	exemptPorts := []uint16{node.getEndpoint(processIndex, metricsPortOffset).Port()}
	if node.Role == RoleHost {
		exemptPorts = append(exemptPorts, node.getEndpoint(0, listenPortOffset).Port())
	}
	firewall := fault.NewFirewall(exemptPorts...)
	if node.Role == RoleGateway && c.state.Config.PublishesServices {
		firewall.PublicAddress = c.GetPublicAddress(node, processIndex)
	}
	reloadFaults := func() error {
		faults, err := c.GetFaults()
		if err != nil {
			return err
		}
		if slices.Contains(faults.LostMachines, node.Name) {
			injector.Apply(fault.Settings{Network: fault.Network{LossFraction: 1}})
			start := time.Now()
			err := firewall.LoseMachine()
			slog.Info("machine loss applied", "duration", time.Since(start))
			return err
		}
		injector.Apply(fault.Settings{Network: faults.Network, LocationUpdates: faults.LocationUpdates, DisabledPaths: faults.DisabledPaths})
		return firewall.Block(c.getBlockedAddresses(&faults, node.Name))
	}
	// The listener exists before the first read of the file, so that no update is missed.
	_ = os.Remove(getReloadSocketName(processIndex))
	listener, err := net.Listen("unix", getReloadSocketName(processIndex))
	if err != nil {
		return nil, err
	}
	if err := reloadFaults(); err != nil {
		return nil, err
	}
	go serveReloads(listener, reloadFaults)
	return injector, nil
}

func serveReloads(listener net.Listener, reloadFaults func() error) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			slog.Error("accept a request to reload the faults", "error", err)
			time.Sleep(frozenCheckInterval)
			continue
		}
		answer := reloadSuccess
		if err := reloadFaults(); err != nil {
			answer = err.Error()
		}
		_, _ = io.WriteString(connection, answer)
		connection.Close()
	}
}
