package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

const wideGatewayCount = 16

// newWideTable returns a table with many gateways, and one of those that is no chain holder of testVM.
func newWideTable() (table *Table, outsider model.IncarnationID) {
	table = NewTable(newTestHost(0), skipSignature)
	for gateway := range model.IncarnationID(wideGatewayCount) {
		table.AddGateway(startTime, gateway+1)
	}
	holders := table.listChainHolders(testVM)
	return table, table.gateways[slices.IndexFunc(table.gateways, func(gateway model.IncarnationID) bool { return !slices.Contains(holders, gateway) })]
}

func countUpdates(table *Table, gateway model.IncarnationID) int {
	return len(slices.DeleteFunc(table.TakeUpdates(), func(update Update) bool { return update.Gateway != gateway }))
}

func departVM(t *testing.T, table *Table, id model.VMID) {
	t.Helper()
	requireResult(t, table.Attach(startTime, id, 0), nil)
	requireResult(t, table.Pause(startTime, id, newTestHost(1), 0), nil)
	table.Detach(startTime, id, 2)
}

func recordInDirectory(table *Table, now time.Time, id model.VMID) {
	location := table.GetEntry(id).Location
	table.HandleDirectoryAnswer(now, location, Answer{Location: location}, true)
}

func TestPauseGoesOnlyToGatewaysThatNeedIt(t *testing.T) {
	for name, test := range map[string]struct {
		arrange       func(table *Table, gateway model.IncarnationID)
		expectedCount int
	}{
		"current feed": {func(table *Table, gateway model.IncarnationID) {
			table.HandleHeartbeat(startTime, gateway, GatewayStatus{HasCurrentFeed: true})
		}, 0},
		"silent without feed": {func(table *Table, gateway model.IncarnationID) {
			table.HandleHeartbeat(startTime.Add(-maxHeartbeatAge), gateway, GatewayStatus{})
		}, 0},
		"older gateway": {func(table *Table, gateway model.IncarnationID) {
			table.HandleHeartbeat(startTime, gateway, OlderGatewayStatus)
		}, 1},
		"probe": {func(table *Table, gateway model.IncarnationID) { table.HandleProbe(startTime, gateway, testVM) }, 1},
		"acknowledgment with sessions": {func(table *Table, gateway model.IncarnationID) {
			table.HandleAck(startTime, gateway, Answer{Location: table.GetEntry(testVM).Location, HasSessions: true})
		}, 1},
	} {
		table, outsider := newWideTable()
		requireResult(t, table.Attach(startTime, testVM, 0), nil)
		test.arrange(table, outsider)
		table.TakeUpdates()
		requireResult(t, table.Pause(startTime, testVM, newTestHost(1), 0), nil)
		if total, count := len(table.outbox), countUpdates(table, outsider); count != test.expectedCount || total != chainHolderCount+count {
			t.Errorf("%s: the gateway gets %d of %d updates, expected %d beside the chain holders'", name, count, total, test.expectedCount)
		}
	}
}

func TestResumeAfterAnOfferNotifiesEveryGateway(t *testing.T) {
	table, _ := newWideTable()
	requireResult(t, table.Resume(startTime, Transfer{VM: testVM, Epoch: 5, LacksSubscribers: true}), nil)
	updates := table.TakeUpdates()
	total := len(updates)
	if mandatory := slices.DeleteFunc(updates, func(update Update) bool { return update.IsOptional }); total != wideGatewayCount || len(mandatory) != chainHolderCount {
		t.Errorf("%d of %d updates are mandatory, expected %d of %d", len(mandatory), total, chainHolderCount, wideGatewayCount)
	}
}

func TestFeedAcknowledgesOnlyWhatItHasDelivered(t *testing.T) {
	recordedAt := startTime.Add(time.Second)
	for name, test := range map[string]struct {
		isRecorded, isSubscribed bool
		feedTime                 time.Time
		expectedAwaited          bool
	}{
		"delivered":           {isRecorded: true, feedTime: recordedAt.Add(1)},
		"feed is behind":      {isRecorded: true, feedTime: recordedAt, expectedAwaited: true},
		"directory is behind": {feedTime: recordedAt.Add(1), expectedAwaited: true},
		"subscriber":          {isRecorded: true, isSubscribed: true, feedTime: recordedAt.Add(1), expectedAwaited: true},
	} {
		table, outsider := newWideTable()
		departVM(t, table, testVM)
		if test.isRecorded {
			recordInDirectory(table, recordedAt, testVM)
		}
		if test.isSubscribed {
			table.RoutePacket(startTime, testVM, 1, outsider)
		}
		table.HandleHeartbeat(recordedAt.Add(time.Second), outsider, GatewayStatus{HasCurrentFeed: true, FeedTime: test.feedTime})
		if isAwaited := slices.Contains(table.GetEntry(testVM).Awaited, outsider); isAwaited != test.expectedAwaited {
			t.Errorf("%s: the gateway is awaited: %t", name, isAwaited)
		}
	}
}

