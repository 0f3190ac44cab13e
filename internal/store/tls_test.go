package store_test

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/pki"
	"github.com/ovgate/ovgate/internal/store"
	"github.com/ovgate/ovgate/internal/store/storetest"
)

func TestChangedCAFileEndsTheStoreOnlyIfItCanRestart(t *testing.T) {
	c := newCluster(t, 3)
	path := c.configs[0].TLS.CAFile
	original, readErr := os.ReadFile(path)
	next, err := pki.NewAuthority()
	requireSuccess(t, errors.Join(readErr, err))
	requireRunning := func(description string, duration time.Duration) {
		t.Helper()
		select {
		case <-c.store(0).Done():
			t.Fatalf("the store ended with %s: %v", description, c.store(0).Err())
		case <-time.After(duration):
		}
	}
	requireSuccess(t, os.WriteFile(path, original[:len(original)/2], 0o600))
	requireRunning("an incomplete CA file", 1500*time.Millisecond)

	c.stop(2)
	requireSuccess(t, os.WriteFile(path, append(original, next.CertificatePEM()...), 0o600))
	requireRunning("a member down", 1500*time.Millisecond)
	frozen, err := net.Listen("tcp", c.configs[2].Members[2].Address)
	requireSuccess(t, err)
	requireRunning("a frozen member", 2*time.Second)
	requireSuccess(t, frozen.Close())

	c.start(2)
	waitUntil(t, "the store ends", func() bool { return errors.Is(c.store(0).Err(), store.ErrAuthoritiesChanged) })
	c.stop(0)
	c.startAndWait(0)
	c.waitUntilReady(2)
	c.verifyRecords(c.allIndexes()...)
}

// revokeMember makes the other members refuse the certificate of the one at index while isRevoked is set.
func (c *testCluster) revokeMember(index int, isRevoked *atomic.Bool) {
	name := c.configs[index].Name
	for other := range c.configs {
		c.configs[other].CheckPeer = func(certificate *x509.Certificate) error {
			if isRevoked.Load() && certificate.Subject.CommonName == name {
				return pki.ErrRevoked
			}
			return nil
		}
	}
}

func TestChangedCAFileEndsNoStoreBesideARevokedMember(t *testing.T) {
	t.Parallel()
	c := newStoppedCluster(t, storetest.NewConfigs(t, 3))
	var isRevoked atomic.Bool
	c.revokeMember(2, &isRevoked)
	c.startAndWait(c.allIndexes()...)
	isRevoked.Store(true)
	original, readErr := os.ReadFile(c.configs[0].TLS.CAFile)
	next, err := pki.NewAuthority()
	requireSuccess(t, errors.Join(readErr, err))
	requireSuccess(t, os.WriteFile(c.configs[0].TLS.CAFile, append(original, next.CertificatePEM()...), 0o600))
	select {
	case <-c.store(0).Done():
		t.Fatalf("the store ended with %v, although its start would wait for the revoked member", c.store(0).Err())
	case <-time.After(2500 * time.Millisecond):
	}
	isRevoked.Store(false)
	waitUntil(t, "the store ends", func() bool { return errors.Is(c.store(0).Err(), store.ErrAuthoritiesChanged) })
}

func TestRaftSendsNoRequestToARevokedKey(t *testing.T) {
	t.Parallel()
	c := newStoppedCluster(t, storetest.NewConfigs(t, 3))
	var isRevoked atomic.Bool
	c.revokeMember(2, &isRevoked)
	c.startAndWait(c.allIndexes()...)
	c.stop(2)
	isRevoked.Store(true)

	keyPair, err := tls.LoadX509KeyPair(c.configs[2].TLS.CertificateFile, c.configs[2].TLS.KeyFile)
	requireSuccess(t, err)
	listener, err := tls.Listen("tcp", c.configs[2].Members[2].Address, &tls.Config{Certificates: []tls.Certificate{keyPair}, MinVersion: tls.VersionTLS13})
	requireSuccess(t, err)
	defer listener.Close()
	for range 6 {
		connection, err := listener.Accept()
		requireSuccess(t, err)
		request, _ := bufio.NewReader(connection).ReadString('\n') // The handshake is expected to fail.
		connection.Close()
		if request != "" {
			t.Fatalf("the holder of a revoked key received %q", request)
		}
	}
}

func TestMemberRestartsBesideOneWithHalfWrittenCredentials(t *testing.T) {
	t.Parallel()
	c := newStoppedCluster(t, storetest.NewConfigs(t, 3))
	files := c.configs[0].TLS
	keyPair, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
	requireSuccess(t, err)
	c.configs[0].GetKeyPair = func() *tls.Certificate { return &keyPair }
	c.startAndWait(c.allIndexes()...)
	c.writeRecords(0, 5)
	requireSuccess(t, os.Truncate(files.KeyFile, 10))
	for _, index := range []int{1, 2} {
		c.stop(index)
		c.startAndWait(index)
	}
	c.verifyRecords(c.allIndexes()...)
}
