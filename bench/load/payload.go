package load

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
)

const (
	// payloadPeriod is prime, so that no lost or repeated buffer leaves a stream in phase.
	payloadPeriod = 1<<20 - 3
	chunkBytes    = 256 << 10
)

var errWrongBytes = errors.New("wrong bytes")

// getPayloadTable returns one period followed by its first chunk, so that every chunk is contiguous.
var getPayloadTable = sync.OnceValue(func() []byte {
	table := make([]byte, payloadPeriod+chunkBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(table[:payloadPeriod])
	copy(table[payloadPeriod:], table)
	return table
})

// payload is an offset in an endless pseudorandom stream. Each session starts at a random one.
type payload uint32

func newPayload() payload { return rand.N[payload](payloadPeriod) }

// takeBytes returns the next size bytes, at most chunkBytes. The caller must not modify them.
func (offset *payload) takeBytes(size int) []byte {
	start := int(*offset % payloadPeriod)
	*offset = payload(start + size)
	return getPayloadTable()[start : start+size]
}

// verifyBytes compares received with the next bytes.
func (offset *payload) verifyBytes(received []byte) error {
	if start := *offset; !bytes.Equal(received, offset.takeBytes(len(received))) {
		return fmt.Errorf("%w: the %d bytes received at payload offset %d differ from those sent", errWrongBytes, len(received), start)
	}
	return nil
}

// readMessage fills buffer from reader and verifies it.
func (offset *payload) readMessage(reader io.Reader, buffer []byte) error {
	if _, err := io.ReadFull(reader, buffer); err != nil {
		return err
	}
	return offset.verifyBytes(buffer)
}

// sendStream writes the stream until writer fails.
func (offset payload) sendStream(writer io.Writer) error {
	for {
		if _, err := writer.Write(offset.takeBytes(chunkBytes)); err != nil {
			return err
		}
	}
}

// receiveStream verifies the stream until reader or onVerified fails.
func (offset payload) receiveStream(reader io.Reader, onVerified func(byteCount int) error) error {
	buffer := make([]byte, chunkBytes)
	for {
		byteCount, err := reader.Read(buffer)
		if err == nil {
			err = offset.verifyBytes(buffer[:byteCount])
		}
		if err == nil {
			err = onVerified(byteCount)
		}
		if err != nil {
			return err
		}
	}
}
