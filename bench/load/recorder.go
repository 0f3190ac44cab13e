package load

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/sim/monotime"
)

// Kind is what the sessions of a Plan do.
type Kind string

// The kinds. None waits for an answer before its next message or connection.
const (
	// KindEcho sends messages, which arrive when the guest has echoed them.
	KindEcho Kind = "echo"
	// KindFeed has the guest send the messages, from FeedPort.
	KindFeed Kind = "feed"
	// KindRequest makes one connection attempt for each message, to RequestPort or SmallBacklogPort.
	KindRequest Kind = "request"
	// KindDownload reads as fast as it can. Each read is an arrival.
	KindDownload Kind = "download"
	// KindBlocked writes to EchoPort without end. It stops reading at its only arrival, after MessageBytes.
	KindBlocked Kind = "blocked"
)

const (
	// arrivalTimeout is for how long after the last Step a recorder waits for outstanding messages.
	arrivalTimeout = time.Minute
	// recorderGCPercent keeps garbage collections, which would count as stall, rare.
	recorderGCPercent = 400
)

// Plan describes the open-loop load of one recorder process.
type Plan struct {
	Kind Kind
	// SessionCount sessions take turns at Endpoints and at the messages. It is 0 for KindRequest.
	SessionCount int
	MessageBytes int
	Steps        []Step

	Endpoints         []Endpoint
	ConfigFile, Token string
}

// Step is a time in which all sessions together have evenly spaced messages.
type Step struct {
	MessagesPerSecond int
	Duration          time.Duration
}

// GetDuration returns the time of all steps.
func (plan Plan) GetDuration() (duration time.Duration) {
	for _, step := range plan.Steps {
		duration += step.Duration
	}
	return duration
}

// listMessages yields the index and the scheduled time of each message.
func (plan Plan) listMessages(startTime int64) iter.Seq2[int, int64] {
	return func(yield func(int, int64) bool) {
		index, stepStart := 0, startTime
		for _, step := range plan.Steps {
			rate := int64(step.MessagesPerSecond)
			for indexInStep := range rate * int64(step.Duration) / int64(time.Second) {
				if !yield(index, stepStart+indexInStep*int64(time.Second)/rate) {
					return
				}
				index++
			}
			stepStart += int64(step.Duration)
		}
	}
}

// Recording is the result of a Plan. Times are CLOCK_MONOTONIC nanoseconds.
type Recording struct {
	Sessions []SessionLog
	// EndTime is when the recorder stopped waiting.
	EndTime int64
	// Failures holds the error of each KindRequest session that failed. Such a session has no log.
	Failures []string
	// MaxLag is the generator's longest delay of a message. It is part of that message's latency.
	MaxLag time.Duration
}

// SessionLog holds the times of one session's messages, in order. The last ones may not have arrived.
type SessionLog struct{ ScheduledTimes, ArrivalTimes []int64 }

type recordedSession struct {
	session
	offset payload
	// dueMessages has room for all of the session's messages, so that a blocked write delays no other session.
	dueMessages chan struct{}

	mutex   sync.Mutex
	log     SessionLog
	failure error
}

func (s *recordedSession) recordArrival() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.log.ArrivalTimes = append(s.log.ArrivalTimes, monotime.Now())
}

type recorder struct {
	Plan
	dialer    *dialer
	sessions  []*recordedSession
	startTime int64
	// receivers are the goroutines that end when their messages have arrived.
	receivers sync.WaitGroup
	// fail ends the recording because of a wrong byte or a lost session.
	fail context.CancelCauseFunc
}

// RunRecorder reads a Plan from input, opens the sessions and writes a line. It then reads the start
// time, runs the steps, writes the Recording, and keeps the sessions until input ends. All values are JSON.
func RunRecorder(input io.Reader, output io.Writer) (err error) {
	var r recorder
	decoder := json.NewDecoder(input)
	if err := decoder.Decode(&r.Plan); err != nil {
		return fmt.Errorf("read the plan: %w", err)
	}
	if r.dialer, err = newDialer(r.ConfigFile, client.Options{}); err != nil {
		return err
	}
	r.dialer.client = r.dialer.client.WithToken(r.Token)
	if err := r.openSessions(); err != nil {
		return fmt.Errorf("open the sessions: %w", err)
	}
	debug.SetGCPercent(recorderGCPercent)
	runtime.GC()
	fmt.Fprintln(output, "ready")
	if err := decoder.Decode(&r.startTime); err != nil {
		return fmt.Errorf("read the start time: %w", err)
	}
	recording, err := r.runSteps()
	if err != nil {
		return err
	}
	if err := json.NewEncoder(output).Encode(recording); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, input)
	return err
}

func (r *recorder) getEndpoint(index int) Endpoint { return r.Endpoints[index%len(r.Endpoints)] }

func (r *recorder) openSessions() error {
	var group errgroup.Group
	group.SetLimit(concurrentOpenCount)
	for index := range r.SessionCount {
		s := &recordedSession{offset: newPayload()}
		r.sessions = append(r.sessions, s)
		group.Go(func() (err error) {
			s.session, err = r.dialer.openSession(r.getEndpoint(index))
			return err
		})
	}
	return group.Wait()
}

