package host

import (
	"errors"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

// The source's agent is down from before the pause, and returns with a record from before the offer.
func TestKnownBugSourceWithAnOldRecordDeletesAVMThatWaitsOnTheDestination(t *testing.T) {
	cluster := newTestCluster(t)
	config, vm, gateway := cluster.newConfig("a"), newTestVM(), cluster.startGateway("gateway-0", ingressAddress)
	source, destination := cluster.startAgent(&config), cluster.startHost("b")
	gateway.greet(source)
	gateway.greet(destination)
	attachVM(t, source, vm, 1, newRecordingGuest())
	gateway.waitForLocation(vm, 1, model.StateRunning, source)
	offer, err := source.Offer(t.Context(), vm.ID)
	requireSuccess(t, err)
	_, err = destination.Prepare(t.Context(), offer)
	requireSuccess(t, errors.Join(err, source.Close()))
	config.DataDirectory = t.TempDir()
	source = cluster.startAgent(&config)
	gateway.greet(source)
	source.followers.AddDeparture(&ovgatev1.QEMURecord{Vm: &ovgatev1.VMIdentity{Id: vm.ID.String()}, Epoch: 1})
	// A deletion fails if no gateway answers in time.
	waitUntil(t, "the deletion succeeds; if the bug is fixed, update the known issues", func() bool { return source.Delete(t.Context(), vm.ID) == nil })
	waitUntil(t, "the gateway knows the deletion", func() bool { return gateway.getLocation(vm.ID).State == model.StateDeleted })
}
