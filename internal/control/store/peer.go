package store

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
)

// The recovery protocol: HTTP POST requests without a body, over mutual TLS.
const (
	// statusPath returns a memberStatus as JSON.
	statusPath = "/ovgate/store/v1/status"
	// committedStatusPath is like statusPath, but every running member first commits a write, not only the leader.
	committedStatusPath = statusPath + "?" + commitParameter
	commitParameter     = "commit"
	// plainReplicaPath returns a raftLog as one line of JSON, followed by the database file.
	plainReplicaPath = "/ovgate/store/v1/replica"
	// barrierReplicaPath is like plainReplicaPath, but first commits a write.
	barrierReplicaPath = "/ovgate/store/v1/barrier-replica"
	// verificationPath verifies a running member's database, and returns no body.
	verificationPath = "/ovgate/store/v1/verification"
	// diskPath returns a running member's diskStatus as JSON.
	diskPath = "/ovgate/store/v1/disk"

	// senderURLHeader carries the sender's own URL, as in etcd's peer protocol.
	senderURLHeader = "X-PeerURLs"
)

const (
	statusTimeout = 3 * time.Second
	// logReadTimeout replaces statusTimeout once a member has completed its handshake. A running one reads its whole log.
	logReadTimeout = 30 * time.Second
	// peerIdleTimeout ends a transfer that makes no progress.
	peerIdleTimeout = 10 * time.Second

	maximumMessageBytes = 64 << 10
	// maximumReplicaBytes is twice the size at which tenants' writes are refused.
	maximumReplicaBytes = 4 << 30
)

var (
	errUnknownPath     = errors.New("the member does not serve this path")
	errPeerUnavailable = errors.New("503 Service Unavailable")
)

// peerClient sends requests of the recovery protocol.
type peerClient struct {
	config Config
	client *http.Client
	// idleTimeout doubles whenever it ends a transfer, because the sender first verifies and
	// encodes a replica of any size. Only fetchReplica uses it.
	idleTimeout time.Duration
}

func newPeerClient(config Config) (*peerClient, error) {
	roundTripper, err := transport.NewTransport(newPeerTLSInfo(config), statusTimeout)
	if err != nil {
		return nil, fmt.Errorf("load TLS files %+v: %w", config.TLS, err)
	}
	if err := configurePeerTransport(roundTripper, config); err != nil {
		return nil, err
	}
	roundTripper.DisableKeepAlives = true
	return &peerClient{config: config, idleTimeout: peerIdleTimeout, client: &http.Client{Transport: roundTripper}}, nil
}

func (c *peerClient) sendRequest(ctx context.Context, peer Member, path string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, peer.formatURL()+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set(senderURLHeader, c.config.getLocalMember().formatURL())
	response, err := c.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		if response.StatusCode == http.StatusNotFound {
			return nil, fmt.Errorf("%w: %s", errUnknownPath, path)
		}
		message, _ := io.ReadAll(io.LimitReader(response.Body, maximumMessageBytes)) // A partial message suffices.
		if response.StatusCode == http.StatusServiceUnavailable {
			return nil, fmt.Errorf("%w: %s", errPeerUnavailable, bytes.TrimSpace(message))
		}
		return nil, fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(message))
	}
	return response.Body, nil
}

// collectStatuses asks all peers concurrently. It returns the answers by name
// and the failures of the rest, as soon as a leader or every peer has answered.
func (c *peerClient) collectStatuses(ctx context.Context) (map[string]memberStatus, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var requests sync.WaitGroup
	var mutex sync.Mutex // guards statuses and failures
	statuses := map[string]memberStatus{}
	var failures error
	for _, peer := range c.config.listPeers() {
		requests.Go(func() {
			requestCtx, cancelRequest := context.WithCancel(ctx)
			defer cancelRequest()
			timer := time.AfterFunc(statusTimeout, cancelRequest)
			defer timer.Stop()
			trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { timer.Reset(logReadTimeout) }}
			status, err := c.fetchStatus(httptrace.WithClientTrace(requestCtx, trace), peer, statusPath)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures = errors.Join(failures, fmt.Errorf("get status of %s: %w", peer.Name, err))
				return
			}
			statuses[peer.Name] = status
			if status.State == stateLeading {
				cancel()
			}
		})
	}
	requests.Wait()
	return statuses, failures
}

func (c *peerClient) fetchStatus(ctx context.Context, peer Member, path string) (status memberStatus, err error) {
	body, err := c.sendRequest(ctx, peer, path)
	if err != nil {
		return status, err
	}
	defer body.Close()
	if err := json.NewDecoder(io.LimitReader(body, maximumMessageBytes)).Decode(&status); err != nil {
		return status, err
	}
	switch {
	case status.Name != peer.Name:
		return status, fmt.Errorf("address %s belongs to member %q", peer.Address, status.Name)
	case !slices.Equal(status.MemberNames, c.config.memberNames()):
		return status, fmt.Errorf("its member names are %q, expected %q", status.MemberNames, c.config.memberNames())
	case !slices.Contains([]replicaState{stateEmpty, stateDamaged, stateHasLog, stateLeading}, status.State):
		return status, fmt.Errorf("unknown state %q", status.State)
	}
	return status, nil
}

// fetchReplica requests the replica at path from peer and passes it to install.
func (c *peerClient) fetchReplica(ctx context.Context, peer Member, path string, install func(raftLog, io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := c.idleTimeout
	timeoutErr := fmt.Errorf("no data for %v", timeout)
	defer func() {
		if errors.Is(context.Cause(ctx), timeoutErr) {
			c.idleTimeout = min(2*timeout, transferAcknowledgmentTimeout)
		}
	}()
	idleTimer := time.AfterFunc(timeout, func() { cancel(timeoutErr) })
	defer idleTimer.Stop()
	body, err := c.sendRequest(ctx, peer, path)
	if err != nil {
		return err
	}
	defer body.Close()
	log, database, err := decodeReplica(idleReader{reader: io.LimitReader(body, maximumReplicaBytes), timer: idleTimer, timeout: timeout})
	if err != nil {
		return err
	}
	return install(log, database)
}

// idleReader runs timer during each read, so that the receiver's own work does not count.
type idleReader struct {
	reader  io.Reader
	timer   *time.Timer
	timeout time.Duration
}

func (r idleReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(r.timeout)
	defer r.timer.Stop()
	return r.reader.Read(buffer)
}

// sendReplica writes a replica to an HTTP response. After a failure it aborts
// the response, so that the receiver gets an error and not a short database.
func sendReplica(writer io.Writer, log raftLog, database io.WriterTo) {
	err := json.NewEncoder(writer).Encode(log)
	if err == nil {
		_, err = database.WriteTo(writer)
	}
	if err != nil {
		panic(http.ErrAbortHandler) // net/http's documented way to abort a response.
	}
}

// decodeReplica reads the log from stream; the returned reader yields the database.
func decodeReplica(stream io.Reader) (raftLog, io.Reader, error) {
	reader := bufio.NewReader(stream)
	line, err := reader.ReadBytes('\n')
	var log raftLog
	if err == nil {
		err = json.Unmarshal(line, &log)
	}
	if err == nil {
		err = log.validate()
	}
	if err != nil {
		return raftLog{}, nil, fmt.Errorf("decode Raft log: %w", err)
	}
	return log, reader, nil
}
