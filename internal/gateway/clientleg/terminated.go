package clientleg

import (
	"cmp"
	"crypto/tls"
	"errors"
	"io"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/util/bytequeue"
)

// Termination is a TLS connection whose handshake is complete. Records is below Conn, and its descriptor is detached.
type Termination struct {
	Conn    *tls.Conn
	Records *RecordConn
}

// terminatedLeg is a plain leg whose bytes are TLS records. Only a close_notify alert ends a stream, in
// either direction: a TCP FIN without one is a reset, and a reset sends none.
//
// readCredit counts plaintext. A read can complete a buffered record and so exceed it by maxRecordSize,
// which the socket's share of the window covers.
type terminatedLeg struct {
	plainLeg
	Termination
	// session is the leg's handler. That of plainLeg is a ciphertextHandler.
	session PlainHandler
	// inputErr has ended the client's stream. It is io.EOF for a close_notify alert.
	inputErr error
	// isEndReported is set once the session has had the end of the client's stream.
	isEndReported bool
	// remainder is the undelivered plaintext of a lost client.
	remainder bytequeue.Queue
}

// ciphertextHandler passes the input of a terminatedLeg's plainLeg to the terminatedLeg.
type ciphertextHandler struct {
	PlainHandler
	leg *terminatedLeg
}

func (handler ciphertextHandler) OnClientData(ciphertext []byte) {
	leg := handler.leg
	if leg.inputErr == nil {
		leg.readCredit += int32(len(ciphertext)) // deliverPlaintext charges for it instead.
		leg.decryptInput(ciphertext, leg.deliverPlaintext)
		leg.reportEnd()
	}
}

func (handler ciphertextHandler) OnClientFin([]byte) {
	handler.leg.inputErr = cmp.Or(handler.leg.inputErr, io.ErrUnexpectedEOF)
	handler.leg.reportEnd()
}

// NewTerminated is NewPlain for a client whose TLS ends at the gateway.
func (group *Group) NewTerminated(descriptor int, termination Termination, preamble []byte, handler PlainHandler) Leg {
	leg := &terminatedLeg{Termination: termination, session: handler}
	leg.plainLeg = *group.NewPlain(descriptor, preamble, ciphertextHandler{handler, leg}).(*plainLeg)
	leg.Records.output = &group.ciphertext
	return leg
}

func (leg *terminatedLeg) Open(describe func() *ovgatev1.Opened) {
	preamble := leg.preamble
	leg.preamble = nil
	leg.plainLeg.Open(describe)
	leg.deliverPlaintext(preamble)
}

func (leg *terminatedLeg) HandleEvents(events uint32) {
	if leg.isClientLost {
		return
	}
	leg.plainLeg.HandleEvents(events)
	if leg.isFinishing && leg.isOpen() {
		// The acknowledgment of the FIN causes no EPOLLHUP if the client has sent only a close_notify alert.
		leg.session.OnClientProgress()
	}
}

func (leg *terminatedLeg) ContinueInput(size int) {
	if !leg.isClientLost {
		leg.plainLeg.ContinueInput(size)
		return
	}
	if !leg.isOpen() || leg.readCredit <= 0 {
		return
	}
	data := leg.group.readBuffer[:min(size, int(leg.readCredit), leg.remainder.Len())]
	if len(data) > 0 {
		leg.remainder.Discard(leg.remainder.CopyTo(data, 0))
		leg.deliverPlaintext(data)
	}
	if leg.remainder.Len() > 0 {
		leg.session.ScheduleInput(len(data) == size)
		return
	}
	if errors.Is(leg.inputErr, io.EOF) {
		leg.reportEnd()
	}
	leg.Close()
}

