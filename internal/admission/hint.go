package admission

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

const hintSize = 8

// TokenHint returns the hint that a client sends to a broker. tokenHash is the SHA-256 of the
// bearer token, which is the form in which the broker stores it.
func TokenHint(tokenHash []byte) string { return deriveHint("token", string(tokenHash)) }

// TenantHint returns the hint that a client of tenant sends to a gateway.
func TenantHint(tenant string) string { return deriveHint("tenant", tenant) }

func deriveHint(kind, value string) string {
	digest := sha256.Sum256([]byte("ovgate admission hint\x00" + kind + "\x00" + value))
	return hex.EncodeToString(digest[:hintSize])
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
