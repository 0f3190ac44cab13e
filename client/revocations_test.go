package client

import (
	"context"
	"fmt"
	"math"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

func TestRemovedGatewayNeitherServesNorResets(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, foreign, witness := newFakeCluster(t), newFakeCluster(t), startWitness(t)
		client := cluster.newClient(Options{})
		conn, leg := cluster.openSession(client)
		leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{Endpoints: []string{witness.address}, VerdictCaPem: foreign.control.CAPEM()})
		receive(t, witness.queries)

		client.applyRevocations([]*ovgatev1.Revocation{{Name: cluster.gateway.Name, IssuedBeforeUnix: math.MaxInt64}})
		if _, err := client.DialOnce(t.Context(), Target{Name: "web", Port: 22}); err == nil || !strings.Contains(err.Error(), "revoked") {
			t.Errorf("the dial ended with %v, expected a revoked certificate", err)
		}
		for _, verdict := range []*ovgatev1.Signed{signVerdict(t, cluster.gateway, testIncarnation), signVerdict(t, foreign.control, testIncarnation)} {
			witness.verdict.Store(verdict)
			for range 3 {
				receive(t, witness.queries)
			}
			check(t, conn.Err())
		}
		witness.verdict.Store(signVerdict(t, cluster.control, testIncarnation))
		receive(t, conn.Done())
	})
}

// docs/known-issues.md has this bug, so the removed holder is expected to get the Attach frame.
func TestKnownBugHolderThatWasRemovedInAGapIsTrusted(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 1)
		removed := fleet.gateways[0]
		removed.isDown.Store(true)
		fleet.broker.revocation.Store(&ovgatev1.Revocation{Name: removed.name, IssuedBeforeUnix: math.MaxInt64})
		time.Sleep(2 * maxRemovalDelay)
		removed.isDown.Store(false)
		removed.acceptAttach()
	})
}

// The second gateway is the only one that offers to continue the session.
func TestUnnamedGatewayGetsTheSessionOnlyIfNotRemoved(t *testing.T) {
	for _, isFailover := range []bool{false, true} {
		for name, test := range map[string]struct {
			isAnnounced, hasGap, isBrokerDown bool
			removed                           string
			isTrusted                         bool
		}{
			"no_removal":               {isBrokerDown: true, isTrusted: true},
			"removed":                  {isAnnounced: true, removed: "gateway-1"},
			"removed_in_a_gap":         {hasGap: true, removed: "gateway-1"},
			"another_removed":          {isAnnounced: true, removed: "gateway-9", isTrusted: true},
			"another_removed_in_a_gap": {hasGap: true, removed: "gateway-9", isTrusted: true},
			"unknown_removal":          {isAnnounced: true, isBrokerDown: true},
		} {
			runSubtestInBubble(t, fmt.Sprint(name, "_failover_", isFailover), func(t *testing.T) {
				fleet := newFakeFleetWithOptions(t, 2, Options{Failover: isFailover})
				offered := fleet.gateways[1]
				witnesses := &ovgatev1.Witnesses{Endpoints: []string{offered.getEndpoint()}, GatewayCount: 1}
				fleet.broker.revocation.Store(&ovgatev1.Revocation{Name: test.removed, IssuedBeforeUnix: math.MaxInt64})
				if test.isBrokerDown {
					fleet.broker.refusal.Store(newRefusal(connect.CodeUnavailable, "starting"))
				}
				if test.isAnnounced {
					witnesses.LatestRevocationUnix = math.MaxInt64
				}
				if test.hasGap {
					offered.isDown.Store(true)
					fleet.gateways[0].isDown.Store(true)
					time.Sleep(2 * maxRemovalDelay)
					offered.isDown.Store(false)
				}
				if isFailover {
					fleet.leg.sendMessage(frame.TypeFailoverTicket, &ovgatev1.Signed{})
				} else {
					offered.trace.Store(frame.TraceHeld)
				}
				fleet.leg.sendMessage(frame.TypeWitnesses, witnesses)
				fleet.gateways[0].requireDownload(fleet.leg)
				fleet.gateways[0].issueVerdict(!isFailover)
				fleet.leg.reset()
				if test.isTrusted {
					offered.acceptAttach()
					return
				}
				for timeout := time.After(time.Minute); ; {
					select {
					case leg := <-offered.legs:
						if received, err := leg.readFrame(); err == nil {
							t.Fatalf("the gateway has received a frame of type %d, expected none", received.Type)
						}
					case <-timeout:
						return
					}
				}
			})
		}
	}
}

// moveDuringAGap lets the holder retire while the client is away, and gives the session to successor. No broker answers afterwards.
func (fleet *fakeFleet) moveDuringAGap(holder, successor *fakeGateway) {
	fleet.broker.refusal.Store(newRefusal(connect.CodeUnavailable, "starting"))
	for _, isDown := range []bool{true, false} {
		for _, gateway := range fleet.gateways {
			gateway.isDown.Store(isDown)
		}
		if isDown {
			time.Sleep(2 * maxRemovalDelay)
			holder.issueVerdict(true)
			successor.trace.Store(frame.TraceHeld)
		}
	}
}

