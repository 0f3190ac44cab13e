package audit

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

// A process can be killed between a commit and the output of its records. So they are in a file from
// before the commit until that output. The file is not synced: the log itself is not either.
// The file of a record that the full queue has dropped stays until the next start.

// storedAttr keeps an attribute's kind, which decides its form in a JSON log.
type storedAttr struct {
	Key, Text string
	Kind      slog.Kind
}

func (stored storedAttr) decodeAttr() slog.Attr {
	if number, err := strconv.ParseInt(stored.Text, 10, 64); err == nil && stored.Kind == slog.KindInt64 {
		return slog.Int64(stored.Key, number)
	}
	if stored.Kind == slog.KindBool {
		return slog.Bool(stored.Key, stored.Text == "true")
	}
	return slog.String(stored.Key, stored.Text)
}

// newPendingPath returns paths that sort by time.
func (log *Log) newPendingPath() string {
	return filepath.Join(log.Directory, fmt.Sprintf("%020d-%s", time.Now().UnixNano(), rand.Text()))
}

// savePending only logs a failure: a full disk must not prevent the deletion of a token.
func (log *Log) savePending(path string, records []Record) {
	stored := make([][]storedAttr, len(records))
	for index, record := range records {
		for _, attr := range record {
			stored[index] = append(stored[index], storedAttr{attr.Key, attr.Value.String(), attr.Value.Kind()})
		}
	}
	content, err := json.Marshal(stored)
	if err == nil {
		err = errors.Join(os.MkdirAll(log.Directory, 0o700), os.WriteFile(path, content, 0o600))
	}
	if hadFailed := log.hasSaveFailed.Swap(err != nil); err != nil && !hadFailed {
		log.Logger.Warn("audit records not saved before their commit", "error", err)
	}
}

func (log *Log) removePending(path string) {
	log.Queue.RunAfterOutput(func() {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			log.Logger.Warn("audit records will be repeated at the next start", "error", err)
		}
	})
}

// ReplayPending logs the records that an earlier process has left, with UnknownOutcome and the time of
// their commit. It must precede every Write, and no other process may use Directory.
func (log *Log) ReplayPending(ctx context.Context) {
	entries, _ := os.ReadDir(log.Directory) // savePending reports an unusable directory.
	for _, entry := range entries {
		path := filepath.Join(log.Directory, entry.Name())
		content, readErr := os.ReadFile(path)
		info, infoErr := entry.Info()
		var stored [][]storedAttr
		isDropped := false
		// An incomplete file preceded no commit.
		if errors.Join(readErr, infoErr, json.Unmarshal(content, &stored)) == nil {
			for _, attrs := range stored {
				var record Record
				for _, attr := range attrs {
					record = append(record, attr.decodeAttr())
				}
				isDropped = log.queueRecord(ctx, append(record, UnknownOutcome, slog.Time("attempted_at", info.ModTime()))) || isDropped
			}
		}
		if !isDropped {
			log.removePending(path)
		}
	}
}
