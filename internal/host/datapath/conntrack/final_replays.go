package conntrack

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/datapath/replay"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// A Table's final records are those with which its guest was disconnected. Together with the guest's next Table, they cover
// every packet and every grant, also if they reach that Table late (journal/final-replay-records.md).

// EncodeFinalReplays returns length-prefixed records with their fences, the smallest first.
func (table *Table) EncodeFinalReplays(now time.Duration) (encoded []byte) {
	for _, key := range table.sortReplaysBySize() {
		if record := table.findFailoverRecord(key); record != nil {
			message := record.EncodeFinal(now)
			message.Connection = wire.EncodeConnectionKey(key)
			message.FencedConnection = appendFence(appendRecord(nil, key, table.entries[key]), key, table.fences[key])
			data, _ := proto.Marshal(message) // It has no string and no required field.
			encoded = protowire.AppendBytes(encoded, data)
		}
	}
	return encoded
}

// AwaitReplays precedes the Table's first packet. Until EndReplayWait, it takes no final decision for lack of a record.
func (table *Table) AwaitReplays() { table.supersededReplays = map[Key]bool{} }

// EndReplayWait follows the last AddFinalReplays.
func (table *Table) EndReplayWait() { table.supersededReplays = nil }

// IsAwaitingReplays is true between AwaitReplays and EndReplayWait.
func (table *Table) IsAwaitingReplays() bool { return table.supersededReplays != nil }

// expectsReplay reports whether the connection's reset must wait for AddFinalReplays.
func (table *Table) expectsReplay(key Key) bool {
	present := table.fences[key]
	return table.IsAwaitingReplays() && present.hadReplay && !present.isVerified
}

func (table *Table) supersedeFinalReplay(key Key) {
	if table.IsAwaitingReplays() {
		table.supersededReplays[key] = true
	}
}

// AddFinalReplays takes a part of the result of EncodeFinalReplays on the guest's previous Table, and returns the incomplete
// record at its end. It precedes the first packet or follows AwaitReplays. The records grow by at most freeSize.
func (table *Table) AddFinalReplays(encoded []byte, freeSize int, now time.Duration) (rest []byte) {
	maxSize := min(table.replaySize+freeSize, maxReplaySize)
	for {
		data, size := protowire.ConsumeBytes(encoded)
		if size < 0 {
			return encoded
		}
		encoded = encoded[size:]
		var message ovgatev1.ReplayRecord
		var saved Table
		if proto.Unmarshal(data, &message) != nil || saved.Decode(message.FencedConnection) != nil {
			continue
		}
		if earlier := replay.Decode(&message, now); earlier != nil {
			table.addFinalReplay(wire.DecodeConnectionKey(message.Connection), &saved, earlier, max(0, maxSize-table.replaySize))
			earlier.Clear()
		}
	}
}

func (table *Table) addFinalReplay(key Key, saved *Table, earlier *replay.Record, freeSize int) {
	final, record, value := saved.fences[key], table.replays[key], table.entries[key]
	present, isFenced := table.fences[key]
	if !final.isVerified || isFenced && present.session != final.session {
		return
	}
	if record == nil || !record.IsComplete() {
		hasEnded := value.isDead() || value.isReset || value.initialSequence != 0
		if hasEnded || table.supersededReplays[key] || present.term > final.term {
			return
		}
		if value.incarnation != final.holder || value.flags&flagUnverified != 0 {
			value = entry{incarnation: final.holder, flags: value.flags & flagsClosed}
		}
		value.flags |= saved.entries[key].flags & flagsClosed
		table.setEntry(key, value)
		table.setFence(key, final)
		delete(table.inquiries, key)
	}
	if record == nil {
		record = replay.NewIncomplete(earlier.GetProgress())
		table.addReplay(key, record)
	}
	table.replaySize -= record.Size()
	record.AddEarlier(earlier, freeSize)
	table.replaySize += record.Size()
}
