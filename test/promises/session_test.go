package promises

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/ovgate/ovgate/client"
)

// sessionConn is a session of the client library or of a command, or a connection to a published service.
type sessionConn interface {
	net.Conn
	CloseWrite() error
	Abort()
}

// session is the client's end of a session.
type session struct {
	connection sessionConn
	plan       sessionPlan
	// inputEnded is closed when the client has read the end of the guest's stream.
	inputEnded chan struct{}

	mutex  sync.Mutex
	record sessionRecord
	// waitStart is the last progress, or the time since which input is due.
	waitStart time.Time
}

// runTraffic carries out plan, ends connection, and returns the completed record.
func runTraffic(ctx context.Context, record sessionRecord, connection sessionConn, plan sessionPlan) sessionRecord {
	_ = connection.SetDeadline(time.Now().Add(plan.lifetime + hangTimeout))
	defer connection.Abort()
	s := &session{record: record, connection: connection, plan: plan, inputEnded: make(chan struct{}), waitStart: time.Now()}
	if plan.behavior == behaviorBlockedAbort && record.isPlainTCP() {
		// The guest's reset ends this session, also after the load has stopped. After an earlier RST of the client, the guest's
		// reset would wait for the upload: for 10 min on a published port, and without limit through forward, which is an open bug.
		ctx = context.WithoutCancel(ctx)
	}
	lifetime, endLifetime := context.WithTimeout(ctx, plan.lifetime)
	defer endLifetime()
	if plan.behavior == behaviorBlockedAbort {
		stopAbort := context.AfterFunc(lifetime, s.abortSession)
		defer stopAbort()
		return s.recordEnd(s.sendRequests(context.WithoutCancel(ctx)))
	}
	var sender sync.WaitGroup
	defer sender.Wait()
	var sendErr error
	sender.Go(func() { sendErr = s.sendRequests(lifetime) })
	err := s.receiveReplies()
	close(s.inputEnded)
	if errors.Is(err, io.EOF) && plan.behavior == behaviorSlowRead {
		sender.Wait()
		err = cmp.Or(connection.Close(), sendErr, err)
	} else if errors.Is(err, io.EOF) {
		// The record comes first, so that a FIN after the EOF does not count.
		s.recordEnd(err)
		err = cmp.Or(connection.Close(), err)
	}
	record = s.recordEnd(err)
	endLifetime()
	connection.Abort()
	return record
}

// sendRequests sends messages until lifetime ends, and then a FIN or a reset.
func (s *session) sendRequests(lifetime context.Context) error {
	if s.plan.behavior == behaviorSlowRead {
		// The upload follows the guest's half-close.
		if err := s.sendMessage(blockSize); err != nil {
			return err
		}
		<-s.inputEnded
	}
	random := rand.New(rand.NewPCG(s.record.ID, 0))
	for isAlive := true; isAlive; isAlive = sleepFor(lifetime, s.plan.interval) {
		if err := s.sendMessage(blockSize + random.IntN(s.plan.maxMessageSize)); err != nil {
			return err
		}
	}
	if s.plan.isAborted {
		s.abortSession()
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.record.Result != "" {
		return nil
	}
	s.startWaitLocked()
	s.record.FinTime = time.Now()
	return s.connection.CloseWrite()
}

func (s *session) sendMessage(size int) error {
	s.mutex.Lock()
	offset := s.record.SentBytes
	s.startWaitLocked()
	s.record.SentBytes += size
	s.mutex.Unlock()
	_, err := s.connection.Write(stream{requestMarker, getVMTag(s.record.VM), s.record.ID}.getBytes(offset, size))
	return err
}

func (s *session) abortSession() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.record.Result == "" {
		s.record.Result, s.record.EndTime = resultAborted, time.Now()
		s.connection.Abort()
	}
}

// receiveReplies returns the error that ended the input.
func (s *session) receiveReplies() error {
	replies := stream{replyMarker, getVMTag(s.record.VM), s.record.ID}
	buffer := make([]byte, 32<<10)
	for {
		count, err := s.connection.Read(buffer)
		err = cmp.Or(replies.checkBytes(s.record.ReceivedBytes, buffer[:count]), err)
		s.recordProgress(count)
		if err != nil {
			return err
		}
	}
}

// isInputDueLocked reports whether the guest has a reason to send bytes or its FIN.
func (s *session) isInputDueLocked() bool {
	switch s.plan.behavior {
	case behaviorStream, behaviorDownload, behaviorSlowRead:
		return true
	case behaviorListen:
		return !s.record.FinTime.IsZero()
	default:
		return s.record.SentBytes > s.record.ReceivedBytes || !s.record.FinTime.IsZero()
	}
}

func (s *session) startWaitLocked() {
	if !s.isInputDueLocked() {
		s.waitStart = time.Now()
	}
}

func (s *session) recordProgress(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if s.isInputDueLocked() && now.Sub(s.waitStart) > minStall {
		s.record.Stalls = append(s.record.Stalls, span{s.waitStart, now})
	}
	s.waitStart = now
	s.record.ReceivedBytes += count
}

// recordEnd derives the result from err, unless the client has aborted the session, and returns the record.
func (s *session) recordEnd(err error) sessionRecord {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.record.Result == resultAborted && !errors.Is(err, errCorrupt) {
		return s.record
	}
	s.record.EndTime, s.record.Detail = time.Now(), err.Error()
	switch {
	case errors.Is(err, errCorrupt):
		s.record.Result = resultCorrupt
	case errors.Is(err, io.EOF):
		s.record.Result = resultEOF
	case errors.Is(err, os.ErrDeadlineExceeded):
		s.record.Result = resultHung
	case s.record.isPlainTCP() && (errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ENOTCONN)):
		s.record.Result = resultReset
	default:
		s.record.Result = cmp.Or(string(client.GetCode(err)), resultUnknown)
	}
	return s.record
}
