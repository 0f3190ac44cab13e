package mirror

import (
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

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
		record, err := directory.DecodeRecord(key, value)
		if err != nil {
			return err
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
