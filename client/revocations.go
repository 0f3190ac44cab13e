package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
)

// getRevocationPath depends on the CA, because two clusters may have nodes with the same name.
func (client *Client) getRevocationPath() string {
	return filepath.Join(client.options.StateDirectory, fmt.Sprintf("revocations-%.8x.json", sha256.Sum256([]byte(client.ca))))
}

func (client *Client) loadRevocations() error {
	if client.options.StateDirectory == "" {
		return nil
	}
	return client.verifier.LoadRevocations(client.getRevocationPath())
}

// applyRevocations refuses the removed nodes that a broker has named, as servers and as signers of verdicts.
func (client *Client) applyRevocations(revocations []*ovgatev1.Revocation) {
	if !client.verifier.Revoke(revocations...) {
		return
	}
	client.brokers.transport.CloseIdleConnections()
	if client.options.StateDirectory == "" {
		return
	}
	if err := client.verifier.SaveRevocations(client.getRevocationPath()); err != nil {
		client.options.Logger.Warn("later processes will not know the removed nodes", "error", err)
	}
}

// maxRemovalDelay is the longest time without input for which a session takes its holder's word that no node has been removed.
// It exceeds the interval between an idle session's frames by the time of a verdict and a failover.
const maxRemovalDelay = 70 * time.Second

// readClockWithSuspension is readClock, but includes the machine's sleep, which only the wall clock counts on every system.
func readClockWithSuspension() time.Duration {
	return max(readClock(), time.Now().Round(0).Sub(clockOrigin))
}

// removalKnowledge is what a session's holders have said about removed nodes. The session's mutex guards it.
// All times here are values of readClockWithSuspension.
type removalKnowledge struct {
	// inputAt is 0, or the time of the last authenticated input. Before resumedAt, there was none for over maxRemovalDelay.
	inputAt, resumedAt time.Duration
	// announcedUnix is the last Witnesses.LatestRevocationUnix, which has had that value since announcedAt.
	announcedUnix int64
	announcedAt   time.Duration
	// keyHolders has the names of the gateways that the session has left, or has given its failover ticket.
	keyHolders []string
}

func (known *removalKnowledge) addKeyHolder(name string) {
	if !slices.Contains(known.keyHolders, name) {
		known.keyHolders = append(known.keyHolders, name)
	}
}

// recordInput keeps a gap in mind, because the input after it may be old, and the announcement may be withheld.
func (known *removalKnowledge) recordInput(now time.Duration) {
	if known.inputAt != 0 && now-known.inputAt > maxRemovalDelay {
		known.resumedAt = now
	}
	known.inputAt = now
}

func (known *removalKnowledge) recordAnnouncement(latestUnix int64, now time.Duration) {
	if latestUnix != known.announcedUnix {
		known.announcedUnix, known.announcedAt = latestUnix, now
	}
}

// getRequiredTime returns 0 if the session's holders have told it of every removal, given the client's latest revocation.
// Otherwise only a broker's answer from after the result has them all.
func (known removalKnowledge) getRequiredTime(latestUnix int64, now time.Duration) (requiredAt time.Duration) {
	if known.recordInput(now); known.resumedAt != 0 {
		requiredAt = known.resumedAt - maxRemovalDelay
	}
	if known.announcedUnix > latestUnix {
		requiredAt = max(requiredAt, known.announcedAt)
	}
	return requiredAt
}

// removalCheck lets the sessions of a Client share one request for the revocations.
type removalCheck struct {
	// turn has one element while a session uses requestedAt, which is the start of the last successful request.
	turn        chan struct{}
	requestedAt time.Duration
}

// removalCheckTimeout, with the latency of three round trips, is the wait for a broker whose answer a session can do without.
const removalCheckTimeout = 300 * time.Millisecond

