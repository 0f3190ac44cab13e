package store_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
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

// replaceLastMemberWithRevokedServer starts a cluster, and replaces its last member with a server that has that member's
// revoked key. A request to the server fails the test. The result counts the server's connections.
func (c *testCluster) replaceLastMemberWithRevokedServer(t *testing.T) *atomic.Int64 {
	index := len(c.configs) - 1
	var isRevoked atomic.Bool
	c.revokeMember(index, &isRevoked)
	c.startAndWait(c.allIndexes()...)
	c.stop(index)
	isRevoked.Store(true)

	config := c.configs[index]
	keyPair, err := tls.LoadX509KeyPair(config.TLS.CertificateFile, config.TLS.KeyFile)
	requireSuccess(t, err)
	listener, err := tls.Listen("tcp", config.Members[index].Address, &tls.Config{Certificates: []tls.Certificate{keyPair}, MinVersion: tls.VersionTLS13})
	requireSuccess(t, err)
	var connectionCount atomic.Int64
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			context.AfterFunc(t.Context(), func() { connection.Close() })
			goroutines.Go(func() {
				defer connection.Close()
				// The handshake is expected to fail.
				if request, _ := bufio.NewReader(connection).ReadString('\n'); request != "" {
					t.Errorf("the holder of a revoked key received %q", request)
				}
				connectionCount.Add(1)
			})
		}
	})
	t.Cleanup(func() {
		listener.Close()
		goroutines.Wait()
	})
	return &connectionCount
}

func TestRaftSendsNoRequestToARevokedKey(t *testing.T) {
	t.Parallel()
	connectionCount := newStoppedCluster(t, storetest.NewConfigs(t, 3)).replaceLastMemberWithRevokedServer(t)
	// The leader asks for versions every 4 s, through a transport that Raft does not use.
	time.Sleep(10 * time.Second)
	waitUntil(t, "six connections", func() bool { return connectionCount.Load() >= 6 })
}

// This test is not parallel: beside the clusters of the others, its large requests can exceed their timeouts.
func TestStartingMemberSendsNoRequestToARevokedKey(t *testing.T) {
	c := newStoppedCluster(t, storetest.NewConfigs(t, 5))
	c.replaceLastMemberWithRevokedServer(t)
	// The verification of this content takes longer than a handshake.
	for index := range 2 {
		waitUntil(t, "a large write succeeds", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			_, err := c.store(0).Client().Put(ctx, fmt.Sprint("/large/", index), strings.Repeat("x", 1<<20))
			return err == nil
		})
	}
	c.stop(0)
	c.startAndWait(0)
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
