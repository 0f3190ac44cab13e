package client

import (
	"io"
	"sync"
)

// readAheadSize is the most that one system call reads in a bulk transfer.
const readAheadSize = 256 << 10

var readAheadPool = sync.Pool{New: func() any { return new([readAheadSize]byte) }}

// readAhead reads many TLS records in one system call, where crypto/tls would read about one.
// It holds a buffer only during a bulk transfer. The zero value is ready for use.
type readAhead struct {
	buffer *[readAheadSize]byte
	unread []byte
	// isBulk is set if the previous read from the source returned at least bulkRecordSize bytes.
	isBulk bool
}

// readFrom is source.Read. source must not return data together with an error.
func (ahead *readAhead) readFrom(source io.Reader, output []byte) (count int, err error) {
	if len(ahead.unread) == 0 {
		if !ahead.isBulk {
			count, err = source.Read(output)
			ahead.isBulk = count >= bulkRecordSize
			return count, err
		}
		ahead.buffer = readAheadPool.Get().(*[readAheadSize]byte)
		count, err = source.Read(ahead.buffer[:])
		ahead.unread, ahead.isBulk = ahead.buffer[:count], count >= bulkRecordSize
	}
	count = copy(output, ahead.unread)
	if ahead.unread = ahead.unread[count:]; len(ahead.unread) == 0 {
		readAheadPool.Put(ahead.buffer)
		ahead.buffer, ahead.unread = nil, nil
	}
	return count, err
}
