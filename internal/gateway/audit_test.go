package gateway

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func newSummary(index int) *ovgatev1.Session {
	return &ovgatev1.Session{Id: strconv.Itoa(index), ToGuest: &ovgatev1.SessionLeg{}, ToClient: &ovgatev1.SessionLeg{}}
}

func TestClosesAreAuditedInOrderWithTheirOwnTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const closeCount = 25
		reader, writer := io.Pipe()
		auditor := closeAuditor{handler: slog.NewTextHandler(writer, nil)}
		start := time.Now()
		go func() {
			for index := range closeCount {
				auditor.addClose(newSummary(index), "closed")
				time.Sleep(time.Millisecond)
			}
		}()
		lines := bufio.NewScanner(reader)
		for index := range closeCount {
			lines.Scan()
			expectedTime := start.Add(time.Duration(index) * time.Millisecond).Format("15:04:05.000")
			if line := lines.Text(); !strings.Contains(line, expectedTime) || !strings.Contains(line, fmt.Sprintf(" session=%d ", index)) {
				t.Errorf("record %d is %q, expected that session at %s", index, line, expectedTime)
			}
		}
	})
}

func TestFlushWritesThePendingCloses(t *testing.T) {
	var output strings.Builder
	auditor := closeAuditor{handler: slog.NewTextHandler(&output, nil)}
	auditor.addClose(newSummary(0), "closed")
	auditor.addClose(newSummary(1), "closed")
	auditor.flushCloses()
	if count := strings.Count(output.String(), "event=session_close"); count != 2 {
		t.Errorf("the log has %d records after the flush, expected 2", count)
	}
}
