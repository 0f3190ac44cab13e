package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
)

// The keeper is one extra process for each cluster. It holds the reservation of the address block,
// and closes the cluster when its creator dies. A parent-death signal would miss the nodes that
// other processes have restarted, and the linux VMs.
const keeperName = "keeper"

// KeeperCommand is the first argument of the keeper process. The second is the state directory.
const KeeperCommand = "keeper-process"

func (c *Cluster) startKeeper(reservation *net.TCPListener) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	reservationFile, err := reservation.File()
	if err != nil {
		return err
	}
	defer reservationFile.Close()
	command := exec.Command(executable, KeeperCommand, c.directory)
	command.ExtraFiles = []*os.File{reservationFile}
	c.lifeline, err = c.spawnProcess(keeperName, command, startInOwnSession, func(processRecord, error) {})
	return err
}

// detachKeeper tells the keeper to ignore the death of this process.
func (c *Cluster) detachKeeper() error {
	_, err := c.lifeline.Write([]byte{1})
	return errors.Join(err, c.lifeline.Close())
}

func (c *Cluster) stopKeeper() error {
	keeper, err := readProcessRecord(c.getRecordPath(keeperName))
	if err != nil || keeper.PID == os.Getpid() {
		return err
	}
	err = killProcesses([]processRecord{keeper})
	c.lifeline.Close()
	return err
}

func (c *Cluster) isRunning() bool {
	keeper, _ := readProcessRecord(c.getRecordPath(keeperName))
	return keeper.isRunning()
}

func (c *Cluster) isClosed() bool {
	_, err := os.Stat(c.getPath(runDirectory, closedFile))
	return err == nil
}

// CheckRunning returns an error if the cluster has been closed.
func (c *Cluster) CheckRunning() error {
	if c.isClosed() {
		return fmt.Errorf("the cluster in %s is down: start a new one with `ovgate-sim up`", c.directory)
	}
	return nil
}

// WaitUntilClosed returns nil when another handle has closed the cluster, or an error when ctx ends.
func (c *Cluster) WaitUntilClosed(ctx context.Context) error {
	keeper, err := readProcessRecord(c.getRecordPath(keeperName))
	if err != nil {
		return err
	}
	return keeper.waitForExit(ctx)
}

// RunKeeper is the main function of the keeper process. SIGTERM also closes the cluster.
func (c *Cluster) RunKeeper() error {
	terminated, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	go func() {
		if count, _ := io.ReadFull(os.Stdin, make([]byte, 1)); count == 0 {
			stop()
		}
	}()
	<-terminated.Done()
	return c.Close()
}
