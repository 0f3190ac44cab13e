package directory

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// historyModel is a store with the list of its catalog writes since the last fence or confirmation.
type historyModel struct {
	entries  map[string]Entry
	revision int64
	writes   []*ovgatev1.HistoryMark
}

func (model *historyModel) newState() *State {
	state := NewState()
	for key, entry := range model.entries {
		state.SetEntry(key, entry)
	}
	return state
}

func (model *historyModel) commitWrite(mutate func(*Transaction)) *ovgatev1.HistoryMark {
	transaction := model.newState().Begin()
	mutate(transaction)
	model.revision++
	model.entries = maps.Clone(model.entries)
	for _, change := range transaction.Rollback() {
		model.entries[change.Key] = Entry{Record: change.Current.Record, Revision: model.revision}
	}
	model.entries[VersionKey] = Entry{Record: &ovgatev1.Record{}, Revision: model.revision}
	mark := model.newState().GetHistoryMark()
	model.writes = append(slices.Clip(model.writes), mark)
	return mark
}

func TestStoreLacksExactlyTheWritesThatARollbackHasLost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		now := time.Unix(1_800_000_000, 0)
		beginTerm := func(transaction *Transaction) { transaction.BeginTerm(now, false) }
		store := historyModel{entries: map[string]Entry{}}
		marks, disks := []*ovgatev1.HistoryMark{store.commitWrite(beginTerm)}, []historyModel{store}
		t.Repeat(map[string]func(*rapid.T){
			"write":   func(*rapid.T) { marks = append(marks, store.commitWrite(func(*Transaction) {})) },
			"restart": func(*rapid.T) { marks = append(marks, store.commitWrite(beginTerm)) },
			"copy":    func(*rapid.T) { disks = append(disks, store) },
			"roll back": func(t *rapid.T) {
				store = rapid.SampledFrom(disks).Draw(t, "disk")
				store.revision += rapid.Int64Range(0, 100).Draw(t, "revision bump")
				marks = append(marks, store.commitWrite(beginTerm))
			},
			"fence and confirm": func(t *rapid.T) {
				mark := rapid.SampledFrom(marks).Draw(t, "mark")
				if !store.newState().LacksWrite(mark) {
					return
				}
				store.writes = slices.Clone(marks)
				marks = append(marks, store.commitWrite(func(transaction *Transaction) { transaction.FenceRollback(mark, now) }))
				if !store.newState().IsFenced() {
					t.Fatal("the store is not fenced")
				}
				marks = append(marks, store.commitWrite(func(transaction *Transaction) { transaction.ConfirmRestore(now) }))
			},
			"": func(t *rapid.T) {
				now = now.Add(time.Second)
				state := store.newState()
				for _, mark := range marks {
					if isLacking, expected := state.LacksWrite(mark), !slices.Contains(store.writes, mark); isLacking != expected {
						t.Fatalf("LacksWrite(%v) is %t, expected %t", mark, isLacking, expected)
					}
				}
			},
		})
	})
}

func TestDiscardedTermsAndABackwardClockFenceNoStore(t *testing.T) {
	store := historyModel{entries: map[string]Entry{}}
	for index := range 3 * maxTermCount {
		store.commitWrite(func(transaction *Transaction) { transaction.BeginTerm(time.Unix(1_800_000_000-int64(index), 0), false) })
	}
	state := store.newState()
	if index := slices.IndexFunc(store.writes, state.LacksWrite); index >= 0 || len(state.getHistory().Terms) != maxTermCount {
		t.Fatalf("the store lacks write %d and has %d terms, expected -1 and %d", index, len(state.getHistory().Terms), maxTermCount)
	}
}

func TestDiskFromBeforeTheFirstTermIsOldAndANewStoreIsNot(t *testing.T) {
	now := time.Now()
	beginTerm := func(transaction *Transaction) { now = now.Add(time.Second); transaction.BeginTerm(now, false) }
	upgraded, created := historyModel{entries: map[string]Entry{}}, historyModel{entries: map[string]Entry{}}
	upgraded.commitWrite(func(*Transaction) {})
	oldDisk := upgraded
	mark := upgraded.commitWrite(beginTerm)
	oldDisk.commitWrite(beginTerm)
	created.commitWrite(beginTerm)
	if isOld, isNewOld := oldDisk.newState().LacksWrite(mark), created.newState().LacksWrite(mark); !isOld || isNewOld {
		t.Fatalf("LacksWrite is %t for the old disk and %t for the new store, expected true and false", isOld, isNewOld)
	}
}

func TestPositionIsContainedOnlyIfItsLocationsSurvive(t *testing.T) {
	beginTerm := func(transaction *Transaction) { transaction.BeginTerm(time.Now(), false) }
	store := historyModel{entries: map[string]Entry{}}
	termID := store.commitWrite(beginTerm).TermId
	store.revision++
	store.entries["report"] = Entry{Record: &ovgatev1.Record{}, Revision: store.revision}
	kept, lost := &ovgatev1.StorePosition{TermId: termID, Revision: store.revision}, &ovgatev1.StorePosition{TermId: termID, Revision: store.revision + 1}
	store.revision += 100 // An external snapshot is restored with higher revisions.
	store.commitWrite(beginTerm)
	state := store.newState()
	contains := func(positions ...*ovgatev1.StorePosition) bool { return state.ContainsPositions(positions) }
	if results := []bool{contains(kept), contains(kept, lost), contains(&ovgatev1.StorePosition{TermId: termID + 1})}; !slices.Equal(results, []bool{true, false, false}) {
		t.Fatalf("a kept position, a lost one and one of another term are contained: %v, expected only the first", results)
	}
	state.Begin().RegisterNode(&ovgatev1.StoredNode{Registration: &ovgatev1.Registration{Role: ovgatev1.Role_ROLE_CONTROL, Name: "of-19bcf43"}})
	if contains(kept) {
		t.Fatal("a position is contained beside a control node that begins no term")
	}
}

func TestRestoreWithoutATermAccountsOnlyForEarlierMarks(t *testing.T) {
	now := time.Now()
	beginTerm := func(transaction *Transaction) { now = now.Add(time.Second); transaction.BeginTerm(now, false) }
	store := historyModel{entries: map[string]Entry{}}
	store.commitWrite(beginTerm)
	restored := store
	earlier := store.commitWrite(beginTerm)
	restored.commitWrite(func(transaction *Transaction) { now = now.Add(time.Second); transaction.setTime(restoreKey, now) })
	oldDisk := restored
	later := restored.commitWrite(beginTerm)
	oldDisk.commitWrite(beginTerm)
	results := []bool{restored.newState().LacksWrite(earlier), restored.newState().LacksWrite(later), oldDisk.newState().LacksWrite(later)}
	if expected := []bool{false, false, true}; !slices.Equal(results, expected) {
		t.Fatalf("LacksWrite is %v for the earlier mark, the later one, and the later one on an old disk, expected %v", results, expected)
	}
}
