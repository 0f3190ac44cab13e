package store_test

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.uber.org/zap"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

func TestOpenRejectsNewerSchema(t *testing.T) {
	c := newCluster(t, 1)
	c.stop(0)
	olderConfig := c.configs[0]
	c.configs[0].SchemaVersion++
	c.startAndWait(0)
	c.stop(0)
	if _, err := store.Open(t.Context(), olderConfig); !errors.Is(err, store.ErrSchemaTooNew) {
		t.Fatalf("Open returned %v, expected ErrSchemaTooNew", err)
	}
	c.startAndWait(0)
	c.verifyRecords(0)
}

func TestOpenRejectsInvalidConfig(t *testing.T) {
	t.Parallel()
	for expectedText, modifyConfig := range map[string]func(*store.Config){
		"member count is 2":         func(c *store.Config) { c.Members = c.Members[:2] },
		"is not one of the members": func(c *store.Config) { c.Name = "other" },
		"same name or address":      func(c *store.Config) { c.Members[1].Address = c.Members[2].Address },
		"is not HOST:PORT":          func(c *store.Config) { c.Members[1].Address = "127.0.0.1" },
		"data directory is not set": func(c *store.Config) { c.DataDirectory = "" },
		"schema version is 0":       func(c *store.Config) { c.SchemaVersion = 0 },
		"CA file is not set":        func(c *store.Config) { c.TLS.CAFile = "" },
		"load TLS files":            func(c *store.Config) { c.TLS.KeyFile += ".missing" },
		"other than this node":      func(c *store.Config) { c.AssumeLost = []string{c.Name} },
		"leaves no quorum":          func(c *store.Config) { c.AssumeLost = []string{"control-1", "control-2"} },
		"is unencrypted":            func(c *store.Config) { c.ExternalEndpoints = []string{"http://" + c.Members[0].Address} },
		"unknown format": func(c *store.Config) {
			requireSuccess(t, os.MkdirAll(filepath.Join(c.DataDirectory, "replica-v2-1"), 0o700))
		},
	} {
		config := storetest.NewConfigs(t, 3)[0]
		modifyConfig(&config)
		_, err := store.Open(t.Context(), config)
		requireErrorText(t, err, expectedText)
	}
}

func TestCanceledOpenReportsWhyItWaited(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config := storetest.NewConfigs(t, 3)[0]
	config.OnWait = func(string) { cancel() }
	_, err := store.Open(ctx, config)
	requireErrorText(t, err, "waiting for control-1, control-2")
	if !errors.Is(err, context.Canceled) {
		t.Errorf("error %v does not wrap context.Canceled", err)
	}
}

func TestListenerAdmitsOnlyControlNodes(t *testing.T) {
	t.Parallel()
	authority := storetest.NewAuthority(t)
	c := newStoppedCluster(t, authority.NewConfigs(t, 1))
	c.startAndWait(0)
	for _, test := range []struct {
		name           string
		files          store.TLSFiles
		expectAdmitted bool
	}{
		{"control", authority.IssueCertificate(t, ovgatev1.Role_ROLE_CONTROL, "node"), true},
		{"gateway", authority.IssueCertificate(t, ovgatev1.Role_ROLE_GATEWAY, "node"), false},
		{"other CA", storetest.NewAuthority(t).IssueCertificate(t, ovgatev1.Role_ROLE_CONTROL, "node"), false},
		{"no certificate", store.TLSFiles{}, false},
	} {
		roundTripper, err := transport.NewTransport(transport.TLSInfo{
			TrustedCAFile: c.configs[0].TLS.CAFile, ServerName: "control.ovgate", CertFile: test.files.CertificateFile, KeyFile: test.files.KeyFile,
		}, testTimeout)
		requireSuccess(t, err)
		for _, path := range []string{"/members", "/ovgate/store/v1/replica"} {
			response, err := (&http.Client{Transport: roundTripper}).Get("https://" + c.configs[0].Members[0].Address + path)
			if err == nil {
				response.Body.Close()
			}
			if admitted := err == nil && response.StatusCode == http.StatusOK; admitted != test.expectAdmitted {
				t.Errorf("%s: GET %s: admitted is %v (error %v), expected %v", test.name, path, admitted, err, test.expectAdmitted)
			}
		}
	}
}

