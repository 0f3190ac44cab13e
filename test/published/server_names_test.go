package published

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// simulatorZone is the DNS zone of `ovgate-sim up --publish`.
const simulatorZone = "ovgate.test"

var errBareFIN = errors.New("TCP FIN without a close_notify alert")

// wildcardCertificate is a self-signed certificate for the simulator's zone.
type wildcardCertificate struct {
	certificateFile, keyFile string
	leaf                     *x509.Certificate
}

// writeCertificate replaces the certificate's files in directory.
func writeCertificate(t *testing.T, directory string) wildcardCertificate {
	t.Helper()
	return writeCertificateUntil(t, directory, time.Now().Add(time.Hour))
}

func writeCertificateUntil(t *testing.T, directory string, expiry time.Time) wildcardCertificate {
	t.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), cryptorand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	template := &x509.Certificate{DNSNames: []string{"*." + simulatorZone}, NotBefore: time.Now().Add(-time.Hour), NotAfter: expiry}
	template.Subject.CommonName = cryptorand.Text()
	encoded, certificateErr := x509.CreateCertificate(cryptorand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	leaf, parseErr := x509.ParseCertificate(encoded)
	written := wildcardCertificate{filepath.Join(directory, "certificate.pem"), filepath.Join(directory, "key.pem"), leaf}
	if err := errors.Join(certificateErr, keyErr, parseErr,
		os.WriteFile(written.certificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600),
		os.WriteFile(written.keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600)); err != nil {
		t.Fatal(err)
	}
	return written
}

func (certificate wildcardCertificate) listGatewayFlags() []string {
	return []string{"--public-cert-file=" + certificate.certificateFile, "--public-key-file=" + certificate.keyFile}
}

func (certificate wildcardCertificate) newClientConfig(serverName string) *tls.Config {
	roots := x509.NewCertPool()
	roots.AddCert(certificate.leaf)
	return &tls.Config{RootCAs: roots, ServerName: serverName}
}

func startTLSCluster(t *testing.T, gatewayCount int) (*harness.Cluster, wildcardCertificate) {
	t.Helper()
	certificate, flags := writeCertificate(t, t.TempDir()), []string{"--publish", "--controls=1", fmt.Sprint("--gateways=", gatewayCount)}
	for _, flag := range certificate.listGatewayFlags() {
		flags = append(flags, "--gateway-flag="+flag)
	}
	return harness.Start(t, flags...), certificate
}

// strictConn keeps crypto/tls from taking a FIN between two records for the end of the stream.
type strictConn struct{ net.Conn }

func (conn strictConn) Read(buffer []byte) (int, error) {
	count, err := conn.Conn.Read(buffer)
	if errors.Is(err, io.EOF) {
		err = errBareFIN
	}
	return count, err
}

// fragmentingConn sends its first record, the ClientHello, as records of 100 bytes, of which the first arrives byte by byte.
type fragmentingConn struct {
	net.Conn
	sentHello []byte
}

func (conn *fragmentingConn) Write(data []byte) (int, error) {
	if conn.sentHello != nil {
		return conn.Conn.Write(data)
	}
	for fragment := range slices.Chunk(data[5:], 100) {
		conn.sentHello = slices.Concat(conn.sentHello, data[:3], []byte{0, byte(len(fragment))}, fragment)
	}
	for offset := 0; offset < len(conn.sentHello); time.Sleep(time.Millisecond) {
		end := offset + 1
		if offset > 105 {
			end = min(offset+333, len(conn.sentHello))
		}
		if _, err := conn.Conn.Write(conn.sentHello[offset:end]); err != nil {
			return 0, err
		}
		offset = end
	}
	return len(data), nil
}

// encodeClientHello returns the first flight of crypto/tls, which has a post-quantum key share.
func encodeClientHello(serverName string) []byte {
	client, server := net.Pipe()
	defer server.Close()
	go func() {
		_ = tls.Client(client, &tls.Config{ServerName: serverName, InsecureSkipVerify: true}).Handshake()
	}()
	hello := make([]byte, 1<<14)
	count, _ := server.Read(hello) // A failure shows in the test.
	return hello[:count]
}

func dialTLS(t *testing.T, endpoint netip.AddrPort, config *tls.Config) (*tls.Conn, *net.TCPConn) {
	t.Helper()
	socket := dialEndpoint(t, endpoint)
	conn := tls.Client(strictConn{socket}, config)
	if err := conn.Handshake(); err != nil {
		t.Fatal(err)
	}
	return conn, socket
}