func TestBacklogDrainsAtTheGatewaysRate(t *testing.T) {
	const departureCount, repeatLimit = 100, 3
	table := NewTable(newTestHost(0), skipSignature)
	table.AddGateway(startTime, 1)
	for index := range departureCount {
		departVM(t, table, model.VMID{byte(index)})
	}
	table.TakeUpdates()
	now := startTime.Add(time.Minute)
	if next := table.RepeatAnnouncements(now); !next.IsZero() || countUpdates(table, 1) > 0 {
		t.Fatal("a silent gateway without sessions gets repeats")
	}
	// No repeat is acknowledged, and yet each location has its turn.
	repeated := map[model.VMID]bool{}
	for range departureCount/repeatLimit + 1 {
		table.HandleHeartbeat(now, 1, GatewayStatus{RepeatLimit: repeatLimit})
		updates := table.TakeUpdates()
		if len(updates) != repeatLimit {
			t.Fatalf("a heartbeat causes %d updates, expected %d", len(updates), repeatLimit)
		}
		for _, update := range updates {
			repeated[update.Claim.Location.VM] = true
		}
	}
	if len(repeated) != departureCount {
		t.Errorf("%d locations are repeated, expected %d", len(repeated), departureCount)
	}
}

func TestNewGatewayGetsOnlyWhatTheDirectoryLacks(t *testing.T) {
	table := NewTable(newTestHost(0), skipSignature)
	recorded, unrecorded := model.VMID{1}, model.VMID{2}
	departVM(t, table, recorded)
	departVM(t, table, unrecorded)
	recordInDirectory(table, startTime, recorded)
	table.AddGateway(startTime, 1)
	table.HandleHeartbeat(startTime.Add(time.Second), 1, GatewayStatus{HasCurrentFeed: true, RepeatLimit: maxRepeatCount})
	if updates := table.TakeUpdates(); len(updates) != 1 || updates[0].Claim.Location.VM != unrecorded || len(table.GetEntry(recorded).Awaited) != 1 {
		t.Errorf("the updates are %+v and the recorded VM awaits %v, expected one update for %s and one gateway", updates, table.GetEntry(recorded).Awaited, unrecorded)
	}
}

func TestWaveOfGatewaysGetsFewLocations(t *testing.T) {
	const addedCount = 100
	table, _ := newWideTable()
	departVM(t, table, testVM)
	table.TakeUpdates()
	for index := range model.IncarnationID(addedCount) {
		table.AddGateway(startTime, wideGatewayCount+1+index)
	}
	if count, awaitedCount := len(table.TakeUpdates()), len(table.GetEntry(testVM).Awaited); count > addedCount/5 || awaitedCount != wideGatewayCount+addedCount {
		t.Errorf("%d gateways get an update and %d are awaited, expected at most %d and all", count, awaitedCount, addedCount/5)
	}
}

// A restarted agent with an empty disk learns of the gateways only after its VMs.
func TestPauseAfterAnAttachNotifiesEveryGateway(t *testing.T) {
	table := NewTable(newTestHost(0), skipSignature)
	requireResult(t, table.Attach(startTime, testVM, 5), nil)
	recordInDirectory(table, startTime, testVM)
	for gateway := range model.IncarnationID(wideGatewayCount) {
		table.AddGateway(startTime, gateway+1)
	}
	requireResult(t, table.Pause(startTime, testVM, newTestHost(1), 0), nil)
	if count := len(table.TakeUpdates()); count != wideGatewayCount {
		t.Errorf("the pause causes %d updates, expected %d", count, wideGatewayCount)
	}
}

// The source may hand the VM over before it knows the gateways of idle connections.
func TestResumeNotifiesEveryGatewayOnlyIfTheSourceLacksSubscribers(t *testing.T) {
	for attachEpoch, expectedCount := range map[model.Epoch]int{0: chainHolderCount, 5: wideGatewayCount} {
		source := NewTable(newTestHost(1), skipSignature)
		requireResult(t, source.Attach(startTime, testVM, attachEpoch), nil)
		requireResult(t, source.Pause(startTime, testVM, newTestHost(0), 0), nil)
		destination, _ := newWideTable()
		requireResult(t, destination.Resume(startTime, source.GetHandoff(testVM)), nil)
		recipients := map[model.IncarnationID]bool{}
		for _, update := range destination.TakeUpdates() {
			recipients[update.Gateway] = true
		}
		if len(recipients) != expectedCount || destination.GetHandoff(testVM).LacksSubscribers {
			t.Errorf("after an attachment at epoch %d, %d gateways get the resume, expected %d and no LacksSubscribers in the next handoff",
				attachEpoch, len(recipients), expectedCount)
		}
	}
}

func TestLateHostRepeatsOnlyToSubscribers(t *testing.T) {
	const holder, subscriber = 1, 2
	table := NewTable(newTestHost(0), skipSignature)
	requireResult(t, table.Attach(startTime, testVM, 0), nil)
	for _, gateway := range []model.IncarnationID{holder, subscriber} {
		table.AddGateway(startTime, gateway)
		table.HandleHeartbeat(startTime, gateway, GatewayStatus{HasCurrentFeed: true, IsHostLate: true})
	}
	table.Subscribe(startTime, testVM, subscriber)
	requireResult(t, table.Pause(startTime, testVM, newTestHost(1), 0), nil)
	table.TakeUpdates()
	table.RepeatAnnouncements(startTime.Add(minRepeatInterval))
	if total, count := len(table.outbox), countUpdates(table, subscriber); count == 0 || count != total {
		t.Errorf("%d of %d repeats go to the subscriber, expected all", count, total)
	}
}
