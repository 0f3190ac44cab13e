package gateway

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/util/atomicfile"
	"github.com/ovgate/ovgate/internal/util/sizelimit"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// While the store does not take an incarnation's usage, the credentials directory has a copy, which a later incarnation reports.

const (
	// usageFilePrefix precedes the incarnation's ID in the name of a file with a ReportUsageRequest.
	usageFilePrefix   = "usage-"
	usageSaveInterval = 5 * time.Second
	// overdueUsageAge exceeds the time between two collections.
	overdueUsageAge = 35 * time.Second
)

// usageFile is safe for concurrent use. Its methods wait for the disk.
type usageFile struct {
	path    string
	mutex   sync.Mutex
	exists  bool
	isFinal bool
}

// replaceBatches removes the file if batches is nil. After a call with isFinal, it ignores those without.
func (file *usageFile) replaceBatches(batches []*ovgatev1.UsageBatch, isFinal bool) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if file.isFinal && !isFinal {
		return
	}
	var err error
	if batches != nil {
		var content []byte
		if content, err = proto.Marshal(&ovgatev1.ReportUsageRequest{Batches: batches}); err == nil {
			err = atomicfile.WriteBytes(file.path, content, 0o600)
		}
	} else if file.exists {
		err = os.RemoveAll(file.path)
	}
	if file.exists, file.isFinal = batches != nil, isFinal; err != nil {
		slog.Error("file of unreported usage not updated", "path", file.path, "error", err)
	}
}

// saveOverdueBatches keeps the results of listBatches in the file from when the first one is overdue until the store has
// the last one, which has the outage's counts. It returns when ctx ends.
func (file *usageFile) saveOverdueBatches(ctx context.Context, listBatches func() []*ovgatev1.UsageBatch) {
	var sequence, lastOverdueSequence uint64
	for since := time.Now(); wait.Sleep(ctx, usageSaveInterval); {
		batches := listBatches()
		if batches[0].Sequence != sequence || len(batches[0].Rows) == 0 {
			sequence, since = batches[0].Sequence, time.Now()
		}
		if time.Since(since) >= overdueUsageAge {
			lastOverdueSequence = batches[len(batches)-1].Sequence
		} else if sequence > lastOverdueSequence || len(batches[0].Rows) == 0 {
			batches = nil
		}
		file.replaceBatches(batches, false)
	}
}

// runSavedUsageReports reports the files that ended incarnations have left, until ctx ends.
func (inc *incarnation) runSavedUsageReports(ctx context.Context) {
	for wait.Sleep(ctx, usageSaveInterval) {
		entries, _ := os.ReadDir(inc.config.Credentials) // The reload of the credentials logs a failure.
		for _, entry := range entries {
			suffix, hasPrefix := strings.CutPrefix(entry.Name(), usageFilePrefix)
			id, err := strconv.ParseUint(suffix, 16, 64)
			if !hasPrefix || err != nil {
				continue
			}
			path := filepath.Join(inc.config.Credentials, entry.Name())
			if err := inc.reportSavedUsage(ctx, path, model.IncarnationID(id)); err != nil && !errors.Is(err, fs.ErrNotExist) && ctx.Err() == nil {
				slog.Warn("saved usage not reported", "path", path, "error", err)
			}
		}
	}
}

// reportSavedUsage waits until owner has ended and has had the time to report. The store takes each sequence number once,
// so the file's last batch would replace the larger one of a running owner.
func (inc *incarnation) reportSavedUsage(ctx context.Context, path string, owner model.IncarnationID) error {
	if inc.mesh.GetVerdictAge(owner) < finalUsageTimeout {
		info, err := os.Stat(path)
		if err == nil && time.Since(info.ModTime()) > mesh.VerdictRetention {
			return os.Remove(path) // The store has forgotten its sequence numbers.
		}
		return err
	}
	content, err := sizelimit.ReadFile(path)
	if err != nil {
		return err
	}
	request := &ovgatev1.ReportUsageRequest{}
	if err = proto.Unmarshal(content, request); err == nil {
		if err = inc.controls.ReportUsage(ctx, request.Batches); err != nil && !isFinalUsageError(err) {
			return err
		}
	}
	return errors.Join(err, os.Remove(path))
}
