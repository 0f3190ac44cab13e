package control

import (
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"path/filepath"
	"slices"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/control/enrollment"
	"github.com/ovgate/ovgate/internal/net/admission"
)

// A client discards the documents of removed nodes, so its proof of the next CA must not depend on a member.
func TestOfflineRotationReplacesThatOfAMember(t *testing.T) {
	var clusterDirectory string
	cluster := startCluster(t, 1, func(config *Config) {
		clusterDirectory = filepath.Dir(config.DataDirectory)
		requireSuccess(t, enrollment.AddAuthority(clusterDirectory))
	})
	broker := ovgatev1connect.NewBrokerServiceClient(bearerClient{cluster.transport, ""}, "https://"+cluster.configs[0].Listen)
	hash := sha256.Sum256([]byte(cluster.operatorToken))
	waitForAuthority := func(description string, isExpected func(*ovgatev1.GetAuthorityResponse) bool) {
		waitUntil(t, description, func() error {
			response, err := broker.GetAuthority(t.Context(), &ovgatev1.GetAuthorityRequest{TokenHint: admission.TokenHint(hash[:])})
			if err == nil && !isExpected(response) {
				return errors.New("the broker's rotations lack it")
			}
			return err
		})
	}
	// The broker adds one document that is not stored.
	waitForAuthority("the member's stored rotation", func(response *ovgatev1.GetAuthorityResponse) bool { return len(response.Rotations) == 2 })

	rotations, err := pki.LoadRotations(clusterDirectory)
	requireSuccess(t, err)
	requireSuccess(t, pki.SaveRotations(cluster.configs[0].Credentials, rotations))
	waitForAuthority("a proof without the member", func(response *ovgatev1.GetAuthorityResponse) bool {
		remaining := slices.DeleteFunc(response.Rotations, func(signed *ovgatev1.Signed) bool {
			signer, err := x509.ParseCertificate(signed.Certificate)
			requireSuccess(t, err)
			return pki.GetIdentity(signer).Name == "control-0"
		})
		return pki.IsSuccessor(response.CaPem, cluster.authority.CertificatePEM(), remaining)
	})
}
