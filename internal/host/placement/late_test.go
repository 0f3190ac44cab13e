package placement

import (
	"testing"

	"github.com/ovgate/ovgate/internal/model"
)

func TestAbortFollowsAnAnnouncedResume(t *testing.T) {
	resumed := model.Location{VM: testVM, Epoch: 2, State: model.StateRunning, Host: newTestHost(1), Source: newTestHost(0).Name}
	moved := model.Location{VM: testVM, Epoch: 3, State: model.StateRunning, Host: newTestHost(2)}
	for name, test := range map[string]struct {
		known      []model.Location
		isDetached bool
		expected   error
	}{
		"resumed":                {known: []model.Location{resumed, resumed}},
		"resumed and detached":   {known: []model.Location{resumed}, isDetached: true, expected: ErrConflict},
		"moved on":               {known: []model.Location{moved}, expected: ErrConflict},
		"resumed, then moved on": {known: []model.Location{resumed, moved, resumed}, expected: ErrConflict},
	} {
		t.Run(name, func(t *testing.T) {
			table := newRunningTable(t, 1)
			requireResult(t, table.Pause(startTime, testVM, newTestHost(1), 0), nil)
			for _, known := range test.known {
				table.HandleAck(startTime, 1, Answer{Location: known})
			}
			if test.isDetached {
				table.Detach(startTime, testVM, 2)
			}
			requireResult(t, table.Abort(startTime, Transfer{VM: testVM, Epoch: 2}), test.expected)
		})
	}
}

// The agent has restarted since the Prepare, or has not received it yet.
func TestCancelWithoutPreparationRefusesTheHandoff(t *testing.T) {
	table, handoff := NewTable(newTestHost(1), skipSignature), Transfer{VM: testVM, Epoch: 6}
	requireResult(t, table.Cancel(startTime, testVM, 5), nil)
	requireResult(t, table.Cancel(startTime, testVM, 3), nil)
	requireResult(t, table.Resume(startTime, handoff), ErrConflict)
	requireResult(t, table.Prepare(startTime, handoff), nil)
	requireResult(t, table.Resume(startTime, handoff), nil)
}

func TestAttachmentOutranksItsHostsFormerEndpoint(t *testing.T) {
	table := newRunningTable(t, 1)
	former := model.Location{VM: testVM, Epoch: 1, State: model.StateRunning, Host: model.Host{Name: newTestHost(0).Name, Endpoint: newTestHost(9).Endpoint}}
	// The second answer stands for another agent with the same credentials, which must not start a race of epochs.
	for ; former.Epoch <= 2; former.Epoch++ {
		table.HandleDirectoryAnswer(startTime, table.GetEntry(testVM).Location, Answer{Location: former}, true)
		if location := table.GetEntry(testVM).Location; location.Epoch != 2 || location.Host != newTestHost(0) {
			t.Fatalf("the location is %v after the answer %v, expected epoch 2 at the present endpoint", location, former)
		}
	}
}

// The source has announced no pause, because it has not replaced the offer with which the guest arrived.
func TestSourceOfAPostCopyMigrationGrantsTheVM(t *testing.T) {
	source, destination := newRunningTable(t, 1001), NewTable(newTestHost(1), skipSignature)
	known := source.GetEntry(testVM).Location
	requireResult(t, destination.Resume(startTime, Transfer{VM: testVM, Epoch: 1001}), nil)
	destination.HandleAck(startTime, 1, Answer{Location: known})
	if owner, isRefused := destination.FindRefusingOwner(testVM); !isRefused || owner != newTestHost(0) {
		t.Fatalf("FindRefusingOwner returned %v and %t, expected the source", owner, isRefused)
	}
	grant, err := source.SignRequestedGrant(known, newTestHost(1).Name, 0)
	requireResult(t, err, nil)
	destination.ApplyRequestedGrant(startTime, grant)
	_, err = model.Ownership{Location: known}.ApplyClaim(destination.GetClaim(testVM), func(string) model.HostRegistration {
		return model.HostRegistration{Endpoint: newTestHost(1).Endpoint}
	})
	requireResult(t, err, nil)
}

