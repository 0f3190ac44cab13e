// Package stream is one direction of a session's bytes, independent of the connections that carry it. The client
// and the gateway each have a Sender and a Receiver. Neither does I/O, and neither is safe for concurrent use.
//
// A Sender's offsets keep this order:
//
//	confirmed <= next <= sent <= end
//
// It holds the bytes from confirmed to end. Those before sent have been given to some connection, and those before
// next to the present one. When that is replaced, the Receiver's State moves next back. So each byte arrives
// exactly once, provided that the Receiver takes nothing from a connection after it has stated its State.
package stream

import (
	"errors"
	"fmt"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

var errAfterFin = errors.New("received data or FIN after the FIN")

// Receiver counts what has arrived. Its owner keeps the bytes, and returns their credit through Window.
// The zero value is the start of a stream.
type Receiver struct {
	Window frame.Window
	offset frame.Offset
	hasFin bool
}

// Offset returns the number of bytes that have arrived.
func (receiver *Receiver) Offset() frame.Offset { return receiver.offset }

// HasFin reports whether the whole stream has arrived.
func (receiver *Receiver) HasFin() bool { return receiver.hasFin }

// CreditLimit returns the offset up to which the sender may send.
func (receiver *Receiver) CreditLimit() frame.Offset {
	return receiver.offset + frame.Offset(receiver.Window.Credit())
}

// ReceiveData fails if size further bytes follow the FIN or exceed the credit.
func (receiver *Receiver) ReceiveData(size int) error {
	if receiver.hasFin {
		return errAfterFin
	}
	if err := receiver.Window.Receive(size); err != nil {
		return err
	}
	receiver.offset += frame.Offset(size)
	return nil
}

// ReceiveFin ends the stream, unless it has ended before.
func (receiver *Receiver) ReceiveFin() error {
	if receiver.hasFin {
		return errAfterFin
	}
	receiver.hasFin = true
	return nil
}

// VerifyFinalOffset fails unless the payload of a Fin or End frame has the number of bytes that have arrived.
func (receiver *Receiver) VerifyFinalOffset(payload []byte) error {
	offset, err := frame.ParseOffset(payload)
	if err == nil && offset != receiver.offset {
		return fmt.Errorf("the stream ends at offset %d, but %d bytes have arrived", offset, receiver.offset)
	}
	return err
}

// State returns the argument for the peer's Sender.Rewind.
func (receiver *Receiver) State() *ovgatev1.ReceiverState {
	return &ovgatev1.ReceiverState{Offset: uint64(receiver.offset), HasFin: receiver.hasFin, CreditLimit: uint64(receiver.CreditLimit())}
}
