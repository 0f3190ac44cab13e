package overload

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/test/harness"
)

func TestStampedeSpreadsOverTheSurvivors(t *testing.T) {
	const sessionCount, lostGateway, survivorCount = 1200, "gateway-0", 2
	c := harness.Start(t, "--hosts", "1")
	owner := createTenant(t, c, "acme")
	conns := owner.openSessions(t, sessionCount)
	c.RunSim("node", "kill", lostGateway)

	replacements := make(chan string, sessionCount)
	var group errgroup.Group
	for _, conn := range conns {
		group.Go(func() error {
			err := checkEcho(conn)
			if conn.Info().Gateway != lostGateway {
				return err
			}
			if client.GetCode(err) != client.CodeGatewayLost {
				return errors.Join(errors.New("expected gateway_lost"), err)
			}
			replacement, err := owner.Dial(t.Context(), owner.getTarget())
			if err != nil {
				return err
			}
			t.Cleanup(replacement.Abort)
			replacements <- replacement.Info().Gateway
			return checkEcho(replacement)
		})
	}
	check(t, group.Wait())
	close(replacements)
	lostCount, counts := len(replacements), map[string]int{}
	for gateway := range replacements {
		counts[gateway]++
	}
	if lostCount < sessionCount/5 {
		t.Fatalf("%s had %d of %d sessions, expected about a third", lostGateway, lostCount, sessionCount)
	}
	for gateway, count := range counts {
		if float64(count) > 1.3*float64(lostCount)/survivorCount {
			t.Errorf("%s took %d of %d reconnects, expected at most 1.3 times its share", gateway, count, lostCount)
		}
	}
}

func TestGatewayRefusesBeyondItsDescriptorCapacity(t *testing.T) {
	const descriptorLimit = 512
	c := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "1", "--gateway-cores", "2")
	restartNode(t, c, "gateway-0", fmt.Sprint("ulimit -n ", descriptorLimit))
	gateway, owner := c.GetNode("gateway-0"), createTenant(t, c, "acme")
	second, last := createTenant(t, c, "second"), createTenant(t, c, "last")
	target := owner.recordServers(t)["gateway-0"]
	capacity := int(readMetric(t, gateway, "ovgate_gateway_session_capacity"))
	if capacity == 0 || capacity >= descriptorLimit {
		t.Fatalf("capacity is %d, expected less than the descriptor limit %d", capacity, descriptorLimit)
	}

	// Clients that never present a ticket take no capacity from those that do.
	for range descriptorLimit {
		target.openTLS(t, frame.ALPN)
	}
	ownerShare := capacity * 31 / 32
	conns := append(owner.openSessions(t, ownerShare), second.openSessions(t, capacity-1-ownerShare)...)
	waitForSessionCount(t, gateway, capacity-1)

	// The broker still offers the gateway, so the gateway itself has to refuse all but one.
	results := make(chan error, descriptorLimit)
	for range descriptorLimit {
		go func() {
			conn, err := last.DialOnce(t.Context(), last.getTarget())
			if err == nil {
				t.Cleanup(conn.Abort)
			}
			results <- err
		}()
	}
	openCount := len(conns)
	for range descriptorLimit {
		if err := <-results; err == nil {
			openCount++
		} else if code := client.GetCode(err); code != client.CodeIngressUnavailable && code != client.CodeResourceExhausted {
			t.Errorf("got error %v, expected a refusal", err)
		}
	}
	if openCount > capacity {
		t.Errorf("%d sessions are open, expected at most %d", openCount, capacity)
	}
	for _, conn := range conns {
		check(t, checkEcho(conn))
		conn.Abort()
	}
	check(t, checkEcho(owner.openSessions(t, 1)[0]))
}

func TestConnectionsToAPausedVM(t *testing.T) {
	t.Parallel()
	// The blackout is longer than the timeout of an attempt, which a pause suspends.
	const connectionCount, blackout = 1000, "15s"
	c := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "2")
	gateway, paused, other := c.GetNode("gateway-0"), createTenant(t, c, "paused"), createTenant(t, c, "other")
	measureAttempt := func() time.Duration {
		start := time.Now()
		check(t, other.checkAttempt(t.Context()))
		return time.Since(start)
	}
	normalLatency := measureAttempt()
	waitForSessionCount(t, gateway, 0)
	descriptorCount := readMetric(t, gateway, "process_open_fds")

	var group errgroup.Group
	group.Go(func() error {
		_, err := harness.Run(c.NewSimCommand("vm", "migrate", "paused", "--blackout", blackout))
		return err
	})
	harness.WaitUntil(t, testTimeout, func() error {
		for _, vm := range c.ListVMs() {
			if vm.Name == "paused" && vm.Epoch > 1 {
				return nil
			}
		}
		return errors.New("the VM has not paused")
	})
	abortedCtx, abort := context.WithCancel(t.Context())
	defer abort()
	for range connectionCount / 2 {
		group.Go(func() error {
			if _, err := paused.Dial(abortedCtx, paused.getTarget()); !errors.Is(err, context.Canceled) {
				return errors.Join(errors.New("expected the cancellation"), err)
			}
			return nil
		})
		group.Go(func() error {
			conn, err := paused.Dial(t.Context(), paused.getTarget())
			if err != nil {
				return err
			}
			return errors.Join(checkEcho(conn), conn.Close())
		})
	}
	waitForSessionCount(t, gateway, connectionCount)
	abort()
	t.Logf("the other tenant's attempt took %v before, and %v during the aborts", normalLatency, measureAttempt())
	waitForSessionCount(t, gateway, connectionCount/2)
	check(t, group.Wait())

	waitForSessionCount(t, gateway, 0)
	if count := readMetric(t, gateway, "ovgate_gateway_closed_sessions_total{reason=\"closed\"}"); count != connectionCount/2 {
		t.Errorf("%.0f sessions closed in order, expected %d", count, connectionCount/2)
	}
	// The gateway's connections to the control node vary by a few.
	if count := readMetric(t, gateway, "process_open_fds"); count > descriptorCount+8 {
		t.Errorf("the gateway has %.0f descriptors, expected about %.0f", count, descriptorCount)
	}
}