// dialPassthrough returns a session to an echo service, which has returned the ClientHello.
func dialPassthrough(t *testing.T, endpoint netip.AddrPort, serverName string) net.Conn {
	t.Helper()
	conn, hello := dialEndpoint(t, endpoint), encodeClientHello(serverName)
	if _, err := conn.Write(hello); err != nil {
		t.Fatal(err)
	}
	requireInput(t, conn, hello)
	return conn
}

func requireInput(t *testing.T, conn net.Conn, expected []byte) {
	t.Helper()
	received := make([]byte, len(expected))
	if _, err := io.ReadFull(conn, received); err != nil || !bytes.Equal(received, expected) {
		t.Fatalf("received %.80x with error %v, expected %.80x", received, err, expected)
	}
}

// checkInputRefusal expects a RST, and no byte before it.
func checkInputRefusal(dialer net.Dialer, endpoint netip.AddrPort, input []byte) error {
	conn, err := dialer.Dial("tcp4", endpoint.String())
	if err == nil {
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(waitTimeout))
		if _, err = conn.Write(input); err == nil {
			_, err = conn.Read(make([]byte, 1))
		}
	}
	if errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) {
		return nil
	}
	return errors.Join(fmt.Errorf("%s sent no RST for %.40q", endpoint, input), err)
}

