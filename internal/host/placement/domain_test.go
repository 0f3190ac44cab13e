package placement

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

func TestSuspendedVMStaysAttachedAndCanMigrate(t *testing.T) {
	source, destination, gateway := newRunningTable(t, 5), newDestinationTable(t), newTestGateway(0, 5, newTestHost(0))
	requireLocation := func(epoch model.Epoch, state model.State) {
		t.Helper()
		gateway.exchangeUpdates(source)
		gateway.requireOwner(t, source)
		action, _ := source.RoutePacket(startTime, testVM, epoch, 1)
		if gateway.Location.Epoch != epoch || gateway.Location.State != state || action != ActionDeliver {
			t.Fatalf("the location is %+v and the action %d, expected %s at epoch %d and a delivery", gateway.Location, action, state, epoch)
		}
	}
	if !source.Suspend(startTime, testVM) || source.Suspend(startTime, testVM) || destination.Suspend(startTime, testVM) {
		t.Fatal("expected only the first call on the source to suspend the VM")
	}
	requireLocation(6, model.StatePaused)
	source.EndSuspension(startTime, testVM)
	requireLocation(6, model.StateRunning)
	source.Suspend(startTime, testVM)
	requireLocation(7, model.StatePaused)

	requireResult(t, source.Pause(startTime, testVM, destination.self, 0), nil)
	source.EndSuspension(startTime, testVM)
	gateway.exchangeUpdates(source)
	requireResult(t, destination.Resume(startTime, source.GetTransfer(testVM, 8)), nil)
	gateway.exchangeUpdates(destination)
	gateway.requireOwner(t, destination)
}

// One offer of host-0 takes the VM to host-1, and then to another host. Only one gateway hears from host-1.
func TestSpareGrantFollowsAReusedOffer(t *testing.T) {
	const reservedEpoch = 1005
	for _, lastHost := range []model.Host{newTestHost(0), newTestHost(2)} {
		gateways := []*testGateway{newTestGateway(0, 5, newTestHost(0)), newTestGateway(0, 5, newTestHost(0))}
		announce := func(table *Table, gateway *testGateway) {
			table.RemoveGateway(1)
			table.AddGateway(startTime, 1)
			gateway.exchangeUpdates(table)
			table.RepeatAnnouncements(startTime.Add(time.Second))
			gateway.exchangeUpdates(table)
		}
		receiveVM := func(host model.Host) (table *Table, usesSpare bool) {
			table = NewTable(host, skipSignature)
			grant := model.Grant{VM: testVM, Epoch: reservedEpoch, From: "host-0", To: host.Name}
			requireResult(t, table.Resume(startTime, Transfer{VM: testVM, Epoch: reservedEpoch, Grants: []model.Grant{grant}}), nil)
			announce(table, gateways[0])
			grant.Epoch += SpareEpochOffset
			return table, table.ApplySpareGrant(startTime, grant) && !table.ApplySpareGrant(startTime, grant)
		}
		if _, usesSpare := receiveVM(newTestHost(1)); usesSpare {
			t.Fatal("the first destination uses the spare grant")
		}
		table, usesSpare := receiveVM(lastHost)
		if !usesSpare {
			t.Fatalf("%s does not use the spare grant exactly once", lastHost.Name)
		}
		for _, gateway := range gateways {
			announce(table, gateway)
			gateway.requireOwner(t, table)
		}
	}
}
