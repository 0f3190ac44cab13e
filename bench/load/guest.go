package load

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/sim/monotime"
)

// The TCP ports of a guest.
const (
	EchoPort = 7000 + iota
	// SinkPort reads a payload offset, verifies the stream from there, and answers each
	// confirmationBytes with one byte. It closes the connection at the first wrong byte.
	SinkPort
	// SourcePort reads a payload offset and sends the stream from there.
	SourcePort
	// MixPort serves PatternMix.
	MixPort
	// SSHPort is left to sshd.
	SSHPort
	// DelayedEchoPort echoes after replyDelay, so that the guest's ACK travels with the reply.
	DelayedEchoPort
	// SmallSegmentPort is SourcePort with the smallest segments that Linux allows.
	SmallSegmentPort
	// FeedPort reads a feedRequest and sends its messages.
	FeedPort
	// RequestPort sends a greeting, echoes one message and closes.
	RequestPort
	// SmallBacklogPort is RequestPort with a listen backlog of smallBacklog, and acceptDelay for each connection.
	SmallBacklogPort
)

const (
	confirmationBytes = 1 << 20
	echoBufferBytes   = 16 << 10
	replyDelay        = 30 * time.Millisecond
	minSegmentBytes   = 88
	acceptDelay       = 10 * time.Millisecond
	smallBacklog      = 5
)

var services = map[int]func(net.Conn) error{
	EchoPort:         serveEcho,
	SinkPort:         serveSink,
	SourcePort:       serveSource,
	MixPort:          serveMix,
	DelayedEchoPort:  serveDelayedEcho,
	SmallSegmentPort: serveSource,
	FeedPort:         serveFeed,
	RequestPort:      serveRequest,
	SmallBacklogPort: serveRequest,
}

// ServeGuest serves the guest's ports until a listener fails. It writes one line to output when it listens.
func ServeGuest(congestionControl string, output io.Writer) error {
	failures := make(chan error, len(services))
	for port, serve := range services {
		listener, err := listenTCP(fmt.Sprintf(":%d", port))
		if err != nil {
			return err
		}
		if err := configureListener(listener.(*net.TCPListener), port, congestionControl); err != nil {
			return fmt.Errorf("configure port %d with the congestion control %q: %w", port, congestionControl, err)
		}
		if port == SmallBacklogPort {
			listener = slowListener{listener}
		}
		go func() { failures <- acceptConnections(listener, serve) }()
	}
	fmt.Fprintln(output, "ready")
	return <-failures
}

// slowListener stands for a server that starts a process for each connection.
type slowListener struct{ net.Listener }

func (listener slowListener) Accept() (net.Conn, error) {
	time.Sleep(acceptDelay)
	return listener.Listener.Accept()
}

// configureListener sets the options that the connections of port inherit.
func configureListener(listener *net.TCPListener, port int, congestionControl string) error {
	raw, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	var congestionErr, portErr error
	err = raw.Control(func(descriptor uintptr) {
		congestionErr = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl)
		switch port {
		case SmallSegmentPort:
			portErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, minSegmentBytes)
		case SmallBacklogPort:
			portErr = unix.Listen(int(descriptor), smallBacklog)
		}
	})
	return errors.Join(err, congestionErr, portErr)
}

// acceptConnections ignores the errors of serve, because its client reports them.
func acceptConnections(listener net.Listener, serve func(net.Conn) error) error {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer connection.Close()
			_ = serve(connection)
		}()
	}
}

func serveEcho(connection net.Conn) error {
	// The wrappers prevent splice, which needs a pipe for each connection.
	_, err := io.CopyBuffer(struct{ io.Writer }{connection}, struct{ io.Reader }{connection}, make([]byte, echoBufferBytes))
	return err
}

func serveSink(connection net.Conn) error {
	var offset payload
	if err := binary.Read(connection, binary.BigEndian, &offset); err != nil {
		return err
	}
	unconfirmedBytes := 0
	return offset.receiveStream(connection, func(byteCount int) (err error) {
		if unconfirmedBytes += byteCount; unconfirmedBytes >= confirmationBytes {
			unconfirmedBytes -= confirmationBytes
			_, err = connection.Write([]byte{0})
		}
		return err
	})
}

func serveSource(connection net.Conn) error {
	var offset payload
	if err := binary.Read(connection, binary.BigEndian, &offset); err != nil {
		return err
	}
	return offset.sendStream(connection)
}

func serveDelayedEcho(connection net.Conn) error {
	buffer := make([]byte, echoBufferBytes)
	for {
		byteCount, err := connection.Read(buffer)
		if err != nil {
			return err
		}
		time.Sleep(replyDelay)
		if _, err := connection.Write(buffer[:byteCount]); err != nil {
			return err
		}
	}
}

// feedRequest precedes the CLOCK_MONOTONIC times of MessageCount messages, each an int64.
type feedRequest struct {
	Offset                     payload
	MessageBytes, MessageCount uint32
}

func serveFeed(connection net.Conn) error {
	var request feedRequest
	if err := binary.Read(connection, binary.BigEndian, &request); err != nil {
		return err
	}
	scheduledTimes := make([]int64, request.MessageCount)
	if err := binary.Read(connection, binary.BigEndian, scheduledTimes); err != nil {
		return err
	}
	for _, scheduledTime := range scheduledTimes {
		time.Sleep(monotime.Until(scheduledTime))
		if _, err := connection.Write(request.Offset.takeBytes(int(request.MessageBytes))); err != nil {
			return err
		}
	}
	// A FIN now would be a packet that can end a stall.
	_, err := io.Copy(io.Discard, connection)
	return err
}

func serveRequest(connection net.Conn) error {
	var greeting payload
	if _, err := connection.Write(greeting.takeBytes(MessageBytes)); err != nil {
		return err
	}
	request := make([]byte, MessageBytes)
	if _, err := io.ReadFull(connection, request); err != nil {
		return err
	}
	_, err := connection.Write(request)
	return err
}
