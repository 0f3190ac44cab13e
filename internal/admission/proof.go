package admission

import (
	"crypto/hmac"
	"crypto/sha256"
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
