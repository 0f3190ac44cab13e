package scenarios

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const (
	// maxBufferedSize bounds the bytes between a blocked sender and its receiver, kernel buffers included.
	maxBufferedSize = 32 * mebibyte
	// maxMemoryGrowth allows for a 16 MiB window, and for garbage.
	maxMemoryGrowth = 64 * mebibyte
)

func readPeakMemory(t *testing.T, pid int) (size int64) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require(t, err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(rest, &size)
	require(t, err)
	return size << 10
}

// watchMemory returns the function that checks the growth of the client's, gateways' and hosts' peak memory.
func watchMemory(t *testing.T, c *harness.Cluster, user clientEnd) (check func()) {
	pids, initialSizes := map[string]int{"client": user.pid}, map[string]int64{}
	for _, node := range c.ListNodes() {
		if node.Role != "control" {
			pids[node.Name] = node.PID
		}
	}
	for name, pid := range pids {
		initialSizes[name] = readPeakMemory(t, pid)
	}
	return func() {
		t.Helper()
		for name, pid := range pids {
			if growth := readPeakMemory(t, pid) - initialSizes[name]; growth > maxMemoryGrowth {
				t.Errorf("memory of %s grew by %d bytes, expected at most %d", name, growth, maxMemoryGrowth)
			} else {
				t.Logf("memory of %s grew by %d MiB", name, growth/mebibyte)
			}
		}
	}
}

// checkBlocked checks that the sender has written nothing in the last duration, and little before.
func checkBlocked(t *testing.T, x *transfer, duration time.Duration) {
	t.Helper()
	now := time.Now()
	if gap := x.sent.GetLongestGap(now.Add(-duration), now); gap < duration {
		t.Errorf("the sender was blocked for %s, expected %s", gap, duration)
	}
	if size := x.sent.GetTotal() - x.received.GetTotal(); size > maxBufferedSize {
		t.Errorf("%d bytes are buffered, expected at most %d", size, maxBufferedSize)
	}
}

// checkStall checks the receiver's progress from start until now.
func checkStall(t *testing.T, x *transfer, start time.Time) {
	t.Helper()
	stall := x.received.GetLongestGap(start, time.Now())
	if stall > maxStall {
		t.Errorf("the transfer stalled for %s, expected at most %s", stall, maxStall)
	}
	t.Logf("%d bytes in %s with a longest stall of %s", x.received.GetTotal(), time.Since(start), stall)
}

func TestSlowReaderBlocksTheGuest(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const size = 2 * gibibyte
	// The client timeout must not apply to a slow reader.
	c := startCluster(t, "--client-timeout", "20s")
	g := createGuest(t, c, "box")
	user := openWithConnect(t, c, g.name)
	upload, download := newTransfers(user, g.accept(t))
	checkMemory := watchMemory(t, c, user)
	waitForSender := runAsync(func() error { return download.sendAndClose(size) })
	require(t, download.receiveSlowly(1000, 100))
	time.Sleep(time.Minute)
	checkBlocked(t, download, 45*time.Second)
	checkMemory()

	start := time.Now()
	require(t, download.receiveRest(size))
	checkStall(t, download, start)
	checkMemory()
	require(t, errors.Join(waitForSender(), upload.run(0), user.wait()))
}

func TestPausedVMBlocksAnUpload(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const size, blackout = 512 * mebibyte, 10 * time.Second
	c := startCluster(t)
	g := createGuest(t, c, "box")
	user := openWithConnect(t, c, g.name)
	upload, download := newTransfers(user, g.accept(t))
	checkMemory := watchMemory(t, c, user)
	// The windows have their largest size at the pause.
	waitForReceiver := runAsync(func() error { return upload.receiveRest(2 * size) })
	require(t, upload.send(size))
	var migration harness.Migration
	waitForMigration := runAsync(func() (err error) {
		migration, err = c.Migrate(g.name, blackout)
		return err
	})
	harness.WaitUntil(t, blackout, func() error {
		if sessions := c.RunOvgate("session", "list", "--stalled"); !strings.Contains(sessions, "vm_paused") {
			return fmt.Errorf("stalled sessions are %q, expected one with vm_paused", sessions)
		}
		return nil
	})
	waitForSender := runAsync(func() error { return upload.sendAndClose(size) })
	time.Sleep(blackout / 2)
	checkBlocked(t, upload, blackout/4)
	require(t, errors.Join(waitForMigration(), waitForReceiver(), waitForSender()))
	checkStall(t, upload, migration.ResumeTime)
	checkMemory()
	require(t, errors.Join(download.run(0), user.wait()))
}
