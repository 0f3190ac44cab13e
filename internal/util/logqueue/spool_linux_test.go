package logqueue

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// recoverRecords returns what the next process logs from the files in directory.
func recoverRecords(t *testing.T, directory string) string {
	var output strings.Builder
	successor := New(&output)
	requireNoError(t, successor.RecoverSpools(directory))
	waitForOutput(successor)
	return output.String()
}

// blockingOutput takes one record for each receive from the channel.
type blockingOutput chan string

func (output blockingOutput) Write(record []byte) (int, error) {
	output <- string(record)
	return len(record), nil
}

func TestRecordsOutlastAnImmediateKill(t *testing.T) {
	if directory := os.Getenv("SPOOL_TEST_DIRECTORY"); directory != "" {
		output := make(blockingOutput)
		writer := New(output)
		requireNoError(t, writer.StartSpool(directory))
		writer.HoldRecord([]byte("held\n"))
		_, _ = io.WriteString(writer, "written\n")
		<-output
		waitForOutput(writer)
		writer.HoldRecord([]byte("released\n"))()
		_, _ = io.WriteString(writer, "queued\n")
		requireNoError(t, syscall.Kill(os.Getpid(), syscall.SIGKILL))
	}
	directory := t.TempDir()
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "SPOOL_TEST_DIRECTORY="+directory)
	if output, err := child.CombinedOutput(); err == nil || err.Error() != "signal: killed" {
		t.Fatalf("the process ended with %v and output %q, expected SIGKILL", err, output)
	}
	for _, expected := range []string{"held\nqueued\n", ""} {
		if recovered := recoverRecords(t, directory); recovered != expected {
			t.Errorf("recovered %q, expected %q", recovered, expected)
		}
	}
}

func TestSpoolStaysWithItsProcessUntilItIsEmpty(t *testing.T) {
	output, directory := make(blockingOutput), t.TempDir()
	writer := New(output)
	requireNoError(t, writer.StartSpool(directory))
	_, _ = io.WriteString(writer, "queued\n")
	if recovered := recoverRecords(t, directory); recovered != "" {
		t.Errorf("recovered %q of a running process, expected nothing", recovered)
	}
	requireFileCount := func(expected int) {
		t.Helper()
		writer.RemoveEmptySpool()
		if entries, err := os.ReadDir(directory); err != nil || len(entries) != expected {
			t.Fatalf("the directory has %v with error %v, expected %d files", entries, err, expected)
		}
	}
	requireFileCount(1)
	<-output
	waitForOutput(writer)
	requireFileCount(0)
}

func TestLineFileOfTheLastReleaseIsRecovered(t *testing.T) {
	directory := t.TempDir()
	const content = "\x00\x00\x00\x00\x00\x00\x00\x10written\nfirst\nsecond\nincomplete"
	requireNoError(t, os.WriteFile(filepath.Join(directory, lineFilePrefix+"1"), []byte(content), 0o600))
	if recovered := recoverRecords(t, directory); recovered != "first\nsecond\n" {
		t.Errorf("recovered %q, expected the two complete pending lines", recovered)
	}
}

// The kernel releases a killed process's mapping only once no reader of /proc refers to it.
func TestRecoveryFreesTheSpaceOfAFileThatIsStillInUse(t *testing.T) {
	directory := t.TempDir()
	writer := New(io.Discard)
	requireNoError(t, writer.StartSpool(directory))
	file, err := os.Open(writer.spoolLock.Name())
	requireNoError(t, err)
	defer file.Close()
	requireNoError(t, writer.spoolLock.Close())
	recoverRecords(t, directory)
	status, err := file.Stat()
	requireNoError(t, err)
	if status.Size() != 0 {
		t.Errorf("the recovered file has %d bytes, expected 0", status.Size())
	}
}
