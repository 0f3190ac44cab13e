package gateway

import (
	"slices"
	"strings"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
)

func TestWitnessesOverlapEveryQuorum(t *testing.T) {
	for nodeCount := 2; nodeCount <= 128; nodeCount++ {
		// A quorum has half of the nodes, and the lost gateway is one of the others.
		lostPeerCount := nodeCount/2 - 1
		if count := len(selectWitnesses(slices.Repeat([]string{"192.0.2.100:7446"}, nodeCount-1))); count <= lostPeerCount {
			t.Errorf("%d gateways list %d witnesses, expected more than %d", nodeCount, count, lostPeerCount)
		}
	}
	if size := len(strings.Join(selectWitnesses(slices.Repeat([]string{strings.Repeat("a", 259)}, 100)), "")); size > maxWitnessListSize {
		t.Errorf("long names take %d bytes, expected at most %d", size, maxWitnessListSize)
	}
}

func TestWitnessesNameAReplacedCA(t *testing.T) {
	var generations [2]*pki.Credentials
	for index := range generations {
		authority, err := pki.NewAuthority()
		if err != nil {
			t.Fatal(err)
		}
		files, err := authority.Issue(ovgatev1.Role_ROLE_GATEWAY, "gateway-0")
		if err == nil {
			generations[index], err = pki.NewCredentials(files)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	var views peerViews
	if caPEM := views.getVerdictCAPEM(generations[0]); caPEM != nil {
		t.Errorf("the list before a replacement has %q, expected no CA", caPEM)
	}
	if caPEM := views.getVerdictCAPEM(generations[1]); !slices.Equal(caPEM, generations[1].CAPEM()) {
		t.Errorf("the list after a replacement has %q, expected the new CA", caPEM)
	}
}
