package mirror

import (
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
)

// ReviseBackup is store.Config.ReviseBackup. It applies directory.Transaction.RecordRestore to values.
func ReviseBackup(values map[string][]byte) error {
	state := directory.NewState()
	for storeKey, value := range values {
		key, isRecord := strings.CutPrefix(storeKey, keyPrefix)
		if !isRecord {
			continue
		}
		record := &ovgatev1.Record{}
		if err := proto.Unmarshal(value, record); err != nil {
			return fmt.Errorf("decode record %s: %w", key, err)
		}
		state.SetEntry(key, directory.Entry{Record: record})
	}
	transaction := state.Begin()
	if err := transaction.RecordRestore(time.Now()); err != nil {
		return err
	}
	for _, change := range transaction.Rollback() {
		value, err := proto.Marshal(change.Current.Record)
		if err != nil {
			return fmt.Errorf("encode record %s: %w", change.Key, err)
		}
		values[keyPrefix+change.Key] = value
	}
	return nil
}
