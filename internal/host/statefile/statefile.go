// Package statefile stores what lets a restarted host agent reset its guests' idle connections, and
// reach the gateways without the control plane. Its placements are only for the directory.
//
// The file is fileHeader followed by length-prefixed HostStateRecords: a snapshot, then additions.
// Closed connections leave it only at the next snapshot. It is never synced, because whatever loses
// the page cache also ends the guests. A reader cannot tell how old the file is, so its connections
// are hints, and only its signed documents are evidence.
package statefile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	fileName   = "state"
	fileHeader = "ovgate host state 1\n"
	// maxAppendedSize is how far the additions may exceed the snapshot before a new one replaces both.
	maxAppendedSize = 256 << 10
	maxRecordSize   = 256 << 20
	retryDelay      = 5 * time.Second
	// claimTimeout is how long the loaded connections of a VM wait for TakeConnections.
	claimTimeout = time.Hour
)

// Source is the agent's current state. Run calls it without a lock of the File.
type Source struct {
	ListConnections func() []*ovgatev1.VMConnections
	EncodeGateways  func() *ovgatev1.GatewayDocuments
}

// changes is what the file on disk lacks.
type changes struct {
	added              []*ovgatev1.VMConnections
	addedSize          int
	hasChangedGateways bool
	needsSnapshot      bool
}

// File collects changes for Run, so that no packet waits for the disk. It is safe for concurrent use.
type File struct {
	// UsedReplaysPath, unless empty, names a file that a snapshot of the directory does not include.
	UsedReplaysPath string

	path      string
	signal    wait.Signal
	createdAt time.Time

	mutex sync.Mutex
	// unclaimed holds the loaded connections of VMs that are not attached yet.
	unclaimed  map[model.VMID][]byte
	placements map[model.VMID]savedPlacement
	pending    changes
	// finalVersion is zero unless Run has ended with a complete file.
	finalVersion fileVersion
}

// New returns the File in directory, which must exist. It performs no I/O.
func New(directory string) *File {
	return &File{path: filepath.Join(directory, fileName), signal: wait.NewSignal(), createdAt: time.Now(), placements: map[model.VMID]savedPlacement{}}
}

// Load reads the file, keeps its connections for TakeConnections, and returns its gateways. A missing
// file is empty. After an error, the records before the damaged one still count.
func (file *File) Load() (gateways *ovgatev1.GatewayDocuments, err error) {
	data, err := os.ReadFile(file.path)
	if errors.Is(err, fs.ErrNotExist) {
		return &ovgatev1.GatewayDocuments{}, nil
	}
	if err != nil {
		return nil, err
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if gateways, file.unclaimed, err = decodeState(data, file.placements); err != nil {
		return gateways, fmt.Errorf("read %s: %w", file.path, err)
	}
	return gateways, nil
}

// decodeState returns the content of the records before the first error, and adds to placements.
func decodeState(data []byte, placements map[model.VMID]savedPlacement) (gateways *ovgatev1.GatewayDocuments, connections map[model.VMID][]byte, err error) {
	records, hasHeader := bytes.CutPrefix(data, []byte(fileHeader))
	if !hasHeader {
		return nil, nil, fmt.Errorf("the file does not start with %q", fileHeader)
	}
	connections = map[model.VMID][]byte{}
	for reader := bytes.NewReader(records); reader.Len() > 0; {
		record := &ovgatev1.HostStateRecord{}
		if err := (protodelim.UnmarshalOptions{MaxSize: int64(min(reader.Len(), maxRecordSize))}).UnmarshalFrom(reader, record); err != nil {
			return gateways, connections, fmt.Errorf("decode record: %w", err)
		}
		if record.Gateways != nil {
			gateways = record.Gateways
		}
		for _, vm := range record.Vms {
			id, err := model.DecodeVMID(vm.VmId)
			if err != nil {
				return gateways, connections, err
			}
			connections[id] = append(append(connections[id], vm.Connections...), vm.Fences...)
			saved := placements[id]
			if grant, err := wire.DecodeGrant(vm.Placement); err == nil && grant.VM == id {
				saved = saved.replaceGrant(grant)
			}
			if grants, err := wire.DecodeGrants(id, vm.ArrivalGrants); err == nil && len(grants) > 0 {
				saved.arrival = grants
			}
			saved.hasAPIPort, saved.isLoaded = saved.hasAPIPort || vm.HasApiPort, true
			placements[id] = saved
		}
	}
	return gateways, connections, nil
}

// TakeConnections returns the loaded connections of id, once.
func (file *File) TakeConnections(id model.VMID) []byte {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	connections := file.unclaimed[id]
	delete(file.unclaimed, id)
	return connections
}

// PeekConnections has the result of TakeConnections, and leaves the connections unclaimed.
func (file *File) PeekConnections(id model.VMID) []byte {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	return file.unclaimed[id]
}

// RemoveUnclaimed discards the loaded connections once claimTimeout has passed.
func (file *File) RemoveUnclaimed(now time.Time) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if now.Sub(file.createdAt) > claimTimeout {
		file.unclaimed = nil
	}
}

