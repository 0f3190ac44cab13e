package promises

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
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
	// samplesPerProfile is the number of samples from one heap profile to the next.
	samplesPerProfile = 60

	compactedRevisionValue = "store_compacted_revision"
)

// sample holds one process's gauges, and the sizes of its files.
type sample struct {
	Time   time.Time
	Node   string
	PID    int
	Values map[string]float64
}

// recordSamples appends a sample of each running process to samplesFile at every sampleInterval.
// It also saves heap profiles of the nodes that are never restarted, to locate a leak.
func (r *run) recordSamples(ctx context.Context, directory string) {
	file, err := os.Create(filepath.Join(directory, samplesFile))
	if r.reportError(err); err != nil {
		return
	}
	defer file.Close()
	for sampleCount := 1; sleepFor(ctx, sampleInterval); sampleCount++ {
		for _, process := range r.listProcesses() {
			if r.isSpared(process.Name) && sampleCount%samplesPerProfile == 0 {
				// A node that is frozen or cut off does not answer.
				if profile, err := fetchPage(strings.TrimSuffix(process.MetricsURL, "metrics") + "debug/pprof/heap?gc=1"); err == nil {
					name := fmt.Sprintf("%s-heap-%03d.pprof", process.Name, sampleCount/samplesPerProfile)
					r.reportError(os.WriteFile(filepath.Join(directory, name), profile, 0o600))
				}
			}
			if values := readValues(process); values != nil {
				r.reportError(json.NewEncoder(file).Encode(sample{time.Now(), process.Name, process.PID, values}))
			}
		}
	}
}

func fetchPage(url string) ([]byte, error) {
	response, err := (&http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}).Get(url)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// readValues returns nil for a process that does not answer.
func readValues(process harness.Node) map[string]float64 {
	text, err := fetchPage(process.MetricsURL)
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
	_ = filepath.WalkDir(process.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			values["data_directory_bytes"] += float64(info.Size())
			if entry.Name() == "db" {
				values["store_database_bytes"] += float64(info.Size())
				values[compactedRevisionValue] = max(values[compactedRevisionValue], float64(readCompactedRevision(path)))
			}
		}
		return nil
	})
	return values
}

// readCompactedRevision returns the revision of the last finished compaction in etcd's database at path, or 0.
// The member has locked the file, so this searches its pages. A free page can only have an earlier revision.
func readCompactedRevision(path string) (revision uint64) {
	data, _ := os.ReadFile(path) // A restart may have removed it.
	// The value follows its key. It has a revision of 8 bytes, a separator and a sub-revision of 0.
	for _, value := range bytes.Split(data, []byte("finishedCompactRev"))[1:] {
		if len(value) > 8 && bytes.HasPrefix(value[8:], []byte("_\x00\x00\x00\x00\x00\x00\x00\x00")) {
			revision = max(revision, binary.BigEndian.Uint64(value))
		}
	}
	return revision
}
