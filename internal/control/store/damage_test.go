package store_test

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

const (
	databasePattern = "member/snap/db"
	logPattern      = "member/wal/*.wal"
	sectorBytes     = 512
)

var damagedValue = []byte("value-42")

// damageFunc changes the content of a file.
type damageFunc func(content []byte)

func listOffsets(content, pattern []byte) (offsets []int) {
	for start := 0; ; {
		index := bytes.Index(content[start:], pattern)
		if index < 0 {
			return offsets
		}
		offsets, start = append(offsets, start+index), start+index+1
	}
}

func flipValueBit(content []byte) {
	for _, offset := range listOffsets(content, damagedValue) {
		content[offset] ^= 1
	}
}

func zeroValueSector(content []byte) {
	for _, offset := range listOffsets(content, damagedValue) {
		clear(content[offset/sectorBytes*sectorBytes:][:sectorBytes])
	}
}

// findFile returns the last file that matches pattern in the member's current replica.
func (c *testCluster) findFile(index int, pattern string) string {
	paths, err := filepath.Glob(filepath.Join(c.configs[index].DataDirectory, "replica-*", pattern))
	if err != nil || len(paths) == 0 {
		c.t.Fatalf("no file matches %s: %v", pattern, err)
	}
	return paths[len(paths)-1]
}

// damageFile passes the first MiB of the file to damage, and writes only the changed bytes, since etcd may have it open.
func damageFile(t testing.TB, path string, damage damageFunc) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	requireSuccess(t, err)
	defer file.Close()
	original, err := io.ReadAll(io.LimitReader(file, 1<<20))
	requireSuccess(t, err)
	content := slices.Clone(original)
	damage(content)
	if bytes.Equal(content, original) {
		t.Fatalf("%s is unchanged", path)
	}
	for offset := range content {
		if content[offset] != original[offset] {
			_, err := file.WriteAt(content[offset:offset+1], int64(offset))
			requireSuccess(t, err)
		}
	}
}

func (c *testCluster) findLeader() (leader int) {
	waitUntil(c.t, "a member leads", func() bool {
		leader = slices.IndexFunc(c.allIndexes(), func(index int) bool { return c.store(index).IsLeader() })
		return leader >= 0
	})
	return leader
}

// reopenUntilReady opens each store that has ended again, as a control node does.
func (c *testCluster) reopenUntilReady() {
	waitUntil(c.t, "all members are ready", func() bool {
		for index := range c.configs {
			if opened := c.store(index); opened != nil && opened.Err() != nil {
				c.stop(index)
				c.start(index)
			}
		}
		return !slices.ContainsFunc(c.allIndexes(), func(index int) bool { return c.store(index) == nil })
	})
}

// newFilledCluster marks the test as parallel. No compaction becomes due, because one that reads a damaged key ends the process.
func newFilledCluster(t *testing.T, memberCount int) *testCluster {
	t.Parallel()
	c := newStoppedCluster(t, storetest.NewConfigs(t, memberCount))
	for index := range c.configs {
		c.configs[index].SetCompactionRetention(time.Hour)
	}
	c.startAndWait(c.allIndexes()...)
	c.writeRecords(0, 105)
	for index := range c.configs {
		requireSuccess(t, c.store(index).Backup(t.Context(), io.Discard)) // This commits the database.
	}
	return c
}

func TestOneDamagedDiskLosesNoWrite(t *testing.T) {
	t.Parallel()
	for fileName, pattern := range map[string]string{"database": databasePattern, "log": logPattern} {
		for damageName, damage := range map[string]damageFunc{"bit": flipValueBit, "sector": zeroValueSector} {
			for role, leaderOffset := range map[string]int{"leader": 0, "follower": 1} {
				for state, isRunning := range map[string]bool{"running": true, "stopped": false} {
					t.Run(fmt.Sprint(fileName, " ", damageName, " ", state, " ", role), func(t *testing.T) {
						c := newFilledCluster(t, 3)
						damaged := (c.findLeader() + leaderOffset) % 3
						if !isRunning {
							c.stop(0, 1, 2)
						}
						damageFile(t, c.findFile(damaged, pattern), damage)
						if !isRunning {
							c.startAndWait(0, 1, 2)
							c.verifyRecords(0, 1, 2)
						}
						for offset := range 3 {
							index := (damaged + 1 + offset) % 3
							c.stop(index)
							c.start(index)
							c.reopenUntilReady()
							c.writeRecords(index, 1)
							c.verifyRecords(index)
						}
					})
				}
			}
		}
	}
}

