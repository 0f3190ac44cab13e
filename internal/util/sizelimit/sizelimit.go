// Package sizelimit refuses oversized input before it is in memory. Unlike io.LimitReader, it
// reports an error instead of an early end.
package sizelimit

import (
	"errors"
	"fmt"
	"io"
	"os"
)

// maxFileBytes is far above the size of any certificate, key or list of revocations.
const maxFileBytes = 16 << 20

// ErrExceeded reports input beyond a limit.
var ErrExceeded = errors.New("exceeds the limit")

// Reader fails with ErrExceeded once its source has more bytes than the limit.
type Reader struct {
	source           io.Reader
	subject          string
	limit, byteCount int64
}

// NewReader returns a Reader whose error names subject. limit is a multiple of 1 MiB.
func NewReader(source io.Reader, subject string, limit int64) *Reader {
	return &Reader{source: source, subject: subject, limit: limit}
}

func (reader *Reader) Read(buffer []byte) (int, error) {
	count, err := reader.source.Read(buffer[:min(int64(len(buffer)), max(reader.limit-reader.byteCount, 1))])
	reader.byteCount += int64(count)
	if reader.byteCount > reader.limit {
		return 0, fmt.Errorf("%s %w of %d MiB", reader.subject, ErrExceeded, reader.limit>>20)
	}
	return count, err
}

// ResetCount applies the limit to the bytes that are read from now on.
func (reader *Reader) ResetCount() { reader.byteCount = 0 }

// ReadFile is os.ReadFile for a file that is expected to be small.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(NewReader(file, path, maxFileBytes))
}
