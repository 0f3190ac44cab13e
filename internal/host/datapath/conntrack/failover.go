package conntrack

import (
	"maps"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/datapath/replay"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// A connection allows failover while it has a verified fence and a complete replay.Record (journal/failover.md). After its holder's
// verdict, no packet changes what the guest has. So the record is the state of a frozen session, which any gateway may read, and one may take.

const (
	// maxReplaySize bounds the bytes in the records of one guest.
	maxReplaySize = 64 << 20
	// trimSize spreads the cost of sorting the records over many segments.
	trimSize = maxReplaySize / 16
	// maxHandoffReplaySize bounds those in a handoff, which prolong the pause.
	maxHandoffReplaySize = 4 << 20
)

// HasReplay reports whether TrackGuestReplay needs the segments of a connection.
func (table *Table) HasReplay(key Key) bool { return table.replays[key] != nil }

// HasReplays reports whether TrackGatewayReplay needs the segments without a mark.
func (table *Table) HasReplays() bool { return len(table.replays) > 0 }

// GetReplaySize returns the number of bytes that the records hold.
func (table *Table) GetReplaySize() int { return table.replaySize }

func (table *Table) addReplay(key Key, record *replay.Record) {
	if table.replays == nil {
		table.replays = map[Key]*replay.Record{}
	}
	table.removeReplay(key)
	table.replays[key] = record
	table.replaySize += record.Size()
}

func (table *Table) removeReplay(key Key) {
	if record := table.replays[key]; record != nil {
		table.replaySize -= record.Size()
		record.Clear()
		delete(table.replays, key)
		table.supersedeFinalReplay(key)
	}
}

// TrackGatewayReplay takes each segment that the guest receives, after TrackInbound.
func (table *Table) TrackGatewayReplay(key Key, segment *replay.Segment, mark tunnel.ReplayMark) {
	record := table.replays[key]
	if !isFromSocket(segment.Flags) {
		if record != nil && record.IsEndedBy(segment) {
			table.removeReplay(key)
		}
		return
	}
	switch isTracked := record != nil && record.TrackGatewaySegment(segment); {
	case mark == 0:
	case isTracked:
		table.replaySize -= record.Size()
		record.Confirm(seqnum.Value(mark.GetSequence(uint32(segment.Acknowledgment))))
		table.replaySize += record.Size()
	default:
		// One of the two is from an earlier connection. Without a further claim, the new record grants nothing.
		table.addReplay(key, replay.NewFromSegment(segment))
		if record != nil && table.fences[key].isVerified {
			// The segment may only be late. The holder has had its grant, and claims again only if it is asked.
			table.openInquiry(key)
		}
	}
}

// TrackGuestReplay takes each segment of a connection with HasReplay. The records grow by at most freeSize.
func (table *Table) TrackGuestReplay(key Key, segment *replay.Segment, freeSize int) {
	if record := table.replays[key]; record != nil && isFromSocket(segment.Flags) {
		if table.replaySize+len(segment.Payload) > maxReplaySize {
			table.trimLargestReplays()
		}
		freeSize = max(0, min(freeSize, maxReplaySize-table.replaySize))
		table.replaySize -= record.Size()
		record.TrackGuestSegment(segment, freeSize)
		table.replaySize += record.Size()
	}
}

// trimLargestReplays frees trimSize of the oldest bytes. A session may be unable to fail over
// after the loss of any byte, so those come from as few records as possible.
func (table *Table) trimLargestReplays() {
	for _, key := range slices.Backward(table.sortReplaysBySize()) {
		excess, record := table.replaySize-(maxReplaySize-trimSize), table.replays[key]
		if excess <= 0 {
			return
		}
		table.replaySize -= record.Size()
		record.DiscardOldest(excess)
		table.replaySize += record.Size()
	}
}

// applyClaimedProgress follows the grant of a claim. One without progress is for a session that allows no failover, or has ended.
func (table *Table) applyClaimedProgress(key Key, progress *model.Progress) {
	switch record := table.replays[key]; {
	case progress == nil:
		table.removeReplay(key)
	case record == nil || !record.Complete(*progress):
		table.addReplay(key, replay.NewFromProgress(*progress))
	default:
		record.WaitStart = 0
	}
}

// ApplyReplayNotice takes the word of sender that it holds the session of claim, or that its client will not return.
func (table *Table) ApplyReplayNotice(sender model.IncarnationID, claim model.SessionClaim, hasEnded bool) {
	switch present := table.fences[claim.Connection]; {
	case present.session != claim.Session || claim.Term < present.term || claim.Term == present.term && sender != present.holder:
	case hasEnded:
		table.removeReplay(claim.Connection)
		table.supersedeFinalReplay(claim.Connection)
	default:
		table.followTransfer(claim.Connection, sender, claim.Term)
	}
}

// followTransfer takes a committed transfer whose successor has had no grant, and so has not changed the
// guest's connection. The record stays valid, and a failover now depends on the verdict on holder.
func (table *Table) followTransfer(key Key, holder model.IncarnationID, term model.Term) {
	present, value := table.fences[key], table.entries[key]
	if record := table.findFailoverRecord(key); record != nil && term > present.term {
		present.holder, present.term, value.incarnation, record.WaitStart = holder, term, holder, 0
		table.setFence(key, present)
		table.setEntry(key, value)
		delete(table.inquiries, key)
	}
}

// findFailoverRecord returns nil unless the connection allows failover.
func (table *Table) findFailoverRecord(key Key) *replay.Record {
	record := table.replays[key]
	if record == nil || !record.IsComplete() || !table.fences[key].isVerified {
		return nil
	}
	if value, isTracked := table.entries[key]; !isTracked || value.isDead() {
		return nil
	}
	return record
}

// QueryFailover describes the record of a session at runningEpoch, for a query that names queryEpoch.
// With model.FailoverAvailable, ReadReplay returns the bytes.
func (table *Table) QueryFailover(query model.FailoverQuery, queryEpoch, runningEpoch model.Epoch, hasVerdict func(model.IncarnationID) bool) model.FailoverResult {
	key := query.Connection
	record, present := table.findFailoverRecord(key), table.fences[key]
	result := model.FailoverResult{Holder: present.holder, Term: present.term}
	switch {
	case queryEpoch != runningEpoch, record == nil && table.IsAwaitingReplays():
		return model.FailoverResult{Outcome: model.FailoverNotRunning}
	case record == nil || present.session != query.Session:
		return model.FailoverResult{Outcome: model.FailoverNoRecord}
	case !hasVerdict(present.holder):
		if present.holder != query.LostHolder {
			// That gateway may have missed its grant, and then denies the session.
			table.openInquiry(key)
		}
		result.Outcome = model.FailoverHeld
		return result
	}
	if query.SkipsBytes {
		result.Outcome, result.Progress, result.HasFin = model.FailoverAvailable, record.GetProgress(), record.IsFinAcknowledged()
		return result
	}
	size, hasFin, isCovered := record.FindBytes(seqnum.Value(query.Position))
	if !isCovered && table.IsAwaitingReplays() {
		return model.FailoverResult{Outcome: model.FailoverNotRunning}
	}
	if !isCovered {
		if present.holder == query.LostHolder {
			table.removeReplay(key) // The guest's reset need not wait.
		}
		result.Outcome = model.FailoverDataLost
		return result
	}
	result.Outcome, result.Progress, result.Size, result.HasFin = model.FailoverAvailable, record.GetProgress(), size, hasFin
	return result
}

// ReadReplay returns a copy of up to limit of the bytes that QueryFailover has just reported.
func (table *Table) ReadReplay(query model.FailoverQuery, limit int) []byte {
	return table.replays[query.Connection].ReadBytes(seqnum.Value(query.Position), limit)
}

// CommitFailover grants a session to claimant if no gateway has had it since the query that commit relies on. The query's position
// follows the bytes that claimant has read. encoded is as in ApplyClaim.
func (table *Table) CommitFailover(claimant model.IncarnationID, query model.FailoverQuery, commit model.FailoverCommit, queryEpoch, runningEpoch model.Epoch,
	hasVerdict func(model.IncarnationID) bool,
) (result model.FailoverResult, encoded []byte) {
	present := table.fences[query.Connection]
	// A tombstone's claim can have the same holder and term, but it leaves no record.
	isRepetition := present.session == query.Session && present.holder == claimant && present.term == commit.Term && table.findFailoverRecord(query.Connection) != nil
	if queryEpoch == runningEpoch && isRepetition {
		return model.FailoverResult{Outcome: model.FailoverGranted, Holder: claimant, Term: commit.Term}, nil
	}
	if result = table.QueryFailover(query, queryEpoch, runningEpoch, hasVerdict); result.Outcome != model.FailoverAvailable {
		return result, nil
	}
	// A batch of the holder's packets may have been on its way to the guest while the verdict arrived.
	isUnchanged := result.Progress.Received == commit.Progress.Received && result.Progress.Sent == commit.Progress.Sent && result.Progress.Timestamp == commit.Progress.Timestamp
	if present.term != commit.PreviousTerm || commit.Term <= present.term || !isUnchanged {
		return model.FailoverResult{Outcome: model.FailoverOutdated, Holder: present.holder, Term: present.term}, nil
	}
	claim := model.SessionClaim{Connection: query.Connection, Session: query.Session, Term: commit.Term, InitialSequence: uint32(present.initialSequence), Progress: &commit.Progress}
	granted, encoded := table.ApplyClaim(claimant, claim, queryEpoch, runningEpoch)
	if granted.Outcome != model.ClaimGranted {
		return model.FailoverResult{Outcome: model.FailoverNoRecord}, nil
	}
	return model.FailoverResult{Outcome: model.FailoverGranted, Holder: claimant, Term: commit.Term}, encoded
}

// ExpireFailovers precedes ListResets, which spares the connections that allow failover. It removes the
// records whose holder has had a verdict for model.FailoverTimeout. now is monotonic and positive.
func (table *Table) ExpireFailovers(hasVerdict func(model.IncarnationID) bool, now time.Duration) {
	for key, record := range table.replays {
		switch {
		case !hasVerdict(table.entries[key].incarnation):
			record.WaitStart = 0
		case record.WaitStart == 0:
			record.WaitStart = now
		case now-record.WaitStart >= model.FailoverTimeout:
			table.removeReplay(key)
		}
	}
}

func (table *Table) sweepReplays() {
	for key, record := range table.replays {
		if _, isTracked := table.entries[key]; isTracked {
			record.Compact()
		} else {
			table.removeReplay(key)
		}
	}
	if len(table.replays) == 0 {
		table.replays = nil
	}
}

func (table *Table) sortReplaysBySize() []Key {
	keys := slices.SortedFunc(maps.Keys(table.replays), compareKeys)
	slices.SortStableFunc(keys, func(left, right Key) int { return table.replays[left].Size() - table.replays[right].Size() })
	return keys
}

// ExceedsHandoff reports whether EncodeReplays may omit bytes.
func (table *Table) ExceedsHandoff() bool { return table.replaySize > maxHandoffReplaySize }

// EncodeReplays returns the records for a handoff. The smallest get their bytes first.
func (table *Table) EncodeReplays(now time.Duration) (messages []*ovgatev1.ReplayRecord) {
	freeSize := maxHandoffReplaySize
	for _, key := range table.sortReplaysBySize() {
		if record := table.findFailoverRecord(key); record != nil {
			message := record.Encode(freeSize, now)
			message.Connection = wire.EncodeConnectionKey(key)
			messages, freeSize = append(messages, message), max(0, freeSize-record.Size())
		}
	}
	return messages
}

// DecodeReplays takes the records of a handoff, whose connections the Table has. It skips an invalid one.
func (table *Table) DecodeReplays(messages []*ovgatev1.ReplayRecord, now time.Duration) {
	for _, message := range messages {
		if record := replay.Decode(message, now); record != nil {
			table.addReplay(wire.DecodeConnectionKey(message.Connection), record)
		}
	}
}
