package public

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	operationSize = 1 + len(tuple{})
	// maxUpdateOperationCount keeps an update within the 900 bytes that every control message may take, with its headers.
	maxUpdateOperationCount = 80
	// windowOperationCount bounds the unacknowledged operations, so that a snapshot fits the backup's socket buffer.
	windowOperationCount = 22 * maxUpdateOperationCount
	// maxQueueSize is several times the largest snapshot. A stream that exceeds it starts again.
	maxQueueSize          = 4 << 20
	retransmissionTimeout = 40 * time.Millisecond
	// keepaliveInterval is the period of empty updates, which tell a backup that it still is one.
	keepaliveInterval = time.Second
	// redundantUpdateInterval separates the updates to a backup while another has been sent all
	// operations, and removalUpdateInterval those that add no tuple. No client waits for either.
	redundantUpdateInterval = 2 * time.Millisecond
	removalUpdateInterval   = 20 * time.Millisecond
)

// tuple identifies a connection to one public address: the client's address and port, and the public port.
type tuple [8]byte

func newTuple(clientAddress [4]byte, clientPort, publicPort uint16) (t tuple) {
	copy(t[:], clientAddress[:])
	binary.BigEndian.PutUint16(t[4:], clientPort)
	binary.BigEndian.PutUint16(t[6:], publicPort)
	return t
}

func (t tuple) getParts() (clientAddress [4]byte, clientPort, publicPort uint16) {
	return [4]byte(t[:]), binary.BigEndian.Uint16(t[4:]), binary.BigEndian.Uint16(t[6:])
}

// connectionLog replicates the set of a gateway's connections to its backups, without I/O. Each
// backup has a stream that starts with a snapshot, and is sent with go-back-N.
type connectionLog struct {
	// connections counts each tuple: a client can reuse one before its last session is removed.
	connections map[tuple]int
	// operationCount is the position of the last operation, and lastAddition that of the last addition.
	operationCount, lastAddition uint64
	lastStream                   uint64
	backups                      []*backupStream
}

type backupStream struct {
	peer   model.IncarnationID
	stream uint64
	// queue holds the operations from offset acknowledged on, of which the first sentCount are in transit.
	queue        []byte
	acknowledged uint64
	sentCount    int
	// snapshotCount is the number of operations that precede the log's own.
	snapshotCount          uint64
	lastProgress, lastSend time.Duration
	// hasAnswered ends the retransmission of an empty snapshot, which replaces the backup's earlier stream.
	hasAnswered bool
	// isAckDue is set from an update until the next acknowledgment. That update was sent at ackDueSince.
	isAckDue    bool
	ackDueSince time.Duration
}

func (backup *backupStream) appendOperation(isAddition byte, t tuple) {
	backup.queue = append(append(backup.queue, isAddition), t[:]...)
}

func (log *connectionLog) appendOperation(isAddition byte, t tuple) {
	log.operationCount++
	for _, backup := range log.backups {
		backup.appendOperation(isAddition, t)
	}
}

// addConnection returns the position that getConfirmedPosition must reach before the connection is relayed.
func (log *connectionLog) addConnection(t tuple) uint64 {
	log.connections[t]++
	log.appendOperation(1, t)
	log.lastAddition = log.operationCount
	return log.operationCount
}

func (log *connectionLog) removeConnection(t tuple) {
	if log.connections[t]--; log.connections[t] <= 0 {
		delete(log.connections, t)
		log.appendOperation(0, t)
	}
}

func (log *connectionLog) listBackups() (peers []model.IncarnationID) {
	for _, backup := range log.backups {
		peers = append(peers, backup.peer)
	}
	return peers
}

// setBackups keeps the streams of the present backups among peers, and starts one for each other.
func (log *connectionLog) setBackups(peers []model.IncarnationID, now time.Duration) {
	log.backups = slices.DeleteFunc(log.backups, func(backup *backupStream) bool {
		return !slices.Contains(peers, backup.peer) || len(backup.queue) > maxQueueSize
	})
	for _, peer := range peers {
		if !slices.Contains(log.listBackups(), peer) {
			log.lastStream++
			backup := &backupStream{peer: peer, stream: log.lastStream, snapshotCount: uint64(len(log.connections)), lastProgress: now - keepaliveInterval, lastSend: now - keepaliveInterval}
			for t := range log.connections {
				backup.appendOperation(1, t)
			}
			log.backups = append(log.backups, backup)
		}
	}
}

// getConfirmedPosition returns a position up to which one backup has every open connection.
func (log *connectionLog) getConfirmedPosition() (position uint64) {
	for _, backup := range log.backups {
		if backup.acknowledged >= backup.snapshotCount {
			position = max(position, log.operationCount-uint64(len(backup.queue)/operationSize))
		}
	}
	return position
}

