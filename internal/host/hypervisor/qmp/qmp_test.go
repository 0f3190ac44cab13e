package qmp

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
)

const transcript = `{"QMP": {"version": {"qemu": {"micro": 22, "minor": 2, "major": 7}}, "capabilities": ["oob"]}}
{"return": {}}
{"return": {"status": "inmigrate", "singlestep": false, "running": false}}
{"timestamp": {"seconds": 1, "microseconds": 2}, "event": "RESUME"}
{"timestamp": {"seconds": 1, "microseconds": 3}, "event": "NIC_RX_FILTER_CHANGED", "data": {"path": "/machine"}}
{"return": {"status": "running", "singlestep": false, "running": true}}
{"timestamp": {"seconds": 2, "microseconds": 4}, "event": "STOP"}
`

func TestReadMessagesReportsEventsAndPolls(t *testing.T) {
	var states []bool
	replyCount := 0
	err := readMessages(strings.NewReader(strings.ReplaceAll(transcript, "\n", "\r\n")), func(isRunning bool) { states = append(states, isRunning) }, func() { replyCount++ })
	if expected := []bool{false, true, true, false}; !errors.Is(err, io.EOF) || replyCount != 3 || !slices.Equal(states, expected) {
		t.Fatalf("states %v, %d replies, error %v; expected %v, 3 replies and EOF", states, replyCount, err, expected)
	}
}

func TestReadMessagesRefusesOtherMonitors(t *testing.T) {
	for input, expected := range map[string]string{
		"QEMU 7.2.22 monitor - type 'help'\r\n":                     "expected one JSON object per line",
		`{"error": {"class": "GenericError", "desc": "no access"}}`: "no access",
	} {
		err := readMessages(strings.NewReader(input), func(bool) { t.Errorf("input %q reported a state", input) }, func() {})
		if !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %q is %q, expected %q in it", input, err, expected)
		}
	}
}

func FuzzReadMessages(f *testing.F) {
	f.Add([]byte(transcript))
	f.Fuzz(func(t *testing.T, input []byte) {
		reportCount := 0
		err := readMessages(bytes.NewReader(input), func(bool) { reportCount++ }, func() {})
		if lineCount := bytes.Count(input, []byte("\n")) + 1; err == nil || reportCount > lineCount {
			t.Fatalf("%d reports for %d lines, and error %v", reportCount, lineCount, err)
		}
	})
}
