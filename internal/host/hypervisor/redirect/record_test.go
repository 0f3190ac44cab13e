package redirect

import (
	"fmt"
	"net/netip"
	"os"
	"testing"
)

func TestRecordForgetsPrefixesOnlyForCompleteRanges(t *testing.T) {
	record := NewRangeRecord(t.TempDir())
	for _, step := range []struct {
		prefix     string
		isComplete bool
		expected   string
	}{
		{"10.0.0.0/24", false, "[10.0.0.0/24]"},
		{"10.0.1.0/24", false, "[10.0.1.0/24 10.0.0.0/24]"},
		{"10.0.1.0/24", true, "[10.0.1.0/24]"},
	} {
		if err := record.WriteRanges(Ranges{Prefixes: []netip.Prefix{netip.MustParsePrefix(step.prefix)}, IsComplete: step.isComplete}); err != nil {
			t.Fatal(err)
		}
		if prefixes, err := record.ReadPrefixes(); err != nil || fmt.Sprint(prefixes) != step.expected {
			t.Errorf("the record has %v with error %v, expected %s", prefixes, err, step.expected)
		}
	}
}

func TestDamagedRecordIsRefused(t *testing.T) {
	record := NewRangeRecord(t.TempDir())
	for _, content := range []string{"", `[""]`, `["10.0.0.0"]`, `["::/0"]`} {
		if err := os.WriteFile(string(record), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if prefixes, err := record.ReadPrefixes(); err == nil {
			t.Errorf("%q was read as %v", content, prefixes)
		}
	}
}
