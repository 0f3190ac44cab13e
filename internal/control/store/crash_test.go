package store_test

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

var (
	crashSeed       = flag.Uint64("crash-seed", 1, "seed of TestRandomCrashes")
	crashRoundCount = flag.Int("crash-rounds", 6, "number of rounds of TestRandomCrashes")
)

// memberConfigVariable makes the test binary run one member, configured by its JSON value.
const memberConfigVariable = "OVGATE_STORE_TEST_MEMBER"

// processConfig is the part of store.Config that JSON can represent.
type processConfig struct {
	Name, DataDirectory string
	Members             []store.Member
	TLS                 store.TLSFiles
}

func TestMain(m *testing.M) {
	if encodedConfig := os.Getenv(memberConfigVariable); encodedConfig != "" {
		log.Fatal(runMemberProcess(encodedConfig))
	}
	// Under the race detector, the clusters of one process slow each other down, however many cores it has.
	const maxParallelTestCount = 8
	if err := flag.Set("test.parallel", fmt.Sprint(min(runtime.GOMAXPROCS(0), maxParallelTestCount))); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

// runMemberProcess writes new records until stdin is closed, and prints the key of each confirmed one.
func runMemberProcess(encodedConfig string) error {
	go func() {
		_, err := io.Copy(io.Discard, os.Stdin)
		log.Fatal("stdin closed: ", err)
	}()
	var config processConfig
	if err := json.Unmarshal([]byte(encodedConfig), &config); err != nil {
		return err
	}
	log.SetPrefix(config.Name + " ")
	opened, err := store.Open(context.Background(),
		store.Config{Name: config.Name, DataDirectory: config.DataDirectory, Members: config.Members, TLS: config.TLS, SchemaVersion: 1})
	if err != nil {
		return err
	}
	for ; opened.Err() == nil; time.Sleep(5 * time.Millisecond) {
		key := fmt.Sprintf("%s%s-%d", recordPrefix, config.Name, time.Now().UnixNano())
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		if _, err := opened.Client().Put(ctx, key, key); err == nil {
			fmt.Println(key)
		}
		cancel()
	}
	return opened.Err()
}

type memberProcess struct {
	command    *exec.Cmd
	writeCount atomic.Int64
	reader     sync.WaitGroup
}

// processCluster runs each member as a process and records the confirmed writes in a testCluster.
type processCluster struct {
	*testCluster
	processes []*memberProcess
}

// startProcess must not run beside a member in this process that starts or stops. Until its exec,
// the child holds that member's file locks, and etcd exits if it finds its log locked.
func (c *processCluster) startProcess(index int) {
	config := c.configs[index]
	encodedConfig, err := json.Marshal(processConfig{Name: config.Name, DataDirectory: config.DataDirectory, Members: config.Members, TLS: config.TLS})
	requireSuccess(c.t, err)
	process := &memberProcess{command: exec.Command(os.Args[0])}
	process.command.Env = append(os.Environ(), memberConfigVariable+"="+string(encodedConfig), "GORACE=halt_on_error=1")
	process.command.Stderr = c.t.Output()
	_, err = process.command.StdinPipe()
	requireSuccess(c.t, err)
	stdout, err := process.command.StdoutPipe()
	requireSuccess(c.t, err)
	requireSuccess(c.t, process.command.Start())
	process.reader.Go(func() {
		for lines := bufio.NewScanner(stdout); lines.Scan(); process.writeCount.Add(1) {
			key := lines.Text()
			c.mutex.Lock()
			c.confirmed[key] = key
			c.mutex.Unlock()
		}
	})
	c.processes[index] = process
}

// killProcesses sends SIGKILL, and fails the test if a process has already exited by itself.
func (c *processCluster) killProcesses(indexes ...int) {
	for _, index := range indexes {
		if process := c.processes[index]; process != nil {
			requireSuccess(c.t, process.command.Process.Kill())
		}
	}
	for _, index := range indexes {
		process := c.processes[index]
		if process == nil {
			continue
		}
		c.processes[index] = nil
		process.reader.Wait()
		err := process.command.Wait()
		if process.command.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
			c.t.Errorf("member %d exited by itself: %v", index, err)
		}
	}
}

