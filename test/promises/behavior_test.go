package promises

import (
	"bufio"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// behavior is what the guest does with a connection. It is the last decimal digit of the session's ID.
type behavior uint64

const (
	// behaviorEcho answers each byte.
	behaviorEcho behavior = iota
	// behaviorStream sends at messageInterval until the client's EOF.
	behaviorStream
	// behaviorDownload sends for some seconds after the client's EOF.
	behaviorDownload
	// behaviorListen only reads. The client sends at messageInterval.
	behaviorListen
	// behaviorSlowRead half-closes at once, and reads after readDelay.
	behaviorSlowRead
	// behaviorAbort answers some bytes, and then sends a RST.
	behaviorAbort
	// behaviorBlockedAbort writes until flow control blocks it, and then sends a RST. Neither end reads.
	behaviorBlockedAbort
	// behaviorSilentAbort loses its idle socket without a RST, as in a hard reboot.
	behaviorSilentAbort

	behaviorModulus = 10
)

const (
	messageInterval = 40 * time.Millisecond
	// readDelay exceeds the client timeout of TestGuestsKeepPromises.
	readDelay = 8 * time.Second
)

var behaviorNames = []string{"echo", "stream", "download", "listen", "slow-read", "abort", "blocked-abort", "silent-abort"}

var errGuestAbort = errors.New("the guest aborts the connection")

func getBehavior(sessionID uint64) behavior { return behavior(sessionID % behaviorModulus) }

// guestConnection is the guest's end of a session. One goroutine reads and writes, because Linux
// reports a RST only to the first system call.
type guestConnection struct {
	socket            *net.TCPConn
	input             *bufio.Reader
	requests, replies stream
	record            guestRecord
}

// runBehavior returns io.EOF if both streams are complete.
func (c *guestConnection) runBehavior() error {
	random := rand.New(rand.NewPCG(c.record.SessionID, 1))
	switch getBehavior(c.record.SessionID) {
	case behaviorStream:
		return c.streamReplies(random)
	case behaviorDownload:
		return c.sendDownload(random)
	case behaviorListen:
		return c.recordRequestStalls()
	case behaviorSlowRead:
		if err := c.socket.CloseWrite(); err != nil {
			return err
		}
		time.Sleep(readDelay)
		return c.readRequests(nil)
	case behaviorAbort:
		return c.echoRequests(random.IntN(4000))
	case behaviorBlockedAbort:
		return c.writeUntilBlocked()
	case behaviorSilentAbort:
		return c.abortSilently()
	default:
		return c.readRequests(c.writeReplies)
	}
}

// readRequests verifies the input until an error. It passes the size of each read to handleBytes, unless that is nil.
func (c *guestConnection) readRequests(handleBytes func(count int) error) error {
	for {
		if _, err := c.input.Peek(1); err != nil {
			return err
		}
		data, _ := c.input.Peek(c.input.Buffered())
		if err := c.requests.checkBytes(c.record.ReceivedBytes, data); err != nil {
			c.record.Result = resultCorrupt
			return err
		}
		count, _ := c.input.Discard(len(data))
		c.record.ReceivedBytes += count
		if handleBytes == nil {
			continue
		}
		if err := handleBytes(count); err != nil {
			return err
		}
	}
}

func (c *guestConnection) writeReplies(count int) error {
	data := c.replies.getBytes(c.record.SentBytes, count)
	c.record.SentBytes += count
	_, err := c.socket.Write(data)
	return err
}

// echoRequests returns errGuestAbort once it has answered more than byteLimit bytes.
func (c *guestConnection) echoRequests(byteLimit int) error {
	return c.readRequests(func(count int) error {
		if err := c.writeReplies(count); err != nil || c.record.SentBytes <= byteLimit {
			return err
		}
		return errGuestAbort
	})
}

func (c *guestConnection) streamReplies(random *rand.Rand) error {
	for {
		if err := c.writeReplies(1 + random.IntN(200)); err != nil {
			return err
		}
		_ = c.socket.SetReadDeadline(time.Now().Add(messageInterval))
		if err := c.readRequests(nil); !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
}

func (c *guestConnection) sendDownload(random *rand.Rand) error {
	if err := c.readRequests(nil); !errors.Is(err, io.EOF) {
		return err
	}
	for range random.IntN(200) {
		if err := c.writeReplies(1 + random.IntN(16<<10)); err != nil {
			return err
		}
		time.Sleep(messageInterval)
	}
	return io.EOF
}

func (c *guestConnection) recordRequestStalls() error {
	dueTime := time.Now()
	return c.readRequests(func(int) error {
		if time.Since(dueTime) > minStall {
			c.record.Stalls = append(c.record.Stalls, span{dueTime, time.Now()})
		}
		dueTime = time.Now().Add(messageInterval)
		return nil
	})
}

func (c *guestConnection) writeUntilBlocked() error {
	var err error
	for err == nil {
		_ = c.socket.SetWriteDeadline(time.Now().Add(time.Second))
		err = c.writeReplies(32 << 10)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return errGuestAbort
	}
	return err
}

// abortSilently puts the socket into repair mode, in which its close sends nothing.
func (c *guestConnection) abortSilently() error {
	if err := c.echoRequests(0); !errors.Is(err, errGuestAbort) {
		return err
	}
	// A late ACK of the echo would cause a RST.
	time.Sleep(time.Second)
	if err := controlSocket(c.socket, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_REPAIR, 1)
	}); err != nil {
		return err
	}
	return errGuestAbort
}

func controlSocket(socket *net.TCPConn, operation func(descriptor int) error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = operation(int(descriptor)) })
	return errors.Join(controlErr, err)
}
