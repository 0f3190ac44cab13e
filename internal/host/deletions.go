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

	"github.com/ovgate/ovgate/internal/atomicfile"
	"github.com/ovgate/ovgate/internal/model"
)

// deletionDirectoryName includes the version of the format: an empty file, named by the VM's ID, for
// each deletion that the directory has not confirmed. It is synced before Delete returns.
//
// A hypervisor repeats the attachments after a restart, but not the deletions. A deletion is the one
// location that an old disk may state, because nothing supersedes it.
const deletionDirectoryName = "deletions.v1"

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
		id, err := model.ParseVMID(entry.Name())
		if err == nil {
			agent.updateTable(func(now time.Time) { err = agent.table.Delete(now, id) })
		}
		if err != nil {
			agent.logger.Warn("deletion file ignored", "path", filepath.Join(agent.deletions.directory, entry.Name()), "error", err)
		}
	}
	return nil
}

// saveDeletion follows the table's deletion of id, so that a refused one never reaches the disk.
func (agent *Agent) saveDeletion(id model.VMID) error {
	files := &agent.deletions
	files.mutex.Lock()
	defer files.mutex.Unlock()
	if entry, _ := agent.getVM(id); !entry.Unreported {
		return nil
	}
	if err := atomicfile.WriteBytes(filepath.Join(files.directory, id.String()), nil, 0o600); err != nil {
		agent.metrics.stateErrors.Inc()
		return fmt.Errorf("the deletion of VM %s is announced but not saved; repeat the call, which succeeds once data-dir or the control plane has it: %w", id, err)
	}
	return nil
}

// removeDeletion follows the table's confirmation of the deletion of id. The removal is not
// synced, because a repeated deletion is harmless.
func (agent *Agent) removeDeletion(id model.VMID) {
	files := &agent.deletions
	files.mutex.Lock()
	defer files.mutex.Unlock()
	if err := os.RemoveAll(filepath.Join(files.directory, id.String())); err != nil {
		agent.logger.Warn("deletion file not removed; the deletion is reported again after a restart", "vm", id, "error", err)
		agent.metrics.stateErrors.Inc()
	}
}
