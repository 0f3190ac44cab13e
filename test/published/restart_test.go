package published

import (
	"net"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// The backups share the gateway's network namespace here, so they see the segments for its successor.
func TestSuccessorKeepsAConnectionWithAListedTuple(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := harness.Start(t, "--publish", "--controls", "1")
	c.RunSim("vm", "create", "server")
	_, endpoints := publishService(t, c, "echo", echoPort, []string{"server"}, 3)
	// Public addresses descend with the gateway's index.
	endpoint := endpoints[2]
	// No other socket has this source address, so the port is free again after the reset.
	source := &net.TCPAddr{IP: endpoints[0].Addr().Prev().AsSlice()}
	first, err := (&net.Dialer{LocalAddr: source, KeepAlive: -1, Timeout: waitTimeout}).Dial("tcp4", endpoint.String())
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	_ = first.SetDeadline(time.Now().Add(waitTimeout))
	requireEcho(t, first)

	c.RunSim("node", "kill", "gateway-0")
	if _, err := first.Read(make([]byte, 1)); err == nil {
		t.Fatal("the killed gateway's connection is still open")
	}
	first.Close()
	c.RunSim("node", "start", "gateway-0")
	var second net.Conn
	harness.WaitUntil(t, waitTimeout, func() (err error) {
		second, err = (&net.Dialer{LocalAddr: first.LocalAddr()}).Dial("tcp4", endpoint.String())
		return err
	})
	defer second.Close()
	for deadline := time.Now().Add(resetTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		requireEcho(t, second)
	}
}
