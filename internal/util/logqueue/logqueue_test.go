package logqueue

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func waitForOutput(writer *Writer) {
	if drained, _ := writer.getProgress(); drained != nil {
		<-drained
	}
}

func TestBlockedOutputLosesOnlyTheExcess(t *testing.T) {
	reader, output := io.Pipe()
	writer := New(output)
	var expected strings.Builder
	for index, letter := range "abcdef" {
		record := strings.Repeat(string(letter), maxQueuedSize/4)
		if _, err := io.WriteString(writer, record); err != nil {
			t.Fatal(err)
		}
		if index < 4 {
			expected.WriteString(record)
		}
	}
	writer.Flush()
	received := make(chan []byte)
	go func() {
		content, _ := io.ReadAll(reader)
		received <- content
	}()
	waitForOutput(writer) // On a busy machine, one of these records can take longer than Flush waits.
	_, _ = io.WriteString(writer, "last\n")
	writer.Flush()
	output.Close()
	rest, hasPrefix := strings.CutPrefix(string(<-received), expected.String())
	if !hasPrefix || !strings.HasSuffix(rest, " record_count=2\nlast\n") {
		t.Errorf("the output ends with %.200q, expected four records, the count of the lost ones and the last", rest)
	}
	_, _ = io.WriteString(writer, "refused\n")
	writer.Flush()
	if count := writer.GetLostCount(); count != 3 {
		t.Errorf("%d records are lost, expected 2 beyond the limit and 1 after the output was closed", count)
	}
}

// slowOutput takes delay for each record.
type slowOutput struct{ delay time.Duration }

func (output slowOutput) Write(record []byte) (int, error) {
	time.Sleep(output.delay)
	return len(record), nil
}

func TestFlushWaitsWhileTheOutputMakesProgress(t *testing.T) {
	const recordCount, delay = 10, flushTimeout * 9 / 10
	writer := New(slowOutput{delay})
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		for range recordCount {
			_, _ = io.WriteString(writer, "record\n")
		}
		writer.Flush()
		if elapsed := time.Since(start); elapsed != recordCount*delay {
			t.Errorf("Flush returned after %s, expected %s", elapsed, recordCount*delay)
		}
		waitForOutput(writer)
	})
}
