package host

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/conntrack"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/wait"
)

// The state file lets a restarted agent reset its guests' idle connections, and reach the gateways
// without the control plane. It holds no location. It is stateFileHeader followed by length-prefixed
// HostStateRecords: a snapshot, then additions. Closed connections leave it only at the next snapshot.
// It is never synced, because whatever loses the page cache also ends the guests.
const (
	stateFileName   = "state"
	stateFileHeader = "ovgate host state 1\n"
	// maxAppendedSize is how far the additions may exceed the snapshot before a new one replaces both.
	maxAppendedSize    = 256 << 10
	maxStateRecordSize = 256 << 20
	stateRetryDelay    = 5 * time.Second
	// claimTimeout is how long the connections of a VM wait for its attachment after a restart.
	claimTimeout = time.Hour
)

// stateFile collects changes for runStateWriter, so that no packet waits for the disk.
type stateFile struct {
	path     string
	signal   wait.Signal
	loadedAt time.Time

	mutex sync.Mutex
	// unclaimed holds the loaded connections of VMs that are not attached yet.
	unclaimed       map[model.VMID][]byte
	added           []*ovgatev1.VMConnections
	addedSize       int
	gatewaysChanged bool
	needsSnapshot   bool
}

func (agent *Agent) loadState(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("data-dir: %w", err)
	}
	state := &stateFile{path: filepath.Join(directory, stateFileName), signal: wait.NewSignal(), loadedAt: time.Now(), needsSnapshot: true}
	data, err := os.ReadFile(state.path)
	var gateways *ovgatev1.GatewayDocuments
	if err == nil {
		gateways, state.unclaimed, err = decodeState(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		agent.logger.Warn("continuing with the readable part of the state file", "path", state.path, "error", err)
	}
	agent.state = state
	agent.addGateways(gateways)
	return nil
}

// decodeState returns the content of the records before the first error.
func decodeState(data []byte) (gateways *ovgatev1.GatewayDocuments, connections map[model.VMID][]byte, err error) {
	records, hasHeader := bytes.CutPrefix(data, []byte(stateFileHeader))
	if !hasHeader {
		return nil, nil, fmt.Errorf("the file does not start with %q", stateFileHeader)
	}
	connections = map[model.VMID][]byte{}
	for reader := bytes.NewReader(records); reader.Len() > 0; {
		record := &ovgatev1.HostStateRecord{}
		if err := (protodelim.UnmarshalOptions{MaxSize: int64(min(reader.Len(), maxStateRecordSize))}).UnmarshalFrom(reader, record); err != nil {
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
			connections[id] = append(connections[id], vm.Connections...)
		}
	}
	return gateways, connections, nil
}

// restoreConnections adds the loaded connections of id to table, once.
func (state *stateFile) restoreConnections(id model.VMID, table *conntrack.Table) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if saved := state.unclaimed[id]; len(saved) > 0 && table.Decode(saved) == nil {
		table.MarkIdle()
	}
	delete(state.unclaimed, id)
}

func (state *stateFile) removeUnclaimed(now time.Time) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if now.Sub(state.loadedAt) > claimTimeout {
		state.unclaimed = nil
	}
}

// addConnections queues encoded connections, and retains them.
func (state *stateFile) addConnections(id model.VMID, connections []byte) {
	if len(connections) == 0 {
		return
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	// A snapshot includes whatever a full queue leaves out.
	state.addedSize += len(connections)
	if state.needsSnapshot = state.needsSnapshot || state.addedSize > maxAppendedSize; !state.needsSnapshot {
		state.added = append(state.added, &ovgatev1.VMConnections{VmId: bytes.Clone(id[:]), Connections: connections})
	}
	state.signal.Notify()
}

func (state *stateFile) markGatewaysChanged() {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.gatewaysChanged = true
	state.signal.Notify()
}

// takeStateRecord returns the changes since its last call, or a snapshot if one is needed or requested.
func (agent *Agent) takeStateRecord(requestSnapshot bool) (record *ovgatev1.HostStateRecord, isSnapshot bool) {
	state := agent.state
	record = &ovgatev1.HostStateRecord{}
	state.mutex.Lock()
	isSnapshot = requestSnapshot || state.needsSnapshot
	withGateways := isSnapshot || state.gatewaysChanged
	if isSnapshot {
		for id, connections := range state.unclaimed {
			record.Vms = append(record.Vms, &ovgatev1.VMConnections{VmId: id[:], Connections: connections})
		}
	} else {
		record.Vms = state.added
	}
	state.added, state.addedSize, state.gatewaysChanged, state.needsSnapshot = nil, 0, false, false
	state.mutex.Unlock()
	if isSnapshot {
		for _, attached := range agent.listAttachments() {
			record.Vms = append(record.Vms, &ovgatev1.VMConnections{VmId: attached.vm.ID[:], Connections: attached.encodeConnections()})
		}
	}
	if withGateways {
		record.Gateways = agent.encodeGateways()
	}
	return record, isSnapshot
}

// runStateWriter writes each change at once, and the last ones when ctx ends.
func (agent *Agent) runStateWriter(ctx context.Context) {
	writer := stateWriter{path: agent.state.path}
	defer writer.close()
	for isRunning := true; isRunning; {
		isRunning = agent.state.signal.WaitUntil(ctx, time.Time{})
		if err := writer.write(agent.takeStateRecord(writer.needsSnapshot())); err != nil {
			agent.logger.Warn("state file not written; after a restart, idle guest connections may miss their reset", "error", err)
			agent.metrics.stateErrors.Inc()
			writer.close()
			wait.Sleep(ctx, stateRetryDelay)
			agent.state.signal.Notify()
		}
	}
}

type stateWriter struct {
	path string
	// file is nil before the first snapshot and after an error.
	file                       *os.File
	snapshotSize, appendedSize int
}

func (writer *stateWriter) needsSnapshot() bool {
	return writer.file == nil || writer.appendedSize > writer.snapshotSize+maxAppendedSize
}

func (writer *stateWriter) write(record *ovgatev1.HostStateRecord, isSnapshot bool) (err error) {
	if !isSnapshot {
		size, err := writeRecord(writer.file, "", record)
		writer.appendedSize += size
		return err
	}
	writer.close()
	temporaryPath := writer.path + ".new"
	if writer.file, err = os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
		return err
	}
	writer.appendedSize = 0
	if writer.snapshotSize, err = writeRecord(writer.file, stateFileHeader, record); err != nil {
		return err
	}
	return os.Rename(temporaryPath, writer.path)
}

// writeRecord writes prefix and record, in one system call if they are small.
func writeRecord(file io.Writer, prefix string, record *ovgatev1.HostStateRecord) (size int, err error) {
	buffered := bufio.NewWriterSize(file, 512)
	_, prefixErr := buffered.WriteString(prefix)
	size, err = protodelim.MarshalTo(buffered, record)
	return size, errors.Join(prefixErr, err, buffered.Flush())
}

func (writer *stateWriter) close() {
	if writer.file != nil {
		writer.file.Close()
		writer.file = nil
	}
}
