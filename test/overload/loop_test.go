package overload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const (
	overloadedMetric = "ovgate_gateway_overloaded"
	refusalsMetric   = `ovgate_gateway_refusals_total{reason="overloaded"}`
)

// startSingleLoop starts a cluster whose only gateway has one event loop.
func startSingleLoop(t *testing.T, flags ...string) (*harness.Cluster, harness.Node, tenant) {
	c := harness.Start(t, append(flags, "--controls", "1", "--gateways", "1", "--hosts", "2", "--gateway-cores", "2", "--gateway-flag=--loops=1")...)
	return c, c.GetNode("gateway-0"), createTenant(t, c, "acme")
}

// repeatOnSessions calls step for each of conns until stop, which fails the test if a call has failed.
func repeatOnSessions(t *testing.T, conns []*client.Conn, step func(net.Conn) error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group errgroup.Group
	for _, conn := range conns {
		group.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = step(conn)
			}
			return err
		})
	}
	return func() {
		cancel()
		check(t, group.Wait())
	}
}

// overloadGateway gives the gateway about 1% of the time for its busy sessions, and returns when it has
// detected that. stop ends both, and fails the test if a session has failed.
func overloadGateway(t *testing.T, gateway harness.Node, owner tenant) (stop func()) {
	stopEchoes := repeatOnSessions(t, owner.openSessions(t, 1500), checkEcho)
	ctx, cancel := context.WithCancel(t.Context())
	var throttle sync.WaitGroup
	t.Cleanup(throttle.Wait)
	throttle.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			_ = syscall.Kill(gateway.PID, syscall.SIGSTOP) // The harness reports a gateway that has exited.
			time.Sleep(120 * time.Millisecond)
			_ = syscall.Kill(gateway.PID, syscall.SIGCONT)
		}
	})
	harness.WaitUntil(t, testTimeout, func() error {
		_, err := owner.cluster.NewControlClient("control-0", owner.token).RequestOffers(t.Context(), owner.name)
		if err == nil || !strings.Contains(err.Error(), "(overloaded: 1)") {
			return errors.Join(errors.New("the broker does not refuse because of an overload"), err)
		}
		return nil
	})
	return func() {
		cancel()
		throttle.Wait()
		stopEchoes()
	}
}

func TestOverloadedLoopRefusesNewSessions(t *testing.T) {
	_, gateway, owner := startSingleLoop(t)
	target := owner.recordServers(t)["gateway-0"]
	stop := overloadGateway(t, gateway, owner)
	// A throttled gateway catches up now and then, so each check may take several attempts.
	harness.WaitUntil(t, testTimeout, func() error {
		err := owner.checkAttempt(t.Context())
		if failure, ok := errors.AsType[*client.Error](err); !ok || failure.Step != client.StepBroker || failure.Code != client.CodeIngressUnavailable || failure.RetryAfter != admission.OverloadRetryDelay {
			return errors.Join(errors.New("expected the broker's ingress_unavailable with a retry delay"), err)
		}
		return nil
	})
	harness.WaitUntil(t, testTimeout, func() error {
		answer := make([]byte, 2)
		if _, err := io.ReadFull(target.openConnection(t, target.hello), answer); err != nil || string(answer) != "OV" {
			return errors.Join(fmt.Errorf("the gateway answered a ClientHello with %q, expected a refusal", answer), err)
		}
		return nil
	})
	stop()
	if readMetric(t, gateway, refusalsMetric) == 0 {
		t.Errorf("%s is 0, expected the refused ClientHello", refusalsMetric)
	}
	for _, conn := range owner.openSessions(t, 100) {
		check(t, checkEcho(conn))
	}
}

