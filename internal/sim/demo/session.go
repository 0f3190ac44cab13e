package demo

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"sync"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	messageSize     = 256
	messageInterval = 10 * time.Millisecond
)

// session sends messages on a fixed schedule to an echo service, and verifies what comes back.
type session struct {
	connection *client.Conn
	vmName     string
	seed       [32]byte
	// startTime is when the first message is due, in monotime's clock like all other times.
	startTime int64

	stopSending context.CancelFunc
	// done is closed when both directions have ended. It guards err and endTime.
	done    chan struct{}
	err     error
	endTime int64

	mutex sync.Mutex
	// echoTimes holds the time at which each message was verified.
	echoTimes []int64
}

func startSession(connection *client.Conn, vmName string) *session {
	sending, stopSending := context.WithCancel(context.Background())
	s := &session{connection: connection, vmName: vmName, startTime: monotime.Now(), stopSending: stopSending, done: make(chan struct{})}
	rand.Read(s.seed[:])
	sentCount := make(chan int, 1)
	go func() { sentCount <- s.sendMessages(sending) }()
	go func() {
		defer close(s.done)
		s.err, s.endTime = s.verifyEchoes(), monotime.Now()
		endedEarly := sending.Err() == nil
		stopSending()
		if s.err != nil {
			connection.Abort()
		}
		if count := <-sentCount; s.err == nil && (endedEarly || count != len(s.echoTimes)) {
			s.err = fmt.Errorf("unexpected end of stream after %d of %d messages", len(s.echoTimes), count)
		}
	}()
	return s
}

func (s *session) getID() string { return s.connection.Info().SessionID }

func (s *session) getScheduledTime(index int) int64 {
	return s.startTime + int64(index)*int64(messageInterval)
}

// sendMessages returns the number of messages sent. A write error also reaches verifyEchoes.
func (s *session) sendMessages(ctx context.Context) (count int) {
	content, message := mathrand.NewChaCha8(s.seed), make([]byte, messageSize)
	for ; wait.Sleep(ctx, monotime.Until(s.getScheduledTime(count))); count++ {
		_, _ = content.Read(message)
		if _, err := s.connection.Write(message); err != nil {
			return count
		}
	}
	_ = s.connection.CloseWrite()
	return count
}

// verifyEchoes returns nil at the end of the stream.
func (s *session) verifyEchoes() error {
	content, expected, actual := mathrand.NewChaCha8(s.seed), make([]byte, messageSize), make([]byte, messageSize)
	for index := 0; ; index++ {
		if _, err := io.ReadFull(s.connection, actual); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if _, _ = content.Read(expected); !bytes.Equal(actual, expected) {
			return fmt.Errorf("echo of message %d has wrong bytes", index)
		}
		s.mutex.Lock()
		s.echoTimes = append(s.echoTimes, monotime.Now())
		s.mutex.Unlock()
	}
}

func (s *session) getEchoTimes() []int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.echoTimes
}

func (s *session) getVerifiedBytes() int { return len(s.getEchoTimes()) * messageSize }

// measureStall returns the longest wait for an echo, counted from the later of the message's
// scheduled time and resumeTime, among the messages due until observationTime after endTime.
func (s *session) measureStall(ctx context.Context, resumeTime, endTime int64) (time.Duration, error) {
	count := int((endTime+int64(observationTime)-s.startTime)/int64(messageInterval)) + 1
	for len(s.getEchoTimes()) < count {
		select {
		case <-s.done:
			return 0, s.err
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-time.After(messageInterval):
		}
	}
	var stall int64
	for index, echoTime := range s.getEchoTimes()[:count] {
		stall = max(stall, echoTime-max(s.getScheduledTime(index), resumeTime))
	}
	return time.Duration(stall), nil
}

// waitForEnd returns why the session ended: nil after an orderly end.
func (s *session) waitForEnd(ctx context.Context) error {
	select {
	case <-s.done:
		return s.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// finishStream half-closes the session and waits for the remaining echoes.
func (s *session) finishStream(ctx context.Context) error {
	s.stopSending()
	if err := s.waitForEnd(ctx); err != nil {
		return err
	}
	return s.connection.Close()
}

func (s *session) abort() {
	s.connection.Abort()
	<-s.done
}
