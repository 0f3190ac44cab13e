package gateway

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// maxStapledRotationCount covers two replacements of the CA during a session, each with a document by the old CA and one by the new.
const maxStapledRotationCount = 4

// rotationList holds the latest signed Authorities of the feed. The zero value is ready for use.
type rotationList struct {
	mutex sync.Mutex
	// rotations is sorted by the age of the signer's certificate, the newest first.
	rotations []*ovgatev1.Signed
}

func getSignerIssueTime(signed *ovgatev1.Signed) time.Time {
	certificate, err := x509.ParseCertificate(signed.Certificate)
	if err != nil {
		return time.Time{}
	}
	return certificate.NotBefore
}

func (list *rotationList) addRotation(signed *ovgatev1.Signed) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if slices.ContainsFunc(list.rotations, func(known *ovgatev1.Signed) bool { return bytes.Equal(known.Signature, signed.Signature) }) {
		return
	}
	rotations := append([]*ovgatev1.Signed{signed}, list.rotations...)
	slices.SortStableFunc(rotations, func(a, b *ovgatev1.Signed) int { return getSignerIssueTime(b).Compare(getSignerIssueTime(a)) })
	list.rotations = rotations[:min(len(rotations), maxStapledRotationCount)]
}

// stapleRotations returns keyPair with a GetAuthorityResponse in place of an OCSP response. By that, a client
// that has missed a replacement of the CA verifies the certificate without a broker.
func (list *rotationList) stapleRotations(keyPair *tls.Certificate, caPEM []byte) (_ *tls.Certificate, err error) {
	list.mutex.Lock()
	rotations := list.rotations
	list.mutex.Unlock()
	if len(rotations) == 0 {
		return keyPair, nil
	}
	stapled := *keyPair
	stapled.OCSPStaple, err = proto.Marshal(&ovgatev1.GetAuthorityResponse{CaPem: caPEM, Rotations: rotations})
	return &stapled, err
}
