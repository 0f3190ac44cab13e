package published

import (
	"bufio"
	"crypto/sha256"
	"crypto/tls"
	_ "embed"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/websocket"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const (
	// siteServerArgument makes the test binary a tenant's site, for a linux VM.
	siteServerArgument = "serve-site"
	siteDownloadSize   = 2 << 20
	// stopFileName, once it exists beside the certificate, makes the page start its last round.
	stopFileName = "stopped"
)

//go:embed testdata/browser.html
var browserPage []byte

// serveSite serves HTTP on port 80, and HTTPS with the certificate in directory on port 443.
func serveSite(tenant, directory string) error {
	download := generateDownload()[:siteDownloadSize]
	http.HandleFunc("/{$}", func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(browserPage) })
	http.HandleFunc("/download", func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(download) })
	http.HandleFunc("/tenant", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		fmt.Fprint(writer, tenant)
	})
	http.HandleFunc("/stopped", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFile(writer, request, filepath.Join(directory, stopFileName))
	})
	http.Handle("/echo", websocket.Server{Handler: func(conn *websocket.Conn) { _, _ = io.Copy(conn, conn) }})
	failures := make(chan error)
	go func() { failures <- http.ListenAndServe(":80", nil) }()
	go func() {
		// The guest's certificate covers every name, so HTTP/2 would let a browser send it the other tenant's requests.
		server := http.Server{Addr: ":443", TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){}}
		failures <- server.ListenAndServeTLS(filepath.Join(directory, "certificate.pem"), filepath.Join(directory, "key.pem"))
	}()
	return <-failures
}

// openWebSocket sends the Connection header of Firefox, after a plain request on the same connection.
func openWebSocket(t *testing.T, conn net.Conn, host string) {
	t.Helper()
	reader := bufio.NewReader(conn)
	for _, step := range []struct {
		request        string
		expectedStatus int
	}{
		{"GET /tenant HTTP/1.1\r\n", http.StatusOK},
		{"GET /echo HTTP/1.1\r\nConnection: keep-alive, Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n", http.StatusSwitchingProtocols},
	} {
		_, writeErr := fmt.Fprintf(conn, "%sHost: %s\r\n\r\n", step.request, host)
		response, err := http.ReadResponse(reader, nil)
		if err != nil || response.StatusCode != step.expectedStatus {
			t.Fatalf("the response is %v with errors %v and %v, expected status %d", response, writeErr, err, step.expectedStatus)
		}
		response.Body.Close()
	}
}

func requireWebSocketEcho(t *testing.T, conn net.Conn) {
	t.Helper()
	// A text frame, whose masking key is zero.
	if _, err := io.WriteString(conn, "\x81\x84\x00\x00\x00\x00ping"); err != nil {
		t.Fatal(err)
	}
	requireInput(t, conn, []byte("\x81\x04ping"))
}

// startBrowser opens pageURL, with every name of the zone at endpoint. requireResult waits for the page's next result.
func startBrowser(t *testing.T, c *harness.Cluster, certificate wildcardCertificate, endpoint netip.AddrPort, pageURL string) (requireResult func(expected string)) {
	t.Helper()
	keyDigest, profile := sha256.Sum256(certificate.leaf.RawSubjectPublicKeyInfo), t.TempDir()
	browser := c.NewCommand("chromium", "--headless", "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage", "--no-proxy-server", "--disable-background-networking",
		"--enable-logging=stderr", "--user-data-dir="+profile, "--remote-debugging-port=0", "--ignore-certificate-errors-spki-list="+base64.StdEncoding.EncodeToString(keyDigest[:]),
		fmt.Sprintf("--host-resolver-rules=MAP *.%s %s, MAP * ~NOTFOUND", simulatorZone, endpoint.Addr()), pageURL)
	browser.Env = append(browser.Environ(), "HOME="+profile, "TMPDIR=/tmp")
	// The end of a PID namespace's first process ends the browser's other processes too.
	browser.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID, Pdeathsig: syscall.SIGKILL}
	reader, writer, err := os.Pipe()
	if browser.Stderr = writer; err == nil {
		err = browser.Start()
		writer.Close()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = browser.Wait() // The test's context has killed it.
		reader.Close()
	})
	lines := bufio.NewScanner(reader)
	return func(expected string) {
		t.Helper()
		_ = reader.SetReadDeadline(time.Now().Add(4 * waitTimeout))
		var log []string
		for lines.Scan() {
			if log = append(log, lines.Text()); strings.Contains(lines.Text(), `"RESULT `) {
				break
			}
		}
		if !strings.Contains(lines.Text(), `"RESULT `+expected+`"`) {
			t.Fatalf("the browser logged %q with error %v, expected the result %q", log, lines.Err(), expected)
		}
	}
}

