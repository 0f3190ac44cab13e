package pki

import (
	"slices"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestPinFollowsOnlyRotationsThatControlNodesSigned(t *testing.T) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var authorities [3]*Authority
	for index := range authorities {
		var err error
		authorities[index], err = NewAuthority()
		requireSuccess(err)
	}
	signRotation := func(role ovgatev1.Role, issuerIndex, otherIndex int) *ovgatev1.Signed {
		files, err := authorities[issuerIndex].Issue(role, "node")
		requireSuccess(err)
		credentials, err := NewCredentials(files)
		requireSuccess(err)
		signed, err := credentials.Sign(&ovgatev1.Authorities{CaPem: slices.Concat(files.CA, authorities[otherIndex].CertificatePEM())})
		requireSuccess(err)
		return signed
	}
	verifyLast := func(rotations ...*ovgatev1.Signed) error {
		return VerifyAuthorities(authorities[2].CertificatePEM(), authorities[0].Pin(), rotations)
	}
	second := signRotation(ovgatev1.Role_ROLE_CONTROL, 1, 2)
	requireSuccess(verifyLast(second, signRotation(ovgatev1.Role_ROLE_CONTROL, 0, 1)))
	for description, first := range map[string]*ovgatev1.Signed{
		"missing": nil, "signed by a host": signRotation(ovgatev1.Role_ROLE_HOST, 0, 1), "signed by the successor": signRotation(ovgatev1.Role_ROLE_CONTROL, 1, 0),
	} {
		if verifyLast(first, second) == nil {
			t.Errorf("the last CA is accepted although the first rotation is %s", description)
		}
	}
}
