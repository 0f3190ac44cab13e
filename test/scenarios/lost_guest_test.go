package scenarios

import (
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// Each client reads only after it has learned of the failure, and must still get every acknowledged byte.
func TestGuestsLossReachesAClientThatDoesNotRead(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	shared := startCluster(t)
	for name, test := range map[string]struct {
		hasFin, isForgotten bool
		code                client.Code
	}{
		"abort":            {false, false, client.CodeConnectionReset},
		"abort-after-fin":  {true, false, client.CodeConnectionReset},
		"delete-after-fin": {true, false, client.CodeVMGone},
		"delete-forgotten": {true, true, client.CodeVMGone},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := shared.WithTest(t)
			g := createGuest(t, c, name)
			library := openWithLibrary(t, c.NewClient(client.Options{}), name)
			libraryServer := g.accept(t)
			conn := library.endpoint.(*client.Conn)
			library.wait = func() error {
				<-conn.Done()
				return conn.Err()
			}
			connect := startConnect(t, c.NewOvgateCommand("connect", "--half-close-timeout=0", name, strconv.Itoa(guestPort)))
			// The capacity of a larger pipe, and the credit that it returns, depend on how the bytes are divided into writes.
			controlSocket(t, connect.endpoint.(pipePair).output, func(descriptor int) error {
				_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETPIPE_SZ, 4096)
				return err
			})
			sessions := []struct {
				user   clientEnd
				server *net.TCPConn
				// size exceeds the client's buffers, so the gateway holds a part. It fits the initial windows of both legs.
				size     int64
				download *transfer
			}{{library, libraryServer, 80_000, nil}, {connect, g.accept(t), 110_000, nil}}
			for index := range sessions {
				session := &sessions[index]
				_, session.download = newTransfers(session.user, session.server)
				require(t, session.download.send(session.size))
				if test.hasFin {
					require(t, session.server.CloseWrite())
				}
				waitUntilAcknowledged(t, session.server)
				if test.isForgotten {
					require(t, closeSender(session.server))
				} else if test.code == client.CodeConnectionReset {
					abortAfterAcknowledgment(t, session.server)
				}
			}
			if test.isForgotten {
				time.Sleep(3 * time.Second) // The guest forgets its sockets, and answers the resume with a RST.
				c.RequireMigration(name, shortBlackout)
			}
			if test.code == client.CodeVMGone {
				c.RunSim("vm", "delete", name)
			}
			for _, session := range sessions {
				if err := waitForResult(t, harness.IOTimeout, session.user.wait); err == nil || !strings.Contains(err.Error(), string(test.code)) {
					t.Errorf("the session ended with %v, expected %s", err, test.code)
				}
				if test.hasFin {
					require(t, session.download.receiveRest(session.size))
				} else {
					require(t, session.download.receive(session.size))
				}
			}
		})
	}
}

// The agent's record of the abort ends at some time, after which the client's FIN would lead to success.
func TestLostAbortAfterTheGuestsFinReachesAnIdleClient(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := startCluster(t)
	g := createGuest(t, c, "box")
	user, server := openWithLibrary(t, c.NewClient(client.Options{}), g.name), g.accept(t)
	upload, download := newTransfers(user, server)
	require(t, upload.send(1000))
	require(t, upload.receive(1))
	require(t, download.sendAndClose(0))
	waitUntilAcknowledged(t, server)
	c.RunSim("fault", "partition", "host-0", "gateways")
	abortAfterAcknowledgment(t, server)
	time.Sleep(100 * time.Millisecond)
	c.RunSim("fault", "heal")
	conn := user.endpoint.(*client.Conn)
	err := waitForResult(t, time.Minute, func() error {
		<-conn.Done()
		return conn.Err()
	})
	if client.GetCode(err) != client.CodeConnectionReset {
		t.Errorf("the session ended with %v, expected connection_reset", err)
	}
}
