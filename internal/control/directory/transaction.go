package directory

import (
	"net/netip"
	"slices"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// Mutation validates a request against the Transaction's State and makes its writes. It runs again
// after a conflict, so it must overwrite its results and have no other effect.
type Mutation func(*Transaction) error

// Change describes the write of one key.
type Change struct {
	Key               string
	Previous, Current Entry
}

// Transaction applies writes to its State at once, so that later mutations see them, and can undo them.
type Transaction struct {
	*State
	// UnreportedHosts is set by a caller that allocates, to the hosts that have not reported since a possible rollback.
	UnreportedHosts []string
	// ReservedAddresses is set by a caller that registers a gateway, to Janitor.ListReservedAddresses.
	ReservedAddresses []netip.Addr

	log          []Change
	byteCount    int
	dependencies []string
	// lastAddresses holds, by VNI, the address that the Transaction has allocated last.
	lastAddresses map[uint32]netip.Addr
}

// Begin starts a Transaction. Nothing else may use state until its Rollback.
func (state *State) Begin() *Transaction {
	return &Transaction{State: state, lastAddresses: map[uint32]netip.Addr{}}
}

// setRecord writes key. A nil record deletes it.
func (transaction *Transaction) setRecord(key string, record *ovgatev1.Record) {
	current := Entry{Record: record}
	transaction.log = append(transaction.log, Change{Key: key, Previous: transaction.SetEntry(key, current), Current: current})
	transaction.byteCount += len(key) + proto.Size(record)
}

// addDependency makes a concurrent write of key a conflict.
func (transaction *Transaction) addDependency(key string) {
	if !slices.Contains(transaction.dependencies, key) {
		transaction.dependencies = append(transaction.dependencies, key)
	}
}

// ListDependencies returns the keys that must be unchanged at the commit, besides the written ones.
func (transaction *Transaction) ListDependencies() []string { return transaction.dependencies }

// Size returns the number of writes so far, and their size in bytes.
func (transaction *Transaction) Size() (writeCount, byteCount int) {
	return len(transaction.log), transaction.byteCount
}

// Apply runs mutation, and undoes its writes if it fails.
func (transaction *Transaction) Apply(mutation Mutation) error {
	writeCount, byteCount := transaction.Size()
	dependencyCount := len(transaction.dependencies)
	err := mutation(transaction)
	if err != nil {
		transaction.undoWrites(writeCount)
		transaction.byteCount = byteCount
		transaction.dependencies = transaction.dependencies[:dependencyCount]
	}
	return err
}

func (transaction *Transaction) undoWrites(keptCount int) {
	for _, change := range slices.Backward(transaction.log[keptCount:]) {
		transaction.SetEntry(change.Key, change.Previous)
	}
	transaction.log = transaction.log[:keptCount]
}

// Rollback restores the State, and returns the net change of each written key.
func (transaction *Transaction) Rollback() []Change {
	var changes []Change
	indexByKey := map[string]int{}
	for _, change := range transaction.log {
		if index, ok := indexByKey[change.Key]; ok {
			changes[index].Current = change.Current
		} else {
			indexByKey[change.Key] = len(changes)
			changes = append(changes, change)
		}
	}
	transaction.undoWrites(0)
	return changes
}
