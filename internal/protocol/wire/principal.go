package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// NormalizeUser returns the form in which a revocation compares a user's name. An email address has no case.
func NormalizeUser(name string) string {
	if strings.Contains(name, "@") {
		return strings.ToLower(name)
	}
	return name
}

// ComputeUserDigest returns the element of Principal.UserDigests for a user's name.
func ComputeUserDigest(name string) uint64 {
	return computeShortDigest("user\x00" + NormalizeUser(name))
}

// ComputeSubjectDigest returns the element of Principal.UserDigests for a subject at an identity provider.
func ComputeSubjectDigest(issuer, subject string) uint64 {
	return computeShortDigest("subject\x00" + issuer + "\x00" + subject)
}

func computeShortDigest(text string) uint64 {
	hash := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(hash[:])
}

// InferPrincipal returns a Principal for a session whose ticket or snapshot has none, as those of version 0.2.0.
func InferPrincipal(user string, startTime time.Time) *ovgatev1.Principal {
	return &ovgatev1.Principal{UserDigests: []uint64{ComputeUserDigest(user)}, AuthorizedUnixUs: startTime.UnixMicro()}
}