func TestServerNames(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	cluster, certificate := startTLSCluster(t, 1)
	cluster.RunSim("vm", "create", "server")
	backends := []string{"server"}
	terminated, endpoints := publishService(t, cluster, "terminated", echoPort, backends, 1, "--tls", "terminate")
	passed, _ := publishService(t, cluster, "passed", echoPort, backends, 1, "--tls", "passthrough")
	hashed, _ := publishService(t, cluster, "hashed", hashPort, backends, 1, "--tls", "terminate")
	endpoint := endpoints[0]
	run := func(name string, test func(*testing.T, *harness.Cluster)) {
		t.Run(name, func(t *testing.T) { test(t, cluster.WithTest(t)) })
	}
	run("publish prints the URL and keeps the mode", func(t *testing.T, c *harness.Cluster) {
		for _, arguments := range [][]string{{"service", "publish", "terminated"}, {"service", "list"}} {
			if output, url := c.RunOvgate(arguments...), "https://"+terminated.DNSName+"/"; !strings.Contains(output, url) {
				t.Errorf("%q printed %q, expected %s", arguments, output, url)
			}
		}
	})
	run("only HTTP/1 is offered", func(t *testing.T, _ *harness.Cluster) {
		config := certificate.newClientConfig(strings.ToUpper(terminated.DNSName))
		config.NextProtos = []string{"h2", "http/1.1"}
		if conn, _ := dialTLS(t, endpoint, config); conn.ConnectionState().NegotiatedProtocol != "http/1.1" {
			t.Errorf("the protocol is %q, expected http/1.1", conn.ConnectionState().NegotiatedProtocol)
		}
		config.NextProtos = []string{"http/1.0"}
		conn, _ := dialTLS(t, endpoint, config)
		requireEcho(t, conn)
		config.MinVersion, config.MaxVersion = tls.VersionTLS10, tls.VersionTLS11
		if tls.Client(dialEndpoint(t, endpoint), config).Handshake() == nil {
			t.Error("a handshake with TLS 1.1 succeeded")
		}
	})
	run("there is no default backend", func(t *testing.T, _ *harness.Cluster) {
		for _, input := range [][]byte{
			encodeClientHello(""), encodeClientHello(simulatorZone), encodeClientHello("x." + passed.DNSName), encodeClientHello("passed.demo." + simulatorZone),
			[]byte("GET / HTTP/1.1\r\nHost: " + passed.DNSName + "\r\n\r\n"), []byte("\x16\x03\x01\x00\x04\x01\x01\x00\x00"), bytes.Repeat([]byte("\x16\x03\x01\x00\x00"), 4000),
		} {
			if err := checkInputRefusal(net.Dialer{}, endpoint, input); err != nil {
				t.Error(err)
			}
		}
	})
	run("a name with a trailing dot is passed through", func(t *testing.T, _ *harness.Cluster) {
		// crypto/tls would remove the dot.
		hello := bytes.Replace(encodeClientHello(passed.DNSName+"x"), []byte(passed.DNSName+"x"), []byte(passed.DNSName+"."), 1)
		conn := dialEndpoint(t, endpoint)
		defer conn.Close()
		if _, err := conn.Write(hello); err != nil {
			t.Fatal(err)
		}
		requireInput(t, conn, hello)
	})
	run("a fragmented ClientHello is routed and passed on unchanged", func(t *testing.T, _ *harness.Cluster) {
		requireEcho(t, tls.Client(&fragmentingConn{Conn: dialEndpoint(t, endpoint)}, certificate.newClientConfig(terminated.DNSName)))
		conn := &fragmentingConn{Conn: dialEndpoint(t, endpoint)}
		if _, err := conn.Write(encodeClientHello(passed.DNSName)); err != nil || len(conn.sentHello) < 1400 {
			t.Fatalf("sent %d bytes with error %v, expected a post-quantum ClientHello", len(conn.sentHello), err)
		}
		requireInput(t, conn, conn.sentHello)
		requireEcho(t, conn)
	})
	run("bulk transfers and half-close through a migration", func(t *testing.T, c *harness.Cluster) {
		data := make([]byte, 4<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
			for name, expected := range map[string][]byte{terminated.DNSName: data, hashed.DNSName: fmt.Appendf(nil, "%x\n", sha256.Sum256(data))} {
				config := certificate.newClientConfig(name)
				config.MinVersion, config.MaxVersion = version, version
				conn, _ := dialTLS(t, endpoint, config)
				go func() {
					_, _ = conn.Write(data) // A failure shows in the answer.
					_ = conn.CloseWrite()
				}()
				c.RequireMigration("server", 200*time.Millisecond)
				if answer, err := io.ReadAll(conn); err != nil || !bytes.Equal(answer, expected) {
					t.Errorf("%s answered %d bytes with error %v over %s, expected %d equal bytes", name, len(answer), err, tls.VersionName(version), len(expected))
				}
			}
		}
		// No client has sent a TCP FIN.
		waitForSessionCount(t, c, 0)
	})
	run("a truncated stream has no end in either direction", func(t *testing.T, c *harness.Cluster) {
		conn, socket := dialTLS(t, endpoint, certificate.newClientConfig(hashed.DNSName))
		_, err := conn.Write([]byte("truncated"))
		if err = errors.Join(err, socket.CloseWrite()); err != nil {
			t.Fatal(err)
		}
		// The guest would answer an EOF with a digest.
		requireResets(t, time.Now().Add(waitTimeout), conn)
		waitForSessionCount(t, c, 0)
		conn, _ = dialTLS(t, endpoint, certificate.newClientConfig(terminated.DNSName))
		requireEcho(t, conn)
		c.RunOvgate("session", "delete", c.ListSessions()[0].ID)
		requireResets(t, time.Now().Add(waitTimeout), conn)
	})
	run("allow-list and PROXY header", func(t *testing.T, c *harness.Cluster) {
		const headerSize, headerStart = 28, "\r\n\r\n\x00\r\nQUIT\n"
		for _, mode := range []string{"terminate", "passthrough"} {
			service, _ := publishService(t, c, mode, echoPort, backends, 1, "--tls", mode, "--allow", "127.0.0.1", "--proxy-protocol")
			payload := encodeClientHello(service.DNSName)
			if err := checkInputRefusal(net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}, endpoint, payload); err != nil {
				t.Error(err)
			}
			var conn net.Conn = dialEndpoint(t, endpoint)
			if mode == "terminate" {
				conn = tls.Client(conn, certificate.newClientConfig(service.DNSName))
			}
			header := make([]byte, headerSize)
			_, writeErr := conn.Write(payload)
			if _, err := io.ReadFull(conn, header); err != nil || !bytes.HasPrefix(header, []byte(headerStart)) || !bytes.HasSuffix(header, []byte{443 >> 8, 443 & 0xff}) {
				t.Fatalf("the backend received %x with errors %v and %v, expected a PROXY header for port 443", header, writeErr, err)
			}
			requireInput(t, conn, payload)
		}
	})
	run("unfinished handshakes starve no client", func(t *testing.T, c *harness.Cluster) {
		// Every other connection stops inside its ClientHello, and the rest before their Finished.
		hello := encodeClientHello(hashed.DNSName)
		var stalled []net.Conn
		for index := range 200 {
			conn := dialEndpoint(t, endpoint)
			if _, err := conn.Write(hello[:len(hello)-index%2]); err != nil {
				t.Fatal(err)
			}
			stalled = append(stalled, conn)
		}
		conn, _ := dialTLS(t, endpoint, certificate.newClientConfig(terminated.DNSName))
		requireEcho(t, conn)
		requireEcho(t, dialPassthrough(t, endpoint, passed.DNSName))
		for _, conn := range stalled {
			if _, err := io.Copy(io.Discard, conn); !errors.Is(err, syscall.ECONNRESET) {
				t.Fatalf("an unfinished handshake ended with %v, expected ECONNRESET", err)
			}
		}
		requireEcho(t, conn)
	})
	run("the certificate is reloaded", func(t *testing.T, _ *harness.Cluster) {
		established, _ := dialTLS(t, endpoint, certificate.newClientConfig(terminated.DNSName))
		certificate = writeCertificate(t, filepath.Dir(certificate.keyFile))
		harness.WaitUntil(t, waitTimeout, func() error {
			return tls.Client(dialEndpoint(t, endpoint), certificate.newClientConfig(terminated.DNSName)).Handshake()
		})
		requireEcho(t, established)
	})
	run("unpublish and a drain keep the sessions", func(t *testing.T, c *harness.Cluster) {
		first := dialPassthrough(t, endpoint, passed.DNSName)
		second, _ := dialTLS(t, endpoint, certificate.newClientConfig(terminated.DNSName))
		requireEcho(t, second)
		c.RunOvgate("service", "unpublish", "passed")
		harness.WaitUntil(t, waitTimeout, func() error { return checkInputRefusal(net.Dialer{}, endpoint, encodeClientHello(passed.DNSName)) })
		if answer, err := resolveEndpoints(c.GetNode("control-0").Address, passed); len(answer) > 0 || err != nil {
			t.Errorf("DNS answers %v with error %v, expected an empty answer", answer, err)
		}
		c.RunOvgate("gateway", "drain", "gateway-0")
		waitUntilClosed(t, endpoint)
		requireEcho(t, first)
		requireEcho(t, second)
		c.RunOvgate("gateway", "undrain", "gateway-0")
		waitForDNSAnswer(t, c, terminated, endpoint, true)
		third, _ := dialTLS(t, endpoint, certificate.newClientConfig(terminated.DNSName))
		requireEcho(t, third)
	})
	run("the tenant's policy applies", func(t *testing.T, c *harness.Cluster) {
		limited, _ := publishService(t, c, "limited", echoPort, backends, 1, "--tls", "passthrough")
		first := dialPassthrough(t, endpoint, limited.DNSName)
		second, _ := dialTLS(t, endpoint, certificate.newClientConfig(terminated.DNSName))
		requireEcho(t, second)
		requireRefusals := func() {
			harness.WaitUntil(t, waitTimeout, func() error { return checkInputRefusal(net.Dialer{}, endpoint, encodeClientHello(limited.DNSName)) })
			conn, _ := dialTLS(t, endpoint, certificate.newClientConfig(terminated.DNSName))
			requireResets(t, time.Now().Add(waitTimeout), conn)
		}
		c.RunOvgate("tenant", "update", "demo", "--max-sessions=1")
		requireRefusals()
		requireEcho(t, first)
		requireEcho(t, second)
		c.RunOvgate("tenant", "update", "demo", "--max-sessions=0", "--suspend")
		requireResets(t, time.Now().Add(waitTimeout), first, second)
		requireRefusals()
	})
}