// The gateway misses the pause, so the resume has the epoch at which the previous owner could abort.
func TestAbortOfAReturnMigration(t *testing.T) {
	for _, losesAnnouncement := range []bool{false, true} {
		source, destination, gateway := newRunningTable(t, 5), newDestinationTable(t), newTestGateway(0, 5, newTestHost(0))
		gateway.Location.Source = destination.self.Name
		requireResult(t, source.Pause(startTime, testVM, destination.self, 0), nil)
		source.TakeUpdates()
		handoff := source.GetTransfer(testVM, 6)
		handoff.Grants = append([]model.Grant{{VM: testVM, Epoch: 5, To: source.self.Name}}, handoff.Grants...)
		requireResult(t, destination.Resume(startTime, handoff), nil)
		if losesAnnouncement {
			destination.TakeUpdates()
			destination.RepeatAnnouncements(startTime.Add(minRepeatInterval))
		}
		gateway.exchangeUpdates(destination)
		gateway.requireOwner(t, destination)
		requireResult(t, source.Abort(startTime, handoff), nil)
		gateway.exchangeUpdates(source)
		gateway.requireOwner(t, source)
	}
}

// The operator has placed the VM on the source, which learns that only from the answer to its pause.
func TestMigrationAfterAMissedPlacement(t *testing.T) {
	for _, isDetached := range []bool{false, true} {
		source, destination, gateway := newRunningTable(t, 5), newDestinationTable(t), newTestGateway(9, 6, newTestHost(0))
		source.HandleAck(startTime, 1, Answer{Location: source.GetEntry(testVM).Location, Grants: []model.Grant{{VM: testVM, Epoch: 5, To: source.self.Name}}})
		requireResult(t, source.Pause(startTime, testVM, destination.self, 0), nil)
		requireResult(t, destination.Resume(startTime, source.GetTransfer(testVM, 6)), nil)
		if isDetached {
			source.Detach(startTime, testVM, 6)
		}
		gateway.exchangeUpdates(source)
		gateway.exchangeUpdates(destination)
		gateway.requireOwner(t, destination)
		if !isDetached {
			requireResult(t, source.Abort(startTime, Transfer{VM: testVM, Epoch: 6}), nil)
			gateway.exchangeUpdates(source)
			gateway.requireOwner(t, source)
		}
	}
}

// The hypervisor loses a response after the source has restated its pause for a missed placement.
func TestRecoveryAfterAMissedPlacement(t *testing.T) {
	for name, recoverVM := range map[string]func(source *Table) error{
		"attach": func(source *Table) error { return source.Attach(startTime, testVM, 7) },
		"abort":  func(source *Table) error { return source.Abort(startTime, Transfer{VM: testVM, Epoch: 6}) },
	} {
		t.Run(name, func(t *testing.T) {
			source, destination, gateway := newRunningTable(t, 5), newDestinationTable(t), newTestGateway(9, 6, newTestHost(0))
			source.HandleAck(startTime, 1, Answer{Location: source.GetEntry(testVM).Location, Grants: []model.Grant{{VM: testVM, Epoch: 5, To: source.self.Name}}})
			requireResult(t, source.Pause(startTime, testVM, destination.self, 5), nil)
			gateway.exchangeUpdates(source)
			requireResult(t, source.Pause(startTime, testVM, destination.self, 5), nil)
			requireResult(t, source.Attach(startTime, testVM, 5), ErrConflict)
			for range 2 {
				requireResult(t, recoverVM(source), nil)
				gateway.exchangeUpdates(source)
				gateway.requireOwner(t, source)
			}
			requireResult(t, source.Pause(startTime, testVM, destination.self, 5), ErrConflict)
			requireResult(t, source.Pause(startTime, testVM, destination.self, 7), nil)
		})
	}
}
