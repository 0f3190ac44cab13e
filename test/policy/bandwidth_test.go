package policy

import (
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

const bytesPerMbit = 1_000_000 / 8

func TestBandwidthLimitCoversShortSessions(t *testing.T) {
	test := startPolicyTest(t, "--controls=1", "--gateways=1")
	test.RunOvgate("tenant", "update", "demo", "--max-mbit=1")
	test.waitForFeeds()
	const clientCount, sessionsPerClient, messageSize = 8, 50, 1000
	dialer, startTime := test.NewClient(client.Options{}), time.Now()
	var clients errgroup.Group
	for range clientCount {
		clients.Go(func() (err error) {
			for count := 0; count < sessionsPerClient && err == nil; count++ {
				var conn net.Conn
				if conn, err = dialer.Dial(t.Context(), client.Target{Name: "web-1", Port: harness.EchoPort}); err == nil {
					err = errors.Join(transferBytes(conn, conn, messageSize), conn.Close())
				}
			}
			return err
		})
	}
	requireSuccess(t, clients.Wait())
	if mbit := clientCount * sessionsPerClient * messageSize / time.Since(startTime).Seconds() / bytesPerMbit; mbit > 1.1 {
		t.Errorf("the sessions had %.2f Mbit/s, expected at most 1", mbit)
	}
}

// Two segments for each session in 5 s would be over twice the limit.
func TestBandwidthLimitCoversManyUploads(t *testing.T) {
	test := startPolicyTest(t, "--controls=1", "--gateways=1")
	const sessionCount, discardPort = 600, 9
	dialer := test.NewClient(client.Options{})
	conns := make([]net.Conn, sessionCount)
	for index := range conns {
		conn, err := dialer.Dial(t.Context(), client.Target{Name: "web-1", Port: discardPort})
		requireSuccess(t, err)
		conns[index] = conn
	}
	test.RunOvgate("tenant", "update", "demo", "--max-mbit=1")
	test.waitForFeeds()
	startTime := time.Now()
	for _, conn := range conns {
		_, err := conn.Write(make([]byte, 16<<10))
		requireSuccess(t, err)
	}
	type sessionRow struct {
		ToGuest struct {
			ByteCount float64 `json:"byte_count"`
		} `json:"to_guest"`
	}
	harness.WaitUntil(t, time.Minute, func() error {
		var size float64
		for _, row := range harness.DecodeRows[sessionRow](t, test.RunOvgate("session", "list", "--output=json")) {
			size += row.ToGuest.ByteCount
		}
		// A pacer sends up to 5 s of its rate in advance.
		if limit := (time.Since(startTime).Seconds() + 5.5) * bytesPerMbit; size > limit {
			t.Fatalf("the guest has %.0f bytes, expected at most %.0f", size, limit)
		}
		if size < 12*bytesPerMbit {
			return fmt.Errorf("the guest has only %.0f bytes", size)
		}
		return nil
	})
}