func TestDamagedMemberNeitherListsNorBacksUp(t *testing.T) {
	t.Parallel()
	for name, read := range map[string]func(context.Context, *store.Store) error{
		"backup": func(ctx context.Context, opened *store.Store) error { return opened.Backup(ctx, io.Discard) },
		"follow": func(ctx context.Context, opened *store.Store) error {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			return opened.Follow(ctx, recordPrefix, func(store.Update) { cancel() })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newFilledCluster(t, 3)
			damageFile(t, c.findFile(1, databasePattern), flipValueBit)
			requireErrorText(t, read(t.Context(), c.store(1)), "store replica is damaged")
			c.reopenUntilReady()
			c.verifyRecords(0, 1, 2)
		})
	}
}

func TestDamageOfAllDisksOverwritesNothing(t *testing.T) {
	c := newFilledCluster(t, 3)
	c.stop(0, 1, 2)
	var paths []string
	for index := range 3 {
		paths = append(paths, c.findFile(index, databasePattern))
		damageFile(t, paths[index], flipValueBit)
	}
	c.start(0, 1, 2)
	c.requireWaiting("control-0, control-1, control-2 is damaged; restore a backup", 0, 1, 2)
	c.stop(0, 1, 2)
	damageFile(t, paths[2], func(content []byte) { copy(content, bytes.ReplaceAll(content, []byte("walue-42"), damagedValue)) })
	c.startAndWait(0, 1, 2)
	c.verifyRecords(0, 1, 2)
}

func TestSingleMemberRefusesALogThatEndsEarly(t *testing.T) {
	c := newFilledCluster(t, 1)
	c.stop(0)
	damageFile(t, c.findFile(0, logPattern), func(content []byte) {
		clear(content[bytes.Index(content, damagedValue)/sectorBytes*sectorBytes:])
	})
	c.start(0)
	c.requireWaiting("is damaged; restore a backup", 0)
}

func TestSingleMemberRefusesALogThatEndsEarlyAfterItsDatabase(t *testing.T) {
	c := newCluster(t, 1)
	c.stop(0)
	// After a SIGKILL, the database lacks the last writes.
	earlierDatabase, err := os.ReadFile(c.findFile(0, databasePattern))
	requireSuccess(t, err)
	c.startAndWait(0)
	putKey(t, c.store(0), "key", strings.Repeat("a", 2*sectorBytes)+"first lost write")
	c.writeRecords(0, 10)
	requireSuccess(t, c.store(0).Backup(t.Context(), io.Discard)) // It waits for the last checksum.
	c.stop(0)
	requireSuccess(t, os.WriteFile(c.findFile(0, databasePattern), earlierDatabase, 0o600))
	damageFile(t, c.findFile(0, logPattern), func(content []byte) {
		clear(content[bytes.Index(content, []byte("first lost write"))/sectorBytes*sectorBytes:][:sectorBytes])
	})
	c.start(0)
	c.requireWaiting("is damaged; restore a backup", 0)
}

