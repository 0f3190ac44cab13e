package relay

import (
	"net"
	"sync/atomic"
	"syscall"
)

const (
	// readAheadPollCount is the number of polls without a read that separate two checks for a closed peer.
	readAheadPollCount = 8
	// maxReadAheadSize applies to all connections of the process together.
	maxReadAheadSize = 256 << 20
)

var readAheadSize atomic.Int64

// readAhead holds the last bytes of a local program that has closed its socket while the session is blocked.
// Linux discards the send queue of such a socket after some minutes at a zero window, and a session may wait for hours.
type readAhead struct {
	chunks [][]byte
	// pollCount counts the polls since the last read.
	pollCount   int
	isDiscarded bool
}

func (ahead *readAhead) isEmpty() bool { return len(ahead.chunks) == 0 }

// takeOrphanedInput is called by each poll, and never during a read of raw.
func (ahead *readAhead) takeOrphanedInput(raw syscall.RawConn) {
	if ahead.pollCount++; ahead.isDiscarded || ahead.pollCount%readAheadPollCount != 0 {
		return
	}
	for {
		chunk := readOrphanedInput(raw, int(maxReadAheadSize-readAheadSize.Load()))
		if len(chunk) == 0 {
			return
		}
		readAheadSize.Add(int64(len(chunk)))
		ahead.chunks = append(ahead.chunks, chunk)
	}
}

// readInput returns 0 and nil if the socket has the next bytes.
func (ahead *readAhead) readInput(buffer []byte) (int, error) {
	if ahead.isDiscarded {
		return 0, net.ErrClosed
	}
	if ahead.pollCount = 0; ahead.isEmpty() {
		return 0, nil
	}
	count := copy(buffer, ahead.chunks[0])
	readAheadSize.Add(-int64(count))
	if ahead.chunks[0] = ahead.chunks[0][count:]; len(ahead.chunks[0]) == 0 {
		ahead.chunks[0], ahead.chunks = nil, ahead.chunks[1:]
	}
	return count, nil
}

func (ahead *readAhead) discardInput() {
	for _, chunk := range ahead.chunks {
		readAheadSize.Add(-int64(len(chunk)))
	}
	ahead.chunks, ahead.isDiscarded = nil, true
}
