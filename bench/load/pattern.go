package load

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"
)

// Pattern is what each session of a worker does.
type Pattern string

// The patterns.
const (
	// PatternEcho has one message outstanding at all times, and counts round trips.
	PatternEcho Pattern = "echo"
	// PatternKeystroke waits between round trips, and records their latencies.
	PatternKeystroke Pattern = "keystroke"
	// PatternPoisson sends messages at Poisson times, without waiting for their echoes.
	PatternPoisson Pattern = "poisson"
	// PatternUpload counts the bytes that the guest has verified.
	PatternUpload Pattern = "upload"
	// PatternDownload counts the bytes that the worker has verified.
	PatternDownload Pattern = "download"
	// PatternReconnect repeats a connection, one round trip and a reset. It counts them, and
	// records the time up to the echo.
	PatternReconnect Pattern = "reconnect"
	// PatternIdle sends nothing.
	PatternIdle Pattern = "idle"
	// PatternMix follows the open-loop schedules and the lifetimes of Spec.Kinds. It counts the messages
	// of both directions, and records the time from an interactive one's schedule to its delivery.
	PatternMix Pattern = "mix"
)

// MessageBytes is the size of a message.
const MessageBytes = 64

const maxKeystrokeInterval = 20 * time.Millisecond

// patterns return only on a failure.
var patterns = map[Pattern]func(*worker, *sessionState) error{
	PatternEcho:      runEcho,
	PatternKeystroke: runKeystroke,
	PatternPoisson:   runPoisson,
	PatternUpload:    runUpload,
	PatternDownload:  runDownload,
	PatternReconnect: runReconnect,
	PatternIdle:      runIdle,
	PatternMix:       runMix,
}

// GetPort returns the guest's port that serves pattern.
func (pattern Pattern) GetPort() int {
	return cmp.Or(map[Pattern]int{PatternUpload: SinkPort, PatternDownload: SourcePort, PatternMix: MixPort}[pattern], EchoPort)
}

// exchangeMessage sends len(buffer) bytes and verifies their echo.
func exchangeMessage(s session, offset *payload, buffer []byte) error {
	sendOffset := *offset
	if _, err := s.Write(sendOffset.takeBytes(len(buffer))); err != nil {
		return err
	}
	return offset.readMessage(s, buffer)
}

func runEcho(_ *worker, state *sessionState) error {
	for offset, buffer := newPayload(), make([]byte, MessageBytes); ; state.count.Add(1) {
		if err := exchangeMessage(state.session, &offset, buffer); err != nil {
			return err
		}
	}
}

func runKeystroke(w *worker, state *sessionState) error {
	for offset, buffer := newPayload(), make([]byte, MessageBytes); ; state.count.Add(1) {
		time.Sleep(rand.N(maxKeystrokeInterval))
		start := time.Now()
		if err := exchangeMessage(state.session, &offset, buffer); err != nil {
			return err
		}
		w.recordLatency(time.Since(start))
	}
}

func runReconnect(w *worker, state *sessionState) error {
	for offset, buffer := newPayload(), make([]byte, MessageBytes); ; state.count.Add(1) {
		start := time.Now()
		s, err := w.dialer.openSession(state.endpoint)
		if err != nil {
			return err
		}
		err = exchangeMessage(s, &offset, buffer)
		w.recordLatency(time.Since(start))
		if err := errors.Join(err, s.Close()); err != nil {
			return err
		}
	}
}

func runUpload(_ *worker, state *sessionState) error {
	offset := newPayload()
	if err := binary.Write(state.session, binary.BigEndian, offset); err != nil {
		return err
	}
	// A failure of the session also ends the Read below.
	go func() { _ = offset.sendStream(state.session) }()
	for confirmations := make([]byte, MessageBytes); ; {
		confirmationCount, err := state.session.Read(confirmations)
		if err != nil {
			return err
		}
		state.count.Add(int64(confirmationCount) * confirmationBytes)
	}
}

func runDownload(_ *worker, state *sessionState) error {
	offset := newPayload()
	if err := binary.Write(state.session, binary.BigEndian, offset); err != nil {
		return err
	}
	return offset.receiveStream(state.session, func(byteCount int) error {
		state.count.Add(int64(byteCount))
		return nil
	})
}

func runIdle(_ *worker, state *sessionState) error {
	_, err := state.session.Read(make([]byte, 1))
	return cmp.Or(err, errors.New("received a byte, expected none"))
}
