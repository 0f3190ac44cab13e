package store

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/ovgate/ovgate/internal/net/admission"
)

// maxPeerConnectionCount is many times the streams and pipelines of four members.
const maxPeerConnectionCount = 1024

// node is the embedded member. Its single listener serves the recovery
// protocol of peer.go from the start, and etcd's peer protocol once etcd runs.
type node struct {
	// Immutable after startNode.
	config       Config
	terminate    func(error)
	httpServer   *http.Server
	peerClient   *peerClient
	certificates *peerCertificates
	// authorities is the content of the CA file at startup.
	authorities []byte
	// stored is the replica found at startup, or nil if there was no readable
	// one. Its files stay unchanged, because etcd runs on a copy.
	stored       *storedReplica
	storedStatus memberStatus

	directory *dataDirectory // used only by Open and Close
	// copiedTerm is the Raft term of the replica that Open has copied, or 0 for a new cluster.
	copiedTerm uint64
	etcd       atomic.Pointer[etcdMember]
	serving    sync.WaitGroup
	disk       diskMonitor
	// preloadedRevision is that of the listing which Config.Preload has accepted, until Follow continues it.
	preloadedRevision atomic.Int64

	// closeMutex is read-locked by each recovery request, so that etcd and the
	// files outlive it.
	closeMutex sync.RWMutex
	closed     bool
}

// startNode reads the data directory and starts the listener. It calls
// terminate if the listener or etcd stops later.
func startNode(config Config, terminate func(error)) (_ *node, err error) {
	if err := config.validateEmbedded(); err != nil {
		return nil, err
	}
	authorities, _ := os.ReadFile(config.TLS.CAFile) // newListenerTLSConfig reports an unreadable file.
	tlsConfig, err := newListenerTLSConfig(config)
	if err != nil {
		return nil, err
	}
	n := &node{config: config, terminate: terminate, authorities: authorities, certificates: newPeerCertificates(config.listPeers())}
	if n.peerClient, err = newPeerClient(config); err != nil {
		return nil, err
	}
	if n.directory, err = openDataDirectory(config); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, n.directory.close())
		}
	}()
	if err := n.loadStoredReplica(); err != nil {
		return nil, err
	}
	address := config.getLocalMember().Address
	// Connections inherit the timeout, which also ends a write to a peer that does not read.
	listenConfig := net.ListenConfig{KeepAliveConfig: peerKeepAlive, Control: setAcknowledgmentTimeout}
	listenConfig.SetMultipathTCP(false) // MPTCP sockets lack that option.
	listener, err := listenConfig.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen for store peers on %s: %w", address, err)
	}
	listener = admission.LimitConnections(listener, maxPeerConnectionCount)
	n.httpServer = &http.Server{
		MaxHeaderBytes:    maximumMessageBytes,
		Handler:           n,
		ConnContext:       addConnectionToContext,
		ReadHeaderTimeout: peerIdleTimeout,
		ErrorLog:          slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	n.serving.Go(func() {
		terminate(fmt.Errorf("serve store peers on %s: %w", address, n.httpServer.Serve(tls.NewListener(listener, tlsConfig))))
	})
	return n, nil
}

func (n *node) loadStoredReplica() error {
	if n.directory.isEmpty() {
		n.storedStatus = n.newStatus(stateEmpty, raftLog{})
		return nil
	}
	stored, err := n.directory.readReplica()
	switch {
	case errors.Is(err, os.ErrPermission), isResourceShortage(err):
		return err
	case err != nil:
		n.config.Logger.Error("store replica is damaged and will be replaced from another member", "error", err)
		n.storedStatus = n.newStatus(stateDamaged, raftLog{})
		n.storedStatus.IsUnreadable = isFailedRead(err)
	case !slices.Equal(stored.memberNames, n.config.memberNames()):
		return fmt.Errorf("data directory %s belongs to a cluster with the members %q, but %q are configured; use backup and restore to change the member names",
			n.config.DataDirectory, stored.memberNames, n.config.memberNames())
	default:
		n.stored, n.storedStatus = stored, n.newStatus(stateHasLog, stored.log)
		n.storedStatus.AppliedIndex = stored.appliedIndex
	}
	return nil
}

// getStoredStatus returns the status of this member while its etcd is not running.
func (n *node) getStoredStatus() memberStatus {
	status := n.storedStatus
	if status.State != stateEmpty {
		return status
	}
	if err := n.config.checkCreation(); err != nil {
		status.State, status.Objection = stateDamaged, err.Error()
	}
	return status
}

func (n *node) newStatus(state replicaState, log raftLog) memberStatus {
	return memberStatus{
		Name:        n.config.Name,
		MemberNames: n.config.memberNames(),
		State:       state,
		ClusterID:   log.ClusterID,
		CurrentTerm: log.CurrentTerm,
		LastEntry:   log.lastEntry(),
	}
}

