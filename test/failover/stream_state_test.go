package failover

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

// After Close, the gateway acknowledges and discards the guest's bytes while it still delivers the upload.
func TestClosedSessionDeliversItsUploadAfterAFailover(t *testing.T) {
	t.Parallel()
	for _, hasGuestFin := range []bool{false, true} {
		t.Run(fmt.Sprint("guest_fin_", hasGuestFin), func(t *testing.T) {
			t.Parallel()
			fleet := startFleet(t, 2)
			session := fleet.openSession("gateway-0")[0]
			upload := make([]byte, 64<<20)
			_, _ = rand.NewChaCha8([32]byte{}).Read(upload)
			requireSuccess(t, session.Client.SetWriteDeadline(time.Now().Add(time.Second)))
			size, err := session.Client.Write(upload)
			if !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatalf("the write has ended with %v after %d bytes, expected it to block", err, size)
			}
			requireSuccess(t, session.Client.SetWriteDeadline(time.Time{}))
			closed := make(chan error, 1)
			go func() { closed <- session.Client.Close() }()

			requireSuccess(t, session.Guest.SetDeadline(time.Now().Add(3*harness.IOTimeout)))
			// This exceeds the windows and the guest's send buffer.
			_, err = session.Guest.Write(upload[:32<<20])
			requireSuccess(t, err)
			if hasGuestFin {
				requireSuccess(t, session.Guest.CloseWrite())
				time.Sleep(500 * time.Millisecond) // By then the gateway has usually acknowledged the FIN. Otherwise the test shows less.
			}
			fleet.RunSim("node", "kill", "gateway-0")
			if received, err := io.ReadAll(session.Guest); !bytes.Equal(received, upload[:size]) {
				t.Errorf("the guest has %d bytes and the error %v, expected the client's %d", len(received), err, size)
			}
			requireSuccess(t, <-closed)
		})
	}
}

// startPause returns once a migration has paused the guest.
func (fleet failoverFleet) startPause(duration time.Duration, flags ...string) (waitForResume func()) {
	var migration sync.WaitGroup
	fleet.t.Cleanup(migration.Wait)
	migration.Go(func() {
		if _, err := fleet.Migrate(fleet.Guest.Name, duration, flags...); err != nil {
			fleet.t.Error(err)
		}
	})
	harness.WaitUntil(fleet.t, harness.IOTimeout, func() error {
		type row struct{ Name, State string }
		if rows := harness.DecodeRows[row](fleet.t, fleet.RunOvgate("vm", "list", "--output", "json")); !slices.Contains(rows, row{fleet.Guest.Name, "paused"}) {
			return fmt.Errorf("the VMs are %v, expected a paused one", rows)
		}
		return nil
	})
	return migration.Wait
}

// The agent has granted nothing to the successor, so its fence names the first gateway, which is alive.
func TestFailoverAfterATransferDuringAPause(t *testing.T) {
	t.Parallel()
	for name, successor := range map[string]string{"to_the_tombstone": "gateway-0", "past_the_tombstone": "gateway-2"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := startFleet(t, 3)
			fleet.RunOvgate("gateway", "drain", "gateway-2")
			sessions := fleet.openSession("gateway-0")
			waitForResume := fleet.startPause(7 * time.Second)
			defer waitForResume()
			fleet.RunOvgate("gateway", "drain", "gateway-0", "--transfer")
			harness.WaitUntil(t, harness.IOTimeout, func() error {
				if gateway := sessions[0].Client.Info().Gateway; gateway != "gateway-1" {
					return fmt.Errorf("the session is on %s, expected gateway-1", gateway)
				}
				return nil
			})
			fleet.RunSim("node", "kill", "gateway-1")
			fleet.RunOvgate("gateway", "undrain", successor)
			waitForResume()
			fleet.requireFailover(sessions, "gateway-1")
			duplex.RequireClose(t, sessions...)
		})
	}
}

// finishAtGuest ends both streams with a reply that the client has yet to take from its gateway, and closes the guest's socket.
func (fleet failoverFleet) finishAtGuest() (session *duplex.Session, reply []byte) {
	session = fleet.openSession("gateway-0")[0]
	requireSuccess(fleet.t, session.EnterState(duplex.HalfClosed))
	reply = make([]byte, frame.InitialCredit+1000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(reply)
	_, err := session.Guest.Write(reply)
	requireSuccess(fleet.t, errors.Join(err, session.Guest.Close()))
	harness.WaitUntil(fleet.t, harness.IOTimeout, func() error {
		if sockets := fleet.RunSim("vm", "exec", fleet.Guest.Name, "--", "ss", "-Htn", "state", "connected", "exclude", "time-wait"); strings.Contains(sockets, session.Client.Info().IngressEndpoint) {
			return fmt.Errorf("the guest still has the connection:\n%s", sockets)
		}
		return nil
	})
	return session, reply
}

func (fleet failoverFleet) waitForGateway(session *duplex.Session, expected string) {
	harness.WaitUntil(fleet.t, 2*harness.IOTimeout, func() error {
		requireSuccess(fleet.t, session.Client.Err())
		if gateway := session.Client.Info().Gateway; gateway != expected {
			return fmt.Errorf("the session is on %s, expected %s", gateway, expected)
		}
		return nil
	})
}

func requireReply(t *testing.T, session *duplex.Session, reply []byte) {
	requireSuccess(t, session.Client.SetDeadline(time.Now().Add(harness.IOTimeout)))
	if received, err := io.ReadAll(session.Client); err != nil || !bytes.Equal(received, reply) {
		t.Errorf("the client has %d bytes and the error %v, expected the guest's %d", len(received), err, len(reply))
	}
}

// The guest answers the first successor's repeated FIN with a RST.
func TestSessionOfAClosedGuestFailsOverTwice(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 2)
	session, reply := fleet.finishAtGuest()
	fleet.RunSim("node", "kill", "gateway-0")
	fleet.waitForGateway(session, "gateway-1")
	fleet.RunSim("node", "start", "gateway-0")
	fleet.RunSim("node", "kill", "gateway-1")
	fleet.waitForGateway(session, "gateway-0")
	requireReply(t, session, reply)
}

// No claim and no packet tells the agent of the successor, which dies during the pause, and the first gateway is alive.
func TestSessionOfAClosedGuestFailsOverAfterATransferDuringAPause(t *testing.T) {
	t.Parallel()
	for _, isAborted := range []bool{false, true} {
		t.Run(fmt.Sprint("abort_", isAborted), func(t *testing.T) {
			t.Parallel()
			fleet := startFleet(t, 3)
			fleet.RunOvgate("gateway", "drain", "gateway-2")
			session, reply := fleet.finishAtGuest()
			waitForResume := fleet.startPause(7*time.Second, fmt.Sprint("--abort=", isAborted))
			defer waitForResume()
			fleet.RunOvgate("gateway", "drain", "gateway-0", "--transfer")
			fleet.waitForGateway(session, "gateway-1")
			fleet.RunOvgate("gateway", "undrain", "gateway-2")
			fleet.RunSim("node", "kill", "gateway-1")
			fleet.waitForGateway(session, "gateway-2")
			requireReply(t, session, reply)
		})
	}
}
