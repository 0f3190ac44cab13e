package controlplane

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/test/harness"
)

func (test webTest) waitForLog(name, expected string) {
	test.t.Helper()
	path := test.GetNode(name).LogFile
	harness.WaitUntil(test.t, harness.IOTimeout, func() error {
		if content, _ := os.ReadFile(path); !strings.Contains(string(content), expected) {
			return fmt.Errorf("the log of %s lacks %q", name, expected)
		}
		return nil
	})
}

// waitForSavedRemovals waits until fileName in the credentials directory of node has each of removedNames.
func (test webTest) waitForSavedRemovals(node, fileName string, removedNames ...string) {
	test.t.Helper()
	path := filepath.Join(test.GetNodeFlag(node, "credentials"), fileName)
	harness.WaitUntil(test.t, harness.IOTimeout, func() error {
		content, err := os.ReadFile(path)
		for _, name := range removedNames {
			if err == nil && !strings.Contains(string(content), name) {
				return fmt.Errorf("%s lacks the removal of %s", path, name)
			}
		}
		return err
	})
}

func TestForcedRemoval(t *testing.T) {
	test := startWebTest(t)
	test.RunSim("vm", "create", "db", "--host=host-1")
	removedSession, otherSession := test.OpenEchoSession("web", "gateway-0"), test.OpenEchoSession("web", "gateway-1")
	test.RunOvgate("node", "enroll", "--dir", filepath.Join(test.Directory, "credentials"), "--hosts=unregistered")
	for _, name := range []string{"gateway-0", "host-1", "unregistered"} {
		test.requireRefusal("--force", "node", "remove", name)
		test.RunOvgate("node", "remove", name, "--force")
		test.waitForLog("control-0", "name="+name+" force=true")
	}
	select {
	case <-removedSession.Done():
	case <-time.After(5 * time.Second):
		t.Error("the session through the removed gateway is still open")
	}
	harness.RequireEcho(t, otherSession)
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if _, err := test.NewControlClient("control-0", "").RequestOffers(t.Context(), "db"); err == nil || !strings.Contains(err.Error(), "host_not_heard: 1") {
			return fmt.Errorf("the request for the removed host's VM ended with %w, expected host_not_heard", err)
		}
		return nil
	})
	for name, isRevoked := range map[string]bool{"host-0": false, "host-1": true, "unregistered": true} {
		node := ovgatev1connect.NewNodeServiceClient(newNodeClient(test.loadCredentials(name, ovgatev1.Role_ROLE_HOST)), "https://"+test.GetNodeFlag("control-0", "cluster-listen"))
		if _, err := node.LookupLocations(t.Context(), &ovgatev1.LookupLocationsRequest{}); (err != nil) != isRevoked {
			t.Errorf("the request of %s ended with %v, expected a refusal: %t", name, err, isRevoked)
		}
	}
}

func TestRemovalOutlastsARestore(t *testing.T) {
	test := startWebTest(t)
	rollBack := test.takeBackup()
	test.RunOvgate("node", "remove", "gateway-0", "--force")
	test.waitForLog("gateway-0", "incarnation ended")
	rollBack()
	control := test.NewControlClient("control-0", "")
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		response, err := control.IssueTickets(t.Context(), &ovgatev1.IssueTicketsRequest{Target: "web", Port: harness.EchoPort})
		if err == nil && (len(response.Revocations) != 1 || len(response.Offers) != 1) {
			return fmt.Errorf("the broker made %d offers with the revocations %v, expected 1 and that of gateway-0", len(response.Offers), response.Revocations)
		}
		return err
	})
}

func newNodeClient(credentials *pki.Credentials) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.NewMutualClientTLS(ovgatev1.Role_ROLE_CONTROL)}}
}

