package transfer

import (
	"fmt"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// Encode converts key to its message.
func (key Key) Encode() *ovgatev1.TransferKey {
	return &ovgatev1.TransferKey{VmId: key.VM[:], Connection: wire.EncodeConnectionKey(key.ConnectionKey), SessionId: uint64(key.Session)}
}

// DecodeKey is the inverse of Key.Encode.
func DecodeKey(message *ovgatev1.TransferKey) (Key, error) {
	vm, err := model.DecodeVMID(message.GetVmId())
	if err != nil {
		return Key{}, fmt.Errorf("decode transfer key: %w", err)
	}
	return Key{Connection{vm, wire.DecodeConnectionKey(message.Connection)}, model.SessionID(message.SessionId)}, nil
}

// Encode converts message to an element of a transfer stream.
func (message Message) Encode() *ovgatev1.TransferMessage {
	step := &ovgatev1.TransferStep{Kind: ovgatev1.TransferStepKind(message.Kind), Attempt: message.Attempt, Holder: uint64(message.Holder), Term: uint32(message.Term)}
	return &ovgatev1.TransferMessage{Key: message.Key.Encode(), Body: &ovgatev1.TransferMessage_Step{Step: step}}
}

// DecodeMessage is the inverse of Message.Encode.
func DecodeMessage(key Key, step *ovgatev1.TransferStep) Message {
	return Message{Kind: MessageKind(step.GetKind()), Key: key, Attempt: step.GetAttempt(), Holder: model.IncarnationID(step.GetHolder()), Term: model.Term(step.GetTerm())}
}
