package model

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// getTestRegistration knows every host but "removed".
func getTestRegistration(name string) HostRegistration {
	if name == "" || name == "removed" {
		return HostRegistration{}
	}
	return HostRegistration{Endpoint: newTestHost(name).Endpoint}
}

func newTestHost(name string) Host {
	return Host{Name: name, Endpoint: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, name[0]}), 6081)}
}

func newRun(sender string, epoch Epoch, grants ...Grant) Claim {
	return Claim{Sender: sender, Location: Location{Epoch: epoch, State: StateRunning, Host: newTestHost(sender)}, Grants: grants}
}

func newAttachment(sender string, epoch Epoch) Claim {
	claim := newRun(sender, epoch)
	claim.IsUnconfirmed = true
	return claim
}

func newPause(sender, destination string, epoch Epoch, grants ...Grant) Claim {
	return Claim{Sender: sender, Location: Location{Epoch: epoch, State: StatePaused, Host: newTestHost(destination)}, Grants: grants}
}

func newDeletion(sender string, epoch Epoch, grants ...Grant) Claim {
	return Claim{Sender: sender, Location: Location{Epoch: epoch, State: StateDeleted}, Grants: grants}
}

func newGrant(from, to string, epoch Epoch) Grant { return Grant{From: from, To: to, Epoch: epoch} }

func setGeneration(claim Claim, generation Generation) Claim {
	claim.Location.Generation = generation
	for index := range claim.Grants {
		claim.Grants[index].Generation = generation
	}
	return claim
}

func setHost(claim Claim, host Host) Claim {
	claim.Location.Host = host
	return claim
}

func TestWhoMayStateALocation(t *testing.T) {
	type step struct {
		claim    Claim
		expected error
	}
	foreignEndpoint := newTestHost("x").Endpoint
	// Each script starts with the VM running on host a at epoch 5.
	for name, script := range map[string][]step{
		"migration":       {{newPause("a", "b", 6), nil}, {newRun("b", 6), nil}, {newPause("a", "b", 6), ErrOutdated}, {newRun("b", 6), nil}},
		"abort":           {{newPause("a", "b", 6), nil}, {newRun("a", 7), nil}, {newRun("b", 6), ErrOutdated}, {newRun("b", 8, newGrant("a", "b", 6)), ErrNotOwner}},
		"missed pause":    {{newRun("b", 6), ErrNotOwner}, {newRun("b", 6, newGrant("a", "b", 6)), nil}},
		"missed resume":   {{newPause("a", "b", 6), nil}, {newPause("b", "c", 7), nil}, {newRun("c", 7), nil}},
		"chain in parts":  {{newRun("c", 7, newGrant("b", "c", 7)), ErrNotOwner}, {newRun("c", 7, newGrant("a", "b", 6)), ErrNotOwner}, {newRun("c", 7, newGrant("b", "c", 7)), nil}},
		"no grant":        {{newRun("x", math.MaxUint64), ErrNotOwner}, {newRun("x", 5), ErrNotOwner}, {newPause("x", "b", 6), ErrNotOwner}, {newDeletion("x", 9), ErrNotOwner}},
		"own grant":       {{newRun("x", 6, newGrant("x", "x", 6)), ErrNotOwner}},
		"another's grant": {{newRun("x", 6, newGrant("a", "b", 6)), ErrNotOwner}, {setHost(newRun("x", 6), newTestHost("b")), ErrNotOwner}},
		"exact epoch":     {{newRun("a", 5, newGrant("a", "b", 1005)), nil}, {newAttachment("b", 1006), ErrNotOwner}, {newRun("b", 1004), ErrNotOwner}, {newAttachment("b", 1005), nil}},
		"later grant": {
			{newPause("a", "b", 6, newGrant("a", "b", 1005)), nil}, {newPause("a", "b", 6, newGrant("a", "c", 2005)), nil},
			{newRun("b", 1005, newGrant("a", "b", 1005)), ErrNotOwner}, {newRun("c", 2005), nil},
		},
		"owner's higher location":    {{newRun("a", 5, newGrant("a", "b", 1005)), nil}, {newRun("a", 1006), nil}, {newRun("b", 1007), ErrNotOwner}},
		"return":                     {{newRun("b", 6, newGrant("a", "b", 6)), nil}, {newAttachment("a", math.MaxUint64), ErrNotOwner}, {newRun("a", 7), nil}, {newRun("b", 8), ErrNotOwner}},
		"return after a later grant": {{newRun("b", 6, newGrant("a", "b", 6), newGrant("b", "c", 1006)), nil}, {newRun("a", 7), ErrNotOwner}},
		"former owner":               {{newRun("c", 7, newGrant("a", "b", 6), newGrant("b", "c", 7)), nil}, {newRun("x", 99, newGrant("", "a", 5), newGrant("a", "x", 99)), ErrNotOwner}},
		"deletion during a pause":    {{newPause("a", "b", 6), nil}, {newDeletion("b", 0), ErrNotOwner}, {newDeletion("a", 6), nil}, {newRun("b", 6), ErrOutdated}},
		"deletion after a move":      {{newRun("b", 6, newGrant("a", "b", 6)), nil}, {newDeletion("a", 6), ErrNotOwner}, {newDeletion("b", 0), nil}},
		"deletion overtakes a move":  {{newDeletion("b", 6, newGrant("a", "b", 6)), nil}},
		"endpoints": {
			{setHost(newRun("a", 6), Host{"a", foreignEndpoint}), ErrWrongEndpoint}, {setHost(newPause("a", "b", 6), Host{"b", foreignEndpoint}), ErrWrongEndpoint},
			{newPause("a", "removed", 6), ErrWrongEndpoint}, {setHost(newRun("a", 6), newTestHost("b")), ErrNotOwner},
		},
		"own generation": {{setGeneration(newRun("a", 6), 1), ErrNotOwner}, {setGeneration(newRun("b", 6, newGrant("a", "b", 6)), 1), ErrNotOwner}},
		"placement": {
			{setGeneration(newRun("c", 2, newGrant("", "b", 1), newGrant("b", "c", 2)), 1), nil}, {newRun("a", math.MaxUint64), ErrOutdated}, {newDeletion("a", 5), ErrNotOwner},
		},
	} {
		ownership := Ownership{Location: newRun("a", 5).Location}
		for index, step := range script {
			previous := ownership.Location
			var err error
			ownership, err = ownership.ApplyClaim(step.claim, getTestRegistration)
			isApplied := ownership.Location.State == step.claim.Location.State && ownership.Location.Host == step.claim.Location.Host
			if !errors.Is(err, step.expected) || (err == nil && !isApplied) || (err != nil && ownership.Location != previous) {
				t.Errorf("%s, step %d: the location is %+v with error %v, expected error %v", name, index, ownership.Location, err, step.expected)
			}
		}
	}
}

