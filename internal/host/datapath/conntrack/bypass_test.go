package conntrack

import (
	"reflect"
	"slices"
	"testing"
)

// A record that needs each segment of a connection would silently miss those of the fast path.
func TestIsSteadyConsidersEveryRecord(t *testing.T) {
	considered := []string{"entries", "aborted", "abortCounts", "fences", "inquiries", "queryRound", "hasNewInquiry", "replays", "replaySize", "supersededReplays"}
	for field := range reflect.TypeFor[Table]().Fields() {
		if !slices.Contains(considered, field.Name) {
			t.Errorf("Table has the field %s: make IsSteady false for the connections whose segments it needs, and list it here", field.Name)
		}
	}
}
