package conntrack

import (
	"encoding/binary"

	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/model"
)

// FenceSize is the size of an encoded fence: a connection record with the holder, flagsFence and 1 if the fence is
// verified, then session ID (8), term (4), initial sequence number (4), hadReplay (1), reserved (1). Term 0 removes the key's fence.
const FenceSize = 2 * RecordSize

// flagsFence occurs in no other record.
const flagsFence = flagAborted | flagDead

func isFence(data []byte) bool {
	return len(data) >= RecordSize && data[flagsOffset]&flagsFence == flagsFence
}

func appendFence(buffer []byte, key Key, value fence) []byte {
	prefix := entry{incarnation: value.holder, flags: flagsFence}
	if value.isVerified {
		prefix.idleCount = 1
	}
	buffer = appendRecord(buffer, key, prefix)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(value.session))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(value.term))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(value.initialSequence))
	if value.hadReplay {
		return append(buffer, 1, 0)
	}
	return append(buffer, 0, 0)
}

// decodeFence takes the decoded first record of a fence, and the rest.
func (table *Table) decodeFence(key Key, prefix entry, rest []byte) {
	value := fence{
		holder: prefix.incarnation, isVerified: prefix.idleCount == 1, session: model.SessionID(binary.BigEndian.Uint64(rest)),
		term: model.Term(binary.BigEndian.Uint32(rest[8:])), initialSequence: seqnum.Value(binary.BigEndian.Uint32(rest[12:])), hadReplay: rest[16] == 1,
	}
	if value.term == 0 {
		delete(table.fences, key)
	} else if !table.fences[key].isLaterTermOf(value) {
		table.setFence(key, value)
	}
}

// getRecordSize returns the size of the first record of data, which may exceed len(data).
func getRecordSize(data []byte) int {
	if isFence(data) {
		return FenceSize
	}
	return RecordSize
}

// SplitEncoding separates the fences, which an agent without them would take for connections. Every file and
// message has them in a field of their own, and its reader appends that to the connections. connections may alias data.
func SplitEncoding(data []byte) (connections, fences []byte) {
	// data[start:offset] has no fence.
	var start int
	for offset := 0; offset+getRecordSize(data[offset:]) <= len(data); offset += getRecordSize(data[offset:]) {
		if isFence(data[offset:]) {
			connections, fences = append(connections, data[start:offset]...), append(fences, data[offset:offset+FenceSize]...)
			start = offset + FenceSize
		}
	}
	if fences == nil {
		return data, nil
	}
	return append(connections, data[start:]...), fences
}