func TestRandomDamageIsDetectedOrHarmless(t *testing.T) {
	c := newFilledCluster(t, 1)
	c.stop(0)
	expected, err := store.DescribeReplica(c.configs[0])
	requireSuccess(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	for _, pattern := range []string{databasePattern, logPattern, "checksums"} {
		path := c.findFile(0, pattern)
		original, err := os.ReadFile(path)
		requireSuccess(t, err)
		original = bytes.TrimRight(original[:min(len(original), 1<<20)], "\x00")
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		requireSuccess(t, err)
		defer file.Close()
		for round := range 300 {
			offset := random.IntN(len(original))
			for original[offset] == 0 && random.IntN(8) > 0 {
				offset = random.IntN(len(original))
			}
			replacement := []byte{original[offset] ^ 1<<random.IntN(8)}
			if round%5 == 0 {
				offset -= offset % sectorBytes
				replacement = make([]byte, min(sectorBytes, len(original)-offset))
			}
			_, err := file.WriteAt(replacement, int64(offset))
			requireSuccess(t, err)
			// A damaged checksum file must not make an intact database unusable.
			if actual, err := store.DescribeReplica(c.configs[0]); err == nil && actual != expected || err != nil && pattern == "checksums" {
				t.Errorf("%d damaged bytes at offset %d of %s changed the replica, with error %v", len(replacement), offset, pattern, err)
			}
			_, err = file.WriteAt(original[offset:][:len(replacement)], int64(offset))
			requireSuccess(t, err)
		}
	}
}

func TestStoredSpaceAlarmIsCleared(t *testing.T) {
	c := newCluster(t, 3)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := etcdserverpb.NewMaintenanceClient(c.store(0).Client().ActiveConnection()).Alarm(ctx,
		&etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: etcdserverpb.AlarmType_NOSPACE})
	requireSuccess(t, err)
	c.stop(0, 1, 2)
	c.startAndWait(0, 1, 2)
	c.writeRecords(1, 5)
	c.verifyRecords(0, 1, 2)
}

// newClusterThatNeedsASnapshot returns a cluster whose follower is cut off, and behind the leader's log.
func newClusterThatNeedsASnapshot(t *testing.T) (c *testCluster, leader, follower int, reconnect func()) {
	c = newStoppedCluster(t, storetest.NewConfigs(t, 3))
	var isIsolated [3]atomic.Bool
	for index := range c.configs {
		c.configs[index].CheckPeer = func(*x509.Certificate) error {
			if isIsolated[index].Load() {
				return errors.New("the member is isolated")
			}
			return nil
		}
	}
	c.startAndWait(0, 1, 2)
	leader = c.findLeader()
	follower = (leader + 1) % 3
	isIsolated[follower].Store(true)
	waitUntil(t, "the follower has cut its streams", func() bool { return !c.tryWrite(follower) })
	// etcd keeps 5,000 entries for a follower that is behind.
	var writers sync.WaitGroup
	for range 100 {
		writers.Go(func() { c.writeRecords(leader, 55) })
	}
	writers.Wait()
	revision, err := c.store(leader).ConfirmQuorum(t.Context())
	requireSuccess(t, err)
	_, err = c.store(leader).Client().Compact(t.Context(), revision, clientv3.WithCompactPhysical())
	requireSuccess(t, err)
	return c, leader, follower, func() { isIsolated[follower].Store(false) }
}

func TestRaftSnapshotThatItsReceiverDamagesIsDetected(t *testing.T) {
	t.Parallel()
	c, _, follower, reconnect := newClusterThatNeedsASnapshot(t)
	c.store(follower).SetSnapshotDamage(flipValueBit)
	reconnect()
	waitUntil(t, "the follower ends or makes a backup", func() bool {
		return c.store(follower).Err() != nil || c.tryWrite(follower) && c.store(follower).Backup(t.Context(), io.Discard) == nil
	})
	requireErrorText(t, c.store(follower).Err(), "store replica is damaged")
	c.reopenUntilReady()
	c.verifyRecords(0, 1, 2)
}

func TestWriteWithoutAChecksumPassesNoVerification(t *testing.T) {
	c := newFilledCluster(t, 1)
	requireSuccess(t, c.store(0).VerifyDatabase())
	c.store(0).StopRecorder()
	c.writeRecords(0, 1)
	requireErrorText(t, c.store(0).VerifyDatabase(), "has no checksum")
	requireSuccess(t, c.store(0).Err())
}

