package mirror

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/store"
)

// ReviseBackup is store.Config.ReviseBackup. It applies directory.Transaction.RecordRestore to values,
// and deletes the control nodes other than members, which would count in verdict quorums.
func ReviseBackup(values map[string][]byte, members []store.Member) error {
	state := directory.NewState()
	var formerControls []string
	for storeKey, value := range values {
		key, isRecord := strings.CutPrefix(storeKey, keyPrefix)
		if !isRecord {
			continue
		}
		record, err := directory.DecodeRecord(key, value)
		if err != nil {
			return err
		}
		node := record.GetNode().GetRegistration()
		if node.GetRole() == ovgatev1.Role_ROLE_CONTROL && !slices.ContainsFunc(members, func(member store.Member) bool { return member.Name == node.Name }) {
			delete(values, storeKey)
			formerControls = append(formerControls, node.Name)
			continue
		}
		state.SetEntry(key, directory.Entry{Record: record})
	}
	transaction := state.Begin()
	if err := transaction.RecordRestore(time.Now()); err != nil {
		return err
	}
	transaction.RecordFormerControls(formerControls)
	for _, change := range transaction.Rollback() {
		value, err := proto.Marshal(change.Current.Record)
		if err != nil {
			return fmt.Errorf("encode record %s: %w", change.Key, err)
		}
		values[keyPrefix+change.Key] = value
	}
	return nil
}
