package store_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

// net/http reads the proxy variables once in a process, so the cluster runs in a child.
// This test is not parallel: until its exec, the child would hold the file locks of the other tests' members.
func TestMembersIgnoreTheProxy(t *testing.T) {
	const childVariable = "OVGATE_TEST_STORE_PROXY"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1", "HTTPS_PROXY=http://"+storetest.ReserveAddress(t), "NO_PROXY=", "no_proxy=")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	configs := storetest.NewConfigs(t, 3)
	// net/http exempts loopback addresses and the name "localhost" from the proxy, but not its upper-case spelling.
	member := &configs[0].Members[0]
	listener, err := net.Listen("tcp", "localhost:0")
	requireSuccess(t, err)
	requireSuccess(t, listener.Close())
	member.Address = fmt.Sprint("LOCALHOST:", listener.Addr().(*net.TCPAddr).Port)
	c := newStoppedCluster(t, configs)
	c.startAndWait(0, 1, 2)
	c.stop(2)
	c.writeRecords(1, 5)
	c.verifyRecords(0)
}

// The receiver of a large log reads nothing while it decodes that.
// This test is not parallel: beside the clusters of the others, its large requests can exceed their timeouts.
func TestReplicaTransferOutlastsABusyReceiver(t *testing.T) {
	c := newStoppedCluster(t, storetest.NewConfigs(t, 3))
	c.startAndWait(0, 1, 2)
	c.writeRecords(0, 5)
	// The database exceeds the socket buffers.
	for index := range 20 {
		waitUntil(t, "a write is confirmed", func() bool {
			_, err := c.store(1).Client().Put(t.Context(), fmt.Sprint("large/", index), strings.Repeat("a", 1<<20))
			return err == nil
		})
	}
	// A slow sender may need a second attempt, which has a longer timeout.
	var err error
	hasBegun := false
	waitUntil(t, "the transfer begins", func() bool {
		err = c.store(0).FetchDatabase(t.Context(), func(database io.Reader) error {
			hasBegun = true
			time.Sleep(11 * time.Second)
			_, err := io.Copy(io.Discard, database)
			return err
		})
		return hasBegun
	})
	requireSuccess(t, err)
}