// startExternalEtcd starts an ordinary etcd server that requires the returned client credentials.
func startExternalEtcd(t *testing.T) (server *embed.Etcd, endpoint string, files store.TLSFiles) {
	clientURL := url.URL{Scheme: "https", Host: storetest.ReserveAddress(t)}
	selfSigned, err := transport.SelfCert(zap.NewNop(), filepath.Join(t.TempDir(), "tls"), []string{clientURL.Host}, 1, x509.ExtKeyUsageClientAuth)
	requireSuccess(t, err)
	files = store.TLSFiles{CAFile: selfSigned.CertFile, CertificateFile: selfSigned.CertFile, KeyFile: selfSigned.KeyFile}
	config := embed.NewConfig()
	config.Dir = t.TempDir()
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	config.ListenClientUrls, config.AdvertiseClientUrls = []url.URL{clientURL}, []url.URL{clientURL}
	config.ListenPeerUrls = types.MustNewURLs([]string{"http://" + storetest.ReserveAddress(t)})
	config.AdvertisePeerUrls = config.ListenPeerUrls
	config.InitialCluster = config.InitialClusterFromName(config.Name)
	config.EnableGRPCGateway = false
	config.ClientTLSInfo = transport.TLSInfo{TrustedCAFile: files.CAFile, CertFile: files.CertificateFile, KeyFile: files.KeyFile, ClientCertAuth: true}
	server, err = embed.StartEtcd(config)
	requireSuccess(t, err)
	t.Cleanup(server.Close)
	return server, clientURL.String(), files
}

func TestExternalCluster(t *testing.T) {
	t.Parallel()
	server, endpoint, files := startExternalEtcd(t)
	c := newStoppedCluster(t, []store.Config{{ExternalEndpoints: []string{endpoint}, TLS: files, SchemaVersion: 1}})
	c.startAndWait(0)
	cache := startFollower(t, c.store(0), nil)
	c.writeRecords(0, 5)
	putKey(t, c.store(0), "key", "ours")

	otherUser := v3client.New(server.Server)
	defer otherUser.Close()
	_, err := otherUser.Put(t.Context(), recordPrefix+"foreign", "theirs")
	requireSuccess(t, err)
	response, err := otherUser.Get(t.Context(), "/ovgate/key")
	if err != nil || response.Count != 1 {
		t.Errorf("get /ovgate/key returned %v and error %v, expected one key", response, err)
	}
	cache.verify(t, c.store(0), 1)

	// A backup moves our keys, and no others, into an embedded cluster.
	var backup bytes.Buffer
	requireSuccess(t, c.store(0).Backup(t.Context(), &backup))
	embedded := newStoppedCluster(t, storetest.NewConfigs(t, 1))
	embedded.confirmed = c.confirmed
	requireSuccess(t, store.Restore(embedded.configs[0], &backup))
	embedded.startAndWait(0)
	embedded.verifyRecords(0)
	if value, found := readRecords(t, embedded.store(0))[recordPrefix+"foreign"]; found {
		t.Errorf("backup contains another user's value %q", value)
	}
}

func TestEmptyExternalClusterGetsAStoreOnlyByCreate(t *testing.T) {
	t.Parallel()
	_, endpoint, files := startExternalEtcd(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config := store.Config{
		ExternalEndpoints: []string{endpoint}, TLS: files, SchemaVersion: 1,
		CheckCreation: func() error { return errors.New("it has had data") },
		OnWait: func(reason string) {
			if strings.Contains(reason, "it has had data") {
				cancel()
			}
		},
	}
	_, err := store.Open(ctx, config)
	requireErrorText(t, err, "it has had data")
	requireSuccess(t, store.Create(t.Context(), config))
	opened, err := store.Open(t.Context(), config)
	requireSuccess(t, err)
	requireSuccess(t, opened.Close())
}
