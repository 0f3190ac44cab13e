package frame

import (
	"encoding/binary"
	"fmt"
)

// A session whose Open frame has allows_failover gets a FailoverTicket frame once its guest's connection is final, and again
// after each Attached and each new certificate of its holder. After the holder's loss, the client adds the ticket to an Attach
// frame for any gateway. That one sends Deferred while it waits for the verdict and the VM's agent. It then asks with
// Resend for the part of the client's stream that the guest may have been given, and the client answers with Resend
// frames that carry those bytes. Attached, Redirect or Denied follows.
const (
	// TypeFailoverTicket carries a Signed message.
	TypeFailoverTicket Type = iota + 64
	TypeResend
)

// FailoverTailSize is the number of acknowledged bytes that such a client keeps. A gateway's probes repeat them.
const FailoverTailSize = 32

// AppendResendRequest appends the gateway's Resend frame.
func AppendResendRequest(buffer []byte, start, end Offset) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(AppendHeader(buffer, TypeResend, 16), uint64(start)), uint64(end))
}

// ParseResendRequest returns the arguments of AppendResendRequest.
func ParseResendRequest(payload []byte) (start, end Offset, err error) {
	if len(payload) != 16 {
		return 0, 0, fmt.Errorf("resend frame has payload %.32x, expected two 64-bit offsets", payload)
	}
	return Offset(binary.BigEndian.Uint64(payload)), Offset(binary.BigEndian.Uint64(payload[8:])), nil
}
