package harness

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/client"
)

// IOTimeout bounds a wait whose duration is not under test.
const IOTimeout = 30 * time.Second

// EchoPort is the port of the echo service of a netstack VM.
const EchoPort = 7

// CheckEcho sends a random message and compares the answer.
func CheckEcho(connection net.Conn, timeout time.Duration) error {
	_ = connection.SetDeadline(time.Now().Add(timeout))
	message := rand.Text()
	if _, err := io.WriteString(connection, message); err != nil {
		return err
	}
	echo := make([]byte, len(message))
	if _, err := io.ReadFull(connection, echo); err != nil {
		return err
	}
	if string(echo) != message {
		return fmt.Errorf("echo is %q, expected %q", echo, message)
	}
	return nil
}

// RequireEcho fails the test unless CheckEcho succeeds within IOTimeout.
func RequireEcho(t testing.TB, connection net.Conn) {
	t.Helper()
	if err := CheckEcho(connection, IOTimeout); err != nil {
		t.Fatalf("echo: %v", err)
	}
}

// OpenEchoSession returns a session to the echo port of target, through the named gateway unless
// that is empty. The session is reset when the test ends.
func (c *Cluster) OpenEchoSession(target, gateway string) (connection *client.Conn) {
	c.t.Helper()
	operator := c.NewClient(client.Options{})
	WaitUntil(c.t, IOTimeout, func() (err error) {
		ctx, cancel := context.WithTimeout(c.t.Context(), IOTimeout)
		defer cancel()
		if connection, err = operator.Dial(ctx, client.Target{Name: target, Port: EchoPort}); err != nil {
			return err
		}
		if selected := connection.Info().Gateway; gateway != "" && selected != gateway {
			connection.Abort()
			return fmt.Errorf("the session is on %s, expected %s", selected, gateway)
		}
		return nil
	})
	c.t.Cleanup(connection.Abort)
	RequireEcho(c.t, connection)
	return connection
}

// SumMetric returns the sum of a node's samples of the named metric that have all of labels, each
// in the form name="value".
func SumMetric(t testing.TB, node Node, name string, labels ...string) (sum float64) {
	t.Helper()
	response, err := (&http.Client{Timeout: IOTimeout, Transport: &http.Transport{DisableKeepAlives: true}}).Get(node.MetricsURL)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		isMatch := strings.HasPrefix(line, name+" ") || strings.HasPrefix(line, name+"{")
		for _, label := range labels {
			isMatch = isMatch && strings.Contains(line, label)
		}
		if isMatch {
			value, err := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndex(line, " "):]), 64)
			if err != nil {
				t.Fatalf("parse sample %q: %v", line, err)
			}
			sum += value
		}
	}
	return sum
}

// ListNodeFlags returns the ovgated flags of the named node.
func (c *Cluster) ListNodeFlags(name string) []string {
	c.t.Helper()
	return strings.Split(strings.TrimSpace(c.RunSim("node", "flags", name)), "\n")
}

// GetNodeFlag returns the value of one ovgated flag of the named node.
func (c *Cluster) GetNodeFlag(name, flag string) string {
	c.t.Helper()
	for _, argument := range c.ListNodeFlags(name) {
		if value, found := strings.CutPrefix(argument, "--"+flag+"="); found {
			return value
		}
	}
	c.t.Fatalf("node %s has no flag --%s", name, flag)
	return ""
}

// ControlClient calls one control node, without retries or failover.
type ControlClient struct {
	ovgatev1connect.BrokerServiceClient
	ovgatev1connect.AdminServiceClient
}

// NewControlClient returns a client of the named control node. An empty token is the operator's.
func (c *Cluster) NewControlClient(name, token string) ControlClient {
	c.t.Helper()
	config, err := client.LoadConfig(c.ConfigFile)
	if err != nil {
		c.t.Fatal(err)
	}
	if token == "" {
		token = config.Token
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(config.CA))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: "control.ovgate"}, DisableKeepAlives: true}
	httpClient, url := &http.Client{Transport: transport, Timeout: IOTimeout}, "https://"+c.GetNodeFlag(name, "listen")
	authorization := connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			request.Header().Set("Authorization", "Bearer "+token)
			return next(ctx, request)
		}
	}))
	return ControlClient{ovgatev1connect.NewBrokerServiceClient(httpClient, url, authorization), ovgatev1connect.NewAdminServiceClient(httpClient, url, authorization)}
}

// RequestOffers asks for tickets to the echo port of target.
func (control ControlClient) RequestOffers(ctx context.Context, target string) ([]*ovgatev1.Offer, error) {
	response, err := control.IssueTickets(ctx, &ovgatev1.IssueTicketsRequest{Target: target, Port: EchoPort})
	return response.GetOffers(), err
}
