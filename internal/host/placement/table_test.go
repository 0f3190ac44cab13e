package placement

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

var startTime = time.Unix(1, 0)

var testVM = model.VMID{1}

func newTestHost(index int) model.Host {
	return model.Host{Name: fmt.Sprint("host-", index), Endpoint: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(index))}
}

func skipSignature(grant model.Grant) (model.Grant, error) { return grant, nil }

func newRunningTable(t *testing.T, epoch model.Epoch) *Table {
	table := NewTable(newTestHost(0), skipSignature)
	table.AddGateway(startTime, 1)
	requireResult(t, table.Attach(startTime, testVM, epoch), nil)
	table.TakeUpdates()
	return table
}

func requireResult(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func TestAttachAnnouncesSparingly(t *testing.T) {
	for epoch, expectedNext := range []time.Time{{}, startTime.Add(time.Second)} {
		table := NewTable(newTestHost(0), skipSignature)
		table.AddGateway(startTime, 1)
		requireResult(t, table.Attach(startTime, testVM, model.Epoch(epoch)), nil)
		if updates, next := table.TakeUpdates(), table.RepeatAnnouncements(startTime); len(updates) != epoch || !next.Equal(expectedNext) || len(table.ListReports()) != 1 {
			t.Errorf("epoch %d: %d updates and a repeat at %v, expected %d and %v", epoch, len(updates), next, epoch, expectedNext)
		}
	}
}

func TestAnnouncementBacksOffUntilAcknowledged(t *testing.T) {
	table := newRunningTable(t, 1)
	requireResult(t, table.Pause(startTime, testVM, newTestHost(1), 0), nil)
	table.TakeUpdates()
	var repeats []int64
	for next := table.RepeatAnnouncements(startTime); !next.IsZero(); next = table.RepeatAnnouncements(next) {
		repeats = append(repeats, next.Sub(startTime).Milliseconds())
	}
	if expected := []int64{5, 15, 45, 135, 405, 1215}; !slices.Equal(repeats, expected) || len(table.TakeUpdates()) != len(expected) {
		t.Fatalf("repeats are at %v ms, expected one update at each of %v", repeats, expected)
	}
	if table.HandleHeartbeat(startTime.Add(time.Minute), 1, OlderGatewayStatus); len(table.TakeUpdates()) != 1 {
		t.Fatal("a heartbeat after the timer's last repeat causes no repeat")
	}
	table.HandleAck(startTime, 1, Answer{Location: table.GetEntry(testVM).Location})
	table.HandleHeartbeat(startTime.Add(time.Hour), 1, OlderGatewayStatus)
	if next := table.RepeatAnnouncements(startTime.Add(time.Hour)); !next.IsZero() || len(table.TakeUpdates()) > 0 {
		t.Fatal("the announcement continues after its acknowledgment")
	}
}

func TestForwardingAwaitsEveryLiveGateway(t *testing.T) {
	table := newRunningTable(t, 1)
	running := table.GetEntry(testVM).Location
	requireResult(t, table.Pause(startTime, testVM, newTestHost(1), 0), nil)
	table.Detach(startTime, testVM, 2)
	table.AddGateway(startTime, 2)
	table.HandleAck(startTime, 1, Answer{Location: running})
	table.RemoveExpired(startTime.Add(24 * time.Hour))
	if entry := table.GetEntry(testVM); entry.Role != RoleForwarding || len(entry.Awaited) != 2 {
		t.Fatalf("entry is %+v, expected it to await two gateways", entry)
	}
	table.HandleAck(startTime, 1, Answer{Location: table.GetEntry(testVM).Location})
	table.RemoveGateway(2)
	if entry := table.GetEntry(testVM); entry.IsPresent() || len(entry.Awaited) > 0 || entry.Role != RoleForwarding {
		t.Fatalf("entry is %+v, expected forwarding that does not block a reboot", entry)
	}
}

func TestNewerLocationFromGateway(t *testing.T) {
	for name, test := range map[string]struct {
		known         model.Location
		expectedEpoch model.Epoch
	}{
		"unanswered pause":        {model.Location{Epoch: 6, State: model.StatePaused, Host: newTestHost(1)}, 7},
		"outdated epoch":          {model.Location{Epoch: 9, State: model.StateRunning, Host: newTestHost(0)}, 9},
		"running on another host": {model.Location{Epoch: 6, State: model.StateRunning, Host: newTestHost(1)}, 5},
		"deleted":                 {model.Location{Epoch: 9, State: model.StateDeleted}, 5},
	} {
		table := newRunningTable(t, 5)
		test.known.VM = testVM
		table.HandleAck(startTime, 1, Answer{Location: test.known})
		if entry := table.GetEntry(testVM); entry.Role != RoleRunning || entry.Location.Epoch != test.expectedEpoch {
			t.Errorf("%s: entry is %+v, expected running at epoch %d", name, entry, test.expectedEpoch)
		}
	}
}

func TestEventsOutOfOrderAreRefused(t *testing.T) {
	table := newRunningTable(t, 5)
	requireResult(t, table.Prepare(startTime, Transfer{VM: testVM, Epoch: 6}), ErrConflict)
	requireResult(t, table.Resume(startTime, Transfer{VM: testVM, Epoch: 6}), ErrConflict)
	requireResult(t, table.Abort(startTime, Transfer{VM: testVM, Epoch: 6}), ErrConflict)
	requireResult(t, table.Pause(startTime, model.VMID{2}, newTestHost(1), 0), ErrNotFound)

	requireResult(t, table.Pause(startTime, testVM, newTestHost(1), 0), nil)
	requireResult(t, table.Pause(startTime, testVM, newTestHost(2), 0), ErrConflict)
	requireResult(t, table.Attach(startTime, testVM, 5), ErrConflict)

	table.HandleAck(startTime, 1, Answer{Location: model.Location{VM: testVM, Epoch: 6, State: model.StateRunning, Host: newTestHost(1)}})
	requireResult(t, table.Delete(startTime, testVM, 0, model.Location{}), ErrConflict)
	table.Detach(startTime, testVM, 6)
	requireResult(t, table.Abort(startTime, Transfer{VM: testVM, Epoch: 6}), ErrConflict)
	requireResult(t, table.Delete(startTime, testVM, 0, model.Location{}), ErrConflict)

	requireResult(t, table.Resume(startTime, Transfer{VM: testVM, Epoch: 7}), nil)
	requireResult(t, table.Delete(startTime, testVM, 0, model.Location{}), nil)
	requireResult(t, table.Attach(startTime, testVM, 8), ErrConflict)
}

func TestPreparedDestinationStatesNoLocation(t *testing.T) {
	table := NewTable(newTestHost(1), skipSignature)
	table.AddGateway(startTime, 1)
	requireResult(t, table.Prepare(startTime, Transfer{VM: testVM, Epoch: 2}), nil)
	table.AddGateway(startTime, 2)
	if !table.HandleProbe(startTime, 1, testVM) || len(table.TakeUpdates()) > 0 || len(table.ListReports()) > 0 {
		t.Fatal("a prepared destination denied the VM or stated a location")
	}
}

func TestRedirectsAreRateLimited(t *testing.T) {
	table := newRunningTable(t, 1)
	requireResult(t, table.Pause(startTime, testVM, newTestHost(1), 0), nil)
	table.TakeUpdates()
	for index := range time.Duration(100) {
		table.RoutePacket(startTime.Add(index*redirectInterval/50), testVM, 1, 1)
	}
	if count := len(table.TakeUpdates()); count != 2 {
		t.Fatalf("100 packets in two intervals caused %d redirects, expected 2", count)
	}
}

func TestReleaseStatesNoLocation(t *testing.T) {
	now, destination := time.Unix(1, 0), model.Host{Name: "destination"}
	for expected, arrange := range map[Role]func(table *Table) error{
		RoleNone:       func(*Table) error { return nil },
		RoleForwarding: func(table *Table) error { return table.Pause(now, testVM, destination, 0) },
	} {
		table := NewTable(model.Host{Name: "source"}, skipSignature)
		table.AddGateway(now, 1)
		if err := errors.Join(table.Resume(now, Transfer{VM: testVM, Epoch: 5}), arrange(table)); err != nil {
			t.Fatal(err)
		}
		issuedCount := table.GetIssuedCount()
		table.Release(now, testVM)
		if entry := table.GetEntry(testVM); entry.Role != expected || entry.IsPresent() || table.GetIssuedCount() != issuedCount {
			t.Errorf("the entry is %+v after %d new locations, expected the role %s and none", entry, table.GetIssuedCount()-issuedCount, expected)
		}
		if isRepeating := !table.RepeatAnnouncements(now).IsZero(); isRepeating != (expected == RoleForwarding) {
			t.Errorf("with the role %s, repeating the announcement is %t", expected, isRepeating)
		}
	}
}

func TestSourceThatMissedTheStopLeavesReservedEpochsAlone(t *testing.T) {
	now, table := time.Unix(1, 0), NewTable(model.Host{Name: "source"}, skipSignature)
	if err := table.Resume(now, Transfer{VM: testVM, Epoch: 5}); err != nil {
		t.Fatal(err)
	}
	requireResult(t, table.Reserve(now, testVM, newTestHost(1), 1005), nil)
	// Only the pause below the reserved epoch can be this host's own, from before a restart.
	for _, pausedEpoch := range []model.Epoch{6, 1006} {
		table.HandleAck(now, 1, Answer{Location: model.Location{VM: testVM, Epoch: pausedEpoch, State: model.StatePaused, Host: model.Host{Name: "other"}}})
		if epoch := table.GetEntry(testVM).Location.Epoch; epoch != 7 {
			t.Errorf("the epoch is %d after a pause at %d, expected 7", epoch, pausedEpoch)
		}
	}
}