func (c *processCluster) waitUntilWriting(indexes ...int) {
	for _, index := range indexes {
		process := c.processes[index]
		initialCount := process.writeCount.Load()
		waitUntil(c.t, fmt.Sprintf("member %d confirms writes", index), func() bool { return process.writeCount.Load() > initialCount+3 })
	}
}

// Each round kills a random set of members under load, gives a minority of
// them an old or empty disk, and kills some again while they rejoin.
func TestRandomCrashes(t *testing.T) {
	for name, memberCount := range map[string]int{"three": 3, "five": 5} {
		t.Run(name, func(t *testing.T) {
			t.Logf("seed %d", *crashSeed)
			random := rand.New(rand.NewPCG(*crashSeed, uint64(memberCount)))
			c := &processCluster{testCluster: newStoppedCluster(t, storetest.NewConfigs(t, memberCount)), processes: make([]*memberProcess, memberCount)}
			t.Cleanup(func() { c.killProcesses(c.allIndexes()...) })
			revertDisks := make([]func(), memberCount)
			for index := range memberCount {
				c.startProcess(index)
			}
			for range *crashRoundCount {
				c.waitUntilWriting(c.allIndexes()...)
				c.crashMembers(random, revertDisks)
			}
			c.waitUntilWriting(c.allIndexes()...)
			c.killProcesses(c.allIndexes()...)
			c.startAndWait(c.allIndexes()...)
			c.verifyRecords(c.allIndexes()...)
			t.Logf("verified %d confirmed writes", len(c.confirmed))
		})
	}
}

// crashMembers runs one round. revertDisks holds each member's old disk, once it has been saved.
func (c *processCluster) crashMembers(random *rand.Rand, revertDisks []func()) {
	memberCount := len(c.configs)
	victims := random.Perm(memberCount)[:1+random.IntN(memberCount)]
	c.killProcesses(victims...)
	time.Sleep(time.Duration(random.IntN(2)*random.IntN(2000)) * time.Millisecond)
	for victimIndex, index := range victims {
		if revertDisks[index] == nil {
			revertDisks[index] = c.saveDisk(index)
		}
		if victimIndex < memberCount/2 {
			if random.IntN(2) == 0 {
				c.eraseDisk(index)
			} else {
				revertDisks[index]()
			}
		}
		c.startProcess(index)
	}
	for range random.IntN(4) {
		time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
		index := victims[random.IntN(len(victims))]
		c.killProcesses(index)
		c.startProcess(index)
	}
}

// A frozen member falls behind by more entries than the leader retains, so it
// receives a Raft snapshot. Its disk is then the only one that survives.
func TestRecoveryFromAReplicaThatReceivedASnapshot(t *testing.T) {
	c := &processCluster{testCluster: newStoppedCluster(t, storetest.NewConfigs(t, 3)), processes: make([]*memberProcess, 3)}
	t.Cleanup(func() { c.killProcesses(2) })
	c.startProcess(2)
	c.startAndWait(0, 1)
	c.waitUntilWriting(2)
	requireSuccess(t, c.processes[2].command.Process.Signal(syscall.SIGSTOP))
	c.writeRecords(0, 1)
	var writers sync.WaitGroup
	for range 100 {
		writers.Go(func() {
			for range etcdserver.DefaultSnapshotCatchUpEntries/100 + 10 {
				c.tryWrite(0)
			}
		})
	}
	writers.Wait()
	requireSuccess(t, c.processes[2].command.Process.Signal(syscall.SIGCONT))
	c.waitUntilWriting(2)
	snapshots, err := filepath.Glob(filepath.Join(c.configs[2].DataDirectory, "replica-*", "member", "snap", "*.snap"))
	if err != nil || len(snapshots) == 0 {
		t.Fatalf("member 2 has snapshot files %q (error %v), expected at least one", snapshots, err)
	}
	c.killProcesses(2)
	c.stop(0, 1)
	// Member 2 may lack its own last write, which members 0 and 1 can have confirmed.
	maps.DeleteFunc(c.confirmed, func(key, _ string) bool { return strings.Contains(key, c.configs[2].Name) })
	c.eraseDisk(0, 1)
	c.startAndWait(0, 1, 2)
	c.verifyRecords(0, 1, 2)
}
