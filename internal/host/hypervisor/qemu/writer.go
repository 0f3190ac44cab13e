package qemu

import (
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/ovgate/ovgate/internal/util/atomicfile"
)

// maxWriteDelay is the time for which the changes of a file may delay a domain's migration.
const maxWriteDelay = 100 * time.Millisecond

// backgroundWriter changes the files of libvirt domains. libvirt migrates regardless of them, and a domain's metadata
// replaces its file, so a caller waits for neither a slow disk nor an error. It is safe for concurrent use.
type backgroundWriter struct {
	logger *slog.Logger
	// applyChange takes the arguments of setContent.
	applyChange func(path string, content []byte) error

	mutex sync.Mutex
	// pending holds the last content of each path that the goroutine has not taken. It is nil while that does not run.
	pending map[string][]byte
	// done is closed when the goroutine ends. No caller waits for that beyond deadline.
	done     chan struct{}
	deadline time.Time
}

func writeOrRemoveFile(path string, content []byte) error {
	if content == nil {
		return os.RemoveAll(path)
	}
	return atomicfile.WriteBytes(path, content, 0o600)
}

// setContent replaces the file at path, or removes it if content is nil.
func (writer *backgroundWriter) setContent(path string, content []byte) {
	writer.mutex.Lock()
	if writer.pending == nil {
		writer.pending, writer.done, writer.deadline = map[string][]byte{}, make(chan struct{}), time.Now().Add(maxWriteDelay)
		go writer.applyChanges()
	}
	writer.pending[path] = content
	done, deadline := writer.done, writer.deadline
	writer.mutex.Unlock()
	select {
	case <-done:
	case <-time.After(time.Until(deadline)):
	}
}

// waitForChanges returns once every earlier change has been applied.
func (writer *backgroundWriter) waitForChanges() {
	writer.mutex.Lock()
	done := writer.done
	writer.mutex.Unlock()
	if done != nil {
		<-done
	}
}

func (writer *backgroundWriter) applyChanges() {
	for changes := writer.takeChanges(); len(changes) > 0; changes = writer.takeChanges() {
		for path, content := range changes {
			if err := writer.applyChange(path, content); err != nil {
				writer.logger.Warn("the record of a libvirt domain was not saved or removed", "path", path, "error", err)
			}
		}
	}
}

// takeChanges records the goroutine's end if there are none.
func (writer *backgroundWriter) takeChanges() map[string][]byte {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	changes := writer.pending
	writer.pending = map[string][]byte{}
	if len(changes) == 0 {
		writer.pending = nil
		close(writer.done)
	}
	return changes
}