func TestOverloadedLoopRefusesPublicSYNs(t *testing.T) {
	testenv.RequireRoot(t)
	c, gateway, owner := startSingleLoop(t, "--publish")
	c.RunOvgate("service", "create", "web", "--tenant", owner.name, "--overlay", owner.name, "--port", strconv.Itoa(echoPort), "--backend", owner.name)
	var service struct {
		Publication struct {
			Port    int    `json:"public_port"`
			DNSName string `json:"dns_name"`
		}
	}
	check(t, json.Unmarshal([]byte(c.RunOvgate("service", "publish", "web", "--tenant", owner.name, "--output", "json")), &service))
	nameServer := net.JoinHostPort(c.GetNode("control-0").Address, "10053")
	var endpoint string
	resolveEndpoint := func() error {
		response, err := dns.Exchange(new(dns.Msg).SetQuestion(service.Publication.DNSName+".", dns.TypeA), nameServer)
		if err != nil || len(response.Answer) == 0 {
			return errors.Join(errors.New("the name has no address"), err)
		}
		endpoint = net.JoinHostPort(response.Answer[0].(*dns.A).A.String(), strconv.Itoa(service.Publication.Port))
		return nil
	}
	checkPublicEcho := func() error {
		conn, err := net.DialTimeout("tcp4", endpoint, testTimeout)
		if err != nil {
			return err
		}
		defer conn.Close()
		return checkEcho(conn)
	}
	harness.WaitUntil(t, testTimeout, resolveEndpoint)

	stop := overloadGateway(t, gateway, owner)
	harness.WaitUntil(t, testTimeout, func() error {
		if err := checkPublicEcho(); !errors.Is(err, syscall.ECONNREFUSED) || resolveEndpoint() == nil {
			return errors.Join(errors.New("expected a RST to the SYN, and no address in the DNS answer"), err)
		}
		return nil
	})
	stop()
	harness.WaitUntil(t, testTimeout, func() error { return errors.Join(resolveEndpoint(), checkPublicEcho()) })
}

// TestBusyLoopKeepsAdmittingSessions covers the loads that occupy a loop completely without a lasting queue.
func TestBusyLoopKeepsAdmittingSessions(t *testing.T) {
	c, gateway, owner := startSingleLoop(t)
	// requireAdmissions returns when the gateway has not refused for one second.
	requireAdmissions := func(event string) {
		const quietPeriod, limit = time.Second, 10 * time.Second
		start := time.Now()
		refusedAt := start
		for ; time.Since(refusedAt) < quietPeriod; time.Sleep(50 * time.Millisecond) {
			if readMetric(t, gateway, overloadedMetric) != 0 {
				refusedAt = time.Now()
			}
			if refusedAt.Sub(start) > limit {
				t.Fatalf("the gateway still refuses sessions %s after %s", limit, event)
			}
		}
		t.Logf("the gateway refused sessions until %s after %s", refusedAt.Sub(start).Round(time.Millisecond), event)
		check(t, checkEcho(owner.openSessions(t, 1)[0]))
	}

	payload := make([]byte, 1<<20)
	stopTransfers := repeatOnSessions(t, owner.openSessions(t, 32), func(conn net.Conn) error {
		var writer errgroup.Group
		writer.Go(func() error { _, err := conn.Write(payload); return err })
		_, err := io.CopyN(io.Discard, conn, int64(len(payload)))
		return errors.Join(err, writer.Wait())
	})
	time.Sleep(time.Second)
	requireAdmissions("the start of bulk transfers")
	stopTransfers()

	conns := owner.openSessions(t, 3000)
	// Every session sends during the event, so the loop gets all their work at its end.
	runWithEchoes := func(name string, event func()) {
		var group errgroup.Group
		for _, conn := range conns {
			group.Go(func() error {
				time.Sleep(500 * time.Millisecond)
				return checkEcho(conn)
			})
		}
		event()
		requireAdmissions(name)
		check(t, group.Wait())
	}
	runWithEchoes("a freeze", func() {
		check(t, syscall.Kill(gateway.PID, syscall.SIGSTOP))
		time.Sleep(1500 * time.Millisecond)
		check(t, syscall.Kill(gateway.PID, syscall.SIGCONT))
	})
	runWithEchoes("a resume", func() { c.RequireMigration(owner.name, 1500*time.Millisecond) })
}
