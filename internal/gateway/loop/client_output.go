package loop

import (
	"crypto/tls"
	"errors"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/ovgate/ovgate/internal/bytequeue"
	"github.com/ovgate/ovgate/internal/frame"
	"github.com/ovgate/ovgate/internal/tcp"
)

const (
	// stagedOutputLimit is the plaintext size at which staged output is written.
	stagedOutputLimit = 128 << 10
	// maxUnsentSize is reached only by a client that provokes control frames without reading them.
	maxUnsentSize = 2 * tcp.MaxWindow
)

var (
	errUnsentLimit = errors.New("the client does not read its connection")
	errFenced      = errors.New("the gateway was frozen")
)

// clientLeg is the client's connection. It implements session.Client for TLS, and plainLeg does for plain TCP.
type clientLeg struct {
	session *relay
	// descriptor is -1 once the socket is closed.
	descriptor int
	tls        *tls.Conn
	transport  *Transport
	decoder    frame.Decoder
	// unsent holds the ciphertext that the socket has not accepted.
	unsent   bytequeue.Queue
	lastSend time.Duration
	// writeErr waits for the session's deferred work, since any session's output can cause the write.
	writeErr error
	// isFinishing is set after the last frame. The socket stays open until the client closes it,
	// because input that arrives after a close would make the kernel discard the unsent bytes.
	isFinishing bool
	// isReadable is set while the edge-triggered socket may hold more input.
	isReadable, hasHungUp bool
	// isPlain means neither TLS nor frames. readCredit then is the number of bytes that the stream can take.
	isPlain    bool
	readCredit int32
}

// stagedOutput collects consecutive frames for one client, so that they share TLS records and one system call.
type stagedOutput struct {
	leg                   *clientLeg
	plaintext, ciphertext []byte
}

// stageOutput makes the loop's staged output belong to leg. It returns nil if leg takes no more frames.
func (leg *clientLeg) stageOutput() *stagedOutput {
	if leg.isFinishing || leg.descriptor < 0 {
		return nil
	}
	output := &leg.session.loop.output
	if output.leg != leg || len(output.plaintext) >= stagedOutputLimit {
		output.flush()
		output.leg = leg
	}
	return output
}

// stageFrame is stageOutput for a frame without stream data, which a plain leg does not send.
func (leg *clientLeg) stageFrame() *stagedOutput {
	if leg.isPlain {
		return nil
	}
	return leg.stageOutput()
}

// appendData stages data, or sends it at once without the copy if it is large.
func (output *stagedOutput) appendData(data []byte) {
	output.leg.session.loop.counters.bytesToClients += len(data)
	stagedSize := len(data)
	if len(data) > maxSmallSize {
		// What is staged must not become a small record or packet of its own.
		stagedSize = (maxRecordSize - len(output.plaintext)%maxRecordSize) % maxRecordSize
	}
	output.plaintext = append(output.plaintext, data[:stagedSize]...)
	if stagedSize < len(data) {
		output.flushWithTail(data[stagedSize:])
	}
}

func (output *stagedOutput) flush() { output.flushWithTail(nil) }

// flushWithTail sends the staged plaintext and then tail.
func (output *stagedOutput) flushWithTail(tail []byte) {
	leg, plaintext := output.leg, output.plaintext
	if leg == nil {
		return
	}
	output.leg, output.plaintext, leg.lastSend = nil, plaintext[:0], leg.session.loop.now
	if leg.isPlain {
		leg.writeOrQueue(plaintext)
		leg.writeOrQueue(tail)
		return
	}
	_, err := leg.tls.Write(plaintext)
	if err == nil && len(tail) > 0 {
		_, err = leg.tls.Write(tail)
	}
	if err == nil && leg.isFinishing {
		err = leg.tls.CloseWrite()
	}
	if err != nil {
		leg.failWrite(err)
	}
	leg.writeCiphertext()
}

