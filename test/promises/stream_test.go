package promises

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
)

// A stream is a sequence of blocks: a marker for the direction, the VM's tag, the session's ID and
// the block's index. So no block occurs twice in a run, and a single packet shows whose it is.
const (
	blockSize     = 32
	requestMarker = "request:"
	replyMarker   = "reply..:"
)

var errCorrupt = errors.New("corrupt stream")

type stream struct {
	marker           string
	vmTag, sessionID uint64
}

func getVMTag(name string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return hash.Sum64()
}

// getBytes returns length bytes of the stream, from offset.
func (s stream) getBytes(offset, length int) []byte {
	data := make([]byte, 0, length+2*blockSize)
	for index := offset / blockSize; index*blockSize < offset+length; index++ {
		data = append(data, s.marker...)
		data = binary.BigEndian.AppendUint64(data, s.vmTag)
		data = binary.BigEndian.AppendUint64(data, s.sessionID)
		data = binary.BigEndian.AppendUint64(data, uint64(index))
	}
	return data[offset%blockSize:][:length]
}

func (s stream) checkBytes(offset int, data []byte) error {
	expected := s.getBytes(offset, len(data))
	if bytes.Equal(data, expected) {
		return nil
	}
	index := 0
	for data[index] == expected[index] {
		index++
	}
	end := min(len(data), index+blockSize)
	return fmt.Errorf("%w: bytes at offset %d are %x, expected %x", errCorrupt, offset+index, data[index:end], expected[index:end])
}
