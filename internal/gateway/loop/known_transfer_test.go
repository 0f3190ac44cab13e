package loop

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/gateway/transfer"
	"github.com/ovgate/ovgate/internal/model"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

// The client can go offline between the Opened frame and the ticket.
func TestKnownBugSessionOpensBeforeItHasAFailoverTicket(t *testing.T) {
	loop := newTransferLoop(t)
	loop.attachKey = new([ed25519.PublicKeySize]byte)
	s, _ := loop.startSession(t)
	s.request.AllowsFailover = true
	loop.handleDatagram(loop.config.Socket.Endpoint(), loop.peer.receiveSegment(loop.takeSegments()[0]))
	if loop.finishIteration(0); s.machine.State() != session.Open || s.guest.isProtected {
		t.Errorf("the state is %d and isProtected is %t, expected an open session without a ticket; if the bug is fixed, update the known issues", s.machine.State(), s.guest.isProtected)
	}
}

// The gateway's link loses every packet from the SYN-ACK on.
func TestKnownBugSessionWithAnInterruptedHandshakeDoesNotMove(t *testing.T) {
	for _, isInterrupted := range []bool{false, true} {
		loop := newTransferLoop(t)
		loop.attachKey = new([ed25519.PublicKeySize]byte)
		s, _ := loop.startSession(t)
		if loop.handleDatagram(loop.config.Socket.Endpoint(), loop.peer.receiveSegment(loop.takeSegments()[0])); !isInterrupted {
			loop.answerPackets()
		}
		if loop.advanceTime(10 * time.Second); s.machine.State() != session.Open || s.canTransfer() == isInterrupted {
			t.Errorf("the state is %d and canTransfer is %t while isInterrupted is %t; if the bug is fixed, update the known issues", s.machine.State(), s.canTransfer(), isInterrupted)
		}
	}
}

// Before Linux 6.1, netfilter drops each tickle but a SYN. A rejecting firewall answers one with a RST.
func TestKnownBugFirewallHidesAConnectionFromATombstone(t *testing.T) {
	loop, s, _ := freezeSession(t)
	loop.receiveStep(transfer.KindStored)
	loop.receiveStep(transfer.KindHeld)
	s.OnClientLoss(session.LossEnd)
	loop.fleet.hasVerdict = true
	loop.transfers.table.HandleVerdict(otherGateway)
	loop.finishIteration(0)
	loop.answerClaim(model.ClaimGranted)
	var tickles []header.TCP
	for range maxTickleCount / 2 {
		loop.advanceTime(tickleInterval)
		tickles = append(tickles, loop.takeSegments()...)
	}
	if len(tickles) == 0 || slices.ContainsFunc(tickles, func(tickle header.TCP) bool { return tickle.Flags().Contains(header.TCPFlagSyn) }) {
		t.Errorf("the tickles are %x, expected some, and no SYN; if the bug is fixed, update the known issues", tickles)
	}
	loop.handleDatagram(loop.config.Socket.Endpoint(), encodeGuestDatagram(loop.key.GatewayPort, header.TCPFlagRst, 1, 0))
	loop.advanceTime(2 * tickleInterval)
	if segments := loop.takeSegments(); len(segments) > 0 {
		t.Errorf("%d segments follow the firewall's RST, expected none; if the bug is fixed, update the known issues", len(segments))
	}
}
