package qemu

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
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
		"source of a QEMU process": {departure{record: &ovgatev1.QEMURecord{ReceivedOffer: offer}}, "a", "", true},
		"another host":             {departure{record: &ovgatev1.QEMURecord{ReceivedOffer: offer}}, "b", "", false},
		"holder of the run":        {departure{record: &ovgatev1.QEMURecord{Domain: domain}}, "b", "run", true},
		"holder of another run":    {departure{record: &ovgatev1.QEMURecord{Domain: domain}}, "b", "other", false},
		"second holder":            {departure{record: &ovgatev1.QEMURecord{Domain: domain}, grantee: "c"}, "b", "run", false},
	} {
		if isEntitled := test.left.isEntitled(test.requester, []byte(test.runID)); isEntitled != test.isEntitled {
			t.Errorf("%s: isEntitled is %t, expected %t", name, isEntitled, test.isEntitled)
		}
	}
}

var errNoLocation = errors.New("no node has a location")

// destinationAgent ends each request for a grant that gets beyond the question to the destination.
type destinationAgent struct {
	Agent
	mayHaveGuest, hasAnswer bool
}

func (agent destinationAgent) AskDestination(context.Context, model.Host, model.VMID, model.Epoch) (mayHaveGuest, hasAnswer bool) {
	return agent.mayHaveGuest, agent.hasAnswer
}

func (destinationAgent) FindLocation(context.Context, model.VMID) (model.Location, error) {
	return model.Location{}, errNoLocation
}

func TestKnownDestinationPrecedesOtherRequesters(t *testing.T) {
	for name, test := range map[string]struct {
		requester  string
		agent      destinationAgent
		isEntitled bool
	}{
		"the destination itself":      {"c", destinationAgent{}, true},
		"destination with the guest":  {"b", destinationAgent{mayHaveGuest: true, hasAnswer: true}, false},
		"silent destination":          {"b", destinationAgent{}, false},
		"destination without a guest": {"b", destinationAgent{hasAnswer: true}, true},
	} {
		set, id, runID := NewSet(t.Context(), Config{Agent: test.agent}), model.VMID{1}, []byte("run")
		set.AddDeparture(&ovgatev1.QEMURecord{Vm: &ovgatev1.VMIdentity{Id: id.String()}, Domain: &ovgatev1.DomainRecord{RunId: runID}, Destination: &ovgatev1.HostIdentity{Name: "c"}})
		if _, err := set.SignRequestedGrant(test.requester, id, runID); errors.Is(err, errNoLocation) != test.isEntitled {
			t.Errorf("%s: the error is %v, expected an entitled requester: %t", name, err, test.isEntitled)
		}
	}
}

// ownerAgent is the host "a", whose VM belongs to owner.
type ownerAgent struct {
	Agent
	owner string
}

func (ownerAgent) Host() model.Host { return model.Host{Name: "a"} }

func (ownerAgent) GetEntry(model.VMID) placement.Entry { return placement.Entry{} }

func (agent ownerAgent) FindLocation(context.Context, model.VMID) (model.Location, error) {
	return model.Location{State: model.StateRunning, Host: model.Host{Name: agent.owner}}, nil
}

func TestOfferExpiresOnlyAfterItsDestinationOwnsTheVM(t *testing.T) {
	for owner, isExpected := range map[string]bool{"a": true, "b": false} {
		set, id := NewSet(t.Context(), Config{Agent: ownerAgent{owner: owner}, DataDirectory: t.TempDir()}), model.VMID{1}
		set.AddDeparture(&ovgatev1.QEMURecord{Vm: &ovgatev1.VMIdentity{Id: id.String()}, Destination: &ovgatev1.HostIdentity{Name: "b"}})
		set.RemoveExpiredDepartures(time.Now().Add(2 * departureRetention))
		set.goroutines.Wait()
		if isOutstanding := set.FindRecord(id) != nil; isOutstanding != isExpected {
			t.Errorf("with the owner %s, isOutstanding is %t, expected %t", owner, isOutstanding, isExpected)
		}
	}
}
