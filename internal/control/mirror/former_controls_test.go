package mirror

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/store"
)

func TestFormerControlNodeIsRemovedOnlyAfterTheHostsReports(t *testing.T) {
	transaction, values := directory.NewState().Begin(), map[string][]byte{}
	for _, name := range []string{"lost", "kept"} {
		transaction.RegisterNode(&ovgatev1.StoredNode{Registration: &ovgatev1.Registration{Name: name, Role: ovgatev1.Role_ROLE_CONTROL}})
	}
	for _, change := range transaction.Rollback() {
		value, err := proto.Marshal(change.Current.Record)
		requireSuccess(t, err)
		values[keyPrefix+change.Key] = value
	}
	requireSuccess(t, ReviseBackup(values, []store.Member{{Name: "kept"}}))
	state := directory.NewState()
	for storeKey, value := range values {
		key := strings.TrimPrefix(storeKey, keyPrefix)
		record, err := directory.DecodeRecord(key, value)
		requireSuccess(t, err)
		state.SetEntry(key, directory.Entry{Record: record})
	}
	unreportedHosts := []string{"host-1"}
	if err := state.CheckFormerControlRemoval("lost", unreportedHosts); err == nil || !strings.Contains(err.Error(), "host-1") {
		t.Errorf("the removal returned %v, expected a refusal that names host-1", err)
	}
	requireSuccess(t, state.CheckFormerControlRemoval("lost", nil))
	requireSuccess(t, state.CheckFormerControlRemoval("gateway-0", unreportedHosts))
}
