package frame

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	attachExporterLabel = "EXPORTER-ovgate-attach"
	attachNameLabel     = "attach."
	// OffsetFrameSize is the size that AppendOffset appends.
	OffsetFrameSize = HeaderSize + 8
)

var errAttachSignature = errors.New("the Attach frame's signature is invalid")

// Offset counts the bytes of one stream from its start. It never wraps.
type Offset uint64

// AppendOffset appends an Ack, Fin or End frame.
func AppendOffset(buffer []byte, frameType Type, offset Offset) []byte {
	return binary.BigEndian.AppendUint64(AppendHeader(buffer, frameType, 8), uint64(offset))
}

// ParseOffset returns the offset in the payload of a frame of AppendOffset.
func ParseOffset(payload []byte) (Offset, error) {
	if len(payload) != 8 {
		return 0, fmt.Errorf("frame has payload %.16x, expected a 64-bit offset", payload)
	}
	return Offset(binary.BigEndian.Uint64(payload)), nil
}

// FormatAttachName returns the TLS server name of a connection that continues a session, and therefore needs no
// session capacity. An admission hint may precede it.
func FormatAttachName(base string) string { return attachNameLabel + base }

// IsAttachName reports whether serverName ends with a result of FormatAttachName.
func IsAttachName(serverName string) bool {
	return strings.Contains("."+serverName, "."+attachNameLabel)
}

// SignAttach sets the signature of attach, which is valid only on the connection with the given state.
func SignAttach(attach *ovgatev1.Attach, state tls.ConnectionState, key ed25519.PrivateKey) error {
	message, err := exportAttachMessage(attach, state)
	if err == nil {
		attach.Signature = ed25519.Sign(key, message)
	}
	return err
}

// VerifyAttach fails unless the owner of key has signed attach for the connection with the given state.
func VerifyAttach(attach *ovgatev1.Attach, state tls.ConnectionState, key *[ed25519.PublicKeySize]byte) error {
	message, err := exportAttachMessage(attach, state)
	if err == nil && !ed25519.Verify(key[:], message, attach.Signature) {
		return errAttachSignature
	}
	return err
}

// ComputeAttachedProof returns Attached.Proof. It is specific to the connection, because the signature of attach is.
func ComputeAttachedProof(attach *ovgatev1.Attach, key *[ed25519.PublicKeySize]byte) []byte {
	code := hmac.New(sha256.New, key[:])
	code.Write(attach.Signature)
	return code.Sum(nil)
}

// AppendReady appends the answer to a Prepare frame that names successor.
func AppendReady(buffer []byte, successor model.IncarnationID) []byte {
	return binary.BigEndian.AppendUint64(AppendHeader(buffer, TypeReady, 8), uint64(successor))
}

// ParseReady returns the incarnation to which the client has a connection.
func ParseReady(payload []byte) (model.IncarnationID, error) {
	if len(payload) != 8 {
		return 0, fmt.Errorf("ready frame has payload %.16x, expected a 64-bit incarnation", payload)
	}
	return model.IncarnationID(binary.BigEndian.Uint64(payload)), nil
}

func exportAttachMessage(attach *ovgatev1.Attach, state tls.ConnectionState) ([]byte, error) {
	context := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, attach.SessionId), attach.Counter)
	return state.ExportKeyingMaterial(attachExporterLabel, context, 32)
}
