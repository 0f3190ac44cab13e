// Package relay copies the streams of a session to and from a local program: the standard streams of
// connect, or a connection that forward has accepted.
//
// EOF and reset stay distinct. Only the local program, or a half-close timeout that its user chose, ends the
// upload in order. Only the client timeout discards bytes that the program sent before its reset.
package relay

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sync/atomic"
	"time"

	"github.com/ovgate/ovgate/client"
)

const (
	// resetFlushTimeout bounds the wait for a blocked local reader after a reset. It covers the
	// time for which client.Conn still returns the bytes that preceded the reset.
	resetFlushTimeout = 300 * time.Millisecond
	// stalledOutputTimeout is the time without progress after which a local reader counts as not reading.
	stalledOutputTimeout = 10 * time.Second
	// maxDiscardedSize is the input that a failed session takes while it delivers the guest's complete stream.
	maxDiscardedSize = 16 << 10
	idlePollInterval = 50 * time.Millisecond
)

// InputError reports bytes of stdin that the guest may have missed.
type InputError struct{ Message, NextStep string }

func (err *InputError) Error() string { return err.Message }

// localEnd is the user's side of a session.
type localEnd struct {
	reader io.Reader
	writer io.Writer
	// openOutput makes every exit of this process send a reset, until closeWrite. It may be nil.
	openOutput func() error
	// closeWrite returns once the output no longer depends on this process.
	closeWrite func() error
	// flushOutput returns once a reset would discard no output. It may be nil.
	flushOutput func()
	// enlargeOutput lets the kernel hold more output that outlasts this process. It may be nil.
	enlargeOutput func()
	// getOutputProgress returns the time at which writer last passed on bytes. It may be nil.
	getOutputProgress func() time.Time
	// isInputComplete reports whether the source of reader has ended its stream in order. It may be nil.
	isInputComplete func() bool
	// isOneSocket is set if reader and writer are one localConn, which also ends a blocked upload after a reset.
	isOneSocket bool
	halfClose   HalfClose
}

// idleReader counts the starts and ends of Read, so the count is odd while one blocks.
type idleReader struct {
	io.Reader
	transitionCount atomic.Uint64
	// byteCount grows after transitionCount.
	byteCount atomic.Int64
}

func (reader *idleReader) Read(buffer []byte) (int, error) {
	reader.transitionCount.Add(1)
	count, err := reader.Reader.Read(buffer)
	reader.transitionCount.Add(1)
	reader.byteCount.Add(int64(count))
	return count, err
}

// relayStreams copies both streams and ends conn. It returns nil only if the guest ended its stream in
// order and acknowledged every byte read from local. A goroutine may remain blocked on local
// until the caller closes that. A failure in one direction does not discard a complete stream in the other.
func relayStreams(conn *client.Conn, local localEnd) error {
	defer conn.Abort()
	input := &idleReader{Reader: local.reader}
	uploaded, downloaded := make(chan error, 1), make(chan error, 1)
	go func() {
		_, err := conn.ReadFrom(input)
		if err == nil {
			err = conn.CloseWrite()
		}
		uploaded <- err
	}()
	var outputErr error // Valid after a receive from downloaded.
	go func() {
		if _, outputErr = conn.WriteTo(local.writer); outputErr == nil {
			outputErr = local.closeWrite()
		} else if conn.Err() != nil && local.flushOutput != nil {
			local.flushOutput()
		}
		if outputErr == nil || conn.Err() != nil || local.isInputComplete == nil || !local.isInputComplete() {
			downloaded <- outputErr
		} else {
			downloaded <- nil
		}
		if outputErr != nil && local.isOneSocket {
			// The upload continues, and the guest may read only as fast as it can write. The loop below reports the session's error.
			_, _ = conn.WriteTo(io.Discard)
		}
	}()

	// Each channel becomes nil once its event has been handled.
	uploading, downloading, ended := uploaded, downloaded, conn.Done()
	var idlePolls <-chan time.Time
	// idleTime counts polls, because the clock also runs while this process and its producer are stopped.
	var idleTime time.Duration
	var lastCount uint64
	byteCountAtTimeout := int64(math.MaxInt64)
	for uploading != nil || downloading != nil {
		var err error
		select {
		case err = <-uploading:
			uploading = nil
		case err = <-downloading:
			downloading = nil
			if local.halfClose.Timeout > 0 {
				idlePolls = time.Tick(idlePollInterval)
			}
		case <-ended:
			ended, err = nil, conn.Err()
		case <-idlePolls:
			if byteCount, count := input.byteCount.Load(), input.transitionCount.Load(); count != lastCount || count%2 == 0 || !local.halfClose.EndsInput && conn.ProbeGuest() {
				lastCount, idleTime = count, 0
			} else if idleTime += idlePollInterval; idleTime >= local.halfClose.Timeout {
				uploading, byteCountAtTimeout = nil, byteCount
			}
		}
		if err == nil {
			continue
		}
		if conn.Err() == nil && local.isOneSocket {
			// A close with unread input sends a RST right after the program's last message.
			if uploading != nil {
				<-uploading //nolint:errcheck // It repeats the reset.
			}
			conn.AbortAfterWrites()
		} else if downloading != nil && conn.Err() != nil {
			finishDownload(conn, local, uploading, downloading)
		}
		return err
	}
	if byteCountAtTimeout != math.MaxInt64 && !local.halfClose.EndsInput {
		// The probes have shown that the guest acknowledged every byte and closed its socket. A FIN would state that the input is complete.
		if err := conn.Err(); err != nil {
			return err
		}
		conn.Abort()
	} else if err := closeSession(conn); err != nil {
		return err
	}
	if lateByteCount := input.byteCount.Load() - byteCountAtTimeout; lateByteCount > 0 {
		message := fmt.Sprintf("%d bytes of stdin arrived after the half-close timeout of %v, and may not have reached the guest", lateByteCount, local.halfClose.Timeout)
		return &InputError{message, "connect again with --half-close-timeout 0"}
	}
	return outputErr
}

// finishDownload waits for the download of a failed session: without limit if that is complete, while
// it progresses after a guest's reset, and otherwise only briefly. uploading is nil if the upload has ended.
func finishDownload(conn *client.Conn, local localEnd, uploading, downloading <-chan error) {
	isComplete := conn.HasReceivedFin()
	failure, hasFailed := errors.AsType[*client.Error](conn.Err())
	isDeliverable := isComplete || hasFailed && failure.Cause == client.CauseGuestReset
	if isDeliverable && local.enlargeOutput != nil {
		local.enlargeOutput()
	}
	if isComplete {
		// A program that is blocked in a write may never read.
		mayBeBlocked := make(chan struct{})
		go func() {
			if uploading != nil && <-uploading == nil {
				return
			}
			if _, err := io.CopyN(io.Discard, local.reader, maxDiscardedSize); err == nil {
				close(mayBeBlocked)
			}
		}()
		select {
		case <-downloading: //nolint:errcheck // The session's error takes precedence.
			return
		case <-mayBeBlocked:
		}
	}
	awaitsProgress := local.getOutputProgress != nil && isDeliverable
	for {
		select {
		case <-downloading: //nolint:errcheck // It repeats the session's error.
			return
		case <-time.After(resetFlushTimeout):
		}
		if !awaitsProgress || time.Since(local.getOutputProgress()) >= stalledOutputTimeout {
			return
		}
	}
}

// closeSession returns once the guest has acknowledged every byte, or the session has failed.
func closeSession(conn *client.Conn) error {
	if err := conn.Close(); !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	// The VM may be paused for longer than Close waits.
	<-conn.Done()
	return conn.Err()
}
