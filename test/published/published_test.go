// Package published tests services that are published to unmodified clients.
package published

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const (
	waitTimeout = 30 * time.Second
	// The ports of a netstack VM.
	echoPort, hashPort, greetingPort = 7, 9, 79
)

type publication struct {
	Port    uint16 `json:"public_port"`
	DNSName string `json:"dns_name"`
}

// publishService returns when each of gatewayCount gateways is in the service's DNS answers.
func publishService(t *testing.T, c *harness.Cluster, name string, port int, backends []string, gatewayCount int, flags ...string) (publication, []netip.AddrPort) {
	t.Helper()
	c.RunOvgate(append([]string{"service", "create", name, "--overlay", "default", "--port", strconv.Itoa(port), "--backend"}, backends...)...)
	var service struct{ Publication publication }
	if err := json.Unmarshal([]byte(c.RunOvgate(append([]string{"service", "publish", name, "--output", "json"}, flags...)...)), &service); err != nil {
		t.Fatal(err)
	}
	var endpoints []netip.AddrPort
	nameServer := c.GetNode("control-0").Address
	harness.WaitUntil(t, waitTimeout, func() error {
		answer, err := resolveEndpoints(nameServer, service.Publication)
		endpoints = append(endpoints, answer...)
		slices.SortFunc(endpoints, netip.AddrPort.Compare)
		if endpoints = slices.Compact(endpoints); len(endpoints) != gatewayCount {
			return errors.Join(err, fmt.Errorf("DNS answers have %v, expected %d gateways", endpoints, gatewayCount))
		}
		return nil
	})
	return service.Publication, endpoints
}

// resolveEndpoints returns the response code as the error, unless it is NOERROR.
func resolveEndpoints(nameServer string, service publication) (endpoints []netip.AddrPort, err error) {
	response, err := dns.Exchange(new(dns.Msg).SetQuestion(service.DNSName+".", dns.TypeA), nameServer+":10053")
	if err != nil {
		return nil, err
	}
	if response.Rcode != dns.RcodeSuccess {
		return nil, errors.New(dns.RcodeToString[response.Rcode])
	}
	for _, record := range response.Answer {
		endpoints = append(endpoints, netip.AddrPortFrom(netip.MustParseAddr(record.(*dns.A).A.String()), cmp.Or(service.Port, 443)))
	}
	return endpoints, nil
}

func dialEndpoint(t *testing.T, endpoint netip.AddrPort) *net.TCPConn {
	t.Helper()
	conn, err := (&net.Dialer{KeepAlive: -1, Timeout: waitTimeout}).Dial("tcp4", endpoint.String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(4 * waitTimeout))
	return conn.(*net.TCPConn)
}

// waitUntilClosed is stricter than checkRefusal, which also accepts the reset of a gateway that still listens.
func waitUntilClosed(t *testing.T, endpoint netip.AddrPort) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		conn, err := net.DialTimeout("tcp4", endpoint.String(), time.Second)
		if errors.Is(err, syscall.ECONNREFUSED) {
			return nil
		} else if err == nil {
			conn.Close()
		}
		return errors.Join(fmt.Errorf("%s did not refuse the connection", endpoint), err)
	})
}

func readBackendName(t *testing.T, conn net.Conn) string {
	t.Helper()
	line, err := bufio.NewReader(conn).ReadString('\n')
	if err != nil {
		t.Fatalf("read the greeting: %v", err)
	}
	return strings.Fields(line)[0]
}

func requireEcho(t *testing.T, conn net.Conn) {
	t.Helper()
	_, writeErr := conn.Write([]byte("ping"))
	answer := make([]byte, 4)
	if _, err := io.ReadFull(conn, answer); err != nil || writeErr != nil || string(answer) != "ping" {
		t.Fatalf("echo is %q with errors %v and %v, expected ping", answer, writeErr, err)
	}
}

