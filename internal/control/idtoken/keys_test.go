package idtoken

import (
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"testing"
)

func TestKeyWithANegativeSerialNumberIsUsable(t *testing.T) {
	private, template := newKey(0), &x509.Certificate{SerialNumber: big.NewInt(0x1234)}
	certificate, err := x509.CreateCertificate(nil, template, template, private.Public(), private)
	if err != nil {
		t.Fatal(err)
	}
	// CreateCertificate refuses a negative number. The first 0x12 is the serial number's high byte.
	certificate[slices.Index(certificate, 0x12)] |= 0x80
	if _, err := x509.ParseCertificate(certificate); fmt.Sprint(err) != "x509: negative serial number" {
		t.Fatalf("the certificate gives error %v, expected a negative serial number", err)
	}
	encoded := fmt.Appendf(nil, `{"kty":"OKP","crv":"Ed25519","x":%q,"x5c":[%q]}`, base64.RawURLEncoding.EncodeToString(private[32:]), base64.StdEncoding.EncodeToString(certificate))
	if keys := parseKeys([]json.RawMessage{encoded}); fmt.Sprint(keys) != fmt.Sprintf("[%v]", private.Public()) {
		t.Errorf("the keys are %v, expected %v", keys, private.Public())
	}
}
