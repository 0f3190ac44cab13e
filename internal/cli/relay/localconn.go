package relay

import (
	"errors"
	"io"
	"sync"
	"syscall"
	"time"
)

// resetPollInterval separates the checks of a local connection that is not being read.
const resetPollInterval = 250 * time.Millisecond

// resetPolicy says what happens if a local program resets its connection while its last bytes wait for the session.
type resetPolicy struct {
	// clientTimeout is the time without progress after which abort discards those bytes.
	clientTimeout time.Duration
	abort         func()
	// reportWait is called once, when that wait begins.
	reportWait func()
	// ownsInput allows a read ahead before the first Read. Until then, connect's stdin is left to its peek and to a later command.
	ownsInput bool
}

// localSocket is a connection that forward has accepted, or a standard stream of connect.
type localSocket interface {
	io.ReadWriter
	syscall.Conn
	CloseWrite() error
	SetLinger(seconds int) error
}

// localConn is the input from a local TCP connection. It notices the peer's reset also while
// nothing reads, as when the session waits for a paused VM.
//
// A socket reports a reset only once, and then EOF. So the poll, Read and a concurrent write must
// share what they learn, or the guest would see the orderly end of a truncated stream.
type localConn struct {
	socket localSocket
	raw    syscall.RawConn
	policy resetPolicy

	// readMutex is held during Read, and precedes mutex.
	readMutex sync.Mutex
	mutex     sync.Mutex
	timer     *time.Timer
	readAhead readAhead
	// abortAt is the end of the wait after a reset, and zero before it. Each successful Read postpones it.
	abortAt   time.Time
	hasRead   bool
	isPolling bool
	isReading bool
	isReset   bool
	// isComplete means that the peer has ended its stream in order, so its bytes must be delivered.
	isComplete    bool
	isWriteClosed bool
}

// newLocalConn applies policy if it finds a reset between reads. It stops when socket is closed.
func newLocalConn(socket localSocket, policy resetPolicy) (*localConn, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	local := &localConn{socket: socket, raw: raw, policy: policy, isPolling: true}
	local.mutex.Lock()
	defer local.mutex.Unlock()
	local.timer = time.AfterFunc(resetPollInterval, func() {
		if local.pollReset() {
			policy.abort()
		}
	})
	return local, nil
}

// pollReset reports whether the session must be aborted.
func (local *localConn) pollReset() bool {
	local.mutex.Lock()
	defer local.mutex.Unlock()
	local.isPolling = false
	if local.isReading || local.isComplete || local.collectError() != nil {
		return false
	}
	if local.hasRead || local.policy.ownsInput {
		local.readAhead.takeOrphanedInput(local.raw)
	}
	if local.isReset && local.abortAt.IsZero() {
		if !local.hasRead && local.readAhead.isEmpty() && !hasUnreadInput(local.raw) {
			return true
		}
		local.abortAt = time.Now().Add(local.policy.clientTimeout)
		local.policy.reportWait()
	}
	if local.isReset && time.Now().After(local.abortAt) {
		return true
	}
	local.startPolling()
	return false
}

// startPolling requires the mutex.
func (local *localConn) startPolling() {
	if !local.isPolling {
		local.isPolling = true
		local.timer.Reset(resetPollInterval)
	}
}

// collectError records the socket's pending error. It fails if the socket is closed, and requires the mutex.
func (local *localConn) collectError() error {
	pending, err := takeSocketError(local.raw)
	// Without a connection or a pending error, a write has taken the error.
	hasEnded := err == nil && (pending != 0 || (canFindFin && !isConnected(local.raw)))
	if pending == syscall.EPIPE || (hasEnded && hasReceivedFin(local.raw)) {
		local.isComplete = true // The reset followed the peer's FIN.
	} else if hasEnded {
		local.isReset = true
	}
	return err
}

// checkComplete reports whether the peer's FIN preceded the failure of a write.
func (local *localConn) checkComplete() bool {
	local.readMutex.Lock() // The failure has ended any read.
	defer local.readMutex.Unlock()
	local.mutex.Lock()
	defer local.mutex.Unlock()
	local.isReset = local.collectError() != nil || !local.isComplete
	return !local.isReset
}

func (local *localConn) Read(buffer []byte) (int, error) {
	local.readMutex.Lock()
	defer local.readMutex.Unlock()
	local.mutex.Lock()
	local.isReading = true
	count, err := local.readAhead.readInput(buffer)
	local.mutex.Unlock()
	if count == 0 && err == nil {
		count, err = local.socket.Read(buffer)
	}
	local.mutex.Lock()
	defer local.mutex.Unlock()
	local.isReading = false
	if err == nil {
		if local.hasRead = true; !local.abortAt.IsZero() {
			local.abortAt = time.Now().Add(local.policy.clientTimeout)
		}
		local.startPolling()
	} else if errors.Is(err, io.EOF) && !local.checkOrderlyEnd() {
		err = syscall.ECONNRESET
	}
	return count, err
}

// releaseMemory follows the end of the session.
func (local *localConn) releaseMemory() {
	local.mutex.Lock()
	defer local.mutex.Unlock()
	local.readAhead.discardInput()
}

// checkOrderlyEnd reports whether an EOF came from the peer's FIN. It requires the mutex.
func (local *localConn) checkOrderlyEnd() bool {
	if local.isReset {
		return false
	}
	// After CloseWrite, no write can have taken the error, and a FIN disconnects the socket too.
	if local.isWriteClosed || isConnected(local.raw) {
		local.isComplete = true
		return true
	}
	return local.collectError() == nil && local.isComplete
}

// CloseWrite returns once the peer has acknowledged the whole stream, because the kernel discards
// the queue of a closed socket whose peer reads late.
func (local *localConn) CloseWrite() error {
	local.mutex.Lock()
	// Without a connection, the peek for early data may have taken the error of a reset.
	local.isWriteClosed = isConnected(local.raw)
	local.mutex.Unlock()
	// The stream is complete, so the end of this process must no longer reset it.
	if err := errors.Join(local.socket.SetLinger(-1), local.socket.CloseWrite()); err != nil {
		return err
	}
	waitUntilAcknowledged(local.raw)
	return nil
}

// newEnd returns the local end of a session that has the socket in both directions.
func (local *localConn) newEnd() localEnd {
	return localEnd{
		reader: local, writer: local.socket, closeWrite: local.CloseWrite, isInputComplete: local.checkComplete,
		isOneSocket:       true,
		flushOutput:       func() { waitUntilAcknowledged(local.raw) },
		getOutputProgress: newProgressClock(local.raw),
	}
}