// The backups must list a connection from its SYN on, since it may wait for a ServerHello.
func TestTakeoverResetsClientsOfServerNames(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	createBridge(t)
	c, certificate := harness.Start(t, "--publish", "--controls=1", "--gateways=3"), writeCertificate(t, t.TempDir())
	c.RunSim("vm", "create", "server")
	frozen := startGatewayMachine(t, c, 0, certificate.listGatewayFlags()...)
	startGatewayMachine(t, c, 1)
	startGatewayMachine(t, c, 2)
	passed, _ := publishService(t, c, "passed", echoPort, []string{"server"}, 3, "--tls", "passthrough")
	terminated, endpoints := publishService(t, c, "terminated", echoPort, []string{"server"}, 1, "--tls", "terminate")
	waitForUnservedReason(t, c, "gateway-1 has no valid wildcard certificate")
	if endpoints[0].Addr().String() != frozen.publicAddress {
		t.Fatalf("DNS answers %v, expected only the gateway with a certificate", endpoints)
	}
	established, _ := dialTLS(t, endpoints[0], certificate.newClientConfig(terminated.DNSName))
	requireEcho(t, established)
	clients := []net.Conn{established, dialPassthrough(t, endpoints[0], passed.DNSName), dialEndpoint(t, endpoints[0])}
	frozen.sendSignal(t, syscall.SIGSTOP)
	requireResets(t, time.Now().Add(resetTimeout), clients...)
}

