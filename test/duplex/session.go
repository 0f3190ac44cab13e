package duplex

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/ovgate/ovgate/client"
)

// State is what a session does when a fault begins.
type State string

// The states.
const (
	// Idle has nothing to send.
	Idle State = "idle"
	// Active has unread bytes at both ends, and sends more in SendIfActive.
	Active State = "active"
	// HalfClosed has ended the client's stream.
	HalfClosed State = "half-closed"
	// Blocked has full buffers in both directions, because neither end reads.
	Blocked State = "blocked"
)

const (
	messageSize  = 3000
	pollInterval = 5 * time.Millisecond
)

// Session is both ends of one session. Its methods are not safe for concurrent use.
type Session struct {
	Client *client.Conn
	Guest  *net.TCPConn
	State  State

	upload, download *stream
	// guestWriteErr keeps the error of a reset, which the kernel reports only once.
	guestWriteErr error

	mutex                   sync.Mutex
	clientEndAt, guestEndAt time.Time
}

func newSession(conn *client.Conn, accepted *net.TCPConn) (*Session, error) {
	session := &Session{Client: conn, Guest: accepted, State: Idle, upload: newStream("upload", conn, accepted), download: newStream("download", accepted, conn)}
	go func() {
		<-conn.Done()
		session.recordEnd(&session.clientEndAt)
	}()
	return session, watchHangup(accepted, func() { session.recordEnd(&session.guestEndAt) })
}

func (session *Session) recordEnd(endAt *time.Time) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	*endAt = time.Now()
}

// GetEndTimes returns when the client's and the guest's end of the session ended, or zero.
func (session *Session) GetEndTimes() (clientEndAt, guestEndAt time.Time) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	return session.clientEndAt, session.guestEndAt
}

func (session *Session) String() string {
	info := session.Client.Info()
	return fmt.Sprintf("%s session %s to %s through %s", session.State, info.SessionID, info.VM, info.Gateway)
}

// EnterState changes an idle session's State.
func (session *Session) EnterState(state State) error {
	switch session.State = state; state {
	case Active:
		session.SendIfActive()
	case HalfClosed:
		if err := session.Client.CloseWrite(); err != nil {
			return err
		}
		return session.upload.expectEOF(time.Now().Add(Timeout))
	case Blocked:
		uploadResult := make(chan error)
		go func() { uploadResult <- session.upload.sendUntilBlocked() }()
		return errors.Join(session.download.sendUntilBlocked(), <-uploadResult)
	}
	return nil
}

// SendIfActive writes a message at both ends of an Active session. Later checks report a failure.
func (session *Session) SendIfActive() {
	if session.State == Active {
		deadline := time.Now().Add(Timeout)
		_, _ = session.upload.send(messageSize, deadline)
		if _, err := session.download.send(messageSize, deadline); session.guestWriteErr == nil {
			session.guestWriteErr = err
		}
	}
}

// Upload verifies that the pending bytes and size new ones reach the guest within timeout.
func (session *Session) Upload(size int, timeout time.Duration) error {
	if session.State == HalfClosed {
		return nil
	}
	return session.describeError(session.upload.transfer(size, time.Now().Add(timeout)))
}

// Download verifies that the pending bytes and size new ones reach the client within timeout.
func (session *Session) Download(size int, timeout time.Duration) error {
	return session.describeError(session.download.transfer(size, time.Now().Add(timeout)))
}

// ReadAtClient reads and verifies size of the pending bytes.
func (session *Session) ReadAtClient(size int) error {
	return session.describeError(session.download.receive(size, time.Now().Add(Timeout)))
}

// Exchange is Upload and Download of one message, within timeout for each.
func (session *Session) Exchange(timeout time.Duration) error {
	if err := session.Upload(messageSize, timeout); err != nil {
		return err
	}
	return session.Download(messageSize, timeout)
}

// Close verifies that both streams end with all their bytes and EOF.
func (session *Session) Close() error {
	deadline := time.Now().Add(Timeout)
	err := errors.Join(session.Client.CloseWrite(), session.upload.expectEOF(deadline), session.Guest.CloseWrite(), session.download.expectEOF(deadline))
	return session.describeError(errors.Join(err, session.Client.Close()))
}

func (session *Session) describeError(err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", session, err)
	}
	return nil
}

// CheckOpen returns an error if either end has ended. It sends and reads nothing.
func (session *Session) CheckOpen() error {
	if clientEndAt, guestEndAt := session.GetEndTimes(); !clientEndAt.IsZero() {
		return errors.Join(fmt.Errorf("%s has ended at the client", session), session.Client.Err())
	} else if !guestEndAt.IsZero() {
		return fmt.Errorf("%s has ended at the guest", session)
	}
	return nil
}

// waitForEnd returns the time from start to the end that getEndTime reports, which must not exceed limit.
func waitForEnd(getEndTime func() time.Time, start time.Time, limit time.Duration) (time.Duration, error) {
	// Waiting beyond the limit tells a late reset from a missing one.
	for time.Since(start) < limit+5*time.Second && getEndTime().IsZero() {
		time.Sleep(pollInterval)
	}
	switch delay := getEndTime().Sub(start).Round(time.Millisecond); {
	case getEndTime().IsZero():
		return 0, fmt.Errorf("no reset after %s, expected one within %s", time.Since(start).Round(time.Millisecond), limit)
	case delay > limit || delay < 0:
		return delay, fmt.Errorf("ended after %s, expected 0 to %s", delay, limit)
	default:
		return delay, nil
	}
}

// ExpectClientReset verifies that the client's end is reset with code within limit of start, and returns the delay.
func (session *Session) ExpectClientReset(code client.Code, start time.Time, limit time.Duration) (time.Duration, error) {
	delay, err := waitForEnd(func() time.Time { endAt, _ := session.GetEndTimes(); return endAt }, start, limit)
	if err == nil {
		readErr := session.download.receiveEnd(time.Now().Add(Timeout))
		_, writeErr := session.Client.Write([]byte{0})
		if client.GetCode(readErr) != code || client.GetCode(writeErr) != code {
			err = fmt.Errorf("read returned %q and write %q, expected %s", fmt.Sprint(readErr), fmt.Sprint(writeErr), code)
		}
	}
	if err != nil {
		return delay, fmt.Errorf("client of %s: %w", session, err)
	}
	return delay, nil
}

// ExpectGuestReset verifies that the guest's socket is reset within limit of start, and returns the delay.
func (session *Session) ExpectGuestReset(start time.Time, limit time.Duration) (time.Duration, error) {
	delay, err := waitForEnd(func() time.Time { _, endAt := session.GetEndTimes(); return endAt }, start, limit)
	if err == nil {
		err = session.checkGuestError()
	}
	if err != nil {
		return delay, fmt.Errorf("guest of %s: %w", session, err)
	}
	return delay, nil
}

func (session *Session) checkGuestError() error {
	actual, expected := session.guestWriteErr, syscall.ECONNRESET
	if session.State == HalfClosed {
		// After the client's own FIN, only a write shows the reset.
		_, actual = session.download.send(1, time.Now().Add(Timeout))
		expected = syscall.EPIPE
	} else if actual == nil {
		actual = session.upload.receiveEnd(time.Now().Add(Timeout))
	}
	if !errors.Is(actual, expected) {
		return errors.Join(fmt.Errorf("expected %q", expected.Error()), actual)
	}
	return nil
}
