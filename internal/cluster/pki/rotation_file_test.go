package pki

import (
	"testing"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestOnlyAValidOfflineRotationSupersedesThatOfANode(t *testing.T) {
	authority, err := NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	signAs := func(name string) *ovgatev1.Signed {
		files, err := authority.Issue(ovgatev1.Role_ROLE_CONTROL, name)
		if err != nil {
			t.Fatal(err)
		}
		credentials, err := NewCredentials(files)
		if err != nil {
			t.Fatal(err)
		}
		signed, err := credentials.Sign(&ovgatev1.Authorities{CaPem: files.CA})
		if err != nil {
			t.Fatal(err)
		}
		return signed
	}
	member, offline := signAs("control-0"), signAs(offlineSignerName)
	damaged := proto.CloneOf(offline)
	damaged.Signature[0] ^= 1
	for name, test := range map[string]struct {
		signed, stored *ovgatev1.Signed
		expected       bool
	}{
		"first document":        {member, nil, true},
		"offline after member":  {offline, member, true},
		"member after member":   {signAs("control-1"), member, false},
		"member after offline":  {member, offline, false},
		"offline after itself":  {offline, offline, false},
		"offline after offline": {signAs(offlineSignerName), offline, false},
		"damaged after member":  {damaged, member, false},
	} {
		if actual := (Rotation{Signed: test.signed}).Supersedes(test.stored); actual != test.expected {
			t.Errorf("%s: Supersedes is %t, expected %t", name, actual, test.expected)
		}
	}
}
