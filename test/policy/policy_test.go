// Package policy tests the rules of tokens, and the limits, suspension and usage of tenants.
package policy

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

// policyTest is a cluster with the netstack VM web-1.
type policyTest struct {
	*harness.Cluster
	t *testing.T
}

func startPolicyTest(t *testing.T, flags ...string) policyTest {
	t.Parallel()
	test := policyTest{harness.Start(t, append([]string{"--hosts=2", "--gateway-cores=2"}, flags...)...), t}
	test.RunSim("vm", "create", "web-1")
	return test
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// runAs runs ovgate with token, or with the operator's if that is empty.
func (test policyTest) runAs(token string, arguments ...string) (string, error) {
	command := test.NewOvgateCommand(arguments...)
	command.Env = append(command.Env, "OVGATE_TOKEN="+token)
	return harness.Run(command)
}

func (test policyTest) createToken(creator string, flags ...string) string {
	test.t.Helper()
	output, err := test.runAs(creator, append([]string{"token", "create", "--tenant=demo"}, flags...)...)
	requireSuccess(test.t, err)
	return strings.TrimSpace(output)
}

// expectResult runs ovgate, which must fail with the code expected, or succeed if that is empty.
func (test policyTest) expectResult(expected, token string, arguments ...string) {
	test.t.Helper()
	_, err := test.runAs(token, arguments...)
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), "ovgate: "+expected+": ") {
		test.t.Errorf("ovgate %s: %v, expected the code %q", strings.Join(arguments, " "), err, expected)
	}
}

func (test policyTest) openSessionAs(token string) *client.Conn {
	test.t.Helper()
	config, err := client.LoadConfig(test.ConfigFile)
	requireSuccess(test.t, err)
	config.Token = token
	dialer, err := client.New(config, client.Options{})
	requireSuccess(test.t, err)
	test.t.Cleanup(func() { dialer.Close() })
	conn, err := dialer.Dial(test.t.Context(), client.Target{Name: "web-1", Port: harness.EchoPort})
	requireSuccess(test.t, err)
	test.t.Cleanup(conn.Abort)
	harness.RequireEcho(test.t, conn)
	return conn
}

// expectReset waits for the end of conn, whose error must contain expected.
func expectReset(t testing.TB, conn net.Conn, expected string) {
	t.Helper()
	requireSuccess(t, conn.SetReadDeadline(time.Now().Add(harness.IOTimeout)))
	if _, err := conn.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) || !strings.Contains(err.Error(), expected) {
		t.Errorf("the session's read returned %v, expected an error with %q", err, expected)
	}
}

// waitForFeeds returns once each gateway has applied every earlier change, since it confirms a later one.
func (test policyTest) waitForFeeds() {
	for _, gateway := range test.ListGateways() {
		test.RunOvgate("gateway", "drain", gateway.Name)
		test.RunOvgate("gateway", "undrain", gateway.Name)
		harness.WaitUntil(test.t, harness.IOTimeout, func() error {
			if !slices.ContainsFunc(test.ListGateways(), func(row harness.Gateway) bool { return row.Name == gateway.Name && row.State == "ready" }) {
				return fmt.Errorf("%s is not ready", gateway.Name)
			}
			return nil
		})
	}
}

// publishEcho returns the public endpoints of a service with web-1's echo port, once each of them has answered.
func (test policyTest) publishEcho() (endpoints []string) {
	const port = "20007"
	test.RunOvgate("service", "create", "echo", "--overlay=default", "--port=7", "--backend=web-1")
	test.RunOvgate("service", "publish", "echo", "--public-port", port)
	for _, gateway := range harness.DecodeRows[struct {
		Address string `json:"public_address"`
	}](test.t, test.RunOvgate("gateway", "list", "--output=json")) {
		endpoint := net.JoinHostPort(gateway.Address, port)
		endpoints = append(endpoints, endpoint)
		harness.WaitUntil(test.t, harness.IOTimeout, func() error {
			conn, err := dialEcho(endpoint)
			if err == nil {
				conn.Close()
			}
			return err
		})
	}
	test.waitForSessionCount(0)
	return endpoints
}

// dialEcho returns a connection on which the echo service has answered.
func dialEcho(endpoint string) (net.Conn, error) {
	conn, err := net.DialTimeout("tcp", endpoint, harness.IOTimeout)
	if err != nil {
		return nil, err
	}
	if err := harness.CheckEcho(conn, harness.IOTimeout); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (test policyTest) waitForSessionCount(expected int) {
	test.t.Helper()
	harness.WaitUntil(test.t, harness.IOTimeout, func() error {
		if count := len(test.ListSessions()); count != expected {
			return fmt.Errorf("%d sessions are listed, expected %d", count, expected)
		}
		return nil
	})
}
