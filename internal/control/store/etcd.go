package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	serverconfig "go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"
)

const (
	// A follower starts an election after 1 to 2 s without a heartbeat.
	raftTickMilliseconds    = 50
	raftElectionTicks       = 20
	firstElectionRetryDelay = 30 * time.Millisecond

	// defaultCompactionRetention is both the usual age of compacted history
	// and the interval between compactions.
	defaultCompactionRetention = time.Minute
	compactionRetryDelay       = time.Second
	// A growth of the database by compactionGrowthBytes shortens the retention, down to
	// minCompactionRetention. So the size of the history does not depend on the rate of writes.
	compactionGrowthBytes  = 64 << 20
	minCompactionRetention = 2 * time.Second
	// retentionPerKey raises that minimum in a large store. A listing's revision must outlast its pages and their
	// application, or the listing and the watch that follows it would start again for ever.
	retentionPerKey = 50 * time.Microsecond

	// snapshotEntryCount is the number of Raft entries after which the WAL before them can be
	// deleted. A start also copies and replays up to this many.
	snapshotEntryCount = 1000
	// snapshotByteCount does the same for large entries, such as those of an import.
	snapshotByteCount = 4 << 20

	alarmPollInterval         = time.Second
	leadershipTransferTimeout = 500 * time.Millisecond
	clientPipeBytes           = 256 << 10
)

// etcdMember is a running etcd server. Its client API is reachable only
// through an in-memory pipe. Unlike etcd's direct in-process client, the pipe
// honors WithRequireLeader and lets stop wait for requests in progress.
type etcdMember struct {
	server      *etcdserver.EtcdServer
	replicaPath string
	peerHandler http.Handler
	grpcServer  *grpc.Server
	clientPipe  *bufconn.Listener
	goroutines  sync.WaitGroup

	recorder *checksumRecorder
	// stopRecorder returns when recorder no longer uses server.
	stopRecorder func()
}

// startEtcd runs etcd on the replica at replicaPath, whose database summary describes. It calls onStop when etcd has stopped.
func startEtcd(config Config, replicaPath string, summary *databaseSummary, startTerm uint64, onStop func(error)) (*etcdMember, error) {
	logger := newEtcdLogger(config.Logger)
	// No certificate has this name, so no handshake succeeds before restartRaftTransport has added its checks.
	peerTLSInfo := newPeerTLSInfo(config)
	peerTLSInfo.ServerName = "unconfigured.invalid"
	server, err := etcdserver.NewServer(serverconfig.ServerConfig{
		Name:                        config.Name,
		DataDir:                     replicaPath,
		PeerURLs:                    types.MustNewURLs([]string{config.getLocalMember().formatURL()}),
		PeerTLSInfo:                 peerTLSInfo,
		Logger:                      logger,
		ServerFeatureGate:           features.NewDefaultServerFeatureGate(config.Name, logger),
		TickMs:                      raftTickMilliseconds,
		ElectionTicks:               raftElectionTicks,
		InitialElectionTickAdvance:  true,
		PreVote:                     true,
		BackendFreelistType:         bbolt.FreelistMapType,
		MaxSnapFiles:                2,
		MaxWALFiles:                 1, // Segments that the last snapshot needs are retained in addition.
		SnapshotCount:               snapshotEntryCount,
		MaxTxnOps:                   1024,
		MaxRequestBytes:             1536 << 10,
		MaxConcurrentStreams:        math.MaxUint32,
		WarningApplyDuration:        time.Second,
		WarningUnaryRequestDuration: time.Second,
		// etcd's quota applies to the file's size, which never shrinks, and refuses every write.
		// Writers limit themselves by GetUsage instead.
		QuotaBackendBytes: -1,
	})
	if err != nil {
		return nil, fmt.Errorf("start etcd on %s: %w", replicaPath, err)
	}
	getRaftTransport(server).Raft = fencedRaft{server, startTerm, config.getOmissionShift(config.Name), onStop}
	if err := restartRaftTransport(server, config); err != nil {
		getRaftTransport(server).Stop()
		server.Cleanup()
		return nil, fmt.Errorf("start etcd on %s: %w", replicaPath, err)
	}
	recorder := newChecksumRecorder(server, replicaPath, summary)
	installReadVerification(server, recorder.applied, onStop)
	server.Start()
	member := &etcdMember{
		server:      server,
		replicaPath: replicaPath,
		peerHandler: etcdhttp.NewPeerHandler(logger, server),
		grpcServer:  v3rpc.Server(server, nil, nil, grpc.WaitForHandlers(true)),
		clientPipe:  bufconn.Listen(clientPipeBytes),
		recorder:    recorder,
	}
	member.startRecorder(onStop)
	member.goroutines.Go(func() { member.clearSpaceAlarms(config.Logger) })
	member.goroutines.Go(func() { _ = member.grpcServer.Serve(member.clientPipe) }) // Only stop closes the pipe.
	// Several early candidates would split the vote.
	if config.Name == config.memberNames()[0] {
		member.goroutines.Go(member.holdEarlyElections)
	}
	member.goroutines.Go(func() {
		member.compactHistory(cmp.Or(config.compactionRetention, defaultCompactionRetention), config.Logger)
	})
	member.goroutines.Go(func() {
		<-server.StopNotify()
		onStop(fmt.Errorf("etcd member %s stopped", config.Name))
	})
	return member, nil
}

