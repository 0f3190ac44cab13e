package store_test

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/control/store"
)

func (c *testCluster) waitForLeaderIndex(t *testing.T) (leaderIndex int) {
	waitUntil(t, "a member leads", func() bool {
		leaderIndex = slices.IndexFunc(c.allIndexes(), func(index int) bool { return c.store(index).IsLeader() })
		return leaderIndex >= 0
	})
	return leaderIndex
}

func TestMemberThatCommitsNothingIsNotRunning(t *testing.T) {
	c := newCluster(t, 3)
	leaderIndex := c.waitForLeaderIndex(t)
	leader, hungIndex := c.store(leaderIndex), (leaderIndex+1)%3
	waitUntil(t, "two peers run", func() bool { return len(leader.ListRunningPeers(t.Context())) == 2 })
	defer c.store(hungIndex).BlockDatabase()()
	for _, certificate := range leader.ListRunningPeers(t.Context()) {
		if name := certificate.Subject.CommonName; name == c.configs[hungIndex].Name {
			t.Errorf("%s counts as running, although it applies no write", name)
		}
	}
}

func TestStartCopiesNoLeaderThatCommitsNothing(t *testing.T) {
	c := newCluster(t, 3)
	leaderIndex := c.waitForLeaderIndex(t)
	follower := c.store((leaderIndex + 1) % 3)
	defer c.store(leaderIndex).BlockDatabase()()
	if name := follower.FindLeaderName(t.Context()); name == c.configs[leaderIndex].Name {
		t.Errorf("a start would copy %s, although it applies no write", name)
	}
}

func TestChangedCAFileEndsNoStoreBesideAMemberThatCommitsNothing(t *testing.T) {
	c := newCluster(t, 3)
	leaderIndex := c.waitForLeaderIndex(t)
	leader, path := c.store(leaderIndex), c.configs[leaderIndex].TLS.CAFile
	unblock := c.store((leaderIndex + 1) % 3).BlockDatabase()
	defer unblock()
	original, readErr := os.ReadFile(path)
	next, err := pki.NewAuthority()
	requireSuccess(t, errors.Join(readErr, err))
	requireSuccess(t, os.WriteFile(path, append(original, next.CertificatePEM()...), 0o600))
	select {
	case <-leader.Done():
		t.Fatalf("the store ended with %v, although its start would wait for the member that applies no write", leader.Err())
	case <-time.After(6 * time.Second):
	}
	unblock()
	waitUntil(t, "the store ends", func() bool { return errors.Is(leader.Err(), store.ErrAuthoritiesChanged) })
}
