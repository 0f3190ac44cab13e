package controlplane

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/test/harness"
)

func (test webTest) loadCredentials(name string, role ovgatev1.Role) *pki.Credentials {
	credentials, err := pki.LoadCredentials(filepath.Join(test.Directory, "credentials", "nodes", name), role)
	requireSuccess(test.t, err)
	return credentials
}

// stallingReader calls onStall at its first read, and then blocks until ctx ends.
type stallingReader struct {
	ctx     context.Context
	onStall func()
}

func (reader stallingReader) Read([]byte) (int, error) {
	reader.onStall()
	<-reader.ctx.Done()
	return 0, reader.ctx.Err()
}

type cancelingBody struct {
	io.Reader
	cancel context.CancelFunc
}

func (body cancelingBody) Close() error {
	body.cancel()
	return nil
}

// stallRequests returns once each of count requests has ended or has sent all but 2 of its size bytes.
func (test webTest) stallRequests(tlsConfig *tls.Config, url, token string, count, size int) {
	transport := &http.Transport{TLSClientConfig: tlsConfig, ForceAttemptHTTP2: true}
	content := make([]byte, size-2)
	for range count {
		ctx, cancel := context.WithCancel(test.t.Context())
		sent := make(chan struct{})
		markSent := sync.OnceFunc(func() { close(sent) })
		body := cancelingBody{io.MultiReader(bytes.NewReader(content), stallingReader{ctx, markSent}), cancel}
		request, err := http.NewRequestWithContext(test.t.Context(), http.MethodPost, url, body)
		requireSuccess(test.t, err)
		request.ContentLength = int64(size)
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/proto"}}
		go func() {
			defer markSent()
			if response, err := transport.RoundTrip(request); err == nil {
				response.Body.Close()
			}
		}()
		<-sent
	}
}

func TestUnfinishedRequestsHoldBoundedMemory(t *testing.T) {
	t.Parallel()
	for _, caller := range []string{"member", "admin", "host"} {
		t.Run(caller, func(t *testing.T) {
			test := startWebTest(t)
			host := test.loadCredentials("host-1", ovgatev1.Role_ROLE_HOST)
			if caller == "host" {
				url := "https://" + test.GetNodeFlag("control-0", "cluster-listen") + ovgatev1connect.NodeServiceReportLocationsProcedure
				test.stallRequests(host.NewMutualClientTLS(ovgatev1.Role_ROLE_CONTROL), url, "", 100, 4_000_000)
			} else {
				token := strings.TrimSpace(test.RunOvgate("token", "create", "--tenant=demo", "--role", caller))
				url := "https://" + test.GetNodeFlag("control-0", "listen") + ovgatev1connect.AdminServiceListVMsProcedure
				test.stallRequests(host.NewClientTLS(ovgatev1.Role_ROLE_CONTROL), url, token, 100, 4_000_000)
			}
			heapMiB := harness.SumMetric(t, test.GetNode("control-0"), "go_memstats_heap_alloc_bytes") / (1 << 20)
			if t.Logf("heap: %.0f MiB", heapMiB); heapMiB > 200 {
				t.Errorf("the heap has %.0f MiB, expected at most 200", heapMiB)
			}
			test.ListVMs()
			test.OpenEchoSession("web", "")
		})
	}
}

func TestUnauthenticatedRequestsAreShed(t *testing.T) {
	test := startWebTest(t)
	// Two processors give the limit of 4,096 requests.
	test.RunSim("node", "kill", "control-0")
	start := test.NewSimCommand("node", "start", "control-0")
	start.Env = append(start.Env, "GOMAXPROCS=2")
	_, err := harness.Run(start)
	requireSuccess(t, err)
	url := "https://" + test.GetNodeFlag("control-0", "listen") + ovgatev1connect.BrokerServiceIssueTicketsProcedure
	test.stallRequests(test.loadCredentials("host-1", ovgatev1.Role_ROLE_HOST).NewClientTLS(ovgatev1.Role_ROLE_CONTROL), url, "", 6000, 100)
	if count := harness.SumMetric(t, test.GetNode("control-0"), "go_goroutines"); count > 5000 {
		t.Errorf("the control node has %g goroutines, expected about one for each of 4,096 requests", count)
	}
	test.OpenEchoSession("web", "")
}

func TestSilentConnectionsTakeNoDescriptorsFromSessions(t *testing.T) {
	test := startWebTest(t)
	test.OpenEchoSession("web", "gateway-0")
	for _, flag := range []string{"cluster-listen", "metrics-listen"} {
		address := test.GetNodeFlag("gateway-0", flag)
		for range 500 {
			conn, err := net.Dial("tcp", address)
			requireSuccess(t, err)
			defer conn.Close()
		}
	}
	if sessions := test.ListSessions(); len(sessions) == 0 {
		t.Error("the gateway's API listed no session")
	}
	if count := harness.SumMetric(t, test.GetNode("gateway-0"), "process_open_fds"); count > 256 {
		t.Errorf("the gateway has %g descriptors, expected at most 256", count)
	}
}

func TestOversizedFilesAreRefused(t *testing.T) {
	test := startWebTest(t)
	test.requireRefusal("exceeds the limit of 64 MiB: import it in parts", "vm", "import", writeFile(t, bytes.Repeat([]byte("#\n"), 40<<20)))
	test.requireRefusal("one row exceeds", "vm", "import", writeFile(t, bytes.Repeat([]byte(","), 2<<20)))
	rows := []byte("provider_id,name,overlay\n")
	for index := range 500_001 {
		rows = fmt.Appendf(rows, "%d,vm,missing\n", index)
	}
	test.requireRefusal("more than 500000 VMs", "vm", "import", writeFile(t, rows))

	var backup bytes.Buffer
	compressor := gzip.NewWriter(&backup)
	fmt.Fprint(compressor, `{"format":"`, strings.Repeat("x", 8<<20))
	requireSuccess(t, compressor.Close())
	if err := test.runControlCommand("restore", writeFile(t, backup.Bytes())); err == nil || !strings.Contains(err.Error(), "one line exceeds") {
		t.Errorf("restore ended with %v, expected the line's limit", err)
	}
}

func writeFile(t *testing.T, content []byte) (path string) {
	path = filepath.Join(t.TempDir(), "input")
	requireSuccess(t, os.WriteFile(path, content, 0o600))
	return path
}
