package failures

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/testenv"
)

// limitPacketRate gives the machine's link packetRate packets a second each way, with a queue of 5 s.
func (bed *testbed) limitPacketRate(machine string, packetRate int) {
	const frameSize = 1514
	testenv.RequireProgram(bed.t, "tc")
	for namespace, device := range map[string]string{"switch": machine, machine: "eth0"} {
		bed.run(namespace,
			fmt.Sprintf("tc qdisc add dev %s root handle 1: htb default 1", device),
			fmt.Sprintf("tc class add dev %s parent 1: classid 1:1 htb rate %d mpu %[3]d quantum %[3]d burst 30k cburst 30k", device, packetRate*frameSize*8, frameSize),
			fmt.Sprintf("tc qdisc add dev %s parent 1:1 pfifo limit %d", device, 5*packetRate))
	}
	// A queue counts a message with several datagrams as one packet.
	for sender := range machineAddresses {
		bed.run(sender, "ip link set eth0 gso_max_segs 1")
	}
}

// sendKeystrokes writes 50 messages a second for duration, and verifies that all echoes return within timeout of the last.
func sendKeystrokes(conn net.Conn, duration, timeout time.Duration) error {
	const messageSize, interval = 40, 20 * time.Millisecond
	sent := make([]byte, messageSize*(duration/interval))
	rand.Read(sent)
	var writer errgroup.Group
	writer.Go(func() (err error) {
		for offset := 0; offset < len(sent) && err == nil; offset += messageSize {
			time.Sleep(interval)
			_, err = conn.Write(sent[offset : offset+messageSize])
		}
		return errors.Join(err, conn.SetReadDeadline(time.Now().Add(timeout)))
	})
	received := make([]byte, len(sent))
	size, err := io.ReadFull(conn, received)
	if !bytes.Equal(received, sent) {
		err = errors.Join(fmt.Errorf("the echo of %d bytes differs from the %d that were sent", size, len(sent)), err)
	}
	return errors.Join(err, writer.Wait())
}

// The load needs three times the link's packets, unless messages share them.
func TestSaturatedLinkCarriesAllMessages(t *testing.T) {
	const sessionCount, packetRate = 24, 400
	t.Parallel()
	bed := startTestbed(t)
	dialer := bed.newClient(client.Options{})
	var sessions []*duplex.Session
	for range sessionCount {
		session := bed.guest.Open(dialer)
		if err := errors.Join(session.Client.SetDeadline(time.Time{}), session.Guest.SetDeadline(time.Time{})); err != nil {
			t.Fatal(err)
		}
		sessions = append(sessions, session)
	}
	bed.limitPacketRate("host-0", packetRate)
	var group errgroup.Group
	for index, session := range sessions {
		go func() { _, _ = io.Copy(session.Guest, session.Guest) }() // The test's end closes the socket.
		group.Go(func() error {
			time.Sleep(time.Duration(index) * time.Millisecond)
			return sendKeystrokes(session.Client, 10*time.Second, 2*time.Second)
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	t.Log(bed.requireSuccess(bed.newCommand("switch", "tc", "-s", "qdisc", "show", "dev", "host-0")))
}
