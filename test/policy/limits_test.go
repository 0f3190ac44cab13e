package policy

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// openBurst opens sessions through a broker and at each of endpoints at the same time, and returns those that were admitted.
func (test policyTest) openBurst(endpoints []string) (admitted []net.Conn) {
	dialer := test.NewClient(client.Options{})
	var mutex sync.Mutex
	var group sync.WaitGroup
	addResult := func(conn net.Conn, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			admitted = append(admitted, conn)
			test.t.Cleanup(func() { conn.Close() })
		}
	}
	for range 6 {
		group.Go(func() {
			addResult(dialer.DialOnce(test.t.Context(), client.Target{Name: "web-1", Port: harness.EchoPort}))
		})
		for _, endpoint := range endpoints {
			group.Go(func() { addResult(dialEcho(endpoint)) })
		}
	}
	group.Wait()
	return admitted
}

func TestSessionLimitCoversTheFleet(t *testing.T) {
	testenv.RequireRoot(t)
	test := startPolicyTest(t, "--publish")
	endpoints := test.publishEcho()
	admin := test.createToken("", "--role=admin")
	for _, flag := range []string{"--max-sessions=0", "--max-mbit=0", "--resume"} {
		test.expectResult("permission_denied", admin, "tenant", "update", "demo", flag)
	}
	const limit = 7
	earlier := test.OpenEchoSession("web-1", "")
	test.RunOvgate("tenant", "update", "demo", fmt.Sprint("--max-sessions=", limit))
	test.waitForFeeds()
	admitted := test.openBurst(endpoints)
	if len(admitted) != limit-1 {
		t.Fatalf("%d of 24 simultaneous sessions were admitted beside an open one, expected %d", len(admitted), limit-1)
	}
	test.expectResult("resource_exhausted", admin, "connect", "web-1", "7", "--connect-timeout=2s")

	// Each step leaves the tenant at its limit.
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"a close", func() {
			admitted[0].Close()
			test.OpenEchoSession("web-1", "")
		}},
		{"a transfer", func() {
			holder := earlier.Info().Gateway
			test.RunOvgate("gateway", "drain", holder, "--transfer")
			harness.WaitUntil(t, harness.IOTimeout, func() error {
				if earlier.Info().Gateway == holder {
					return errors.New("the session has not moved")
				}
				return nil
			})
			test.RunOvgate("gateway", "undrain", holder)
		}},
		{"the loss of the deciding control node", func() {
			// The other control nodes can miss the sessions of the last 0.2 s, and nothing shows their counts.
			time.Sleep(300 * time.Millisecond)
			test.RunSim("node", "kill", "control-0")
		}},
		{"its return", func() { test.RunSim("node", "start", "control-0") }},
	} {
		step.run()
		if count := len(test.openBurst(endpoints)); count != 0 {
			t.Fatalf("after %s, %d further sessions were admitted, expected none", step.name, count)
		}
		harness.RequireEcho(t, earlier)
	}

	// The sessions of a dead gateway no longer count.
	test.RunSim("node", "kill", earlier.Info().Gateway)
	test.OpenEchoSession("web-1", "")
	test.RunOvgate("tenant", "update", "demo", "--max-sessions=0")
	for range limit {
		test.OpenEchoSession("web-1", "")
	}
}

func TestSessionLimitCoversAGatewayThatOneControlNodeDoesNotHear(t *testing.T) {
	testenv.RequireRoot(t)
	test := startPolicyTest(t, "--publish", "--gateways=2")
	endpoints := test.publishEcho()
	test.RunOvgate("tenant", "update", "demo", "--max-sessions=1")
	test.waitForFeeds()
	test.RunSim("fault", "partition", "gateway-0", "control-0")
	var held net.Conn
	harness.WaitUntil(t, harness.IOTimeout, func() (err error) {
		held, err = dialEcho(endpoints[0])
		return err
	})
	defer held.Close()
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		// One refusal can be due to the previous attempt's session.
		for range 3 {
			if conn, err := dialEcho(endpoints[1]); err == nil {
				conn.Close()
				return errors.New("gateway-1 admits a session beyond the limit")
			}
			time.Sleep(300 * time.Millisecond)
		}
		return nil
	})
	harness.RequireEcho(t, held)
	held.Close()
	harness.WaitUntil(t, harness.IOTimeout, func() (err error) {
		if held, err = dialEcho(endpoints[1]); err == nil {
			held.Close()
		}
		return err
	})
}

