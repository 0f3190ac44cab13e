package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/net/rawsocket"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// Each gateway sends its transfer messages on one stream for each receiver, which it opens on demand.
// api/ovgate/v1/transfer.proto has the format.
const (
	transferProtocol = "ovgate-transfer/1"
	// maxTransferMessageSize covers a session with the largest windows in both directions.
	maxTransferMessageSize = 4 * frame.MaxWindow
	streamBufferSize       = 64 << 10
	// maxQueuedMessageCount bounds the messages for one receiver. Further ones are dropped, and their senders repeat them.
	maxQueuedMessageCount = 1 << 18
	// streamTimeout bounds a dial, a write, and the wait for the receiver's confirmation of a write.
	streamTimeout = 3 * time.Second
	redialDelay   = 250 * time.Millisecond
	// streamIdleTimeout ends an unused stream, which a firewall might otherwise forget silently.
	streamIdleTimeout = 20 * time.Second
)

// transferStreams holds the queue of each receiver that has a goroutine.
type transferStreams struct {
	mutex  sync.Mutex
	queues map[model.IncarnationID]*streamQueue
	// ctx ends with the incarnation.
	ctx     context.Context
	senders sync.WaitGroup
}

type streamQueue struct {
	messages []*ovgatev1.TransferMessage
	added    wait.Signal
}

// SendToGateway implements loop.Fleet.
func (inc *incarnation) SendToGateway(gateway model.IncarnationID, message *ovgatev1.TransferMessage) {
	streams := &inc.streams
	streams.mutex.Lock()
	defer streams.mutex.Unlock()
	queue := streams.queues[gateway]
	if queue == nil {
		if streams.ctx.Err() != nil {
			return
		}
		queue = &streamQueue{added: wait.NewSignal()}
		streams.queues[gateway] = queue
		streams.senders.Go(func() { inc.runStream(gateway, queue) })
	}
	if len(queue.messages) < maxQueuedMessageCount {
		queue.messages = append(queue.messages, message)
		queue.added.Notify()
	}
}

func (streams *transferStreams) takeMessages(queue *streamQueue) (messages []*ovgatev1.TransferMessage) {
	streams.mutex.Lock()
	defer streams.mutex.Unlock()
	messages, queue.messages = queue.messages, nil
	return messages
}

// removeQueue reports false for a queue with messages, unless discards is set.
func (streams *transferStreams) removeQueue(gateway model.IncarnationID, queue *streamQueue, discards bool) bool {
	streams.mutex.Lock()
	defer streams.mutex.Unlock()
	if len(queue.messages) > 0 && !discards {
		return false
	}
	delete(streams.queues, gateway)
	return true
}

// waitForSenders follows the end of streams.ctx.
func (streams *transferStreams) waitForSenders() {
	streams.mutex.Lock()
	clear(streams.queues)
	streams.mutex.Unlock()
	streams.senders.Wait()
}

// runStream returns when the stream has failed or is idle. The next message starts another one.
func (inc *incarnation) runStream(gateway model.IncarnationID, queue *streamQueue) {
	ctx := inc.streams.ctx
	if err := inc.sendMessages(ctx, gateway, queue); err != nil {
		slog.Debug("transfer stream failed", "receiver", gateway, "error", err)
		wait.Sleep(ctx, redialDelay)
		inc.streams.removeQueue(gateway, queue, true)
	}
}

func (inc *incarnation) sendMessages(ctx context.Context, gateway model.IncarnationID, queue *streamQueue) error {
	conn, err := inc.dialStream(ctx, gateway)
	if err != nil {
		return err
	}
	defer conn.NetConn().Close()
	defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()
	// The receiver sends a byte for each read. Without that, TCP's backoff would outlast a partition by up to its length.
	confirmed, broken := wait.NewSignal(), make(chan error, 1)
	inc.streams.senders.Go(func() {
		for buffer := make([]byte, 256); ; confirmed.Notify() {
			if _, err := conn.Read(buffer); err != nil {
				broken <- err
				return
			}
		}
	})
	writer := bufio.NewWriterSize(deadlineWriter{conn}, streamBufferSize)
	if _, err := protodelim.MarshalTo(writer, &ovgatev1.TransferHello{Sender: uint64(inc.id), Receiver: uint64(gateway)}); err != nil {
		return err
	}
	timer, isAwaited := time.NewTimer(streamIdleTimeout), false
	for {
		select {
		case err := <-broken:
			return err
		case <-confirmed:
			isAwaited = false
			timer.Reset(streamIdleTimeout)
		case <-timer.C:
			if isAwaited {
				return fmt.Errorf("the receiver has confirmed nothing for %s", streamTimeout)
			}
			if inc.streams.removeQueue(gateway, queue, false) {
				return nil
			}
		case <-queue.added:
			messages := inc.streams.takeMessages(queue)
			if err := writeMessages(writer, messages); err != nil {
				return err
			}
			if len(messages) > 0 && !isAwaited {
				isAwaited = true
				timer.Reset(streamTimeout)
			}
		}
	}
}