// startImpostor serves handler with the credentials of a control node that is not part of the cluster.
func startImpostor(t *testing.T, credentials *pki.Credentials, handler http.Handler) (address string) {
	server := httptest.NewUnstartedServer(handler)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.TLS, server.EnableHTTP2 = credentials.NewServerTLS("h2", "http/1.1"), true
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestRemovedControlNodeStaysRefusedAfterRestarts(t *testing.T) {
	test := startWebTest(t)
	test.RunOvgate("node", "enroll", "--dir", filepath.Join(test.Directory, "credentials"), "--controls=stolen")
	stolen := test.loadCredentials("stolen", ovgatev1.Role_ROLE_CONTROL)
	storeClient := newNodeClient(stolen)
	_, storeAddress, _ := strings.Cut(test.GetNodeFlag("control-0", "members"), "=")
	requireDatabaseStatus := func(expected int) {
		t.Helper()
		response, err := storeClient.Post("https://"+storeAddress+"/ovgate/store/v1/replica", "", nil)
		requireSuccess(t, err)
		defer response.Body.Close()
		if _, _ = io.Copy(io.Discard, response.Body); response.StatusCode != expected {
			t.Errorf("the request for the database got status %d, expected %d", response.StatusCode, expected)
		}
	}
	requireDatabaseStatus(http.StatusOK)
	test.RunOvgate("node", "remove", "stolen", "--force")
	requireDatabaseStatus(http.StatusUnauthorized)
	_, err := test.Connect("web", harness.EchoPort, "this process learns of the removal")
	requireSuccess(t, err)
	for _, name := range []string{"control-0", "gateway-0", "host-1"} {
		test.waitForSavedRemovals(name, pki.RevocationFile, "stolen")
	}

	var requestCount atomic.Int32
	address := startImpostor(t, stolen, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	test.RunSim("node", "kill", "controls", "gateway-0", "host-1")
	for _, name := range []string{"gateway-0", "host-1"} {
		test.RunSim("node", "start", name, "--timeout=1ms", "--flag=--controls="+address)
	}
	config, err := client.LoadConfig(test.ConfigFile)
	requireSuccess(t, err)
	config.Brokers = []string{address}
	requireSuccess(t, config.Save(test.ConfigFile+".redirected"))
	if _, err := harness.Run(test.NewOvgateCommand("--config", test.ConfigFile+".redirected", "connect", "web", "7", "--connect-timeout=3s")); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("connect ended with %v, expected a revoked certificate", err)
	}
	if count := requestCount.Load(); count != 0 {
		t.Errorf("the removed control node received %d requests, expected none", count)
	}
	test.RunSim("node", "start", "controls")
	requireDatabaseStatus(http.StatusUnauthorized)
}

// backupHolder answers a login with what a backup holds: the token's hash.
type backupHolder struct {
	ovgatev1connect.UnimplementedBrokerServiceHandler
	credentials *pki.Credentials
	tokenHash   [sha256.Size]byte
	caPEM       []byte
}

func (holder backupHolder) GetAuthority(context.Context, *ovgatev1.GetAuthorityRequest) (*ovgatev1.GetAuthorityResponse, error) {
	rotation, err := holder.credentials.Sign(&ovgatev1.Authorities{CaPem: holder.caPEM})
	return &ovgatev1.GetAuthorityResponse{CaPem: holder.caPEM, Proof: admission.ComputeAuthorityProof(holder.tokenHash[:], holder.caPEM), Rotations: []*ovgatev1.Signed{rotation}}, err
}

func TestBackupCannotImpersonateTheClusterAtLogin(t *testing.T) {
	test := startWebTest(t)
	token := strings.TrimSpace(test.RunOvgate("token", "create", "--tenant=demo"))
	authority, err := pki.NewAuthority()
	requireSuccess(t, err)
	files, err := authority.Issue(ovgatev1.Role_ROLE_CONTROL, "control-0")
	requireSuccess(t, err)
	credentials, err := pki.NewCredentials(files)
	requireSuccess(t, err)
	for _, caPEM := range []string{string(files.CA), test.NewClient(client.Options{}).CA() + string(files.CA)} {
		_, handler := ovgatev1connect.NewBrokerServiceHandler(backupHolder{credentials: credentials, tokenHash: sha256.Sum256([]byte(token)), caPEM: []byte(caPEM)})
		address := startImpostor(t, credentials, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Header.Get("Authorization") != "" {
				t.Error("the other server received the token")
			}
			handler.ServeHTTP(writer, request)
		}))
		login := test.NewOvgateCommand("login", "--config", filepath.Join(t.TempDir(), "config.yaml"), "--broker", address, "--token-stdin")
		login.Stdin = strings.NewReader(token)
		if _, err := harness.Run(login); err == nil || !strings.Contains(err.Error(), "did not prove its CA") {
			t.Errorf("login ended with %v, expected a refusal of the CA", err)
		}
	}
}
