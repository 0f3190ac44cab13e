package placement

import (
	"testing"

	"github.com/ovgate/ovgate/internal/model"
)

// testGateway applies the updates of tables, and acknowledges them.
type testGateway struct {
	model.Ownership
	// checkCount is the number of signatures that it would have verified.
	checkCount int
}

func newTestGateway(generation model.Generation, epoch model.Epoch, owner model.Host) *testGateway {
	return &testGateway{Ownership: model.Ownership{Location: model.Location{VM: testVM, Generation: generation, Epoch: epoch, State: model.StateRunning, Host: owner}}}
}

func getTestRegistration(name string) model.HostRegistration {
	return model.HostRegistration{Endpoint: newTestHost(int(name[len(name)-1] - '0')).Endpoint}
}

func (gateway *testGateway) exchangeUpdates(table *Table) {
	for updates := table.TakeUpdates(); len(updates) > 0; updates = table.TakeUpdates() {
		for _, update := range updates {
			if len(update.Claim.Grants) > 0 && gateway.NeedsGrant(update.Claim.Grants[0]) {
				gateway.checkCount++
			}
			gateway.Ownership, _ = gateway.ApplyClaim(update.Claim, getTestRegistration)
			table.HandleAck(startTime, 1, Answer{Location: gateway.Location})
		}
	}
}

func (gateway *testGateway) requireOwner(t *testing.T, table *Table) {
	t.Helper()
	if entry := table.GetEntry(testVM); entry.Role != RoleRunning || !entry.Accepted || !gateway.Location.Matches(entry.Location) {
		t.Fatalf("the gateway has %+v and the host %+v, expected the same accepted location", gateway.Location, entry)
	}
}

func newDestinationTable(t *testing.T) *Table {
	table := NewTable(newTestHost(1), func(grant model.Grant) (model.Grant, error) {
		t.Error("the destination signs a grant")
		return grant, nil
	})
	table.AddGateway(startTime, 1)
	return table
}

func TestResumeCostsNoSignature(t *testing.T) {
	for _, reservedEpoch := range []model.Epoch{0, 1005} {
		source, destination, gateway := newRunningTable(t, 5), newDestinationTable(t), newTestGateway(0, 5, newTestHost(0))
		requireResult(t, source.Reserve(startTime, testVM, destination.self, reservedEpoch), nil)
		gateway.exchangeUpdates(source)
		if isChecked := gateway.checkCount == 1; isChecked != (reservedEpoch != 0) {
			t.Errorf("%d signatures are checked after an offer with reserved epoch %d", gateway.checkCount, reservedEpoch)
		}
		requireResult(t, source.Pause(startTime, testVM, destination.self, 0), nil)
		gateway.exchangeUpdates(source)
		countAtPause := gateway.checkCount
		requireResult(t, destination.Resume(startTime, source.GetTransfer(testVM, max(reservedEpoch, 6))), nil)
		gateway.exchangeUpdates(destination)
		gateway.requireOwner(t, destination)
		if countAtPause != 1 || gateway.checkCount != 1 {
			t.Errorf("%d signatures are checked at the pause and %d at the resume, expected 1 at both", countAtPause, gateway.checkCount)
		}
	}
}

// The source has restarted, and reaches nobody who could tell it that an operator once placed the VM.
func TestSourceWithoutItsGenerationHandsOver(t *testing.T) {
	source, destination, gateway := newRunningTable(t, 5), newDestinationTable(t), newTestGateway(9, 5, newTestHost(0))
	requireResult(t, source.Pause(startTime, testVM, destination.self, 0), nil)
	requireResult(t, destination.Resume(startTime, source.GetTransfer(testVM, 6)), nil)
	gateway.exchangeUpdates(destination)
	destination.RepeatAnnouncements(startTime.Add(minRepeatInterval))
	gateway.exchangeUpdates(destination)
	gateway.requireOwner(t, destination)
}

func TestRefusedDeletionIsTakenBack(t *testing.T) {
	table, gateway := newRunningTable(t, 5), newTestGateway(9, 6, newTestHost(1))
	requireResult(t, table.Delete(startTime, testVM, 0, model.Location{}), nil)
	gateway.exchangeUpdates(table)
	requireResult(t, table.CheckOwnership("delete", testVM), ErrConflict)
	if reports := table.ListReports(); len(reports) > 0 {
		t.Fatalf("the reports are %+v, expected none", reports)
	}
	requireResult(t, table.Prepare(startTime, Transfer{VM: testVM, Generation: 9, Epoch: 7}), nil)
}

func TestPlacementEndsForwarding(t *testing.T) {
	table, gateway := newRunningTable(t, 5), newTestGateway(9, 7, newTestHost(0))
	requireResult(t, table.Pause(startTime, testVM, newTestHost(1), 0), nil)
	table.Detach(startTime, testVM, 6)
	requireResult(t, table.Attach(startTime, testVM, 1), ErrConflict)
	if table.CheckRecordedLocation(startTime, gateway.Location) {
		t.Fatal("the host has the VM before its attachment")
	}
	requireResult(t, table.Attach(startTime, testVM, 1), nil)
	gateway.exchangeUpdates(table)
	gateway.requireOwner(t, table)
}

func TestRestoredDirectoryUndoesItsDeletion(t *testing.T) {
	table := newRunningTable(t, 5)
	running := table.GetEntry(testVM).Location
	for _, answered := range []model.Location{{VM: testVM, Epoch: 5, State: model.StateDeleted}, running} {
		table.RepeatReports()
		table.HandleDirectoryAnswer(startTime, running, Answer{Location: answered}, true)
		if isDeleted := table.GetEntry(testVM).Deleted; isDeleted != (answered != running) {
			t.Errorf("after the answer %+v, the VM is deleted: %t", answered, isDeleted)
		}
	}
}
