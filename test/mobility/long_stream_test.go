package mobility

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/duplex"
)

// The transfers surround the offset at which the guest leg's sequence numbers recur.
func TestStreamsBeyond4GiBAreExactThroughTransfers(t *testing.T) {
	if os.Getenv("OVGATE_TEST_LONG_STREAMS") == "" {
		t.Skip("takes minutes with the race detector; set OVGATE_TEST_LONG_STREAMS=1")
	}
	t.Parallel()
	const blockSize, blockCount = 1 << 20, 5 << 10
	fleet := startDuplexFleet(t, 2)
	session := fleet.Guest.OpenThrough(fleet.Dialer, "gateway-0")
	deadline := time.Now().Add(20 * time.Minute)
	requireSuccess(t, errors.Join(session.Client.SetDeadline(deadline), session.Guest.SetDeadline(deadline)))
	pool := make([]byte, 2*blockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pool)
	// The period of the blocks' offsets does not divide 4 GiB.
	getBlock := func(index int) []byte { return pool[index*7919%1000003:][:blockSize] }
	results, milestones := make(chan error, 4), make(chan int, 8)
	for _, writer := range []io.Writer{session.Client, session.Guest} {
		go func() {
			var err error
			for index := 0; index < blockCount && err == nil; index++ {
				_, err = writer.Write(getBlock(index))
			}
			results <- err
		}()
	}
	for _, reader := range []io.Reader{session.Client, session.Guest} {
		go func() {
			var err error
			for index, block := 0, make([]byte, blockSize); index < blockCount && err == nil; index++ {
				if _, err = io.ReadFull(reader, block); err == nil && !bytes.Equal(block, getBlock(index)) {
					err = fmt.Errorf("block %d differs", index)
				}
				if index == 1<<10 || index == 4<<10-64 || index == 4<<10+256 {
					milestones <- index
				}
			}
			results <- err
		}()
	}
	for pendingCount := cap(results); pendingCount > 0; {
		select {
		case err := <-results:
			requireSuccess(t, err)
			pendingCount--
		case index := <-milestones:
			holder := session.Client.Info().Gateway
			fleet.RunOvgate("gateway", "drain", holder, "--transfer", "--wait")
			fleet.RunOvgate("gateway", "undrain", holder)
			if session.Client.Info().Gateway == holder {
				t.Fatalf("the session is still on %s after its drain at block %d", holder, index)
			}
		}
	}
	duplex.RequireClose(t, session)
}
