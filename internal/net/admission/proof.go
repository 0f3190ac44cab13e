package admission

import (
	"crypto/hmac"
	"crypto/sha256"
	"regexp"
)

// ComputeAuthorityProof returns the code with which a broker proves, to the holder of a token,
// that caPEM is the CA of the cluster that issued the token. tokenHash is as for TokenHint. The
// client learns the CA this way before it sends the token to anyone.
func ComputeAuthorityProof(tokenHash, caPEM []byte) []byte {
	mac := hmac.New(sha256.New, tokenHash)
	mac.Write([]byte("ovgate authority proof\x00"))
	mac.Write(caPEM)
	return mac.Sum(nil)
}

var pinPattern = regexp.MustCompile(`^ovg_[A-Z2-7]+_([A-Z2-7]+)$`)

// AppendAuthorityPin returns a token that names the cluster's CA. Whoever has a backup knows the token's
// hash and can compute the proof, but cannot make the token's holder accept another CA.
func AppendAuthorityPin(secret, pin string) string { return secret + "_" + pin }

// ParseAuthorityPin returns the pin in token, or "" if it has none.
func ParseAuthorityPin(token string) string {
	if match := pinPattern.FindStringSubmatch(token); match != nil {
		return match[1]
	}
	return ""
}
