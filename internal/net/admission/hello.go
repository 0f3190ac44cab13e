//go:build unix

package admission

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"golang.org/x/crypto/cryptobyte"
)

const (
	recordHeaderSize    = 5
	recordTypeHandshake = 22
	extensionServerName = 0
)

// helloRetryRandom marks a ServerHello as a HelloRetryRequest (RFC 8446, section 4.1.3).
var helloRetryRandom = sha256.Sum256([]byte("HelloRetryRequest"))

// isServerHello reports whether a server's output starts with the handshake record that follows its key exchange.
func isServerHello(output []byte) bool {
	// The message's type and length, and its legacy version.
	const randomOffset = recordHeaderSize + 1 + 3 + 2
	return len(output) > randomOffset && output[0] == recordTypeHandshake && !bytes.HasPrefix(output[randomOffset:], helloRetryRandom[:])
}

// hasFirstRecord reports whether input holds a whole TLS record, or cannot be the start of a handshake.
func hasFirstRecord(input []byte) bool {
	return len(input) > 0 && input[0] != recordTypeHandshake ||
		len(input) >= recordHeaderSize && len(input) >= recordHeaderSize+int(binary.BigEndian.Uint16(input[3:]))
}

// parseServerName returns the server name of the ClientHello that starts input, or "" if the first
// record does not hold one. It validates nothing else, since crypto/tls parses the message again.
// Letting crypto/tls find the name would take a goroutine for every connection that is refused.
func parseServerName(input []byte) string {
	var record cryptobyte.String
	if rest := cryptobyte.String(input); !rest.Skip(3) || !rest.ReadUint16LengthPrefixed(&record) {
		return ""
	}
	return parseMessageServerName(record)
}

// parseMessageServerName is parseServerName for the content of the ClientHello's records.
func parseMessageServerName(record cryptobyte.String) string {
	// The message's type and length, its legacy version and its random bytes.
	const fixedSize = 1 + 3 + 2 + 32
	var skipped, extensions cryptobyte.String
	if !record.Skip(fixedSize) ||
		!record.ReadUint8LengthPrefixed(&skipped) || // session ID
		!record.ReadUint16LengthPrefixed(&skipped) || // cipher suites
		!record.ReadUint8LengthPrefixed(&skipped) || // compression methods
		!record.ReadUint16LengthPrefixed(&extensions) {
		return ""
	}
	var extensionType uint16
	var extension, name cryptobyte.String
	for extensions.ReadUint16(&extensionType) && extensions.ReadUint16LengthPrefixed(&extension) {
		// The list's length and the type of its first name precede that name.
		if extensionType == extensionServerName && extension.Skip(2+1) && extension.ReadUint16LengthPrefixed(&name) {
			return string(name)
		}
	}
	return ""
}