// checkRefusal expects a RST, to the SYN or right after the handshake.
func checkRefusal(dialer net.Dialer, endpoint netip.AddrPort) error {
	dialer.Timeout = time.Second
	conn, err := dialer.Dial("tcp4", endpoint.String())
	if err == nil {
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(time.Second))
		_, err = conn.Read(make([]byte, 1))
	}
	if errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) {
		return nil
	}
	return errors.Join(fmt.Errorf("%s sent no RST", endpoint), err)
}

func TestPublishedService(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	cluster := harness.Start(t, "--publish", "--controls", "1")
	backends, nameServer := []string{"a", "b", "c"}, cluster.GetNode("control-0").Address
	for _, name := range append(backends, "doomed") {
		cluster.RunSim("vm", "create", name)
	}
	run := func(name string, test func(*testing.T, *harness.Cluster)) {
		t.Run(name, func(t *testing.T) { test(t, cluster.WithTest(t)) })
	}
	run("bulk transfers and half-close through a migration", func(t *testing.T, c *harness.Cluster) {
		data := make([]byte, 8<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		for port, expected := range map[int][]byte{echoPort: data, hashPort: fmt.Appendf(nil, "%x\n", sha256.Sum256(data))} {
			_, endpoints := publishService(t, c, fmt.Sprint("bulk", port), port, []string{"a"}, 3)
			conn := dialEndpoint(t, endpoints[0])
			go func() {
				_, _ = conn.Write(data) // A failure shows in the answer.
				_ = conn.CloseWrite()
			}()
			c.RequireMigration("a", 300*time.Millisecond)
			if answer, err := io.ReadAll(conn); err != nil || !bytes.Equal(answer, expected) {
				t.Errorf("port %d answered %d bytes with error %v, expected %d equal bytes", port, len(answer), err, len(expected))
			}
		}
	})
	run("least connections, and a removed backend keeps its sessions", func(t *testing.T, c *harness.Cluster) {
		_, endpoints := publishService(t, c, "pool", greetingPort, backends, 3)
		sessions := map[string][]net.Conn{}
		for range 12 {
			conn := dialEndpoint(t, endpoints[0])
			name := readBackendName(t, conn)
			sessions[name] = append(sessions[name], conn)
		}
		for _, name := range backends {
			if len(sessions[name]) != 4 {
				t.Fatalf("backend %s has %d of 12 sessions, expected 4", name, len(sessions[name]))
			}
		}
		c.RunOvgate("service", "backend", "remove", "pool", "a", "b")
		harness.WaitUntil(t, waitTimeout, func() error {
			for range 6 {
				if name := readBackendName(t, dialEndpoint(t, endpoints[0])); name != "c" {
					return fmt.Errorf("a new session reached %s, expected c", name)
				}
			}
			return nil
		})
		requireEcho(t, sessions["a"][0])
	})
	run("allow-list and PROXY header", func(t *testing.T, c *harness.Cluster) {
		_, endpoints := publishService(t, c, "private", echoPort, backends, 3, "--allow", "127.0.0.1", "--proxy-protocol")
		if err := checkRefusal(net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}, endpoints[0]); err != nil {
			t.Error(err)
		}
		conn := dialEndpoint(t, endpoints[0])
		source := conn.LocalAddr().(*net.TCPAddr).AddrPort()
		expected := slices.Concat([]byte("\r\n\r\n\x00\r\nQUIT\n\x21\x11\x00\x0c"), source.Addr().AsSlice(), endpoints[0].Addr().AsSlice())
		expected = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(expected, source.Port()), endpoints[0].Port())
		header := make([]byte, len(expected))
		if _, err := io.ReadFull(conn, header); err != nil || !bytes.Equal(header, expected) {
			t.Fatalf("the backend received %x with error %v, expected %x", header, err, expected)
		}
		requireEcho(t, conn)
	})
	run("a deleted VM resets, and its successor is a backend", func(t *testing.T, c *harness.Cluster) {
		_, endpoints := publishService(t, c, "cold", greetingPort, []string{"doomed"}, 3)
		conn := dialEndpoint(t, endpoints[0])
		readBackendName(t, conn)
		c.RunSim("vm", "delete", "doomed")
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("read returned %v, expected ECONNRESET", err)
		}
		if err := checkRefusal(net.Dialer{}, endpoints[0]); err != nil {
			t.Error(err)
		}
		c.RunSim("vm", "create", "doomed")
		harness.WaitUntil(t, waitTimeout, func() error {
			_, err := dialEndpoint(t, endpoints[0]).Read(make([]byte, 1))
			return err
		})
	})
	run("unpublish puts the port in quarantine", func(t *testing.T, c *harness.Cluster) {
		service, endpoints := publishService(t, c, "old", echoPort, backends, 3)
		conn := dialEndpoint(t, endpoints[0])
		requireEcho(t, conn)
		c.RunOvgate("service", "unpublish", "old")
		harness.WaitUntil(t, waitTimeout, func() error { return checkRefusal(net.Dialer{}, endpoints[0]) })
		if _, err := resolveEndpoints(nameServer, service); fmt.Sprint(err) != "NXDOMAIN" {
			t.Errorf("the DNS query returned %v, expected NXDOMAIN", err)
		}
		_, err := harness.Run(c.NewOvgateCommand("service", "publish", "old", "--public-port", fmt.Sprint(service.Port)))
		if !strings.Contains(fmt.Sprint(err), "quarantine") {
			t.Errorf("publishing on the released port returned %v, expected a refusal that names the quarantine", err)
		}
		requireEcho(t, conn)
	})
	run("a gateway without a backup refuses and leaves DNS", func(t *testing.T, c *harness.Cluster) {
		service, endpoints := publishService(t, c, "unprotected", echoPort, backends, 3)
		// Public addresses descend with the gateway's index.
		conn := dialEndpoint(t, endpoints[2])
		requireEcho(t, conn)
		waitForAnswer := func(expectedCount int) {
			harness.WaitUntil(t, waitTimeout, func() error {
				if answer, err := resolveEndpoints(nameServer, service); len(answer) != expectedCount {
					return errors.Join(fmt.Errorf("DNS answers %v, expected %d gateways", answer, expectedCount), err)
				}
				return nil
			})
		}
		c.RunSim("fault", "partition", "gateway-0", "gateways")
		waitForAnswer(2)
		if err := checkRefusal(net.Dialer{}, endpoints[2]); err != nil {
			t.Error(err)
		}
		requireEcho(t, conn)
		c.RunSim("fault", "heal")
		waitForAnswer(3)
	})
	run("a draining gateway refuses and leaves DNS", func(t *testing.T, c *harness.Cluster) {
		service, endpoints := publishService(t, c, "drain", echoPort, backends, 3)
		var sessions []net.Conn
		for _, endpoint := range endpoints {
			sessions = append(sessions, dialEndpoint(t, endpoint))
			requireEcho(t, sessions[len(sessions)-1])
		}
		for index := range 3 {
			c.RunOvgate("gateway", "drain", fmt.Sprint("gateway-", index))
			answer, err := resolveEndpoints(nameServer, service)
			if len(answer) != 2-index || index == 2 && fmt.Sprint(err) != "SERVFAIL" {
				t.Fatalf("after %d drains DNS answers %v with error %v", index+1, answer, err)
			}
			for _, endpoint := range endpoints {
				if !slices.Contains(answer, endpoint) {
					if err := checkRefusal(net.Dialer{}, endpoint); err != nil {
						t.Error(err)
					}
				}
			}
		}
		for _, conn := range sessions {
			requireEcho(t, conn)
			conn.Close()
		}
		harness.WaitUntil(t, waitTimeout, func() error {
			if remaining := c.ListSessions(); len(remaining) > 0 {
				return fmt.Errorf("sessions %v remain after their clients have closed", remaining)
			}
			return nil
		})
	})
}
