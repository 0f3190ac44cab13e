package host

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

func waitForBuffer(t *testing.T, agent *Agent, packetCount int) {
	t.Helper()
	const bufferedSegmentSize = 120
	waitUntil(t, "the packets are buffered", func() bool { return int(getMetric(t, agent, "buffered_bytes", "")) == packetCount*bufferedSegmentSize })
}

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

// The destination has never heard of the gateway or the source, as after a boot during a control-plane outage.
func TestMigrationBuffersAndAnnounces(t *testing.T) {
	oldGuest, newGuest := newRecordingGuest(), newRecordingGuest()
	path := newTestPath(t, oldGuest)
	source, destination, gateway, vm := path.agent, path.cluster.startHost("b"), path.gateway, path.vm
	handoff, epoch := pauseVM(t, source, destination, vm)
	gateway.waitForLocation(vm, 2, model.StatePaused, destination)
	gateway.sendSegment(destination, vm, 2, 1)
	waitForBuffer(t, destination, 1)
	gateway.sendSegment(destination, vm, 2, 2)
	waitForBuffer(t, destination, 2)

	oldGuest.Send([][]byte{newSegment(vm.Address, ingressAddress, 1)})
	if late := receiveValue(t, gateway.packets); late.header != gateway.newHeader(vm, 1) {
		t.Fatalf("the guest's late packet has header %+v, expected epoch 1", late.header)
	}
	resumeVM(t, destination, handoff, newGuest)
	gateway.sendSegment(source, vm, 1, 3)
	for sequence := range uint32(3) {
		newGuest.expectSequence(t, sequence+1)
	}
	gateway.waitForLocation(vm, 2, model.StateRunning, destination)
	requireError(t, destination.Cancel(t.Context(), vm.ID), ErrConflict)
	requireSuccess(t, source.Detach(t.Context(), vm.ID, epoch))
	waitUntil(t, "the source may reboot", func() bool { return source.buildStatus().RebootSafe })
	if destination.buildStatus().RebootSafe || len(oldGuest.sequences) > 0 {
		t.Fatalf("the destination may reboot, or the paused guest received %d packets", len(oldGuest.sequences))
	}
}

func TestChainForwardsUntilEveryGatewayKnows(t *testing.T) {
	guest := newRecordingGuest()
	path := newTestPath(t, guest)
	a, b, c, gateway, vm := path.agent, path.cluster.startHost("b"), path.cluster.startHost("c"), path.gateway, path.vm
	gateway.ignoredCause.Store(int32(ovgatev1.LocationCause_LOCATION_CAUSE_ANNOUNCEMENT))
	migrateVM(t, a, b, vm, guest)
	migrateVM(t, b, c, vm, guest)
	if status := a.buildStatus(); status.RebootSafe || !slices.Equal(status.AwaitedGateways, []string{"gateway-0"}) {
		t.Fatalf("status is %+v, expected it to await gateway-0", status)
	}
	gateway.greet(b)
	gateway.sendSegment(a, vm, 1, 1)
	guest.expectSequence(t, 1)
	gateway.waitForLocation(vm, 3, model.StatePaused, c)
	waitUntil(t, "the redirects are acknowledged", func() bool { return a.buildStatus().RebootSafe && b.buildStatus().RebootSafe })

	probe := &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_LocationProbe{LocationProbe: &ovgatev1.LocationProbe{VmId: vm.ID[:]}}}
	gateway.greet(c)
	gateway.mesh.SendTo(c.Host().Endpoint, probe)
	gateway.waitForLocation(vm, 3, model.StateRunning, c)

	exhausted := gateway.newHeader(vm, 1)
	exhausted.HopCount = tunnel.MaxHopCount - 1
	gateway.data.Send(a.Host().Endpoint, encodeDatagram(exhausted, newSegment(ingressAddress, vm.Address, 2)))
	waitForDrop(t, b, "hop_limit")
}

func TestReturnSurvivesLateCleanup(t *testing.T) {
	guest := newRecordingGuest()
	path := newTestPath(t, guest)
	a, b, gateway, vm := path.agent, path.cluster.startHost("b"), path.gateway, path.vm
	firstHandoff, firstEpoch := pauseVM(t, a, b, vm)
	resumeVM(t, b, firstHandoff, guest)
	secondHandoff, _ := pauseVM(t, b, a, vm)
	// The packet goes from A to B and back, where its new epoch ends the forwarding.
	gateway.sendSegment(a, vm, 1, 9)
	waitForDrop(t, a, "buffer_stale")
	gateway.sendSegment(a, vm, 3, 1)
	waitForBuffer(t, a, 1)
	resumeVM(t, a, secondHandoff, guest)
	guest.expectSequence(t, 1)

	requireSuccess(t, a.Detach(t.Context(), vm.ID, firstEpoch))
	_, err := b.Resume(t.Context(), firstHandoff, guest)
	requireError(t, err, ErrConflict)
	_, err = a.Abort(t.Context(), secondHandoff, guest)
	requireError(t, err, ErrInvalid)
	gateway.waitForLocation(vm, 3, model.StateRunning, a)
	gateway.sendSegment(a, vm, 3, 2)
	guest.expectSequence(t, 2)
}