func TestRaftSnapshotIsVerified(t *testing.T) {
	t.Parallel()
	for name, isDamaged := range map[string]bool{"intact leader": false, "damaged leader": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, leader, follower, reconnect := newClusterThatNeedsASnapshot(t)
			if isDamaged {
				damageFile(t, c.findFile(leader, databasePattern), flipValueBit)
			}
			reconnect()
			waitUntil(t, "the follower has caught up", func() bool {
				if c.store(leader) != nil && c.store(leader).Err() != nil {
					c.stop(leader)
					c.start(leader)
				}
				return c.tryWrite(follower)
			})
			c.verifyRecords(follower)
			waitUntil(t, "the follower makes a backup", func() bool { return c.store(follower).Backup(t.Context(), io.Discard) == nil })
		})
	}
}

func TestDamagedRevisionChangesNoTransactionsOutcome(t *testing.T) {
	c := newFilledCluster(t, 3) // bbolt may read a small bucket from a copy in memory.
	const key = "/compared-key"
	written, err := c.store(0).Client().Put(t.Context(), key, "old")
	requireSuccess(t, err)
	_, err = c.store(1).ConfirmQuorum(t.Context())
	requireSuccess(t, err)
	requireSuccess(t, c.store(1).Backup(t.Context(), io.Discard)) // This commits the database.
	revision := written.Header.Revision
	prefix, err := proto.Marshal(&mvccpb.KeyValue{Key: []byte(key), CreateRevision: revision, ModRevision: revision})
	requireSuccess(t, err)
	damageFile(t, c.findFile(1, databasePattern), func(content []byte) {
		for _, offset := range listOffsets(content, prefix) {
			content[offset+len(prefix)-1] ^= 1
		}
	})

	response, err := c.store(0).Client().Txn(t.Context()).If(clientv3.Compare(clientv3.ModRevision(key), "=", revision)).
		Then(clientv3.OpPut(key, "committed")).Else(clientv3.OpPut(key, "conflict")).Commit()
	requireSuccess(t, err)
	waitUntil(t, "the damaged member applies the transaction", func() bool { return c.store(1).ReadLocalValue(t.Context(), key) != "old" })
	if value := c.store(1).ReadLocalValue(t.Context(), key); value != "committed" || !response.Succeeded {
		t.Fatalf("the damaged member has the value %q after a transaction with success %t, expected a commit on both", value, response.Succeeded)
	}
	requireErrorText(t, c.store(1).Err(), "store replica is damaged")
	c.reopenUntilReady()
}

// removeChecksums stops the cluster, and leaves the replicas of a version without checksums.
func (c *testCluster) removeChecksums() {
	c.stop(c.allIndexes()...)
	for index := range c.configs {
		requireSuccess(c.t, os.Remove(c.findFile(index, "checksums")))
	}
}

func TestDamageBeforeAnUpgradeIsOutvoted(t *testing.T) {
	t.Parallel()
	for damaged := range 3 {
		t.Run(fmt.Sprint(damaged), func(t *testing.T) {
			c := newFilledCluster(t, 3)
			c.removeChecksums()
			damageFile(t, c.findFile(damaged, databasePattern), flipValueBit)
			c.start(0, 1, 2)
			// A damaged replica with the newest log needs the operator. An unneeded repair does no harm.
			waitUntil(t, "the damaged member is ready or has no majority", func() bool {
				reason := c.members[damaged].Load().waitReason.Load()
				return c.store(damaged) != nil || (reason != nil && strings.Contains(*reason, "no majority"))
			})
			if c.store(damaged) == nil {
				c.stop(damaged)
				c.eraseDisk(damaged)
				c.start(damaged)
			}
			c.waitUntilReady(0, 1, 2)
			c.verifyRecords(0, 1, 2)
		})
	}
}

func TestDamageBeforeAnUpgradeStopsMembersWithoutAMajority(t *testing.T) {
	c := newFilledCluster(t, 3)
	c.removeChecksums()
	damageFile(t, c.findFile(0, databasePattern), flipValueBit)
	c.eraseDisk(2)
	c.start(0, 1, 2)
	c.requireWaiting("no majority", 0, 1)
	c.stop(0)
	c.eraseDisk(0)
	c.startAndWait(0)
	c.waitUntilReady(1, 2)
	c.verifyRecords(0, 1, 2)
}