func (log *connectionLog) applyAck(peer model.IncarnationID, ack *ovgatev1.ConnectionAck, now time.Duration) {
	// A backup without a stream has dropped what it had confirmed. setBackups starts a new stream.
	log.backups = slices.DeleteFunc(log.backups, func(backup *backupStream) bool {
		return backup.peer == peer && ack.Stream == 0 && backup.acknowledged > 0
	})
	for _, backup := range log.backups {
		if backup.peer != peer || backup.stream != ack.Stream {
			continue
		}
		backup.hasAnswered, backup.isAckDue = true, false
		if count := ack.Offset - backup.acknowledged; ack.Offset > backup.acknowledged && count <= uint64(len(backup.queue)/operationSize) {
			backup.queue = backup.queue[int(count)*operationSize:]
			backup.acknowledged, backup.sentCount, backup.lastProgress = ack.Offset, max(0, backup.sentCount-int(count)), now
		}
	}
}

type addressedUpdate struct {
	peer   model.IncarnationID
	update *ovgatev1.ConnectionUpdate
}

// takeUpdates returns the new operations, retransmissions and keepalives that are due. Their bytes never change.
func (log *connectionLog) takeUpdates(now time.Duration) (updates []addressedUpdate) {
	var order []uint64
	for _, backup := range log.backups {
		order = append(order, uint64(backup.peer))
	}
	// The backup with the shortest queue comes first, so that a dead one delays no confirmation for long.
	backups := slices.Clone(log.backups)
	slices.SortStableFunc(backups, func(a, b *backupStream) int { return len(a.queue) - len(b.queue) })
	isRedundant := false
	for _, backup := range backups {
		silence := now - backup.lastProgress
		if silence >= retransmissionTimeout {
			backup.sentCount = 0
		}
		if now < backup.lastSend+log.computeUpdateInterval(backup, isRedundant) {
			isRedundant = true
			continue
		}
		limit := min(len(backup.queue)/operationSize, windowOperationCount)
		isKeepaliveDue := silence >= keepaliveInterval || (!backup.hasAnswered || backup.isAckDue) && silence >= retransmissionTimeout
		for ; backup.sentCount < limit || isKeepaliveDue; isKeepaliveDue = false {
			if backup.sentCount == 0 {
				backup.lastProgress = now
			}
			end := min(limit, backup.sentCount+maxUpdateOperationCount)
			updates = append(updates, addressedUpdate{backup.peer, &ovgatev1.ConnectionUpdate{
				Stream: backup.stream, Offset: backup.acknowledged + uint64(backup.sentCount), Backups: order, SnapshotCount: backup.snapshotCount,
				Operations: backup.queue[backup.sentCount*operationSize : end*operationSize],
			}})
			backup.sentCount, backup.lastSend = end, now
			if !backup.isAckDue {
				backup.isAckDue, backup.ackDueSince = true, now
			}
		}
		isRedundant = isRedundant || backup.sentCount*operationSize == len(backup.queue)
	}
	return updates
}

// computeUpdateInterval returns the least time from a backup's last update to its next one.
func (log *connectionLog) computeUpdateInterval(backup *backupStream, isRedundant bool) time.Duration {
	switch unsentCount := len(backup.queue)/operationSize - backup.sentCount; {
	case unsentCount >= maxUpdateOperationCount || backup.acknowledged < backup.snapshotCount:
		return 0
	case uint64(unsentCount) <= log.operationCount-log.lastAddition:
		return removalUpdateInterval
	case isRedundant:
		return redundantUpdateInterval
	}
	return 0
}

// replica is a backup's copy of another gateway's connections.
type replica struct {
	connections map[tuple]struct{}
	// previous holds the connections of earlier streams, or of the predecessor, while the snapshot is incomplete.
	previous       map[tuple]struct{}
	stream, offset uint64
	backups        []uint64
}

// takeConnections returns every connection that may be open, and leaves the replica without a list.
func (r *replica) takeConnections() map[tuple]struct{} {
	connections := r.connections
	if connections == nil {
		connections = map[tuple]struct{}{}
	}
	maps.Copy(connections, r.previous)
	r.connections, r.previous = nil, nil
	return connections
}

// applyUpdate ignores the operations that it has, and an update that follows a gap. It acknowledges
// stream 0 until it has the start of a stream.
func (r *replica) applyUpdate(update *ovgatev1.ConnectionUpdate) *ovgatev1.ConnectionAck {
	if update.Stream > r.stream && update.Offset == 0 {
		*r = replica{connections: map[tuple]struct{}{}, previous: r.takeConnections(), stream: update.Stream}
	}
	count := uint64(len(update.Operations) / operationSize)
	if update.Stream == r.stream && r.connections != nil && update.Offset <= r.offset && r.offset-update.Offset <= count {
		r.backups = update.Backups
		for index := r.offset - update.Offset; index < count; index++ {
			operation := update.Operations[int(index)*operationSize:]
			if t := tuple(operation[1:]); operation[0] != 0 {
				r.connections[t] = struct{}{}
			} else {
				delete(r.connections, t)
			}
		}
		if r.offset = update.Offset + count; r.offset >= update.SnapshotCount {
			r.previous = nil
		}
	}
	return &ovgatev1.ConnectionAck{Stream: r.stream, Offset: r.offset}
}
