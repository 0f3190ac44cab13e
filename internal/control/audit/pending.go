package audit

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
)

// ImportPending logs and removes the records that a process of 19bcf43 has left in directory, one file for each write.
func (log *Log) ImportPending(ctx context.Context, directory string) {
	entries, _ := os.ReadDir(directory) // Only that version creates the directory.
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		content, readErr := os.ReadFile(path)
		info, infoErr := entry.Info()
		var stored [][]struct{ Key, Text string }
		if errors.Join(readErr, infoErr, json.Unmarshal(content, &stored)) != nil {
			continue // An incomplete file preceded no commit.
		}
		for _, attrs := range stored {
			var record Record
			for _, attr := range attrs {
				record = append(record, slog.String(attr.Key, attr.Text))
			}
			log.Logger.LogAttrs(ctx, slog.LevelInfo, "audit", append(record, UnknownOutcome, slog.Time("attempted_at", info.ModTime()))...)
		}
		_ = os.Remove(path) // The next process then repeats the records.
	}
}
