package inplace

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// A session that stayed with the old process would have no client port at which to reattach.
func TestSessionsMoveBeyondTheirTenantsShares(t *testing.T) {
	for _, flag := range []string{"--max-sessions=101", "--memory-mib=24"} {
		t.Run(flag, func(t *testing.T) {
			s := startSite(t, 1)
			idle := s.openEchoClients(s.publishPort("server", harness.EchoPort), 92)
			all := newTraffic(t)
			for index := range 8 {
				conn := s.OpenEchoSession("server", "")
				// An upload and a download at full speed enlarge the windows.
				data := makeBytes(2 << 20)
				go func() { _, _ = conn.Write(data) }() // The read notices a failure.
				_ = conn.SetDeadline(time.Now().Add(waitTimeout))
				if _, err := io.CopyN(io.Discard, conn, int64(len(data))); err != nil {
					t.Fatal(err)
				}
				all.addStream(fmt.Sprint("slow reader ", index), conn, 100*time.Millisecond)
			}
			s.replaceGateway(flag)
			waitForExit(t, s.node.PID)
			all.stop()
			requireEchoes(t, idle)
		})
	}
}
