package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/cluster/pki"
)

const (
	minPollInterval = 5 * time.Millisecond
	maxPollInterval = 200 * time.Millisecond
	// attemptTimeout bounds one request to a node, which may be frozen or partitioned.
	attemptTimeout = 2 * time.Second
	// maxConcurrentRequests bounds the descriptors of an operation on thousands of nodes.
	maxConcurrentRequests = 128
	logTailLineCount      = 10
)

// errExited ends a wait at once.
var errExited = errors.New("exited")

// pollUntilSuccess repeats check until it returns nil or errExited, or until ctx ends.
func pollUntilSuccess(ctx context.Context, check func(context.Context) error) error {
	var reason error
	for interval := minPollInterval; ; interval = min(interval*5/4, maxPollInterval) {
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := check(attempt)
		cancel()
		if err == nil || errors.Is(err, errExited) {
			return err
		}
		if reason == nil || ctx.Err() == nil {
			reason = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %s", ctx.Err(), strings.ReplaceAll(reason.Error(), "\n", "; "))
		case <-time.After(interval):
		}
	}
}

// WaitUntilReady returns when /readyz of every process of the named nodes succeeds.
func (c *Cluster) WaitUntilReady(ctx context.Context, names ...string) error {
	processes, err := c.listProcesses(names)
	if err != nil {
		return err
	}
	return waitForProcesses(ctx, processes, c.checkReady)
}

// WaitUntilProcessReady is WaitUntilReady for one process of each node.
func (c *Cluster) WaitUntilProcessReady(ctx context.Context, index int, names ...string) error {
	var processes []Process
	for _, name := range names {
		process, err := c.getProcess(name, index)
		if err != nil {
			return err
		}
		processes = append(processes, process)
	}
	return waitForProcesses(ctx, processes, c.checkReady)
}

func (c *Cluster) checkReady(ctx context.Context, process Process) error {
	if process.Role == RoleHost {
		if err := c.checkStarted(ctx, process); err != nil {
			return err
		}
	}
	return checkEndpoint(ctx, process, "readyz")
}

func waitForProcesses(ctx context.Context, processes []Process, check func(context.Context, Process) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequests)
	for _, process := range processes {
		group.Go(func() error {
			return pollUntilSuccess(ctx, func(ctx context.Context) error {
				if !process.record.isRunning() {
					return fmt.Errorf("%s %w; the end of %s:\n%s", process.getLabel(), errExited, process.LogFile, readLogTail(process.LogFile))
				}
				if err := check(ctx, process); err != nil {
					return fmt.Errorf("%s is not ready: %w", process.getLabel(), err)
				}
				return nil
			})
		})
	}
	return group.Wait()
}

func (c *Cluster) checkStarted(ctx context.Context, process Process) error {
	switch {
	case process.Role != RoleHost:
		return checkEndpoint(ctx, process, "readyz")
	case c.isStandaloneAgent(process):
		return checkEndpoint(ctx, process, "healthz")
	}
	_, err := c.Hypervisor(process.Name).GetTime(ctx)
	return err
}

func checkEndpoint(ctx context.Context, process Process, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(process.MetricsURL, "metrics")+path, nil)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	reason, _ := io.ReadAll(response.Body)
	return errors.New(strings.TrimSpace(string(reason)))
}

func readLogTail(path string) []byte {
	content, _ := os.ReadFile(path)
	lines := bytes.SplitAfter(bytes.TrimSpace(content), []byte("\n"))
	return bytes.Join(lines[max(len(lines)-logTailLineCount, 0):], nil)
}

// brokerClient talks to one control node as the operator.
type brokerClient struct {
	admin  ovgatev1connect.AdminServiceClient
	broker ovgatev1connect.BrokerServiceClient
}

// newBrokerClients returns a client of each control node, and a function that closes their connections.
func (c *Cluster) newBrokerClients() ([]brokerClient, func(), error) {
	ca, err := os.ReadFile(c.CAFile())
	if err != nil {
		return nil, nil, err
	}
	verifier, err := pki.NewVerifier(ca)
	if err != nil {
		return nil, nil, err
	}
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: verifier.NewClientTLS(ovgatev1.Role_ROLE_CONTROL)}}
	authorization := connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			request.Header().Set("Authorization", "Bearer "+c.OperatorToken())
			return next(ctx, request)
		}
	}))
	var clients []brokerClient
	for _, endpoint := range c.Brokers() {
		clients = append(clients, brokerClient{
			admin:  ovgatev1connect.NewAdminServiceClient(httpClient, "https://"+endpoint, authorization),
			broker: ovgatev1connect.NewBrokerServiceClient(httpClient, "https://"+endpoint, authorization),
		})
	}
	return clients, httpClient.CloseIdleConnections, nil
}

// waitUntilCovered returns when each control node lists all gateways as ready and hearing all hosts.
func (c *Cluster) waitUntilCovered(ctx context.Context) error {
	clients, closeClients, err := c.newBrokerClients()
	if err != nil {
		return err
	}
	defer closeClients()
	for index, client := range clients {
		if err := pollUntilSuccess(ctx, func(ctx context.Context) error { return c.checkCoverage(ctx, client) }); err != nil {
			return fmt.Errorf("wait for the gateways at %s: %w", ControlName(index), err)
		}
	}
	return nil
}

func (c *Cluster) checkCoverage(ctx context.Context, client brokerClient) error {
	config := &c.state.Config
	response, err := client.admin.ListGateways(ctx, &ovgatev1.ListGatewaysRequest{})
	if err != nil {
		return err
	}
	if expected := config.GatewayCount * config.getGatewayProcessCount() * max(config.GatewayMachineCount, 1); len(response.Gateways) < expected {
		return fmt.Errorf("%d of %d gateway processes are registered", len(response.Gateways), expected)
	}
	for _, gateway := range response.Gateways {
		if gateway.State != "ready" {
			return fmt.Errorf("%s is %s: %s", gateway.Name, gateway.State, gateway.Reason)
		}
		if int(gateway.HeardHostCount) < config.HostCount {
			return fmt.Errorf("%s hears %d of %d hosts", gateway.Name, gateway.HeardHostCount, config.HostCount)
		}
	}
	return nil
}