func TestAbortAfterPause(t *testing.T) {
	guest := newRecordingGuest()
	path := newTestPath(t, guest)
	source, destination, vm := path.agent, path.cluster.startHost("b"), path.vm
	handoff, _ := pauseVM(t, source, destination, vm)
	repeated, _, err := source.Pause(t.Context(), vm.ID, destination.Host())
	if err != nil || !slices.Equal(repeated, handoff) {
		t.Fatalf("a repeated Pause returned another handoff, or error %v", err)
	}
	path.gateway.sendSegment(destination, vm, 2, 1)
	waitForBuffer(t, destination, 1)
	requireSuccess(t, destination.Cancel(t.Context(), vm.ID))
	waitForDrop(t, destination, "migration_cancelled")
	_, err = destination.Resume(t.Context(), handoff, guest)
	requireError(t, err, ErrConflict)
	if epoch, err := source.Abort(t.Context(), handoff, guest); epoch != 3 || err != nil {
		t.Fatalf("Abort returned epoch %d and error %v, expected epoch 3", epoch, err)
	}
	path.gateway.waitForLocation(vm, 3, model.StateRunning, source)
	path.gateway.sendSegment(source, vm, 3, 2)
	guest.expectSequence(t, 2)
	if !destination.buildStatus().RebootSafe {
		t.Fatal("the destination may not reboot after Cancel")
	}
}

// The agent exits after it has announced a pause whose handoff the hypervisor never received.
func TestRestartAnnouncesOnlyWhatTheHypervisorStates(t *testing.T) {
	for _, disk := range []string{"current", "old", "empty", "damaged"} {
		t.Run(disk, func(t *testing.T) {
			cluster := newTestCluster(t)
			gateway, config, guest := cluster.startGateway("gateway-0", ingressAddress), cluster.newConfig("a"), newRecordingGuest()
			a, b, departed, staying := cluster.startAgent(&config), cluster.startHost("b"), newTestVM(), newTestVM()
			gateway.greet(a)
			attachVM(t, a, departed, 1, guest)
			requireSuccess(t, a.Close())
			statePath := filepath.Join(config.DataDirectory, "state")
			oldState, err := os.ReadFile(statePath)
			requireSuccess(t, err)

			a = cluster.startAgent(&config)
			attachVM(t, a, departed, 1, guest)
			attachVM(t, a, staying, 1, guest)
			migrateVM(t, a, b, departed, guest)
			pauseVM(t, a, b, staying)
			gateway.waitForLocation(staying, 2, model.StatePaused, b)
			requireSuccess(t, a.Close())
			switch disk {
			case "old":
				requireSuccess(t, os.WriteFile(statePath, oldState, 0o600))
			case "empty":
				requireSuccess(t, os.RemoveAll(config.DataDirectory))
			case "damaged":
				requireSuccess(t, os.WriteFile(statePath, oldState[:len("ovgate host state 1\n")+9], 0o600))
			}

			a = cluster.startAgent(&config)
			gateway.greet(a)
			if status := a.buildStatus(); len(status.VMs) > 0 {
				t.Fatalf("the restarted agent knows %+v, expected no VM", status.VMs)
			}
			attachVM(t, a, staying, 1, guest)
			gateway.waitForLocation(staying, 3, model.StateRunning, a)
			gateway.waitForLocation(departed, 2, model.StateRunning, b)
			guest.Send([][]byte{newSegment(staying.Address, ingressAddress, 1)})
			if received := receiveValue(t, gateway.packets); received.header.Epoch != 3 {
				t.Fatalf("the guest's packet has epoch %d, expected 3", received.header.Epoch)
			}
		})
	}
}

func FuzzDecodeTransfer(f *testing.F) {
	path := newTestPath(f, newRecordingGuest())
	handoff, _ := pauseVM(f, path.agent, path.cluster.startHost("b"), path.vm)
	f.Add(handoff)
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeTransfer(data)
		if err != nil {
			requireError(t, err, ErrInvalid)
			return
		}
		requireSuccess(t, validateVM(decoded.vm))
		path.agent.addPeers(decoded)
	})
}
