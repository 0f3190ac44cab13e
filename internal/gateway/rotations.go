package gateway

import (
	"bytes"
	"crypto/tls"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
)

// maxStapledRotationCount covers two replacements of the CA during a session, each with a document by the old CA and one by the new.
const maxStapledRotationCount = 4

// rotationList holds the latest signed Authorities of the feed. The zero value is ready for use.
type rotationList struct {
	mutex sync.Mutex
	// rotations is sorted by addedAt, the newest first.
	rotations []describedRotation
}

// describedRotation has the results of pki.DescribeRotation for signed.
type describedRotation struct {
	signed    *ovgatev1.Signed
	issuerPin string
	addedAt   time.Time
}

// addRotation replaces the same document by the same CA, since several control nodes can sign and store it at once.
func (list *rotationList) addRotation(signed *ovgatev1.Signed) {
	issuerPin, addedAt := pki.DescribeRotation(signed)
	list.mutex.Lock()
	defer list.mutex.Unlock()
	rotations := slices.DeleteFunc(list.rotations, func(known describedRotation) bool {
		return known.issuerPin == issuerPin && bytes.Equal(known.signed.Payload, signed.Payload)
	})
	rotations = slices.Insert(rotations, 0, describedRotation{signed, issuerPin, addedAt})
	slices.SortStableFunc(rotations, func(a, b describedRotation) int { return b.addedAt.Compare(a.addedAt) })
	list.rotations = rotations[:min(len(rotations), maxStapledRotationCount)]
}

// stapleRotations returns keyPair with a GetAuthorityResponse in place of an OCSP response. By that, a client
// that has missed a replacement of the CA verifies the certificate without a broker.
func (list *rotationList) stapleRotations(keyPair *tls.Certificate, caPEM []byte) (_ *tls.Certificate, err error) {
	var rotations []*ovgatev1.Signed
	list.mutex.Lock()
	for _, rotation := range list.rotations {
		rotations = append(rotations, rotation.signed)
	}
	list.mutex.Unlock()
	if len(rotations) == 0 {
		return keyPair, nil
	}
	stapled := *keyPair
	stapled.OCSPStaple, err = proto.Marshal(&ovgatev1.GetAuthorityResponse{CaPem: caPEM, Rotations: rotations})
	return &stapled, err
}