// verifyNotRemoved takes the verified handshake of a gateway that neither a broker nor a holder has named. Anyone on
// the client's path can propose such a gateway, and the certificate of a removed one stays valid.
//
// A reattachment must work without a broker. So mayBeRemoved leaves a gateway to the proof in its Attached frame,
// if it can only have got the session's key while the client was away. A failover would give it that key.
func (conn *Conn) verifyNotRemoved(ctx context.Context, state tls.ConnectionState, isFailover bool) (mayBeRemoved bool, err error) {
	client, name := conn.client, pki.GetIdentity(state.PeerCertificates[0]).Name
	latestUnix := client.getLatestRevocation()
	conn.mutex.Lock()
	requiredAt := conn.removals.getRequiredTime(latestUnix, readClockWithSuspension())
	// A reattachment trusts the holder's name in any case.
	isProofEnough := !isFailover && conn.removals.announcedUnix <= latestUnix && (name == conn.getGatewayName() || !slices.Contains(conn.removals.keyHolders, name))
	conn.mutex.Unlock()
	if requiredAt == 0 {
		return false, nil
	}
	if isProofEnough {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, removalCheckTimeout+3*conn.monitor.getTimeout()/2)
		defer cancel()
	}
	if err = conn.updateRevocations(ctx, state, requiredAt); err != nil && !isProofEnough {
		return false, fmt.Errorf("ask a broker whether the gateway has been removed: %w", err)
	}
	if err != nil && conn.fallback != nil {
		// The gateway could report its own loss, and then take the reconnect.
		conn.fallback.isOutdated.Store(true)
	}
	return err != nil, client.verifier.CheckRevocation(state.PeerCertificates[0])
}

// updateRevocations returns nil once a broker has answered a request from requiredAt or later.
func (conn *Conn) updateRevocations(ctx context.Context, gateway tls.ConnectionState, requiredAt time.Duration) error {
	check, result := conn.client.removals, make(chan error, 1)
	select {
	case check.turn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	// The answer serves the next attempt if this one ends first.
	go func() {
		defer func() { <-check.turn }()
		var err error
		if startedAt := readClockWithSuspension(); check.requestedAt < requiredAt {
			if err = conn.client.fetchRevocations(context.WithoutCancel(ctx), gateway, conn.listNewBrokers()); err == nil {
				check.requestedAt = startedAt
			}
		}
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// listNewBrokers returns the control nodes among the holder's witnesses that the Client's configuration lacks. The brokers may have moved since.
func (conn *Conn) listNewBrokers() []string {
	conn.mutex.Lock()
	endpoints := strings.Fields(conn.gatewayWitnesses.Value())
	endpoints = endpoints[min(conn.witnessGatewayCount, len(endpoints)):]
	conn.mutex.Unlock()
	return slices.DeleteFunc(endpoints, func(endpoint string) bool {
		_, err := parseBrokerAddress(endpoint)
		return err != nil || conn.client.brokers.hasAddress(endpoint)
	})
}

// fetchRevocations needs no token and no quorum. gateway has the replacements of the CA, if there are any.
func (client *Client) fetchRevocations(ctx context.Context, gateway tls.ConnectionState, newBrokers []string) (err error) {
	pool := client.brokers
	if verifier := cmp.Or(client.decodeStapledSuccessor(gateway), client.verifier); verifier != client.verifier || len(newBrokers) > 0 {
		if pool, err = newBrokerPool(append(client.listBrokerAddresses(), newBrokers...), verifier.NewClientTLS(ovgatev1.Role_ROLE_CONTROL), client.options); err != nil {
			return err
		}
		defer pool.transport.CloseIdleConnections()
	}
	anonymous := credential{serverName: client.credential.serverName}
	response, _, failure := callBrokers(ctx, pool, anonymous, func(ctx context.Context) (*ovgatev1.GetVerdictResponse, error) {
		return pool.service.GetVerdict(ctx, &ovgatev1.GetVerdictRequest{NeedsRevocations: true})
	})
	if failure != nil {
		return failure
	}
	client.applyRevocations(response.Revocations)
	return nil
}