func writeMessages(writer *bufio.Writer, messages []*ovgatev1.TransferMessage) error {
	for _, message := range messages {
		if _, err := protodelim.MarshalTo(writer, message); err != nil {
			return err
		}
	}
	return writer.Flush()
}

// deadlineWriter gives each write streamTimeout.
type deadlineWriter struct{ conn *tls.Conn }

func (writer deadlineWriter) Write(data []byte) (int, error) {
	if err := writer.conn.SetWriteDeadline(time.Now().Add(streamTimeout)); err != nil {
		return 0, err
	}
	return writer.conn.Write(data)
}

func (inc *incarnation) dialStream(ctx context.Context, gateway model.IncarnationID) (*tls.Conn, error) {
	peer := inc.mesh.GetPeer(gateway)
	if peer == nil || !peer.Registration.AdoptsSessions {
		return nil, errors.New("the incarnation is no live gateway that adopts sessions")
	}
	ctx, cancel := context.WithTimeout(ctx, streamTimeout)
	defer cancel()
	socket, err := inc.options.DialContext(ctx, "tcp", peer.Endpoint.String())
	if err != nil {
		return nil, err
	}
	shortenRetransmissions(socket)
	config := inc.credentials.NewMutualClientTLS(ovgatev1.Role_ROLE_GATEWAY)
	config.NextProtos = []string{transferProtocol}
	conn := tls.Client(socket, config)
	if err = conn.HandshakeContext(ctx); err == nil {
		err = inc.checkStreamPeer(conn, peer)
	}
	if err != nil {
		socket.Close()
		return nil, err
	}
	return conn, nil
}

// checkStreamPeer fails unless the other end of conn has an unrevoked certificate for peer, which is nil after its verdict.
func (inc *incarnation) checkStreamPeer(conn *tls.Conn, peer *mesh.Peer) error {
	certificate := conn.ConnectionState().PeerCertificates[0]
	if identity := pki.GetIdentity(certificate); peer == nil || peer.Role != ovgatev1.Role_ROLE_GATEWAY || identity.Name != peer.Name {
		return fmt.Errorf("the certificate names %q, which is not the node of a live gateway incarnation in the stream's hello", identity.Name)
	}
	return inc.credentials.CheckRevocation(certificate)
}

// acceptTransferStreams lets other gateways open transfer streams on the port of server. They reach no HTTP handler.
func (inc *incarnation) acceptTransferStreams(server *http.Server) {
	config := inc.credentials.NewMutualServerTLS(ovgatev1.Role_ROLE_GATEWAY)
	config.NextProtos = []string{transferProtocol}
	server.TLSConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		// With a further name, crypto/tls could fall back to HTTP/1.1.
		if slices.Equal(hello.SupportedProtos, config.NextProtos) {
			shortenRetransmissions(hello.Conn)
			return config, nil
		}
		return nil, nil
	}
	server.Protocols = &http.Protocols{}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){transferProtocol: func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
		if err := inc.receiveMessages(conn); !errors.Is(err, io.EOF) {
			slog.Debug("transfer stream ended", "sender", conn.RemoteAddr(), "error", err)
		}
	}}
}

// streamReader checks the sender before it passes on any byte after the hello, and confirms each read.
type streamReader struct {
	inc    *incarnation
	conn   *tls.Conn
	sender model.IncarnationID
}

func (reader *streamReader) Read(buffer []byte) (int, error) {
	if err := reader.conn.SetDeadline(time.Now().Add(streamIdleTimeout + streamTimeout)); err != nil {
		return 0, err
	}
	count, err := reader.conn.Read(buffer)
	if reader.sender != 0 {
		if err := reader.checkSender(); err != nil {
			return 0, err
		}
	}
	if err == nil {
		_, err = reader.conn.Write([]byte{0})
	}
	return count, err
}

func (reader *streamReader) checkSender() error {
	return reader.inc.checkStreamPeer(reader.conn, reader.inc.mesh.GetPeer(reader.sender))
}

func (inc *incarnation) receiveMessages(conn *tls.Conn) error {
	source := &streamReader{inc: inc, conn: conn}
	reader := bufio.NewReaderSize(source, streamBufferSize)
	read := func(message proto.Message) error {
		return protodelim.UnmarshalOptions{MaxSize: maxTransferMessageSize}.UnmarshalFrom(reader, message)
	}
	hello := &ovgatev1.TransferHello{}
	if err := read(hello); err != nil {
		return err
	}
	if receiver := model.IncarnationID(hello.Receiver); receiver != inc.id {
		return fmt.Errorf("the stream is for incarnation %s, expected %s", receiver, inc.id)
	}
	source.sender = model.IncarnationID(hello.Sender)
	err := source.checkSender()
	for err == nil {
		message := &ovgatev1.TransferMessage{}
		if err = read(message); err == nil {
			inc.handleTransferMessage(source.sender, message)
		}
	}
	return err
}

// shortenRetransmissions lets the sessions of a gateway with a lossy link leave it in time.
func shortenRetransmissions(conn net.Conn) {
	if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper {
		conn = wrapper.NetConn()
	}
	if socket, isSocket := conn.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { rawsocket.ShortenRetransmissions(int(descriptor)) }) // A closed socket fails at its next use.
		}
	}
}