func TestHTTPSClientsThroughMigrations(t *testing.T) {
	testenv.RequireProgram(t, "curl")
	testenv.RequireProgram(t, "chromium")
	if !runInNamespace(t) {
		return
	}
	c, certificate := startTLSCluster(t, 1)
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	directory := filepath.Dir(certificate.keyFile)
	c.RunOvgate("tenant", "create", "other")
	c.RunOvgate("overlay", "create", "private", "--tenant", "other", "--cidr", "10.9.0.0/24")
	for tenant, overlay := range map[string]string{"demo": "default", "other": "private"} {
		c.RunSim("vm", "create", tenant, "--kind", "linux", "--overlay", overlay)
		c.StartInVM(tenant, executable, siteServerArgument, tenant, directory)
	}
	web, endpoints := publishService(t, c, "web", 80, []string{"demo"}, 1, "--tls", "terminate")
	passed, _ := publishService(t, c, "passed", 443, []string{"demo"}, 1, "--tls", "passthrough")
	c.RunOvgate("service", "create", "web", "--overlay", "private", "--port", "80", "--backend", "other")
	output := c.RunOvgate("service", "publish", "web", "--tenant", "other", "--tls", "terminate")
	_, otherName, _ := strings.Cut(output, "https://")
	otherName, _, _ = strings.Cut(otherName, "/")
	newCurl := func(host, path string, flags ...string) *exec.Cmd {
		return c.NewCommand("curl", append(flags, "-sSf", "--noproxy", "*", "--cacert", certificate.certificateFile, "--resolve", host+":443:"+endpoints[0].Addr().String(), "https://"+host+path)...)
	}
	for host, expected := range map[string]string{web.DNSName: "demo", passed.DNSName: "demo", otherName: "other"} {
		harness.WaitUntil(t, waitTimeout, func() error {
			tenant, err := harness.Run(newCurl(host, "/tenant"))
			if err == nil && tenant != expected {
				t.Fatalf("%s reached tenant %s, expected %s", host, tenant, expected)
			}
			return err
		})
	}
	// A Host header selects nothing.
	if tenant, err := harness.Run(newCurl(web.DNSName, "/tenant", "--header", "Host: "+otherName)); tenant != "demo" {
		t.Errorf("a request with another tenant's Host reached %q with error %v, expected demo", tenant, err)
	}

	digest := sha256.Sum256(generateDownload()[:siteDownloadSize])
	query := url.Values{"other": {otherName}, "passed": {passed.DNSName}, "digest": {fmt.Sprintf("%x", digest)}}
	requireResult := startBrowser(t, c, certificate, endpoints[0], "https://"+web.DNSName+"/?"+query.Encode())
	requireResult("ready")
	var idleSockets []net.Conn
	var clients sync.WaitGroup
	defer clients.Wait()
	for _, host := range []string{web.DNSName, passed.DNSName} {
		conn, _ := dialTLS(t, endpoints[0], certificate.newClientConfig(host))
		openWebSocket(t, conn, host)
		idleSockets = append(idleSockets, conn)
		for _, version := range []string{"1.2", "1.3"} {
			clients.Go(func() {
				if body, err := harness.Run(newCurl(host, "/download", "--tls-max", version, "--limit-rate", "400K")); err != nil || sha256.Sum256([]byte(body)) != digest {
					t.Errorf("curl received %d bytes from %s over TLS %s with error %v, expected the download", len(body), host, version, err)
				}
			})
		}
	}
	for _, blackoutMs := range []time.Duration{50, 300, 3100, 50, 300} {
		time.Sleep(200 * time.Millisecond)
		c.RequireMigration("demo", blackoutMs*time.Millisecond)
	}
	for _, conn := range idleSockets {
		requireWebSocketEcho(t, conn)
	}
	if err := os.WriteFile(filepath.Join(directory, stopFileName), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	requireResult("passed")
}
