package host

import (
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// restartedPath has an agent whose state file has a connection of a gateway, and that gateway's verdict.
type restartedPath struct {
	testPath
	guest *recordingGuest
}

func newRestartedPath(t *testing.T) restartedPath {
	cluster := newTestCluster(t)
	config := cluster.newConfig("a")
	path := restartedPath{testPath{cluster, cluster.startGateway("gateway-0", ingressAddress), cluster.startAgent(&config), newTestVM()}, newRecordingGuest()}
	path.gateway.greet(path.agent)
	attachVM(t, path.agent, path.vm, 1, path.guest)
	path.gateway.sendSegment(path.agent, path.vm, 1, 1)
	path.guest.expectSequence(t, 1)
	requireSuccess(t, path.agent.Close())
	path.agent = cluster.startAgent(&config)
	requireSuccess(t, path.agent.mesh.AddVerdict(path.gateway.verdict))
	attachVM(t, path.agent, path.vm, 1, path.guest)
	return path
}

// answerTickle waits for the next round, answers it, and reports whether the agent refuses the answer as a dead gateway's.
func (path restartedPath) answerTickle(t *testing.T) (isReset bool) {
	receiveValue(t, path.guest.sequences)
	path.guest.Send([][]byte{newSegment(path.vm.Address, ingressAddress, 1)})
	return getMetric(t, path.agent, "dropped_packets_total", "dead_gateway") > 0
}

func TestSavedConnectionIsResetOnlyAfterAnAddressReply(t *testing.T) {
	t.Parallel()
	path := newRestartedPath(t)
	for round := range 3 {
		if path.answerTickle(t) {
			t.Fatalf("round %d reset the connection, expected no reset without a feed or a reply", round)
		}
	}
	path.agent.handleAddressReply(&ovgatev1.AddressReply{IngressAddress: ingressAddress.AsSlice()})
	waitUntil(t, "the connection is reset", func() bool { return path.answerTickle(t) })
}

func TestHolderThatAGatewayNamesOutranksTheFeed(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	agent, holder := cluster.startHost("a"), cluster.startGateway("gateway-1", ingressAddress)
	agent.handleSnapshot()
	isUnused := func() bool { return agent.newResetEvidence([16]byte{}).IsAddressUnused(ingressAddress.As4()) }
	start := time.Now()
	waitUntil(t, "the feed alone shows that the address is unused", isUnused)
	if delay := time.Since(start); delay < addressReplyTimeout {
		t.Errorf("the address counted as unused after %s, expected at least %s", delay, addressReplyTimeout)
	}
	agent.handleAddressReply(&ovgatev1.AddressReply{IngressAddress: ingressAddress.AsSlice(), Holder: holder.signed})
	if isUnused() {
		t.Error("the address counts as unused after a gateway has named its holder")
	}
}

func TestSavedConnectionGoesToTheNewHolderOfItsAddress(t *testing.T) {
	t.Parallel()
	path := newRestartedPath(t)
	holder := path.cluster.startGateway("gateway-1", ingressAddress)
	holder.greet(path.agent)
	path.agent.handleSnapshot()
	for round := range 3 {
		if path.answerTickle(t) {
			t.Fatalf("round %d reset the connection, expected the holder to decide", round)
		}
		receiveValue(t, holder.packets)
	}
}

// After a restore of the store, two incarnations without a verdict can have one address. The other one would reset the connection.
func TestGuestPacketGoesToItsOwnIncarnation(t *testing.T) {
	t.Parallel()
	guest := newRecordingGuest()
	path := newTestPath(t, guest)
	owner := path.cluster.startGateway("gateway-1", ingressAddress)
	path.agent.handleFeedRegistration(owner.signed)
	owner.sendSegment(path.agent, path.vm, 1, 1)
	guest.expectSequence(t, 1)
	guest.Send([][]byte{newSegment(path.vm.Address, ingressAddress, 1)})
	receiveValue(t, owner.packets)
}