// ServeHTTP never answers 403 or 410, which would make the sender's etcd stop.
func (n *node) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// The check is made for each request, because a connection can be older than a revocation.
	certificate := request.TLS.PeerCertificates[0]
	if err := n.config.checkPeer(certificate); err != nil {
		writer.Header().Set("Connection", "close")
		http.Error(writer, err.Error(), http.StatusUnauthorized)
		return
	}
	// This excludes a replaced machine, which has the same Raft ID as its replacement.
	senderURL := request.Header.Get(senderURLHeader)
	if senderURL != "" && !slices.ContainsFunc(n.config.listPeers(), func(peer Member) bool { return peer.formatURL() == senderURL }) {
		http.Error(writer, fmt.Sprintf("sender address %q is not in the member list of %s", senderURL, n.config.Name), http.StatusConflict)
		return
	}
	if senderURL != "" {
		n.certificates.recordCertificate(certificate)
	}
	var err error
	switch etcd := n.etcd.Load(); {
	case slices.Contains([]string{statusPath, plainReplicaPath, barrierReplicaPath, verificationPath, diskPath}, request.URL.Path):
		if err = setTransferTimeout(request); err == nil {
			err = n.serveRecovery(writer, request, etcd)
		}
	case etcd != nil:
		if request.URL.Path == rafthttp.RaftSnapshotPrefix {
			request = request.Clone(request.Context())
			request.Body = verifiedSnapshotBody{request.Body, func() error { return n.verifySender(request, etcd) }}
		}
		etcd.peerHandler.ServeHTTP(revocableWriter{writer, &n.config, certificate}, request)
	default:
		err = errNotRunning
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	}
}

var errNotRunning = errors.New("etcd is not running on this member")

// serveRecovery answers a request of the recovery protocol. etcd is nil if it is not running.
func (n *node) serveRecovery(writer io.Writer, request *http.Request, etcd *etcdMember) error {
	n.closeMutex.RLock()
	defer n.closeMutex.RUnlock()
	switch {
	case n.closed:
		return ErrClosed
	case request.URL.Path == statusPath:
		status, err := n.readStatus(request, etcd)
		if err != nil {
			return err
		}
		return json.NewEncoder(writer).Encode(status)
	case etcd == nil && request.URL.Path != plainReplicaPath:
		return errNotRunning
	case etcd == nil:
		return n.sendStoredReplica(writer)
	case request.URL.Path == diskPath:
		return n.sendDiskStatus(writer, etcd)
	case request.URL.Path == verificationPath:
		return n.sendVerification(writer, etcd)
	case request.URL.Path == barrierReplicaPath:
		if err := etcd.commitBarrier(request.Context()); err != nil {
			return err
		}
	}
	if err := n.verifyDatabase(etcd); err != nil {
		return err
	}
	// The log is read first, so that the database is not older than its snapshot record.
	log, err := n.readVerifiedLog(etcd)
	if err != nil {
		return err
	}
	database := etcd.server.Backend().Snapshot()
	defer database.Close()
	log.Checksums = etcd.recorder.getChecksums()
	sendReplica(writer, log, database)
	return nil
}

func (n *node) readStatus(request *http.Request, etcd *etcdMember) (memberStatus, error) {
	if etcd == nil {
		return n.getStoredStatus(), nil
	}
	// Only a leader sends entries before it has written them, so this check
	// must precede the read of the WAL.
	isLeader := etcd.isLeader()
	// A member whose disk hangs still answers, and never learns of a new leader. Only a commit shows that it works.
	if isLeader || request.URL.Query().Has(commitParameter) {
		if err := etcd.commitBarrier(request.Context()); err != nil {
			return memberStatus{}, err
		}
	}
	if isLeader {
		return n.newStatus(stateLeading, raftLog{ClusterID: uint64(etcd.server.Cluster().ID())}), nil
	}
	log, err := n.readVerifiedLog(etcd)
	return n.newStatus(stateHasLog, log), err
}

func (n *node) sendStoredReplica(writer io.Writer) error {
	if n.stored == nil {
		return fmt.Errorf("replica of %s is %s", n.config.Name, n.storedStatus.State)
	}
	database, err := os.Open(n.stored.databasePath)
	if err != nil {
		return err
	}
	defer database.Close()
	sendReplica(writer, n.stored.log, database)
	return nil
}

func (n *node) close() error {
	etcd := n.etcd.Load()
	if etcd != nil {
		etcd.transferLeadership()
	}
	err := n.httpServer.Close()
	n.serving.Wait()
	n.closeMutex.Lock()
	n.closed = true
	n.closeMutex.Unlock()
	if etcd != nil {
		etcd.stop()
	}
	return errors.Join(err, n.directory.close())
}
