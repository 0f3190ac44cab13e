package datapath

import (
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/model"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

// No event tells the agent of the freeze or its end.
func TestKnownBugFrozenGuestGetsNoTickleUntilTheNextSweep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guest := startTickledGuest(t, 1, 0)
		for time.Sleep(12 * time.Second); len(guest.tickles) > 0; {
			<-guest.tickles // The device's queue is full.
		}
		if time.Sleep(conntrack.SweepInterval - 12*time.Second); len(guest.tickles) > 0 {
			t.Fatalf("the guest has %d tickles before the sweep, expected none; if the bug is fixed, update the known issues", len(guest.tickles))
		}
		if guest.plane.SweepConnections(t.Context()); len(guest.tickles) == 0 {
			t.Error("the guest has no tickle after the sweep, expected one")
		}
	})
}

// The agent has forgotten the first gateway's verdict, and no live gateway has claimed the connection.
func TestKnownBugAgentAnswersNoARPForAForgottenAddress(t *testing.T) {
	path, _ := newRecordedPath(t)
	path.plane.IsDeadAddress = func([4]byte) bool { return false }
	key := conntrack.Key{Gateway: ingressAddress.Next().As4(), GatewayPort: 40000, GuestPort: 22}
	requireSuccess(t, path.attached.connections.Decode(conntrack.AppendConnection(nil, key, path.gateway.Incarnation)))
	requireSuccess(t, path.plane.Mesh.AddVerdict(path.verdict))
	if tickles, _ := path.attached.connections.ListResets(deadGateways{}); len(tickles) != 1 {
		t.Fatalf("the agent has the tickles %v, expected one for the handoff's connection", tickles)
	}
	if (&outboundBatch{attached: path.attached}).IsIngressAddress(key.Gateway) {
		t.Error("the agent answers ARP for the tickle's source, expected no answer; if the bug is fixed, update the known issues")
	}
}

func TestKnownBugFastPathBypassesTheFirewall(t *testing.T) {
	runBypassTests(t, map[string]func(*bypassPath){"output": func(path *bypassPath) {
		gatewayPort := binary.BigEndian.AppendUint16(nil, path.gatewaySocket.Endpoint().Port())
		var firewall nftables.Conn
		table := firewall.AddTable(&nftables.Table{Name: "test", Family: nftables.TableFamilyINet})
		chain := firewall.AddChain(&nftables.Chain{Name: "output", Table: table, Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityFilter})
		firewall.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2},
			&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: gatewayPort},
			&expr.Verdict{Kind: expr.VerdictDrop},
		}})
		requireSuccess(path.t, firewall.Flush())
		probe, err := net.Dial("udp", path.gatewaySocket.Endpoint().String())
		requireSuccess(path.t, err)
		defer probe.Close()
		if _, err := probe.Write([]byte("x")); !errors.Is(err, unix.EPERM) {
			path.t.Fatalf("a socket's datagram returned %v, expected the firewall's EPERM", err)
		}
		path.t.Log("the guest's packet is expected to pass the firewall; if the bug is fixed, update the known issues")
		path.expectFromGuest(byKernel, 100)
	}})
}

// The guest's network namespace has the inner device of the fast path's pair.
func TestKnownBugNamespaceGuestSendsPastAClaim(t *testing.T) {
	runBypassTests(t, map[string]func(*bypassPath){"claim": func(path *bypassPath) {
		results, _ := path.plane.ApplyClaims(path.gateway.Incarnation+1, testVM.ID, 1, []model.SessionClaim{{Connection: scriptedKey, Session: 1, Term: 2}})
		if results[0].Outcome != model.ClaimGranted {
			path.t.Fatalf("the result is %+v, expected a grant", results[0])
		}
		path.expectToGuest(byAgent, 10)
		devices, err := net.Interfaces()
		requireSuccess(path.t, err)
		index := slices.IndexFunc(devices, func(device net.Interface) bool {
			return strings.HasPrefix(device.Name, "ovg") && strings.HasSuffix(device.Name, "i")
		})
		if index < 0 {
			path.t.Fatalf("the devices are %v, expected the inner one; if the bug is fixed, update the known issues", devices)
		}
		requireSuccess(path.t, unix.Bind(path.guestSocket, &unix.SockaddrLinklayer{Ifindex: devices[index].Index}))
		path.t.Log("the previous holder is expected to get the guest's packet; if the bug is fixed, update the known issues")
		path.expectFromGuest(byKernel, 100)
	}})
}