func (m *etcdMember) startRecorder(onFailure func(error)) {
	ctx, cancel := context.WithCancel(context.Background())
	var recording sync.WaitGroup
	recording.Go(func() {
		if err := m.recorder.run(ctx); err != nil {
			onFailure(err)
		}
	})
	m.stopRecorder = func() {
		cancel()
		recording.Wait()
	}
}

// clearSpaceAlarms deactivates the alarms of members that run, or ran, with etcd's quota, until etcd
// stops. An alarm decides whether a member applies a write, so only a Raft entry may remove it.
func (m *etcdMember) clearSpaceAlarms(logger *slog.Logger) {
	for m.sleep(alarmPollInterval) {
		for _, alarm := range m.server.Alarms() {
			if alarm.Alarm != etcdserverpb.AlarmType_NOSPACE {
				continue
			}
			ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
			_, err := m.server.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm})
			cancel()
			if err != nil {
				logger.Warn("store space alarm not cleared; retrying", "error", err)
			}
		}
	}
}

// compactHistory discards the revisions older than retention, until etcd stops. Every member does
// so, because a leader that changes often may never be due. etcd's own compactor starts inside
// NewServer, and panics if it is due before Start.
func (m *etcdMember) compactHistory(retention time.Duration, logger *slog.Logger) {
	// The first delay is short, because members that restart often might otherwise never be due.
	for compactedRevision, delay := int64(0), retention/4; ; delay = retention {
		revision := m.server.KV().Rev()
		if !m.waitForCompaction(delay) {
			return
		}
		for attempt := 0; revision != compactedRevision; attempt++ {
			ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
			_, err := m.server.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: revision})
			cancel()
			if err == nil || errors.Is(err, mvcc.ErrCompacted) {
				break
			}
			if attempt == 0 {
				logger.Warn("store compaction failed; retrying", "revision", revision, "error", err)
			}
			if !m.sleep(compactionRetryDelay) {
				return
			}
		}
		compactedRevision = revision
	}
}

// waitForCompaction is sleep, but returns early if the database has grown by compactionGrowthBytes.
func (m *etcdMember) waitForCompaction(delay time.Duration) bool {
	// The previous compaction frees its pages during this wait.
	lowestBytes := m.server.Backend().SizeInUse()
	for startTime := time.Now(); delay > 0; delay -= minCompactionRetention {
		if !m.sleep(min(delay, minCompactionRetention)) {
			return false
		}
		usedBytes := m.server.Backend().SizeInUse()
		lowestBytes = min(lowestBytes, usedBytes)
		if usedBytes-lowestBytes >= compactionGrowthBytes && time.Since(startTime) >= time.Duration(m.recorder.keyCount.Load())*retentionPerKey {
			break
		}
	}
	return true
}

// sleep reports false if etcd stops before duration has passed.
func (m *etcdMember) sleep(duration time.Duration) bool {
	select {
	case <-m.server.StoppingNotify():
		return false
	case <-time.After(duration):
		return true
	}
}

func (m *etcdMember) connectClient() (*clientv3.Client, error) {
	dial := func(ctx context.Context, _ string) (net.Conn, error) { return m.clientPipe.DialContext(ctx) }
	return clientv3.New(clientv3.Config{
		Endpoints:   []string{"embedded"},
		DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)},
		Logger:      m.server.Logger(),
	})
}

func (m *etcdMember) isLeader() bool { return m.server.Leader() == m.server.MemberID() }

// holdEarlyElections spares a cold start the election timeout. Each attempt begins with a pre-vote, so it
// changes nothing unless a majority runs without a leader. The delays double so that a slow vote can finish.
func (m *etcdMember) holdEarlyElections() {
	for delay := firstElectionRetryDelay; delay < raftElectionTicks*raftTickMilliseconds*time.Millisecond && m.server.Lead() == raft.None; delay *= 2 {
		// etcd does not export Raft's Campaign, and Raft accepts this message only from a local sender.
		message := &raftpb.Message{Type: raftpb.MsgHup.Enum(), From: new(raft.LocalAppendThread), To: new(uint64(m.server.MemberID()))}
		_ = m.server.Process(context.Background(), message) // It fails only if etcd has stopped.
		if !m.sleep(delay) {
			return
		}
	}
}

// commitBarrier returns when an entry proposed during this call is committed
// and is in the local WAL. etcd may apply an entry before writing it there,
// but it writes each batch before it hands out the next, hence two writes.
func (m *etcdMember) commitBarrier(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for range 2 {
		if _, err := m.server.Put(ctx, &etcdserverpb.PutRequest{Key: []byte(barrierKey)}); err != nil {
			return fmt.Errorf("commit barrier: %w", err)
		}
	}
	return nil
}

// transferLeadership spares the other members an election timeout. etcd would
// wait 7 s for a successor that is itself stopping; stop ends that wait.
func (m *etcdMember) transferLeadership() {
	finished := make(chan struct{})
	m.goroutines.Go(func() {
		defer close(finished)
		_ = m.server.TryTransferLeadershipOnShutdown() // After a failure the others hold an election.
	})
	select {
	case <-finished:
	case <-time.After(leadershipTransferTimeout):
	}
}

func (m *etcdMember) stop() {
	m.grpcServer.Stop()
	m.stopRecorder()
	m.server.HardStop()
	m.goroutines.Wait()
}
