package qemu

import (
	"testing"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestOnlyAHostThatMayHaveTheGuestIsEntitled(t *testing.T) {
	offer, err := proto.Marshal(&ovgatev1.Transfer{Source: &ovgatev1.HostIdentity{Name: "a"}})
	if err != nil {
		t.Fatal(err)
	}
	domain := &ovgatev1.DomainRecord{RunId: []byte("run")}
	for name, test := range map[string]struct {
		left             departure
		requester, runID string
		isEntitled       bool
	}{
		"source of a QEMU process":  {departure{record: &ovgatev1.QEMURecord{ReceivedOffer: offer}}, "a", "", true},
		"another host":              {departure{record: &ovgatev1.QEMURecord{ReceivedOffer: offer}}, "b", "", false},
		"holder of the run":         {departure{record: &ovgatev1.QEMURecord{Domain: domain}}, "b", "run", true},
		"holder of another run":     {departure{record: &ovgatev1.QEMURecord{Domain: domain}}, "b", "other", false},
		"second holder":             {departure{record: &ovgatev1.QEMURecord{Domain: domain}, grantee: "c"}, "b", "run", false},
		"domain with a destination": {departure{record: &ovgatev1.QEMURecord{Domain: domain, Destination: &ovgatev1.HostIdentity{Name: "c"}}}, "b", "run", false},
	} {
		if isEntitled := test.left.isEntitled(test.requester, []byte(test.runID)); isEntitled != test.isEntitled {
			t.Errorf("%s: isEntitled is %t, expected %t", name, isEntitled, test.isEntitled)
		}
	}
}