// AddConnections queues encoded connections, and retains them.
func (file *File) AddConnections(id model.VMID, connections []byte) {
	if len(connections) == 0 {
		return
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	file.queueLocked(&ovgatev1.VMConnections{VmId: bytes.Clone(id[:]), Connections: connections}, len(connections))
}

func (file *File) queueLocked(vm *ovgatev1.VMConnections, size int) {
	pending := &file.pending
	pending.addedSize += size
	if pending.addedSize > maxAppendedSize {
		// A snapshot includes whatever a full queue leaves out.
		pending.needsSnapshot = true
	} else {
		pending.added = append(pending.added, vm)
	}
	file.signal.Notify()
}

// MarkGatewaysChanged makes Run write the result of Source.EncodeGateways.
func (file *File) MarkGatewaysChanged() {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	file.pending.hasChangedGateways = true
	file.signal.Notify()
}

// takeRecord returns the changes since its last call, or a snapshot if one is needed or requested.
func (file *File) takeRecord(source Source, requestsSnapshot bool) (record *ovgatev1.HostStateRecord, isSnapshot bool) {
	record = &ovgatev1.HostStateRecord{}
	file.mutex.Lock()
	pending := file.pending
	file.pending = changes{}
	isSnapshot = requestsSnapshot || pending.needsSnapshot
	if isSnapshot {
		for id, connections := range file.unclaimed {
			record.Vms = append(record.Vms, &ovgatev1.VMConnections{VmId: id[:], Connections: connections})
		}
	}
	file.mutex.Unlock()
	if isSnapshot {
		record.Vms = append(record.Vms, source.ListConnections()...)
		file.addPlacements(record.Vms)
	} else {
		record.Vms = pending.added
	}
	for _, vm := range record.Vms {
		vm.Connections, vm.Fences = conntrack.SplitEncoding(vm.Connections)
	}
	if isSnapshot || pending.hasChangedGateways {
		record.Gateways = source.EncodeGateways()
	}
	return record, isSnapshot
}

// Run writes each change at once, and the last ones when ctx ends. It passes a failed write to
// handleError, and writes a snapshot after retryDelay.
func (file *File) Run(ctx context.Context, source Source, handleError func(error)) {
	output := writer{path: file.path}
	defer output.close()
	for isRunning := true; isRunning; {
		isRunning = file.signal.WaitUntil(ctx, time.Time{})
		if err := output.write(file.takeRecord(source, output.needsSnapshot())); err != nil {
			handleError(err)
			output.close()
			wait.Sleep(ctx, retryDelay)
			file.signal.Notify()
		}
	}
	file.recordFinalVersion(output.file)
}