func TestMovedSessionContinuesAfterAGapWithoutABroker(t *testing.T) {
	for _, isBrokerSilent := range []bool{false, true} {
		runSubtestInBubble(t, fmt.Sprint("silent_broker_", isBrokerSilent), func(t *testing.T) {
			var silentAddress atomic.Pointer[string]
			fleet := newFakeFleetWithOptions(t, 2, Options{FreshBrokerConnection: true, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				if silent := silentAddress.Load(); silent != nil && address == *silent && network == "tcp" {
					<-ctx.Done()
				}
				return dialFake(ctx, network, address)
			}})
			if isBrokerSilent {
				silentAddress.Store(&fleet.broker.address)
			}
			fleet.moveDuringAGap(fleet.gateways[0], fleet.gateways[1])
			fleet.gateways[1].adoptSession()
		})
	}
}

func TestGatewayThatMayBeRemovedCannotRedirect(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 2)
		fleet.moveDuringAGap(fleet.gateways[0], fleet.gateways[1])
		leg, _ := fleet.gateways[1].acceptAttach()
		leg.sendMessage(frame.TypeRedirect, fleet.gateways[1].describe(9))
		if time.Sleep(time.Second); fleet.conn.Info().Gateway != fleet.gateways[0].name {
			t.Errorf("the session's gateway is %s, expected %s", fleet.conn.Info().Gateway, fleet.gateways[0].name)
		}
	})
}

// The first gateway knows the session's key, and may have been removed in the gap.
func TestFormerHolderNeedsABrokerAfterAGap(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 2)
		former, holder := fleet.gateways[0], fleet.gateways[1]
		fleet.leg.sendMessage(frame.TypeRedirect, holder.describe(2))
		holder.adoptSession()
		fleet.moveDuringAGap(holder, former)
		for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(time.Second) {
			if len(former.legs) > 0 {
				t.Fatal("the former holder has completed a handshake without a broker's answer")
			}
		}
		fleet.broker.refusal.Store(nil)
		former.adoptSession()
	})
}

func TestEachSessionHasItsOwnAttachKey(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		client := cluster.newClient(Options{})
		first, _ := cluster.openSession(client)
		if second, _ := cluster.openSession(client); first.attachKey.Equal(second.attachKey) {
			t.Error("two sessions have the same key, so the gateway of one can pose as a successor for the other")
		}
	})
}

// The holder names the broker's new address among its witnesses, and announces a removal.
func TestFailoverAsksABrokerThatHasMoved(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleetWithOptions(t, 2, Options{Failover: true})
		moved, successor := fleet.startBroker(nil), fleet.gateways[1]
		moved.revocation.Store(&ovgatev1.Revocation{Name: "gateway-9", IssuedBeforeUnix: math.MaxInt64})
		fleet.broker.refusal.Store(newRefusal(connect.CodeUnavailable, "moved"))
		fleet.leg.sendMessage(frame.TypeFailoverTicket, &ovgatev1.Signed{})
		fleet.leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{Endpoints: []string{successor.getEndpoint(), moved.address}, GatewayCount: 1, LatestRevocationUnix: math.MaxInt64})
		fleet.gateways[0].issueVerdict(false)
		successor.acceptAttach()
	})
}

// Without a broker, a failover's connections fail, and their backoff would keep delaying the reattachment.
func TestFailoverMakesWayForAFoundSession(t *testing.T) {
	for name, test := range map[string]struct {
		search        searchState
		expectedCount int
	}{"not found": {searchState{}, 1}, "found": {searchState{wasFound: true}, 0}, "denied since": {searchState{wasFound: true, deniedAt: 1}, 1}} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			fleet, _ := startFailoverFleet(t, 0)
			time.Sleep(time.Second)
			state := &silence{loss: actionResetDead, heardAt: readClock(), search: test.search}
			(&watch{}).continueFailover(fleet.conn.getConnection(), state, readClock())
			fleet.conn.mutex.Lock()
			defer fleet.conn.mutex.Unlock()
			if count := fleet.conn.failover.attempt.connectionCount; count != test.expectedCount || state.isFailingOver != (count > 0) {
				t.Errorf("the failover has started %d connections, expected %d; isFailingOver is %t", count, test.expectedCount, state.isFailingOver)
			}
		})
	}
}

func TestGatewayThatMayBeRemovedCannotReplaceTheFailoverTicket(t *testing.T) {
	for state, expectsTicket := range map[connectionState]bool{stateAttaching: false, stateReady: true} {
		c := &connection{session: &Conn{failover: &failover{}}, state: state, mayBeRemoved: true}
		_, err := c.applyFrame(frame.Frame{Type: frame.TypeFailoverTicket})
		if check(t, err); (c.session.failover.ticket != nil) != expectsTicket {
			t.Errorf("a connection in state %d has set the ticket %v, expected one: %t", state, c.session.failover.ticket, expectsTicket)
		}
	}
}
