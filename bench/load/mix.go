package load

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/ovgate/ovgate/internal/sim/alarm"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/traffic"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

const (
	// MixStartPeriod is the time over which a worker starts the schedules of its open sessions.
	MixStartPeriod = 2 * time.Second
	mixHeaderSize  = 24
	// A receiver's buffer holds the 99th percentile of its messages, within these bounds.
	minMixBufferSize = 512
	maxMixBufferSize = 32 << 10
	// mixDeliveryTimeout is the longest time for which a response may be outstanding.
	mixDeliveryTimeout = 5 * time.Second
)

// mixOpening is the first line of a session of PatternMix, as JSON. The guest answers it with one message.
type mixOpening struct {
	Offset payload
	// EndTime is the CLOCK_MONOTONIC time of the last message.
	EndTime    int64
	BufferSize int
	// GuestKind is set if the guest is the sender.
	GuestKind *workload.Kind `json:",omitempty"`
}

// mixHeader is the start of a message, and counts toward its size.
type mixHeader struct {
	traffic.ScheduledMessage
	// requestLatency is positive in a response: the latency of the message that it answers.
	requestLatency time.Duration
	isLast         bool
}

func (header mixHeader) appendTo(buffer []byte) []byte {
	status := uint64(header.requestLatency) << 1
	if header.isLast {
		status |= 1
	}
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(header.DueTime))
	buffer = binary.BigEndian.AppendUint32(buffer, header.Size)
	buffer = binary.BigEndian.AppendUint32(buffer, header.ResponseSize)
	return binary.BigEndian.AppendUint64(buffer, status)
}

func parseMixHeader(encoded []byte) (header mixHeader) {
	header.DueTime = int64(binary.BigEndian.Uint64(encoded))
	header.Size = binary.BigEndian.Uint32(encoded[8:])
	header.ResponseSize = binary.BigEndian.Uint32(encoded[12:])
	status := binary.BigEndian.Uint64(encoded[16:])
	header.requestLatency, header.isLast = time.Duration(status>>1), status&1 != 0
	return header
}

// mixStream is one end of a session. One goroutine may send while another receives.
type mixStream struct {
	writer                    io.Writer
	reader                    *bufio.Reader
	sendOffset, receiveOffset payload
	sendBuffer                []byte
}

func (stream *mixStream) sendMessage(header mixHeader) error {
	header.Size = max(header.Size, mixHeaderSize)
	stream.sendBuffer = append(header.appendTo(stream.sendBuffer[:0]), stream.sendOffset.takeBytes(int(header.Size)-mixHeaderSize)...)
	_, err := stream.writer.Write(stream.sendBuffer)
	return err
}

// receiveMessage returns when it has verified a whole message.
func (stream *mixStream) receiveMessage() (mixHeader, error) {
	encoded, err := stream.takeInput(mixHeaderSize)
	if err != nil {
		return mixHeader{}, err
	}
	header := parseMixHeader(encoded)
	for remainingSize := int(header.Size) - mixHeaderSize; remainingSize > 0; {
		data, err := stream.takeInput(min(remainingSize, stream.reader.Size()))
		if err == nil {
			err = stream.receiveOffset.verifyBytes(data)
		}
		if err != nil {
			return mixHeader{}, err
		}
		remainingSize -= len(data)
	}
	return header, nil
}

// takeInput returns size bytes, which are valid until the next call.
func (stream *mixStream) takeInput(size int) ([]byte, error) {
	data, err := stream.reader.Peek(size)
	if err == nil {
		_, err = stream.reader.Discard(size)
	}
	return data, err
}

// sendSchedule sends the messages of kind, and a last one at endTime. It uses an alarm because the
// runtime's timers expire together each millisecond, which would batch the gateway's work.
func (stream *mixStream) sendSchedule(kind *workload.Kind, endTime int64, beforeSend func(mixHeader)) error {
	expired := make(chan struct{}, 1)
	timer := alarm.NewInline(func() { expired <- struct{}{} })
	sendWhenDue := func(header mixHeader) error {
		timer.Set(header.DueTime)
		<-expired
		beforeSend(header)
		return stream.sendMessage(header)
	}
	for message := range traffic.ListMessages(kind, rand.Uint64(), monotime.Now(), endTime) {
		if err := sendWhenDue(mixHeader{ScheduledMessage: message}); err != nil {
			return err
		}
	}
	return sendWhenDue(mixHeader{ScheduledMessage: traffic.ScheduledMessage{DueTime: endTime, ResponseSize: MessageBytes}, isLast: true})
}

func serveMix(connection net.Conn) error {
	var opening mixOpening
	// The client waits for the answer, so nothing follows the line yet.
	line, err := bufio.NewReader(connection).ReadBytes('\n')
	if err := errors.Join(err, json.Unmarshal(line, &opening)); err != nil {
		return err
	}
	stream := &mixStream{writer: connection, reader: bufio.NewReaderSize(connection, opening.BufferSize), sendOffset: opening.Offset, receiveOffset: opening.Offset}
	if err := stream.sendMessage(mixHeader{ScheduledMessage: traffic.ScheduledMessage{Size: MessageBytes}}); err != nil {
		return err
	}
	if opening.GuestKind != nil {
		err = stream.sendSchedule(opening.GuestKind, opening.EndTime, func(mixHeader) {})
	}
	for err == nil {
		err = stream.answerMessage()
	}
	return err
}