func (leg *clientLeg) SendData(data []byte) {
	if leg.session.isAbandoned {
		leg.session.hasDiscardedData = true
		return
	}
	if output := leg.stageOutput(); output != nil {
		output.plaintext = frame.AppendHeader(output.plaintext, frame.TypeData, len(data))
		output.appendData(data)
	}
}

func (leg *clientLeg) SendFin() { leg.sendEmptyFrame(frame.TypeFin) }

func (leg *clientLeg) SendCredit(increment int) {
	if output := leg.stageOutput(); output != nil {
		output.plaintext = frame.AppendCredit(output.plaintext, increment)
	}
}

func (leg *clientLeg) sendEmptyFrame(frameType frame.Type) {
	if output := leg.stageFrame(); output != nil {
		output.plaintext = frame.AppendHeader(output.plaintext, frameType, 0)
	}
}

func (leg *clientLeg) sendEncoded(encoded []byte) {
	if output := leg.stageFrame(); output != nil {
		output.plaintext = append(output.plaintext, encoded...)
	}
}

func (leg *clientLeg) sendMessage(frameType frame.Type, message proto.Message) {
	encoded, err := frame.AppendMessage(nil, frameType, message)
	if err != nil {
		leg.failWrite(err)
		return
	}
	leg.sendEncoded(encoded)
}

// writeCiphertext sends what the leg's tls.Conn has just written.
func (leg *clientLeg) writeCiphertext() {
	output := &leg.session.loop.output
	leg.writeOrQueue(output.ciphertext)
	output.ciphertext = output.ciphertext[:0]
}

func (leg *clientLeg) writeOrQueue(data []byte) {
	if leg.unsent.Len() == 0 {
		data = data[leg.writeSocket(data):]
	}
	if len(data) > 0 && leg.unsent.Len() > maxUnsentSize {
		leg.failWrite(errUnsentLimit)
		return
	}
	leg.unsent.Append(data)
}

// writeUnsent runs when the socket becomes writable.
func (leg *clientLeg) writeUnsent() {
	for leg.unsent.Len() > 0 {
		data := leg.unsent.Peek(0)
		count := leg.writeSocket(data)
		leg.unsent.Discard(count)
		if count < len(data) {
			return
		}
	}
	leg.shutDownIfFlushed()
}

// writeSocket returns the number of bytes that the socket accepted.
func (leg *clientLeg) writeSocket(data []byte) int {
	if len(data) == 0 || leg.writeErr != nil {
		return len(data)
	}
	// A freeze usually begins in the middle of an iteration, after the loop's own check.
	if config := &leg.session.loop.config; config.Gateway.IsFenced(time.Since(config.StartTime)) {
		leg.failWrite(errFenced)
		return len(data)
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(leg.descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_NOSIGNAL|unix.MSG_DONTWAIT, 0, 0)
	switch errno {
	case 0:
		return int(count)
	case unix.EAGAIN:
		return 0
	}
	leg.failWrite(errno)
	return len(data)
}

func (leg *clientLeg) failWrite(err error) {
	if leg.writeErr == nil {
		leg.writeErr = err
		leg.session.deferWork()
	}
}

// finishOutput ends the output after the frames sent so far, with a close_notify alert.
func (leg *clientLeg) finishOutput() {
	if output := leg.stageOutput(); output != nil {
		leg.isFinishing = true
		output.flush()
		leg.shutDownIfFlushed()
	}
}

func (leg *clientLeg) shutDownIfFlushed() {
	if leg.isFinishing && leg.unsent.Len() == 0 && leg.writeErr == nil {
		if err := unix.Shutdown(leg.descriptor, unix.SHUT_WR); err != nil {
			leg.failWrite(err)
		}
	}
}

// closeSocket closes the socket, which has SO_LINGER 0, and frees the leg's memory.
func (leg *clientLeg) closeSocket() {
	loop := leg.session.loop
	if loop.output.leg == leg {
		loop.output.flush()
	}
	unix.Close(leg.descriptor)
	loop.clients[leg.descriptor] = nil
	leg.unsent.Clear()
	leg.descriptor, leg.tls, leg.transport = -1, nil, nil
}
