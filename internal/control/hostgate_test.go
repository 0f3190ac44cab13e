package control

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
)

func TestHostGateHoldsHandshakesUntilItOpens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var refusals []string
		gate, startTime := newHostGate(1, func(reason string) { refusals = append(refusals, reason) }), time.Now()
		if err := gate.waitForTurn(t.Context()); err == nil || time.Since(startTime) != maxHostHandshakeDelay || !slices.Equal(refusals, []string{"starting"}) {
			t.Errorf("a closed gate returned %v after %v with the refusals %q, expected one after %v", err, time.Since(startTime), refusals, maxHostHandshakeDelay)
		}
		startTime = time.Now()
		time.AfterFunc(time.Second, gate.open)
		if err := gate.waitForTurn(t.Context()); err != nil || time.Since(startTime) != time.Second {
			t.Errorf("a gate that opens after 1 s returned %v after %v", err, time.Since(startTime))
		}
	})
}

func TestHostGateOpensWithoutAStoreAndLimitsTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const processorCount, hostCount = 2, 2000
		refusals := make(chan string, hostCount)
		gate := newHostGate(processorCount, func(reason string) { refusals <- reason })
		time.Sleep(maxHostGateClosure)
		var hosts sync.WaitGroup
		for range hostCount {
			hosts.Go(func() { _ = gate.waitForTurn(t.Context()) }) // refusals receives each failure.
		}
		hosts.Wait()
		expected := gate.limiter.Burst() + int(maxHostHandshakeDelay.Seconds()*hostHandshakeRate*processorCount)
		if admittedCount := hostCount - len(refusals); admittedCount < expected-1 || admittedCount > expected || <-refusals != "rate" {
			t.Errorf("%d handshakes were admitted, expected %d and refusals for the rate", admittedCount, expected)
		}
	})
}

func TestHostGateDelaysOnlyHosts(t *testing.T) {
	issueTime := time.Now()
	authority, err := pki.NewAuthority()
	requireSuccess(t, err)
	newCredentials := func(role ovgatev1.Role) *pki.Credentials {
		files, issueErr := authority.Issue(role, "node")
		credentials, err := pki.NewCredentials(files)
		requireSuccess(t, errors.Join(issueErr, err))
		return credentials
	}
	serverConfig := newCredentials(ovgatev1.Role_ROLE_CONTROL).NewMutualServerTLS(ovgatev1.Role_ROLE_GATEWAY, ovgatev1.Role_ROLE_HOST)
	for role, expected := range map[ovgatev1.Role]time.Duration{ovgatev1.Role_ROLE_GATEWAY: 0, ovgatev1.Role_ROLE_HOST: time.Second} {
		clientConfig := newCredentials(role).NewMutualClientTLS(ovgatev1.Role_ROLE_CONTROL)
		synctest.Test(t, func(t *testing.T) {
			// The fake clock starts in 2000, before the certificates are valid.
			time.Sleep(time.Until(issueTime))
			gate, startTime := newHostGate(1, func(reason string) { t.Errorf("handshake of %s refused: %s", role, reason) }), time.Now()
			defer time.AfterFunc(time.Second, gate.open).Stop()
			serverConfig.GetConfigForClient = gate.admitHandshake
			clientConn, serverConn := net.Pipe()
			defer serverConn.Close()
			go tls.Client(clientConn, clientConfig).Handshake() //nolint:errcheck // The server's handshake fails with it.
			if err := tls.Server(serverConn, serverConfig).HandshakeContext(t.Context()); err != nil || time.Since(startTime) != expected {
				t.Errorf("handshake of %s returned %v after %v, expected success after %v", role, err, time.Since(startTime), expected)
			}
		})
	}
}
