package idtoken

import (
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"testing"

	"github.com/ovgate/ovgate/test/testenv"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

// The server is on the broker's own machine, in a network namespace without any other interface.
func TestKnownBugBrokerConnectsToAnInternalServerWithAPublicAddress(t *testing.T) {
	if !testenv.EnterNetworkNamespace(t) {
		return
	}
	const address = "192.88.99.1"
	if output, err := exec.CommandContext(t.Context(), "ip", "address", "add", address+"/32", "dev", "lo").CombinedOutput(); err != nil {
		t.Fatalf("add the address: %v: %s", err, output)
	}
	listener, err := net.Listen("tcp", address+":0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	server := &httptest.Server{Listener: listener, Config: &http.Server{ErrorLog: log.New(io.Discard, "", 0)}}
	server.StartTLS()
	defer server.Close()
	// Only the certificate stops the request.
	_, err = fetchJSON[struct{}](t.Context(), server.URL, nil)
	if _, hasCertificate := errors.AsType[*tls.CertificateVerificationError](err); !hasCertificate && !os.IsTimeout(errors.Unwrap(err)) {
		t.Errorf("the request returned %v, expected it to reach the TLS handshake; if the bug is fixed, update the known issues", err)
	}
}
