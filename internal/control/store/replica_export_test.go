package store

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// DescribeReplica returns the applied index and the records with which a stopped single member
// would start, or the reason for which it would not.
func DescribeReplica(config Config) (string, error) {
	directory, err := openDataDirectory(config)
	if err != nil {
		return "", err
	}
	defer directory.close()
	config.Logger = slog.New(slog.DiscardHandler)
	n := &node{config: config, directory: directory}
	if err := n.loadStoredReplica(); err != nil {
		return "start fails: " + err.Error(), nil
	}
	if plan := planStart(config, map[string]memberStatus{config.Name: n.storedStatus}); plan.action == actionWait {
		return "", errors.New(plan.waitReason)
	}
	database, err := bbolt.Open(n.stored.databasePath, 0o600, &bbolt.Options{ReadOnly: true, PreLoadFreelist: true})
	if err != nil {
		return "", err
	}
	defer database.Close()
	var description strings.Builder
	fmt.Fprintln(&description, n.stored.appliedIndex)
	err = database.View(func(tx *bbolt.Tx) error {
		keys := tx.Bucket(schema.Key.Name())
		return keys.ForEach(func(key, _ []byte) error {
			var pair mvccpb.KeyValue
			err := proto.Unmarshal(keys.Get(key), &pair)
			fmt.Fprintf(&description, "%s %s %d %v\n", pair.Key, pair.Value, pair.ModRevision, err)
			return nil
		})
	})
	return description.String(), err
}
