package pki

import (
	"bytes"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// FuzzVerify alters a signed ticket by XOR, because each process of the fuzzer has its own keys.
func FuzzVerify(f *testing.F) {
	_, issue := newIssuer(f)
	signer := issue(control, "control")
	original, err := signer.Sign(&ovgatev1.Ticket{Id: 1, Tenant: "demo"})
	if err != nil {
		f.Fatal(err)
	}
	applyMask := func(data, mask []byte) []byte {
		altered := append(bytes.Clone(data), make([]byte, max(0, len(mask)-len(data)))...)
		for index, bits := range mask {
			altered[index] ^= bits
		}
		return altered
	}
	f.Add([]byte{}, []byte{}, []byte{})
	f.Add([]byte{0, 1}, []byte{1}, make([]byte, 200))
	f.Fuzz(func(t *testing.T, payloadMask, signatureMask, certificateMask []byte) {
		signed := &ovgatev1.Signed{
			Payload: applyMask(original.Payload, payloadMask), Signature: applyMask(original.Signature, signatureMask), Certificate: applyMask(original.Certificate, certificateMask),
		}
		identity, err := signer.Verify(signed, &ovgatev1.Ticket{}, control)
		isSameDocument := bytes.Equal(signed.Payload, original.Payload) && bytes.Equal(signed.Signature, original.Signature)
		if err == nil && (!isSameDocument || identity != signer.Identity) || err != nil && isSameDocument && bytes.Equal(signed.Certificate, original.Certificate) {
			t.Errorf("Verify returned %v and %v for %v", identity, err, signed)
		}
		if _, err := signer.VerifyVerdict(signed); err == nil {
			t.Error("a ticket passes as a verdict")
		}
	})
}
