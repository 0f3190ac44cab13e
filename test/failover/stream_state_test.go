package failover

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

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

// The agent has granted nothing to the successor, so its fence names the first gateway, which is alive.
func TestFailoverAfterATransferDuringAPause(t *testing.T) {
	t.Parallel()
	for name, successor := range map[string]string{"to_the_tombstone": "gateway-0", "past_the_tombstone": "gateway-2"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := startFleet(t, 3)
			fleet.RunOvgate("gateway", "drain", "gateway-2")
			sessions := fleet.openSession("gateway-0")
			var migration sync.WaitGroup
			defer migration.Wait()
			migration.Go(func() {
				if _, err := fleet.Migrate(fleet.Guest.Name, 7*time.Second); err != nil {
					t.Error(err)
				}
			})
			harness.WaitUntil(t, harness.IOTimeout, func() error {
				type row struct{ Name, State string }
				if rows := harness.DecodeRows[row](t, fleet.RunOvgate("vm", "list", "--output", "json")); !slices.Contains(rows, row{fleet.Guest.Name, "paused"}) {
					return fmt.Errorf("the VMs are %v, expected a paused one", rows)
				}
				return nil
			})
			fleet.RunOvgate("gateway", "drain", "gateway-0", "--transfer")
			harness.WaitUntil(t, harness.IOTimeout, func() error {
				if gateway := sessions[0].Client.Info().Gateway; gateway != "gateway-1" {
					return fmt.Errorf("the session is on %s, expected gateway-1", gateway)
				}
				return nil
			})
			fleet.RunSim("node", "kill", "gateway-1")
			fleet.RunOvgate("gateway", "undrain", successor)
			migration.Wait()
			fleet.requireFailover(sessions, "gateway-1")
			duplex.RequireClose(t, sessions...)
		})
	}
}