// A store of fc94469 has no source for a paused VM, so the directory cannot know who may abort the migration.
func TestAnyHostEndsAPauseWithoutASource(t *testing.T) {
	for source, expected := range map[string]error{"": nil, "a": ErrNotOwner} {
		paused := newPause("a", "b", 6).Location
		paused.Source = source
		if _, err := (Ownership{Location: paused}).ApplyClaim(newRun("c", 7), getTestRegistration); !errors.Is(err, expected) {
			t.Errorf("with source %q, the claim ended with %v, expected %v", source, err, expected)
		}
	}
}

func TestClaimCreatesNoVM(t *testing.T) {
	for _, claim := range []Claim{newRun("a", 1), newDeletion("a", 1), newRun("b", 2, newGrant("a", "b", 2))} {
		if result, err := (Ownership{}).ApplyClaim(claim, getTestRegistration); !errors.Is(err, ErrUnknownVM) || result.Location.State != 0 || len(result.Chain) > 0 {
			t.Errorf("claim %+v gave %+v and error %v, expected nothing and ErrUnknownVM", claim, result, err)
		}
	}
}

func TestPacketsComeOnlyFromTheChain(t *testing.T) {
	ownership := Ownership{Location: newRun("a", 5).Location}
	for _, step := range []struct {
		claim    Claim
		expected string
	}{
		{newRun("a", 5), "a"},
		{newPause("a", "b", 6), "a b"},
		{newRun("b", 6), "a b"},
		{newRun("b", 6, newGrant("b", "c", 1006)), "a b c"},
		{newRun("c", 1006), "b c"},
		{setGeneration(newRun("a", 1, newGrant("", "a", 1)), 1), "a"},
	} {
		ownership, _ = ownership.ApplyClaim(step.claim, getTestRegistration)
		hosts := slices.DeleteFunc([]string{"a", "b", "c", "x"}, func(host string) bool { return !ownership.AcceptsPackets(host) })
		if actual := strings.Join(hosts, " "); actual != step.expected {
			t.Errorf("after %+v, packets may come from %q, expected %q", step.claim.Location, actual, step.expected)
		}
	}
}

// A node may have stopped at any earlier location, with the grants that it had then.
func TestChainLeadsFromEveryEarlierLocation(t *testing.T) {
	hosts := []string{"a", "b", "c", "d"}
	rapid.Check(t, func(property *rapid.T) {
		owner, epoch := "a", Epoch(1)
		var chain Chain
		history := []Ownership{{Location: newRun(owner, epoch).Location}}
		present := func(claim Claim) {
			var result Ownership
			for _, earlier := range history {
				var err error
				if result, err = earlier.ApplyClaim(claim, getTestRegistration); err != nil || len(chain) > len(hosts)+1 {
					property.Fatalf("%+v got %+v: %v", earlier, claim, err)
				}
			}
			history = append(history, Ownership{Location: result.Location}, result)
		}
		for index := range rapid.IntRange(1, 20).Draw(property, "migration count") {
			destination := rapid.SampledFrom(hosts).Filter(func(host string) bool { return host != owner }).Draw(property, fmt.Sprint("destination ", index))
			epoch++
			chain = chain.Add(newGrant(owner, destination, epoch))
			present(newPause(owner, destination, epoch, chain...))
			if rapid.Bool().Draw(property, "abort") {
				epoch++
			} else {
				owner = destination
			}
			present(newRun(owner, epoch, chain...))
			if rapid.IntRange(0, 5).Draw(property, "report") == 5 {
				chain = chain.Add(newGrant("", owner, epoch))
			}
		}
	})
}