func (stream *mixStream) answerMessage() error {
	request, err := stream.receiveMessage()
	if err != nil || request.ResponseSize == 0 {
		return err
	}
	now := monotime.Now()
	return stream.sendMessage(mixHeader{
		ScheduledMessage: traffic.ScheduledMessage{DueTime: now, Size: request.ResponseSize},
		requestLatency:   max(1, time.Duration(now-request.DueTime)),
		isLast:           request.isLast,
	})
}

// selectKind divides sessionCount sessions among kinds in the proportions of their session counts.
func selectKind(kinds []workload.Kind, sessionIndex, sessionCount int) *workload.Kind {
	totalWeight := 0
	for _, kind := range kinds {
		totalWeight += kind.SessionCount
	}
	position, kindIndex := (2*sessionIndex+1)*totalWeight/(2*sessionCount), 0
	for ; position >= kinds[kindIndex].SessionCount; kindIndex++ {
		position -= kinds[kindIndex].SessionCount
	}
	return &kinds[kindIndex]
}

func computeBufferSize(sizes workload.Distribution) int {
	return min(max(int(sizes.Value), int(sizes.P99), minMixBufferSize), maxMixBufferSize)
}

// runMix replaces its session at the end of each lifetime.
func runMix(w *worker, state *sessionState) error {
	kind := selectKind(w.spec.Kinds, state.index, w.spec.SessionCount)
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	time.Sleep(rand.N(MixStartPeriod))
	for lifetime := workload.Seconds(kind.LifetimeS.SampleResidual(random)); ; lifetime = kind.LifetimeS.SampleSeconds(random) {
		err := w.runMixSession(state, kind, monotime.Now()+int64(lifetime))
		if err := errors.Join(err, state.session.Close()); err != nil {
			return err
		}
		if state.session, err = state.dialer.openSession(state.endpoint); err != nil {
			return err
		}
	}
}

func openMixStream(s session, kind *workload.Kind, endTime int64) (*mixStream, error) {
	opening := mixOpening{Offset: newPayload(), EndTime: endTime, BufferSize: computeBufferSize(kind.MessageBytes)}
	bufferSize := computeBufferSize(kind.ResponseBytes)
	if kind.Sender == workload.SenderGuest {
		opening.GuestKind = kind
		opening.BufferSize, bufferSize = bufferSize, opening.BufferSize
	}
	if err := json.NewEncoder(s).Encode(opening); err != nil {
		return nil, err
	}
	stream := &mixStream{writer: s, reader: bufio.NewReaderSize(s, bufferSize), sendOffset: opening.Offset, receiveOffset: opening.Offset}
	_, err := stream.receiveMessage()
	return stream, err
}

func (w *worker) runMixSession(state *sessionState, kind *workload.Kind, endTime int64) error {
	stream, err := openMixStream(state.session, kind, endTime)
	if err != nil {
		return err
	}
	if kind.Sender != workload.SenderGuest {
		// A failure of the session also ends the read below.
		go func() { _ = stream.sendSchedule(kind, endTime, state.recordMixSend) }()
	}
	for {
		header, err := stream.receiveMessage()
		if err != nil {
			return err
		}
		w.recordMixArrival(state, kind, header)
		if header.isLast {
			return nil
		}
		if kind.ReadBytesPerS.IsSet() {
			time.Sleep(workload.Seconds(float64(header.Size) / kind.ReadBytesPerS.Expectation()))
		}
	}
}

// checkDeliveries finds a session that hangs, and would otherwise only be missing from the latencies.
func (w *worker) checkDeliveries() error {
	for index, state := range w.clients {
		if since := state.unansweredSince.Load(); since != 0 && -monotime.Until(since) > mixDeliveryTimeout {
			return fmt.Errorf("session %d has had no response for %s", index, mixDeliveryTimeout)
		}
	}
	return nil
}

// recordMixSend counts a message without a response at once. The guest closes the session if it is wrong.
func (state *sessionState) recordMixSend(header mixHeader) {
	if header.ResponseSize == 0 {
		state.count.Add(1)
	} else {
		state.unansweredSince.CompareAndSwap(0, header.DueTime)
	}
}

// recordMixArrival counts a request together with its response.
func (w *worker) recordMixArrival(state *sessionState, kind *workload.Kind, header mixHeader) {
	latencies := []time.Duration{-monotime.Until(header.DueTime), header.requestLatency}
	if header.requestLatency == 0 {
		latencies = latencies[:1]
	}
	state.unansweredSince.Store(0)
	state.count.Add(int64(len(latencies)))
	if kind.StallClass == workload.StallInteractive {
		for _, latency := range latencies {
			w.recordLatency(latency)
		}
	}
}
