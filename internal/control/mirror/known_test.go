package mirror

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/store"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

// The removal revokes the placements that the node has signed since the backup, before host-1 can present one.
func TestKnownBugMemberOrYoungerControlNodeIsRemovedBeforeTheHostsReports(t *testing.T) {
	transaction, values := directory.NewState().Begin(), map[string][]byte{}
	transaction.RegisterNode(&ovgatev1.StoredNode{Registration: &ovgatev1.Registration{Name: "member", Role: ovgatev1.Role_ROLE_CONTROL}})
	for _, change := range transaction.Rollback() {
		value, err := proto.Marshal(change.Current.Record)
		requireSuccess(t, err)
		values[keyPrefix+change.Key] = value
	}
	requireSuccess(t, ReviseBackup(values, []store.Member{{Name: "member"}}))
	state := directory.NewState()
	for storeKey, value := range values {
		key := strings.TrimPrefix(storeKey, keyPrefix)
		record, err := directory.DecodeRecord(key, value)
		requireSuccess(t, err)
		state.SetEntry(key, directory.Entry{Record: record})
	}
	for _, name := range []string{"member", "younger"} {
		if err := state.CheckFormerControlRemoval(name, []string{"host-1"}); err != nil {
			t.Errorf("the removal of %s returned %v, expected success; if the bug is fixed, update the known issues", name, err)
		}
	}
}
