package overload

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

const packetsToGuestsMetric = `ovgate_gateway_packets_total{direction="to_guest"}`

// countPacketsToGuests returns the number of packets that gateway sends during event.
func countPacketsToGuests(t *testing.T, gateway harness.Node, event func()) int {
	before := readMetric(t, gateway, packetsToGuestsMetric)
	event()
	return int(readMetric(t, gateway, packetsToGuestsMetric) - before)
}

// startEchoes writes size random bytes to each of conns. wait fails the test unless all return intact.
func startEchoes(t *testing.T, conns []*client.Conn, size int) (wait func()) {
	var group errgroup.Group
	for _, conn := range conns {
		message := make([]byte, size)
		rand.Read(message)
		check(t, conn.SetDeadline(time.Now().Add(testTimeout)))
		_, err := conn.Write(message)
		check(t, err)
		group.Go(func() error {
			reply := make([]byte, size)
			if _, err := io.ReadFull(conn, reply); err != nil || !bytes.Equal(reply, message) {
				return errors.Join(errors.New("the reply differs from the message"), err)
			}
			return nil
		})
	}
	return func() { check(t, group.Wait()) }
}

// A host that is behind must not get the whole backlog of its sessions, nor their retransmissions.
func TestStoppedHostGetsOnlyOneWindow(t *testing.T) {
	const sessionCount, messageSize, backlogPacketCount = 800, 12 << 10, 800 * 9
	c, gateway, owner := startSingleLoop(t)
	conns := owner.openSessions(t, sessionCount)
	host := c.GetNode(c.RequireMigration(owner.name, 10*time.Millisecond).Host)
	startEchoes(t, conns, 1)()
	check(t, syscall.Kill(host.PID, syscall.SIGSTOP))
	var waitForEchoes func()
	packetCount := countPacketsToGuests(t, gateway, func() {
		waitForEchoes = startEchoes(t, conns, messageSize)
		time.Sleep(time.Second)
	})
	check(t, syscall.Kill(host.PID, syscall.SIGCONT))
	waitForEchoes()
	t.Logf("the stopped host was sent %d packets", packetCount)
	if packetCount > backlogPacketCount/2 {
		t.Errorf("the stopped host was sent %d packets, expected at most half of the backlog of %d", packetCount, backlogPacketCount)
	}
}

func TestClosedConnectionsCostNothingAtAResume(t *testing.T) {
	const closedCount = 500
	c, gateway, owner := startSingleLoop(t)
	conns := owner.openSessions(t, 1+closedCount)
	for _, conn := range conns[1:] {
		check(t, conn.CloseWrite())
		_, err := io.ReadAll(conn)
		check(t, errors.Join(err, conn.Close()))
	}
	waitForSessionCount(t, gateway, 1)
	packetCount := countPacketsToGuests(t, gateway, func() {
		c.RequireMigration(owner.name, 100*time.Millisecond)
		check(t, checkEcho(conns[0]))
		time.Sleep(time.Second / 2)
	})
	if packetCount > closedCount/10 {
		t.Errorf("the resume of 1 open and %d closed connections took %d packets, expected at most %d", closedCount, packetCount, closedCount/10)
	}
}

func TestOverloadedLoopAdmitsAnotherTenant(t *testing.T) {
	c, gateway, owner := startSingleLoop(t)
	other := createTenant(t, c, "other")
	stop := overloadGateway(t, gateway, owner)
	defer stop()
	for range 5 {
		check(t, other.checkAttempt(t.Context()))
	}
}
