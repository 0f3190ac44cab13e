package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"syscall"
	"time"

	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// scrubInterval is the time between two verifications of a running member's database.
	scrubInterval = time.Minute
	// A check of a running member's files can fail while etcd replaces or appends to one, so it is
	// repeated at retryInterval. etcd may apply an entry before a slow disk has it in the log.
	databaseAttemptCount = 2
	logAttemptCount      = 30
	// maxSnapshotChecksumBytes suffices for 1.8 million revisions since a compaction.
	maxSnapshotChecksumBytes = 64 << 20
)

// errDamaged ends a Store. The next Open replaces the replica from another member.
var errDamaged = errors.New("store replica is damaged")

// isResourceShortage reports whether err comes from a lack of descriptors or memory, and so says nothing about a file.
func isResourceShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// isFailedRead reports whether err comes from a system call on an existing file, which may therefore be intact.
func isFailedRead(err error) bool {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError && !errors.Is(err, syscall.ENOENT)
}

// checkFiles ends the Store if check fails attemptCount times.
func (n *node) checkFiles(etcd *etcdMember, attemptCount int, check func() error) error {
	for attempt := 1; ; attempt++ {
		err := check()
		if err == nil || isResourceShortage(err) {
			return err
		}
		if attempt == attemptCount {
			err = fmt.Errorf("%w: %s: %w", errDamaged, etcd.replicaPath, err)
			n.terminate(err)
			return err
		}
		if !etcd.sleep(retryInterval) {
			return errNotRunning
		}
	}
}

// waitForChecksum returns when the recorder, which a slow disk delays, has every write so far. A write without a checksum would pass any verification.
func (m *etcdMember) waitForChecksum() error {
	revision, deadline := m.server.KV().Rev(), time.Now().Add(listPageTimeout)
	for {
		if checksums := m.recorder.getChecksums(); checksums[len(checksums)-1].Revision >= revision {
			return nil
		}
		if m.recorder.hasEnded.Load() || time.Now().After(deadline) || !m.sleep(time.Millisecond) {
			return fmt.Errorf("revision %d has no checksum yet", revision)
		}
	}
}

func (n *node) verifyDatabase(etcd *etcdMember) error {
	if err := etcd.waitForChecksum(); err != nil {
		return err
	}
	return n.checkFiles(etcd, databaseAttemptCount, func() error {
		_, err := inspectBackend(etcd.server.Backend(), etcd.recorder.getChecksums())
		return err
	})
}

// verifyOpenDatabase is verifyDatabase for a caller that close does not wait for.
func (n *node) verifyOpenDatabase(etcd *etcdMember) error {
	n.closeMutex.RLock()
	defer n.closeMutex.RUnlock()
	if n.closed {
		return ErrClosed
	}
	return n.verifyDatabase(etcd)
}

// readVerifiedLog requires a log that reaches the applied index, because a zeroed sector reads as the log's end.
func (n *node) readVerifiedLog(etcd *etcdMember) (log raftLog, err error) {
	appliedIndex := etcd.server.AppliedIndex()
	err = n.checkFiles(etcd, logAttemptCount, func() (err error) {
		if log, err = readRaftLog(etcd.replicaPath); err == nil && log.lastEntry().Index < appliedIndex {
			err = fmt.Errorf("log ends at index %d, before the applied index %d", log.lastEntry().Index, appliedIndex)
		}
		return err
	})
	return log, err
}

// scrubDatabase finds damage before a second disk has some too. It returns when lifetime ends.
func (n *node) scrubDatabase(lifetime context.Context) {
	for wait.Sleep(lifetime, scrubInterval) {
		if err := n.verifyDatabase(n.etcd.Load()); err != nil {
			n.config.Logger.Error("store verification failed", "error", err)
		}
	}
}

// verifiedSnapshotBody is the body of a Raft snapshot, which etcd sends unchecked. It ends with
// io.EOF, and so is installed, only after the sender has verified its database.
type verifiedSnapshotBody struct {
	io.ReadCloser
	verifySender func() error
}

func (b verifiedSnapshotBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if errors.Is(err, io.EOF) {
		if err := b.verifySender(); err != nil {
			return count, fmt.Errorf("verify the snapshot's sender: %w", err)
		}
	}
	return count, err
}

// sendVerification answers verifySender with the checksums of an intact database.
func (n *node) sendVerification(writer io.Writer, etcd *etcdMember) error {
	if err := n.verifyDatabase(etcd); err != nil {
		return err
	}
	_, err := writer.Write(encodeChecksums(etcd.recorder.getChecksums()))
	return err
}

// verifySender asks the sender of request to verify its database, and keeps its checksums for the local copy.
func (n *node) verifySender(request *http.Request, etcd *etcdMember) error {
	for _, peer := range n.config.listPeers() {
		if peer.formatURL() != request.Header.Get(senderURLHeader) {
			continue
		}
		body, err := n.peerClient.sendRequest(request.Context(), peer, verificationPath)
		if errors.Is(err, errUnknownPath) { // Its version has no checksums.
			return nil
		}
		if err != nil {
			return err
		}
		defer body.Close()
		encoded, err := io.ReadAll(io.LimitReader(body, maxSnapshotChecksumBytes))
		etcd.recorder.snapshotChecksums.Store(new(decodeChecksums(encoded)))
		return err
	}
	return fmt.Errorf("header %s names no member", senderURLHeader)
}
