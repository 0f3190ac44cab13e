package failures

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

// The downloads' windows add up to a queue of about a second, through which each echo would pass twice.
func TestDownloadsLeaveNoQueueOnAGatewaysLink(t *testing.T) {
	const packetRate, downloadCount, echoCount, maxMedian = 2000, 40, 21, 200 * time.Millisecond
	// minGoodput is about a third of the link, whose packets also carry the ACKs.
	const blockSize, minGoodput = 4 << 10, packetRate * 450
	t.Parallel()
	bed := startTestbed(t)
	dialer := bed.newClient(client.Options{})
	var sessions []*duplex.Session
	for range 1 + downloadCount {
		sessions = append(sessions, bed.guest.OpenThrough(dialer, "gateway-0"))
	}
	// Otherwise the sessions would move there.
	bed.loseMachine("gateway-1")
	bed.limitPacketRate("gateway-0", packetRate)
	var receivedSize atomic.Int64
	for _, session := range sessions[1:] {
		if err := errors.Join(session.Client.SetDeadline(time.Time{}), session.Guest.SetDeadline(time.Time{})); err != nil {
			t.Fatal(err)
		}
		// The test's end closes the sockets.
		go func() {
			for block, err := make([]byte, blockSize), error(nil); err == nil; {
				_, err = session.Guest.Write(block)
			}
		}()
		go func() {
			for err := error(nil); err == nil; receivedSize.Add(blockSize) {
				_, err = io.CopyN(io.Discard, session.Client, blockSize)
			}
		}()
	}
	time.Sleep(2 * time.Second)
	harness.WaitUntil(t, duplex.Timeout, func() error {
		var durations []time.Duration
		roundStart, startSize := time.Now(), receivedSize.Load()
		for range echoCount {
			time.Sleep(100 * time.Millisecond)
			start := time.Now()
			if err := sessions[0].Exchange(duplex.Timeout); err != nil {
				t.Fatal(err)
			}
			durations = append(durations, time.Since(start))
		}
		slices.Sort(durations)
		median, goodput := durations[echoCount/2], float64(receivedSize.Load()-startSize)/time.Since(roundStart).Seconds()
		if median > maxMedian || goodput < minGoodput {
			return fmt.Errorf("the median exchange takes %s beside downloads of %.0f B/s, expected at most %s and at least %d", median, goodput, maxMedian, minGoodput)
		}
		t.Logf("the exchanges take %s to %s beside %.0f B/s", durations[0], durations[echoCount-1], goodput)
		return nil
	})
}
