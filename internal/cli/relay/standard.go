package relay

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/ovgate/ovgate/client"
)

// HalfClose says how a session ends if stdin stays open after the guest's stream has ended.
type HalfClose struct {
	// Timeout is the time for which stdin may then be idle. Zero waits for its end.
	Timeout time.Duration
	// EndsInput makes the timeout count as the end of stdin. Otherwise the timeout runs only once the guest
	// has acknowledged every byte and is known to have closed its socket, and then resets the session.
	EndsInput bool
}

// TerminalHalfClose ends the session at once, since a terminal's user does not type on after the guest's end.
var TerminalHalfClose = HalfClose{Timeout: idlePollInterval, EndsInput: true}

// Standard is the local end of one session on the standard streams.
type Standard struct {
	stdin io.Reader
	local localEnd
}

// NewStandard calls abort if stdin is a TCP socket that was reset, once no byte of it waits for the session
// or none has left for clientTimeout.
func NewStandard(stdin io.Reader, stdout io.WriteCloser, halfClose HalfClose, clientTimeout time.Duration, abort func()) (*Standard, error) {
	local, err := newStandardEnd(stdin, stdout, resetPolicy{clientTimeout: clientTimeout, abort: abort, reportWait: func() {}})
	local.halfClose = halfClose
	return &Standard{stdin, local}, err
}

// Dial opens the session, with the waiting bytes of stdin as early data. A refused session leaves the
// streams unchanged for the next command.
func (standard *Standard) Dial(ctx context.Context, dialer *client.Client, target client.Target) (*client.Conn, error) {
	conn, sent, err := dialer.DialEarly(ctx, target, func(buffer []byte) int { return peekInput(standard.stdin, buffer) })
	if err != nil {
		return nil, err
	}
	if standard.local.openOutput != nil {
		if err := standard.local.openOutput(); err != nil {
			conn.Abort()
			return nil, err
		}
	}
	standard.local.reader = &sentPrefixReader{Reader: standard.local.reader, prefix: sent}
	return conn, nil
}

// DelayEOF makes the end of stdin reach the guest delay later. It must precede Relay.
func (standard *Standard) DelayEOF(delay time.Duration) {
	standard.local.reader = delayedEOFReader{standard.local.reader, delay}
}

type delayedEOFReader struct {
	io.Reader
	delay time.Duration
}

func (reader delayedEOFReader) Read(buffer []byte) (int, error) {
	count, err := reader.Reader.Read(buffer)
	if errors.Is(err, io.EOF) {
		time.Sleep(reader.delay)
	}
	return count, err
}

// Relay copies both streams of the session that Dial returned, and ends it. It returns nil only if the guest
// ended its stream in order and acknowledged every byte read from stdin.
func (standard *Standard) Relay(conn *client.Conn) error { return relayStreams(conn, standard.local) }