// A terminated session stays with the old process, which has its TLS state.
func TestUpgradeInPlaceKeepsSessionsOfServerNames(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	createBridge(t)
	c, certificate := harness.Start(t, "--publish", "--controls=1", "--gateways=1"), writeCertificate(t, t.TempDir())
	c.RunSim("vm", "create", "server")
	m := startGatewayMachine(t, c, 0, certificate.listGatewayFlags()...)
	passed, _ := publishService(t, c, "passed", echoPort, []string{"server"}, 1, "--tls", "passthrough")
	terminated, endpoints := publishService(t, c, "terminated", echoPort, []string{"server"}, 1, "--tls", "terminate")
	var clients []net.Conn
	addClients := func() {
		conn, _ := dialTLS(t, endpoints[0], certificate.newClientConfig(terminated.DNSName))
		clients = append(clients, conn, dialPassthrough(t, endpoints[0], passed.DNSName))
		for _, conn := range clients {
			requireEcho(t, conn)
		}
	}
	addClients()
	m.replaceProcess(t, c, 0, certificate.listGatewayFlags()...)
	addClients()
}

func TestUpgradeInPlaceIsRefusedWithAnExpiredCertificate(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	c, certificate := startTLSCluster(t, 1)
	c.RunSim("vm", "create", "server")
	service, endpoints := publishService(t, c, "terminated", echoPort, []string{"server"}, 1, "--tls", "terminate")
	writeCertificateUntil(t, filepath.Dir(certificate.certificateFile), time.Now().Add(-time.Minute))
	command := c.NewCommand(harness.GetBinary(t, "ovgated"), slices.Concat([]string{"gateway", "--replace", "--background"}, c.ListNodeFlags("gateway-0"))...)
	if _, err := harness.Run(command); err == nil || !strings.Contains(err.Error(), "is not valid at the present time") {
		t.Errorf("the upgrade has the error %v, expected a refusal that names the certificate", err)
	}
	conn, _ := dialTLS(t, endpoints[0], certificate.newClientConfig(service.DNSName))
	requireEcho(t, conn)
}

func TestServerNamesDuringAnUpgrade(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	c := harness.StartWithSimulator(t, filepath.Join(harness.BuildRelease(t), "ovgate-sim"), "--publish", "--controls=1", "--gateways=2", "--hosts=1")
	c.RunSim("vm", "create", "server")
	c.RunOvgate("service", "create", "early", "--overlay", "default", "--port", "7", "--backend", "server")
	if output, err := harness.Run(c.NewOvgateCommand("service", "publish", "early", "--tls", "passthrough")); err == nil {
		t.Fatalf("a control node of the last release answered %q, expected a refusal", output)
	}
	for _, name := range []string{"control-0", "gateway-0"} {
		c.RunSim("node", "kill", name)
		c.RunSim("node", "start", name)
	}
	// The old gateway checks the backend by itself, ignores the new one's reports, and is its backup.
	_, plainEndpoints := publishService(t, c, "plain", echoPort, []string{"server"}, 2, "--health-interval", "500ms")
	service, endpoints := publishService(t, c, "named", echoPort, []string{"server"}, 1, "--tls", "passthrough")
	waitForChecker(t, c, []string{"gateway-0"})
	if answer, err := resolveEndpoints(c.GetNode("control-0").Address, service); !slices.Equal(answer, endpoints) {
		t.Errorf("DNS answers %v with error %v, expected only the upgraded gateway", answer, err)
	}
	requireEcho(t, dialPassthrough(t, endpoints[0], service.DNSName))
	for _, endpoint := range plainEndpoints {
		waitForSession(t, endpoint)
	}
	waitForUnservedReason(t, c, "gateway-1 must be upgraded")
}

func waitForUnservedReason(t *testing.T, c *harness.Cluster, expected string) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		if output := c.RunOvgate("service", "list", "--output", "json"); !strings.Contains(output, expected) {
			return fmt.Errorf("the services are %s, expected the reason %q", output, expected)
		}
		return nil
	})
}
