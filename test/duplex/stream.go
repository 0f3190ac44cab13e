package duplex

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"os"
	"time"
)

const (
	chunkSize = 64 << 10
	// blockedDuration is the time without progress after which a sender counts as blocked.
	blockedDuration = 300 * time.Millisecond
	// maxBufferedSize exceeds the sum of all buffers between a sender and its receiver.
	maxBufferedSize = 256 << 20
)

// stream is one direction of a session, with pseudorandom content that the receiver verifies.
type stream struct {
	name             string
	sender, receiver net.Conn
	source, expected *mathrand.ChaCha8
	unsent           []byte
	// pendingSize counts the bytes that were written and not yet read.
	pendingSize int
}

func newStream(name string, sender, receiver net.Conn) *stream {
	var seed [32]byte
	rand.Read(seed[:])
	return &stream{name: name, sender: sender, receiver: receiver, source: mathrand.NewChaCha8(seed), expected: mathrand.NewChaCha8(seed)}
}

// send writes up to size bytes, and returns their count.
func (s *stream) send(size int, deadline time.Time) (int, error) {
	if len(s.unsent) == 0 {
		s.unsent = make([]byte, size)
		_, _ = s.source.Read(s.unsent) // It never fails.
	}
	if err := s.sender.SetWriteDeadline(deadline); err != nil {
		return 0, err
	}
	count, err := s.sender.Write(s.unsent[:min(size, len(s.unsent))])
	s.unsent, s.pendingSize = s.unsent[count:], s.pendingSize+count
	return count, err
}

// sendUntilBlocked fills every buffer between the sender and the receiver.
func (s *stream) sendUntilBlocked() error {
	for s.pendingSize < maxBufferedSize {
		count, err := s.send(chunkSize, time.Now().Add(blockedDuration))
		if !errors.Is(err, os.ErrDeadlineExceeded) && err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
		if count == 0 {
			return nil
		}
	}
	return fmt.Errorf("%s: the sender wrote %d bytes that nobody read, expected back pressure", s.name, s.pendingSize)
}

// receive reads and verifies size bytes. It returns the receiver's error as it is.
func (s *stream) receive(size int, deadline time.Time) error {
	if err := s.receiver.SetReadDeadline(deadline); err != nil {
		return err
	}
	actual, expected := make([]byte, min(size, chunkSize)), make([]byte, min(size, chunkSize))
	for size > 0 {
		count, err := s.receiver.Read(actual[:min(size, len(actual))])
		_, _ = s.expected.Read(expected[:count]) // It never fails.
		size, s.pendingSize = size-count, s.pendingSize-count
		if s.pendingSize < 0 || !bytes.Equal(actual[:count], expected[:count]) {
			return fmt.Errorf("%s: the receiver read bytes that the sender did not write", s.name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// receiveEnd verifies the remaining bytes, and returns the error that follows them.
func (s *stream) receiveEnd(deadline time.Time) error { return s.receive(s.pendingSize+1, deadline) }

// transfer delivers the pending bytes and size new ones.
func (s *stream) transfer(size int, deadline time.Time) error {
	err := s.receive(s.pendingSize, deadline)
	if err == nil {
		_, err = s.send(size, deadline)
	}
	if err == nil {
		err = s.receive(s.pendingSize, deadline)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", s.name, err)
	}
	return nil
}

// expectEOF verifies that all pending bytes arrive, and then EOF.
func (s *stream) expectEOF(deadline time.Time) error {
	if err := s.receiveEnd(deadline); !errors.Is(err, io.EOF) || s.pendingSize != 0 {
		return errors.Join(fmt.Errorf("%s: %d bytes are missing, expected none and EOF", s.name, s.pendingSize), err)
	}
	return nil
}
