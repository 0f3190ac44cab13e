package loop

import (
	"errors"
	"fmt"
	"io"
	"unsafe"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/frame"
)

var errNotOpen = errors.New("the client sent stream frames before the session was open")

func (s *relay) handleSocketEvents(events uint32) {
	leg := &s.client
	if events&unix.EPOLLOUT != 0 && leg.unsent.Len() > 0 {
		leg.writeUnsent()
		if s.state == stateOpen {
			s.stream.Flush(s.loop.now)
			s.checkCompletion()
		}
	}
	if leg.isPlain {
		s.handlePlainEvents(events)
		return
	}
	leg.hasHungUp = leg.hasHungUp || events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
	// A socket that is already readable has its read among the deferred or the bulk work.
	if (events&unix.EPOLLIN != 0 || leg.hasHungUp) && !leg.isReadable {
		s.readClient(maxSmallSize)
	}
}

// readClient makes one read of up to size bytes, and schedules the next.
func (s *relay) readClient(size int) {
	leg, buffer := &s.client, s.loop.readBuffer[:size]
	if leg.descriptor < 0 {
		return
	}
	if leg.isPlain {
		if buffer = s.limitPlainRead(buffer); len(buffer) == 0 {
			return
		}
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(leg.descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), unix.MSG_DONTWAIT, 0, 0)
	leg.isReadable = false
	switch {
	case errno == unix.EAGAIN:
	case errno != 0:
		s.handleClientLoss(errno)
	case count == 0 && leg.isPlain:
		s.handlePlainFin()
	case count == 0:
		s.handleClientLoss(io.EOF)
	default:
		// A short read has emptied the socket, which saves the call that would return EAGAIN.
		leg.isReadable = int(count) == len(buffer) || leg.hasHungUp
		if int(count) == len(buffer) {
			s.queueBulkWork()
		} else if leg.isReadable {
			s.deferWork()
		}
		if leg.isPlain {
			s.relayPlainInput(buffer[:count])
		} else {
			s.decryptInput(buffer[:count])
		}
	}
}

// decryptInput handles ciphertext and whatever crypto/tls still holds.
func (s *relay) decryptInput(ciphertext []byte) {
	leg, transport, loop := &s.client, s.client.transport, s.loop
	transport.input = ciphertext
	for !leg.isFinishing && !s.isAbandoned && leg.descriptor >= 0 {
		count, err := leg.tls.Read(loop.recordBuffer)
		if len(loop.output.ciphertext) > 0 {
			leg.writeCiphertext() // An alert, or the answer to a key update.
		}
		if frameErr := s.handleFrames(loop.recordBuffer[:count]); frameErr != nil {
			err = frameErr
		}
		switch {
		case errors.Is(err, io.EOF) && s.stream.ToGuest.HasEnded:
			s.discardGuestStream()
		case err != nil && !errors.Is(err, errWouldBlock):
			s.resetLegs(ovgatev1.ErrorCode_ERROR_CODE_CONNECTION_RESET, "client leg: "+err.Error())
		}
		// crypto/tls may hold further records when the input is used up.
		if err != nil {
			break
		}
	}
	transport.input = nil
}

func (s *relay) handleFrames(plaintext []byte) (err error) {
	for len(plaintext) > 0 && s.state != stateEnded && err == nil {
		var received frame.Frame
		if received, plaintext, err = s.client.decoder.Next(plaintext); err == nil {
			err = s.handleFrame(received)
		}
	}
	return err
}

func (s *relay) handleFrame(received frame.Frame) error {
	switch received.Type {
	case frame.TypeData, frame.TypeFin, frame.TypeCredit:
		if s.state != stateOpen {
			return errNotOpen
		}
	}
	switch received.Type {
	case frame.TypeData:
		s.countClientData(len(received.Payload))
		return s.stream.OnClientData(received.Payload)
	case frame.TypeFin:
		return s.stream.OnClientFin()
	case frame.TypeCredit:
		increment, err := frame.ParseCredit(received.Payload)
		s.stream.OnClientCredit(increment, s.loop.now)
		s.checkCompletion()
		return err
	case frame.TypeReset:
		s.endRelay(reasonClientReset)
		s.closeClient()
	case frame.TypeOpen, frame.TypeOpened:
		return fmt.Errorf("unexpected frame of type %d", received.Type)
	}
	return nil
}

// handleClientLoss runs when the client's socket has ended, with io.EOF for a FIN.
func (s *relay) handleClientLoss(err error) {
	hasSentAll := s.stream.ToGuest.HasEnded && (errors.Is(err, io.EOF) || s.client.isFinishing || s.stream.ToClient.HasEnded)
	switch {
	case s.state == stateOpen && hasSentAll:
		s.closeClient()
		s.discardGuestStream()
		return
	case errors.Is(err, unix.ETIMEDOUT) || errors.Is(err, unix.EHOSTUNREACH) || errors.Is(err, unix.ENETUNREACH):
		s.endRelay(reasonClientTimeout)
	default:
		s.endRelay(reasonClientReset)
	}
	s.closeClient()
}
