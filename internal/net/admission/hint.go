package admission

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

const hintSize = 8

// TokenHint returns the hint that a client sends to a broker. tokenHash is the SHA-256 of the
// bearer token, which is the form in which the broker stores it.
func TokenHint(tokenHash []byte) string {
	digest := sha256.Sum256([]byte("ovgate admission hint\x00token\x00" + string(tokenHash)))
	return hex.EncodeToString(digest[:hintSize])
}

// NewHint returns a hint for clients to send to a gateway. It is random, so that nobody can use a
// tenant's turns without a ticket of that tenant or a view of its traffic.
func NewHint() string {
	var random [hintSize]byte
	rand.Read(random[:])
	return hex.EncodeToString(random[:])
}

// FormatServerName returns the TLS server name that carries hint, which may be empty.
func FormatServerName(hint, base string) string {
	if hint == "" {
		return base
	}
	return hint + "." + base
}

// parseHint returns the hint in serverName, or "" if it has none.
func parseHint(serverName string) string {
	if label, _, _ := strings.Cut(serverName, "."); len(label) == hex.EncodedLen(hintSize) {
		return label
	}
	return ""
}
