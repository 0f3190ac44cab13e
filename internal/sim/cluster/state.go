package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// stateVersion covers every file in the state directory.
const stateVersion = 1

// The entries of the state directory.
const (
	stateFile            = "cluster.json"
	faultsFile           = "faults.json"
	adminConfigFile      = "admin.yaml"
	credentialsDirectory = "credentials"
	dataDirectory        = "data"
	logDirectory         = "logs"
	// runDirectory holds locks, process records, and each node's working directory with its sockets.
	runDirectory = "run"
	vmDirectory  = "vms"
)

// The entries of runDirectory.
const (
	// processLockFile serializes starting processes with closing the cluster.
	processLockFile = "processes.lock"
	faultsLockFile  = "faults.lock"
	// closedFile exists from the start of Close.
	closedFile = "closed"
)

// state is the content of stateFile. It never changes.
type state struct {
	Version       int
	Config        Config
	Block         netip.Addr
	OperatorToken string
}

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(c.directory, filepath.Join(elements...))
}

// prepareDirectory makes directory ready for a new cluster. It replaces only a cluster that has ended.
func prepareDirectory(directory string) error {
	_, err := os.Stat(filepath.Join(directory, stateFile))
	hasCluster := err == nil
	if hasCluster {
		previous, err := Open(directory)
		if err != nil {
			return err
		}
		if previous.isRunning() {
			return fmt.Errorf("a cluster is running in %s: stop it with `ovgate-sim down`", directory)
		}
		if err := previous.Close(); err != nil {
			return err
		}
	}
	subdirectories := []string{credentialsDirectory, dataDirectory, logDirectory, runDirectory, vmDirectory}
	for _, name := range append(subdirectories, faultsFile, adminConfigFile, stateFile) {
		path := filepath.Join(directory, name)
		if _, err := os.Lstat(path); err == nil && !hasCluster {
			return fmt.Errorf("%s exists and belongs to no cluster: use another directory", path)
		}
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	for _, name := range subdirectories {
		if err := os.MkdirAll(filepath.Join(directory, name), 0o700); err != nil {
			return err
		}
	}
	return nil
}

func readState(directory string) (state, error) {
	loaded, err := readJSON[state](filepath.Join(directory, stateFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = fmt.Errorf("%w in %s: start one with `ovgate-sim up`", ErrNoCluster, directory)
	case err == nil && loaded.Version != stateVersion:
		err = fmt.Errorf("%s in %s has version %d, expected %d", stateFile, directory, loaded.Version, stateVersion)
	}
	return loaded, err
}

func readJSON[T any](path string) (value T, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	if err := json.Unmarshal(content, &value); err != nil {
		return value, fmt.Errorf("parse %s: %w", path, err)
	}
	return value, nil
}

// writeJSON replaces path atomically. Each path has one writer at a time.
func writeJSON[T any](path string, value T) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	if err := os.WriteFile(path+".tmp", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// acquireLock excludes other goroutines and processes until the returned function is called.
func (c *Cluster) acquireLock(name string) (release func(), err error) {
	file, err := os.OpenFile(c.getPath(runDirectory, name), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	return func() { file.Close() }, nil
}
