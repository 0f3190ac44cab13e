package promises

import (
	"context"
	"encoding/json"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

const (
	sampleInterval = 10 * time.Second
	samplesFile    = "samples.jsonl"
)

// sample holds one process's gauges, and the sizes of its files.
type sample struct {
	Time   time.Time
	Node   string
	PID    int
	Values map[string]float64
}

// recordSamples appends a sample of each running process to samplesFile at every sampleInterval.
func (r *run) recordSamples(ctx context.Context, directory string) {
	file, err := os.Create(filepath.Join(directory, samplesFile))
	if r.reportError(err); err != nil {
		return
	}
	defer file.Close()
	for sleepFor(ctx, sampleInterval) {
		for _, process := range r.listProcesses() {
			if values := readValues(process); values != nil {
				r.reportError(json.NewEncoder(file).Encode(sample{time.Now(), process.Name, process.PID, values}))
			}
		}
	}
}

// readValues returns nil for a process that does not answer.
func readValues(process harness.Node) map[string]float64 {
	response, err := (&http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}).Get(process.MetricsURL)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return nil
	}
	values := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		if number, err := strconv.ParseFloat(value, 64); err == nil && !strings.Contains(name, "_bucket") && !strings.HasPrefix(name, "go_gc_duration") {
			values[name] = number
		}
	}
	_ = filepath.WalkDir(process.DataDirectory, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			values["data_directory_bytes"] += float64(info.Size())
			if entry.Name() == "db" {
				values["store_database_bytes"] += float64(info.Size())
			}
		}
		return nil
	})
	return values
}