// decryptInput consumes all of ciphertext, unless it sets inputErr. deliver must not retain its parameter.
func (leg *terminatedLeg) decryptInput(ciphertext []byte, deliver func(plaintext []byte)) {
	group := leg.group
	leg.Records.input = ciphertext
	for leg.inputErr == nil && leg.isOpen() {
		count, err := leg.Conn.Read(group.recordBuffer[:maxRecordSize])
		// This is a fatal alert or the answer to a key update, which cannot follow the FIN.
		if !leg.isFinishing {
			leg.writeOrQueue(group.ciphertext)
		}
		group.ciphertext = group.ciphertext[:0]
		if deliver(group.recordBuffer[:count]); errors.Is(err, errInputExhausted) {
			break
		}
		leg.inputErr = err
	}
	leg.Records.input = nil
}

func (leg *terminatedLeg) deliverPlaintext(plaintext []byte) {
	if len(plaintext) > 0 {
		leg.readCredit -= int32(len(plaintext))
		leg.session.OnClientData(plaintext)
	}
}

func (leg *terminatedLeg) reportEnd() {
	if leg.inputErr == nil || leg.isEndReported || !leg.isOpen() {
		return
	}
	if leg.isEndReported = true; errors.Is(leg.inputErr, io.EOF) {
		leg.session.OnClientFin(nil)
	} else {
		leg.session.OnClientLoss(session.LossReset)
	}
}

// drainSocket moves the input of a lost client to remainder, since only its plaintext tells how the stream ends.
// The size that the socket holds now bounds the work, even if the client keeps sending.
func (leg *terminatedLeg) drainSocket() {
	leg.isDrained = true
	leg.writeErrno = cmp.Or(leg.writeErrno, uint16(unix.ECONNRESET))
	for size := leg.getUnreadSize(); size > 0 && leg.inputErr == nil; {
		count, _ := unix.Read(leg.Descriptor(), leg.group.readBuffer)
		if count <= 0 {
			return
		}
		size -= count
		leg.decryptInput(leg.group.readBuffer[:count], leg.remainder.Append)
	}
}

// CloseAfterFin takes a close_notify alert for the FIN.
func (leg *terminatedLeg) CloseAfterFin() bool {
	if leg.drainSocket(); !leg.isOpen() || !errors.Is(leg.inputErr, io.EOF) {
		return false
	}
	leg.continueAfterLoss(!leg.isEndReported)
	return true
}

func (leg *terminatedLeg) CloseAfterInput() int {
	leg.drainSocket()
	leg.isEndReported = true
	size := leg.remainder.Len()
	if leg.continueAfterLoss(size > 0); size > 0 {
		size += len(leg.preamble)
	}
	return size
}

func (leg *terminatedLeg) SendData(data []byte) {
	if leg.stageOutput(leg) {
		leg.group.appendData(data)
	}
}

func (leg *terminatedLeg) SendFin(frame.Offset) { leg.finishOutput(leg, true) }

func (leg *terminatedLeg) writePlaintext(plaintext, tail []byte) {
	_, plaintextErr := leg.Conn.Write(plaintext)
	_, tailErr := leg.Conn.Write(tail)
	err := cmp.Or(plaintextErr, tailErr)
	if err == nil && leg.isFinishing {
		err = leg.Conn.CloseWrite()
	}
	if err != nil {
		leg.failWrite(unix.EPROTO)
	}
	leg.writeOrQueue(leg.group.ciphertext)
	leg.group.ciphertext = leg.group.ciphertext[:0]
}

// End spares a successful client the RST of Close, which a socket without the client's TCP FIN would send.
// Some systems discard unread input at a RST.
func (leg *terminatedLeg) End(failure *ovgatev1.Failure, _ frame.Offset) bool {
	if failure == nil && leg.isFinishing && leg.isOpen() && leg.GetQueuedSize() == 0 {
		_ = unix.SetsockoptLinger(leg.Descriptor(), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{}) // It fails only for an invalid descriptor.
	}
	return false
}

func (leg *terminatedLeg) Close() {
	leg.plainLeg.Close()
	leg.remainder.Clear()
}
