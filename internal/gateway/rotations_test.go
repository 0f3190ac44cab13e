package gateway

import (
	"crypto/tls"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
)

// replaceAuthorities replaces a new CA count times. It returns each CA, and the documents in the order of their creation.
// Each is signed by signerCount control nodes, whose certificates date from the activation of their CA.
func replaceAuthorities(t *testing.T, count, signerCount int) (caPEMs [][]byte, rotations []*ovgatev1.Signed) {
	t.Helper()
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	directory := t.TempDir()
	loadAuthority := func() *pki.Authority {
		authority, err := pki.LoadAuthority(directory)
		requireNoError(err)
		return authority
	}
	signers := make([]*pki.Credentials, signerCount)
	issueSigners := func() {
		for index := range signers {
			files, err := loadAuthority().Issue(ovgatev1.Role_ROLE_CONTROL, "control")
			requireNoError(err)
			signers[index], err = pki.NewCredentials(files)
			requireNoError(err)
		}
	}
	signAuthorities := func() {
		for _, signer := range signers {
			signed, err := signer.Sign(&ovgatev1.Authorities{CaPem: loadAuthority().CertificatePEM()})
			requireNoError(err)
			rotations = append(rotations, signed)
		}
	}
	authority, err := pki.NewAuthority()
	requireNoError(errors.Join(err, authority.Save(directory)))
	caPEMs = append(caPEMs, authority.CertificatePEM())
	issueSigners()
	for range count {
		time.Sleep(time.Hour)
		requireNoError(pki.AddAuthority(directory))
		signAuthorities()
		requireNoError(pki.ActivateAuthority(directory))
		issueSigners()
		signAuthorities()
		requireNoError(pki.RetireAuthorities(directory))
		caPEMs = append(caPEMs, loadAuthority().CertificatePEM())
	}
	return caPEMs, rotations
}

func TestStapledRotationsProveTheLastTwoReplacements(t *testing.T) {
	checkRotations := func(t *testing.T, signerCount int, isReversed bool) {
		caPEMs, rotations := replaceAuthorities(t, 3, signerCount)
		if isReversed {
			slices.Reverse(rotations)
		}
		var list rotationList
		for _, signed := range rotations {
			list.addRotation(signed)
		}
		keyPair, err := list.stapleRotations(&tls.Certificate{}, caPEMs[3])
		response := &ovgatev1.GetAuthorityResponse{}
		if err := errors.Join(err, proto.Unmarshal(keyPair.OCSPStaple, response)); err != nil {
			t.Fatal(err)
		}
		if len(response.Rotations) != maxStapledRotationCount || !pki.IsSuccessor(response.CaPem, caPEMs[1], response.Rotations) {
			t.Errorf("the %d stapled documents do not prove two replacements, expected %d that do", len(response.Rotations), maxStapledRotationCount)
		}
	}
	t.Run("concurrent signers", func(t *testing.T) { synctest.Test(t, func(t *testing.T) { checkRotations(t, 2, false) }) })
	t.Run("unordered snapshot", func(t *testing.T) { synctest.Test(t, func(t *testing.T) { checkRotations(t, 1, true) }) })
}