func (r *recorder) runSteps() (recording Recording, err error) {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	r.fail = cancel
	for index, scheduledTime := range r.listMessages(r.startTime) {
		if r.Kind == KindRequest {
			r.sessions = append(r.sessions, &recordedSession{offset: newPayload()})
		}
		log := &r.sessions[index%len(r.sessions)].log
		log.ScheduledTimes = append(log.ScheduledTimes, scheduledTime)
	}
	for _, s := range r.sessions {
		s.log.ArrivalTimes = make([]int64, 0, len(s.log.ScheduledTimes))
		r.startSession(s)
	}
	recording.MaxLag = r.dispatchMessages(ctx)
	// The recording lasts until the end of the last step, also if no message is outstanding.
	r.receivers.Go(func() { time.Sleep(monotime.Until(r.startTime) + r.GetDuration()) })
	arrived := make(chan struct{})
	go func() {
		r.receivers.Wait()
		close(arrived)
	}()
	select {
	case <-ctx.Done():
	case <-arrived:
	case <-time.After(monotime.Until(r.startTime) + r.GetDuration() + arrivalTimeout):
	}
	recording.EndTime = monotime.Now()
	for _, s := range r.sessions {
		s.addTo(&recording)
	}
	return recording, context.Cause(ctx)
}

func (s *recordedSession) addTo(recording *Recording) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		recording.Failures = append(recording.Failures, s.failure.Error())
	} else {
		recording.Sessions = append(recording.Sessions, s.log)
	}
}

func (r *recorder) failOnError(err error) {
	if err != nil {
		r.fail(fmt.Errorf("a session of kind %s failed: %w", r.Kind, err))
	}
}

func (r *recorder) startSession(s *recordedSession) {
	switch r.Kind {
	case KindEcho:
		s.dueMessages = make(chan struct{}, len(s.log.ScheduledTimes))
		go func() { r.failOnError(r.sendMessages(s)) }()
		r.receivers.Go(func() { r.failOnError(r.receiveMessages(s)) })
	case KindFeed:
		r.failOnError(r.requestFeed(s))
		r.receivers.Go(func() { r.failOnError(r.receiveMessages(s)) })
	case KindDownload:
		go func() { r.failOnError(r.receiveDownload(s)) }()
	case KindBlocked:
		r.receivers.Go(func() { r.failOnError(r.blockSession(s)) })
	}
}

// dispatchMessages starts each of the client's messages at its time, and returns its longest delay.
func (r *recorder) dispatchMessages(ctx context.Context) (maxLag time.Duration) {
	if r.Kind != KindEcho && r.Kind != KindRequest {
		return 0
	}
	for index, scheduledTime := range r.listMessages(r.startTime) {
		if ctx.Err() != nil {
			break
		}
		time.Sleep(monotime.Until(scheduledTime))
		maxLag = max(maxLag, -monotime.Until(scheduledTime))
		s := r.sessions[index%len(r.sessions)]
		if r.Kind == KindEcho {
			s.dueMessages <- struct{}{}
		} else {
			r.receivers.Go(func() { r.runRequest(s, r.getEndpoint(index)) })
		}
	}
	return maxLag
}

func (r *recorder) sendMessages(s *recordedSession) error {
	offset := s.offset
	for range s.log.ScheduledTimes {
		<-s.dueMessages
		if _, err := s.Write(offset.takeBytes(r.MessageBytes)); err != nil {
			return err
		}
	}
	return nil
}

func (r *recorder) receiveMessages(s *recordedSession) error {
	offset, buffer := s.offset, make([]byte, r.MessageBytes)
	for range s.log.ScheduledTimes {
		if err := offset.readMessage(s, buffer); err != nil {
			return err
		}
		s.recordArrival()
	}
	return nil
}

func (r *recorder) requestFeed(s *recordedSession) error {
	request := feedRequest{Offset: s.offset, MessageBytes: uint32(r.MessageBytes), MessageCount: uint32(len(s.log.ScheduledTimes))}
	if err := binary.Write(s, binary.BigEndian, request); err != nil {
		return err
	}
	return binary.Write(s, binary.BigEndian, s.log.ScheduledTimes)
}

func (r *recorder) receiveDownload(s *recordedSession) error {
	time.Sleep(monotime.Until(r.startTime))
	if err := binary.Write(s, binary.BigEndian, s.offset); err != nil {
		return err
	}
	return s.offset.receiveStream(s, func(int) error {
		s.recordArrival()
		return nil
	})
}

func (r *recorder) blockSession(s *recordedSession) error {
	time.Sleep(monotime.Until(r.startTime))
	go func() { r.failOnError(s.offset.sendStream(s)) }()
	offset, buffer := s.offset, make([]byte, echoBufferBytes)
	for range r.MessageBytes / len(buffer) {
		if err := offset.readMessage(s, buffer); err != nil {
			return err
		}
	}
	s.recordArrival()
	return nil
}

// runRequest records a failure, because refusals are a figure. Only a wrong byte ends the recording.
func (r *recorder) runRequest(s *recordedSession, endpoint Endpoint) {
	switch err := r.dialer.exchangeRequest(endpoint, s.offset); {
	case err == nil:
		s.recordArrival()
	case errors.Is(err, errWrongBytes):
		r.failOnError(err)
	default:
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.failure = err
	}
}
