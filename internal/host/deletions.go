package host

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/internal/util/atomicfile"
)

// deletionDirectoryName includes the version of the format: a file, named by the VM's ID, for
// each deletion that the directory has not confirmed. It is synced before Delete returns. It holds the
// report, whose grants the directory may need, or else is empty.
//
// A hypervisor repeats the attachments after a restart, but not the deletions. A deletion is the one
// location that an old disk may state, because nothing supersedes it.
const deletionDirectoryName = "deletions.v1"

// stopSuffix ends the file name of a stop. An agent that knows no stops ignores that file, instead of deleting the VM's record.
const stopSuffix = ".stop"

type deletionFiles struct {
	directory string
	// mutex orders the creation of a file with its removal. It comes before Agent.mutex.
	mutex sync.Mutex
}

// loadDeletions repeats the deletions that an earlier process left unconfirmed.
func (agent *Agent) loadDeletions(dataDirectory string) error {
	agent.deletions.directory = filepath.Join(dataDirectory, deletionDirectoryName)
	entries, err := os.ReadDir(agent.deletions.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("data-dir: %w", err)
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") {
			continue // The temporary file of an interrupted write.
		}
		path := filepath.Join(agent.deletions.directory, entry.Name())
		report, err := readDeletion(path)
		if err != nil {
			agent.logger.Warn("deletion file ignored", "path", path, "error", err)
			continue
		}
		agent.updateTable(func(now time.Time) { agent.table.RepeatDeletion(now, report) })
	}
	return nil
}

func readDeletion(path string) (model.Claim, error) {
	name, isStop := strings.CutSuffix(filepath.Base(path), stopSuffix)
	id, idErr := model.ParseVMID(name)
	content, readErr := os.ReadFile(path)
	message := &ovgatev1.Location{}
	if err := errors.Join(idErr, readErr, proto.Unmarshal(content, message)); err != nil {
		return model.Claim{}, err
	}
	message.VmId = id[:]
	message.State = ovgatev1.State_STATE_DELETED
	report, err := wire.DecodeClaim("", message)
	report.IsStop = isStop
	return report, err
}

// getDeletionReport returns the unconfirmed deletion of id, if there is one.
func (agent *Agent) getDeletionReport(id model.VMID) (model.Claim, bool) {
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	report := agent.table.GetReport(id)
	return report, report.Location.State == model.StateDeleted
}

// saveDeletion follows the table's deletion of id, so that a refused one never reaches the disk.
func (agent *Agent) saveDeletion(id model.VMID) error {
	if _, isUnconfirmed := agent.getDeletionReport(id); !isUnconfirmed {
		return nil // Another deletion may hold the mutex while the disk hangs.
	}
	files := &agent.deletions
	files.mutex.Lock()
	defer files.mutex.Unlock()
	report, isUnconfirmed := agent.getDeletionReport(id)
	if !isUnconfirmed {
		return nil
	}
	path := filepath.Join(files.directory, id.String())
	if report.IsStop {
		path += stopSuffix
	}
	content, err := proto.Marshal(wire.EncodeClaim(report))
	if err == nil {
		err = atomicfile.WriteBytes(path, content, 0o600)
	}
	if err != nil {
		agent.metrics.stateErrors.Inc()
		return fmt.Errorf("the deletion of VM %s is announced but not saved; repeat the call, which succeeds once data-dir or the control plane has it: %w", id, err)
	}
	return nil
}

// removeDeletion removes the file once the deletion of id is confirmed or taken back. The removal is not
// synced, because a repeated deletion is harmless.
func (agent *Agent) removeDeletion(id model.VMID) {
	files := &agent.deletions
	files.mutex.Lock()
	defer files.mutex.Unlock()
	if _, isUnconfirmed := agent.getDeletionReport(id); isUnconfirmed {
		return
	}
	path := filepath.Join(files.directory, id.String())
	if err := errors.Join(os.RemoveAll(path), os.RemoveAll(path+stopSuffix)); err != nil {
		agent.logger.Warn("deletion file not removed; the deletion is reported again after a restart", "vm", id, "error", err)
		agent.metrics.stateErrors.Inc()
	}
}