func TestSuspensionEndsAndRefusesSessions(t *testing.T) {
	testenv.RequireRoot(t)
	test := startPolicyTest(t, "--publish", "--controls=1", "--gateways=1")
	endpoint, admin := test.publishEcho()[0], test.createToken("", "--role=admin")
	test.createToken(admin, "--user=leaving")
	test.RunOvgate("tenant", "create", "other")
	test.RunOvgate("overlay", "create", "net", "--tenant=other", "--cidr=10.9.0.0/24")
	test.RunSim("vm", "create", "neighbor", "--overlay=net")
	session, neighbor := test.openSessionAs(admin), test.OpenEchoSession("neighbor", "")
	published, err := dialEcho(endpoint)
	requireSuccess(t, err)
	defer published.Close()

	test.RunOvgate("tenant", "update", "demo", "--max-mbit=100")
	test.RunOvgate("tenant", "update", "demo", "--suspend")
	expectReset(t, session, "the tenant is suspended")
	expectReset(t, published, "connection reset")
	if _, err := dialEcho(endpoint); err == nil {
		t.Error("the published service answered, expected a reset")
	}
	test.expectResult("permission_denied", admin, "connect", "web-1", "7")
	test.expectResult("permission_denied", "", "connect", "web-1", "7")
	test.expectResult("permission_denied", admin, "token", "create")
	test.expectResult("", admin, "user", "revoke", "leaving")
	test.expectResult("", admin, "usage")
	harness.RequireEcho(t, neighbor)
	if listing := test.RunOvgate("tenant", "list", "--output=json"); !strings.Contains(listing, `"max_mbit": 100,`) || !strings.Contains(listing, `"suspended": true`) {
		t.Errorf("the listing is %s, expected both settings", listing)
	}

	test.RunOvgate("tenant", "update", "demo", "--resume")
	test.waitForFeeds()
	test.openSessionAs(admin)
	// The drain in waitForFeeds has closed the public listener, which opens again some time after the undrain.
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if published, err = dialEcho(endpoint); errors.Is(err, syscall.ECONNREFUSED) {
			return err
		}
		return nil
	})
	requireSuccess(t, err)
	published.Close()
}

// transferBytes verifies that size random bytes reach receiver.
func transferBytes(sender, receiver net.Conn, size int) error {
	expected, actual, deadline := make([]byte, size), make([]byte, size), time.Now().Add(harness.IOTimeout)
	rand.Read(expected)
	if err := errors.Join(sender.SetWriteDeadline(deadline), receiver.SetReadDeadline(deadline)); err != nil {
		return err
	}
	written := make(chan error)
	go func() {
		_, err := sender.Write(expected)
		written <- err
	}()
	_, err := io.ReadFull(receiver, actual)
	if err = errors.Join(err, <-written); err == nil && !bytes.Equal(actual, expected) {
		return errors.New("the receiver read bytes that the sender did not write")
	}
	return err
}

func TestBandwidthLimitCoversTheFleet(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls=1", "--hosts=2")
	const mbit, sessionSize, migrationBlackout = 24, 2 << 20, 50 * time.Millisecond
	var sessions []*duplex.Session
	for _, gateway := range []string{"gateway-0", "gateway-0", "gateway-1", "gateway-2"} {
		sessions = append(sessions, fleet.Guest.OpenThrough(fleet.Dialer, gateway))
	}
	fleet.RunOvgate("tenant", "update", "demo", fmt.Sprint("--max-mbit=", mbit))
	policyTest{fleet.Cluster, t}.waitForFeeds()
	for _, direction := range []string{"upload", "download"} {
		var group sync.WaitGroup
		errs, startTime := make([]error, len(sessions)), time.Now()
		for index, session := range sessions {
			var sender, receiver net.Conn = session.Client, session.Guest
			if direction == "download" {
				sender, receiver = receiver, sender
			}
			group.Go(func() { errs[index] = transferBytes(sender, receiver, sessionSize) })
		}
		fleet.RequireMigration("web", migrationBlackout)
		group.Wait()
		rate := float64(8*sessionSize*len(sessions)) / 1e6 / time.Since(startTime).Seconds()
		requireSuccess(t, errors.Join(errs...))
		// A gateway can exceed its share until the next division. With the whole limit at each gateway, the rate would be twice as high.
		if t.Logf("%s: %.1f Mbit/s", direction, rate); rate > 1.5*mbit {
			t.Errorf("the %s had %.1f Mbit/s, expected about %d", direction, rate, mbit)
		}
	}
	// A session that waits for its turn can move, and ends with all its bytes.
	results := make(chan error)
	go func() { results <- transferBytes(sessions[0].Client, sessions[0].Guest, sessionSize) }()
	go func() { results <- transferBytes(sessions[1].Guest, sessions[1].Client, sessionSize) }()
	fleet.RunOvgate("gateway", "drain", "gateway-0", "--transfer", "--wait")
	requireSuccess(t, errors.Join(<-results, <-results))
	duplex.RequireClose(t, sessions...)
}
