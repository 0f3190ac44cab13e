package load

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/workload"
	"github.com/ovgate/ovgate/workloads"
)

func TestMixKeepsTheProportionsOfStorm(t *testing.T) {
	storm, err := workload.Parse("storm.yaml", workloads.Storm)
	if err != nil {
		t.Fatal(err)
	}
	sessionCount, counts := storm.Sessions.ConcurrentCount/4, map[string]int{}
	for index := range sessionCount {
		counts[selectKind(storm.Sessions.Kinds, index, sessionCount).Name]++
	}
	for _, kind := range storm.Sessions.Kinds {
		if surplus := counts[kind.Name] - kind.SessionCount/4; surplus != 0 && surplus != 1 {
			t.Errorf("kind %s has %d sessions, expected a quarter of %d", kind.Name, counts[kind.Name], kind.SessionCount)
		}
	}
}

// corruptingConn changes the last byte of each write of at least minSize bytes.
type corruptingConn struct {
	net.Conn
	minSize int
}

func (conn corruptingConn) Write(data []byte) (int, error) {
	if len(data) >= conn.minSize {
		data = bytes.Clone(data)
		data[len(data)-1] ^= 1
	}
	return conn.Conn.Write(data)
}

func TestMixCountsAndVerifiesBothDirections(t *testing.T) {
	const size, intact = 5000, 1 << 20
	request := workload.Kind{StallClass: workload.StallInteractive, IntervalMs: workload.NewConstant(10), MessageBytes: workload.NewConstant(size)}
	feed := request
	request.ResponseBytes, feed.Sender = request.MessageBytes, workload.SenderGuest
	for name, test := range map[string]struct {
		kind                        workload.Kind
		clientMinSize, guestMinSize int
		expected                    error
	}{
		"requests":           {request, intact, intact, nil},
		"feed":               {feed, intact, intact, nil},
		"corrupted request":  {request, size, intact, io.EOF},
		"corrupted response": {request, intact, size, errWrongBytes},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, guest := net.Pipe()
			defer client.Close()
			go func() {
				defer guest.Close()
				_ = serveMix(corruptingConn{guest, test.guestMinSize})
			}()
			var w worker
			state := &sessionState{session: corruptingConn{client, test.clientMinSize}}
			err := w.runMixSession(state, &test.kind, monotime.Now()+int64(time.Second))
			if !errors.Is(err, test.expected) {
				t.Fatalf("the session ended with %v, expected %v", err, test.expected)
			}
			// A second has 100 messages, and the last one follows them.
			maxCount := map[bool]int{true: 202, false: 101}[test.kind.ResponseBytes.IsSet()]
			if count := int(state.count.Load()); err == nil && (count > maxCount || count <= maxCount/2 || len(w.latencies) != count) {
				t.Errorf("counted %d messages with %d latencies, expected about %d of each", count, len(w.latencies), maxCount)
			}
		})
	}
}
