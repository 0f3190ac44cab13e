package runner

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/checker"
	"github.com/ovgate/ovgate/internal/sim/topology"
)

const (
	shareResultFile    = "share.json"
	shareResultVersion = 1
)

// maximumFigures are the resource figures whose merged value is the maximum. The others are sums.
var maximumFigures = []string{
	"cores_per_machine", "memory_gib_per_machine", "file_descriptors_per_process", "gateway_processes_per_node",
	"startup_s", "wall_time_s", "host_buffer_peak_bytes",
}

// shareResult is what one machine has observed. Its record directory is relative to the file.
type shareResult struct {
	Version  int
	Topology []topology.Machine
	Input    checker.Input
}

// removeShareResult keeps an earlier run's result from standing in for one that fails.
func removeShareResult(directory string) error {
	return os.RemoveAll(filepath.Join(directory, shareResultFile))
}

func writeShareResult(directory string, result shareResult) error {
	content, err := json.Marshal(result)
	if err != nil {
		return fmt.Errorf("encode %s: %w", shareResultFile, err)
	}
	return os.WriteFile(filepath.Join(directory, shareResultFile), content, 0o600)
}

func readShareResult(directory string) (result shareResult, err error) {
	path := filepath.Join(directory, shareResultFile)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return result, fmt.Errorf("%s does not exist: expected the --dir of a finished `ovgate-sim run --topology`", path)
	} else if err != nil {
		return result, err
	}
	if err := json.Unmarshal(content, &result); err != nil {
		return result, fmt.Errorf("parse %s: %w", path, err)
	}
	if result.Version != shareResultVersion || len(result.Input.Machines) != 1 || result.Input.Workload == nil || result.Input.Resources == nil {
		return result, fmt.Errorf("%s has version %d, expected a complete file of version %d", path, result.Version, shareResultVersion)
	}
	machine := &result.Input.Machines[0]
	machine.RecordDirectory = filepath.Join(directory, machine.RecordDirectory)
	return result, nil
}

// CheckShares merges the directories of all machines of a run, and checks the result.
func CheckShares(directories []string, external ExternalFaults) (*checker.Report, error) {
	var merged shareResult
	for index, directory := range directories {
		result, err := readShareResult(directory)
		switch {
		case err != nil:
			return nil, err
		case index == 0:
			merged = result
		case result.Input.Timeline != merged.Input.Timeline || !reflect.DeepEqual(result.Topology, merged.Topology) || !reflect.DeepEqual(result.Input.Workload, merged.Input.Workload):
			return nil, fmt.Errorf("%s and %s differ in their workload, seed, topology or start time", directories[0], directory)
		default:
			mergeInput(&merged.Input, result.Input)
		}
	}
	for _, machine := range merged.Topology {
		resultCount := 0
		for _, present := range merged.Input.Machines {
			if present.Name == machine.Name {
				resultCount++
			}
		}
		if resultCount > 1 || resultCount == 0 && !slices.Contains(external.LostMachines, machine.Name) {
			return nil, fmt.Errorf("%d directories are from machine %q, expected 1", resultCount, machine.Name)
		}
	}
	if err := external.addFaults(&merged.Input, merged.Topology); err != nil {
		return nil, err
	}
	return checkInput(merged.Input)
}

func mergeInput(merged *checker.Input, other checker.Input) {
	merged.Machines = append(merged.Machines, other.Machines...)
	merged.Pauses = append(merged.Pauses, other.Pauses...)
	merged.FailedMigrations = append(merged.FailedMigrations, other.FailedMigrations...)
	merged.HostOutages = append(merged.HostOutages, other.HostOutages...)
	merged.Assignments = append(merged.Assignments, other.Assignments...)
	merged.Transfers = append(merged.Transfers, other.Transfers...)
	merged.Verdicts = append(merged.Verdicts, other.Verdicts...)
	for _, fault := range other.Faults {
		merged.Faults = mergeFault(merged.Faults, fault)
	}
	merged.AddressLeases = append(merged.AddressLeases, other.AddressLeases...)
	merged.Violations = append(merged.Violations, other.Violations...)
	merged.GatewayViews = append(merged.GatewayViews, other.GatewayViews...)
	// The first machine to stop can reset the others' sessions. A lost machine has no final wait.
	merged.FinalWaitEnd = min(cmp.Or(merged.FinalWaitEnd, other.FinalWaitEnd), cmp.Or(other.FinalWaitEnd, merged.FinalWaitEnd))
	merged.MisdeliveredBytes += other.MisdeliveredBytes
	merged.LeakedSessions += other.LeakedSessions
	merged.LeakedAddresses += other.LeakedAddresses
	merged.GatewayMemoryPerSessionKiB += other.GatewayMemoryPerSessionKiB
	for name, value := range other.Resources {
		if slices.Contains(maximumFigures, name) {
			merged.Resources[name] = max(merged.Resources[name], value)
		} else {
			merged.Resources[name] += value
		}
	}
	// Every machine lists a VM, and only the one that ended it knows when.
	indexes := map[model.VMID]int{}
	for index, vm := range merged.VMs {
		indexes[vm.ID] = index
	}
	for _, vm := range other.VMs {
		if index, found := indexes[vm.ID]; !found {
			merged.VMs = append(merged.VMs, vm)
		} else if merged.VMs[index].GoneTime == 0 {
			merged.VMs[index].GoneTime = vm.GoneTime
		}
	}
}

// mergeFault lets a fault last from the first machine's start to the last machine's end.
func mergeFault(faults []checker.Fault, fault checker.Fault) []checker.Fault {
	index := slices.IndexFunc(faults, func(other checker.Fault) bool {
		return other.Type == fault.Type && other.Gateway == fault.Gateway && other.ScheduledTime == fault.ScheduledTime
	})
	if index < 0 || fault.ScheduledTime == 0 {
		return append(faults, fault)
	}
	faults[index].Start, faults[index].End = min(faults[index].Start, fault.Start), max(faults[index].End, fault.End)
	return faults
}
