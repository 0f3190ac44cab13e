package logqueue

import (
	"io"
	"os"
	"strings"
	"testing"
	"time"
)

// blockingOutput takes one record for each receive from the channel.
type blockingOutput chan string

func (output blockingOutput) Write(record []byte) (int, error) {
	output <- string(record)
	return len(record), nil
}

// recoverRecords returns what the next process logs from the files in directory.
func recoverRecords(t *testing.T, directory string) string {
	entries, err := os.ReadDir(directory)
	if err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	successor := &spool{writer: New(&output), directory: directory}
	for _, entry := range entries {
		successor.recoverFile(directory + "/" + entry.Name())
	}
	waitForOutput(successor.writer)
	successor.updateFile()
	return output.String()
}

func TestSpoolHasExactlyTheQueuedRecords(t *testing.T) {
	output, directory := make(blockingOutput), t.TempDir()
	saved := &spool{writer: New(output), directory: directory}
	// The output stays two records behind, and takes so many bytes that the file is replaced.
	var records []string
	for index, letter := range "abcdefghijkl" {
		records = append(records, strings.Repeat(string(letter), maxQueuedSize/5)+"\n")
		_, _ = io.WriteString(saved.writer, records[index])
		if index >= 2 {
			<-output
			for handledCount := uint64(0); handledCount < uint64(index-1); _, handledCount = saved.writer.getCounts() {
				time.Sleep(time.Millisecond)
			}
		}
		if saved.updateFile(); saved.size > 2*maxQueuedSize {
			t.Fatalf("the file has %d bytes, expected at most %d", saved.size, 2*maxQueuedSize)
		}
	}
	if recovered := recoverRecords(t, directory); recovered != "" {
		t.Errorf("recovered %d bytes of a running process, expected none", len(recovered))
	}
	saved.file.Close()
	for _, expected := range []string{records[10] + records[11], ""} {
		if recovered := recoverRecords(t, directory); recovered != expected {
			t.Errorf("recovered %d bytes from %.1q on, expected %d from %.1q on", len(recovered), recovered, len(expected), expected)
		}
	}
}

func TestSpooledRecordNeedsNoOtherCopy(t *testing.T) {
	for directory, isWritable := range map[string]bool{t.TempDir(): true, t.TempDir() + "/missing": false} {
		saved := &spool{writer: New(make(blockingOutput)), directory: directory}
		_, _ = io.WriteString(saved.writer, "record\n")
		hasRun := false
		saved.writer.RunAfterOutput(func() { hasRun = true })
		if saved.updateFile(); hasRun != isWritable {
			t.Errorf("with the spool in %s, the callback has run: %t, expected %t", directory, hasRun, isWritable)
		}
	}
}
