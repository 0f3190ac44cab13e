package feed

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protojson"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/util/atomicfile"
	"github.com/ovgate/ovgate/internal/util/sizelimit"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// PortUseFile is the file of a gateway's credentials directory that holds the last use of each public port.
const PortUseFile = "public-ports.json"

// portFile writes in the background, so that a slow disk does not delay the feed.
type portFile struct {
	path   string
	logger *slog.Logger
	// newest is the content that the file has or will get. pending is nil once its write has begun.
	newest, pending atomic.Pointer[ovgatev1.PortUses]
	changed         wait.Signal
}

// loadUses only logs a failure, because the feed replaces the content unless the store has rolled back.
func (file *portFile) loadUses() {
	saved := &ovgatev1.PortUses{}
	content, err := sizelimit.ReadFile(file.path)
	if err == nil {
		err = protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(content, saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		file.logger.Error("uses of public ports not loaded", "path", file.path, "error", err)
		return
	}
	file.newest.Store(saved)
}

func (file *portFile) queueUses(uses []*ovgatev1.ReleasedPort) {
	content := &ovgatev1.PortUses{Uses: uses}
	file.newest.Store(content)
	file.pending.Store(content)
	file.changed.Notify()
}

// runWriter returns when ctx has ended and the last uses are written.
func (file *portFile) runWriter(ctx context.Context) {
	defer file.writePending()
	for {
		select {
		case <-ctx.Done():
			return
		case <-file.changed:
			file.writePending()
		}
	}
}

func (file *portFile) writePending() {
	uses := file.pending.Swap(nil)
	if uses == nil {
		return
	}
	content, err := protojson.Marshal(uses)
	if err == nil {
		err = atomicfile.WriteBytes(file.path, content, 0o600)
	}
	if err != nil {
		file.logger.Error("uses of public ports not saved", "path", file.path, "error", err)
	}
}
