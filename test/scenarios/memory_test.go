package scenarios

import (
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const memoryBudget = 32 * mebibyte

var memoryFlag = fmt.Sprint("--gateway-flag=--memory-mib=", memoryBudget/mebibyte)

func dialGuest(t *testing.T, dialer *client.Client, g guest) clientEnd {
	conn, err := dialer.Dial(t.Context(), client.Target{Name: g.name, Port: guestPort})
	require(t, err)
	t.Cleanup(conn.Abort)
	return clientEnd{endpoint: conn}
}

// sumQueuedBytes returns what the gateway's process holds for its sessions.
func sumQueuedBytes(t *testing.T, c *harness.Cluster) (sum int) {
	type direction struct {
		QueuedBytes int `json:"queued_bytes"`
	}
	for _, row := range harness.DecodeRows[struct {
		ToGuest  direction `json:"to_guest"`
		ToClient direction `json:"to_client"`
	}](t, c.RunOvgate("session", "list", "--output", "json")) {
		sum += row.ToGuest.QueuedBytes + row.ToClient.QueuedBytes
	}
	return sum
}

// sumSocketMemory returns the kernel's memory for the queues of the TCP sockets of the process pid.
func sumSocketMemory(t *testing.T, pid int) (sum int) {
	output, err := harness.Run(exec.Command(testenv.RequireProgram(t, "ss"), "--tcp", "--memory", "--processes", "--numeric", "--oneline"))
	require(t, err)
	for _, match := range regexp.MustCompile(fmt.Sprintf(`pid=%d,.*skmem:\(r(\d+),.*,w(\d+),`, pid)).FindAllStringSubmatch(output, -1) {
		for _, text := range match[1:] {
			size, err := strconv.Atoi(text)
			require(t, err)
			sum += size
		}
	}
	return sum
}

// This test is not parallel, because each round trip of its small windows would wait behind the other tests' transfers in this process.
func TestBlockedSessionsStayWithinTheMemoryBudget(t *testing.T) {
	testenv.RequireRoot(t)
	const sessionCount = 100
	c := startCluster(t, "--publish", memoryFlag)
	g := createGuest(t, c, "box")
	dialer, dialPublished := c.NewClient(client.Options{}), publishGuest(t, c, g.name)
	var transfers []*transfer
	for index := range sessionCount {
		var user clientEnd
		if index%2 == 0 {
			user = dialGuest(t, dialer, g)
		} else {
			connection := dialPublished()
			require(t, connection.SetWriteBuffer(chunkSize))
			user.endpoint = connection
		}
		server := g.accept(t)
		require(t, errors.Join(server.SetReadBuffer(chunkSize), server.SetWriteBuffer(chunkSize)))
		upload, download := newTransfers(user, server)
		for _, x := range []*transfer{upload, download} {
			runAsync(func() error { return x.send(gibibyte) })
			require(t, x.receive(mebibyte))
			transfers = append(transfers, x)
		}
	}
	transfers[len(transfers)-1].waitUntilBlocked(t)
	queuedSize, kernelSize := sumQueuedBytes(t, c), sumSocketMemory(t, c.GetNode("gateway-0").PID)
	t.Logf("the gateway holds %d MiB, and its kernel %d MiB", queuedSize/mebibyte, kernelSize/mebibyte)
	if queuedSize == 0 || kernelSize == 0 || queuedSize+kernelSize > memoryBudget {
		t.Errorf("expected two positive sizes with a sum of at most %d MiB", memoryBudget/mebibyte)
	}
	for _, x := range transfers[len(transfers)-4:] {
		var longestGap time.Duration
		require(t, waitForResult(t, harness.IOTimeout, func() (err error) {
			const stepSize = 4 << 10
			for size := 0; size < 16*mebibyte && err == nil; size += stepSize {
				start := time.Now()
				err = x.receive(stepSize)
				longestGap = max(longestGap, time.Since(start))
			}
			return err
		}))
		if t.Logf("the longest gap of a resumed transfer was %s", longestGap); longestGap > maxStall {
			t.Errorf("expected a gap of at most %s", maxStall)
		}
	}
}

func TestIdleSessionsReturnTheirWindows(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const expectedWindow = 512 << 10
	c := startCluster(t, memoryFlag, "--gateway-flag=--max-sessions=32")
	g := createGuest(t, c, "box")
	dialer := c.NewClient(client.Options{})
	runBurst := func(x *transfer) {
		waitForSender := runAsync(func() error { return x.send(8 * mebibyte) })
		require(t, errors.Join(x.receive(8*mebibyte), waitForSender()))
	}
	var idleTransfers []*transfer
	for range 12 {
		upload, download := newTransfers(dialGuest(t, dialer, g), g.accept(t))
		runBurst(upload)
		runBurst(download)
		idleTransfers = append(idleTransfers, upload, download)
	}
	time.Sleep(5 * time.Second)

	upload, _ := newTransfers(dialGuest(t, dialer, g), g.accept(t))
	runBurst(upload)
	runAsync(func() error { return upload.send(gibibyte) })
	upload.waitUntilBlocked(t)
	if size := sumQueuedBytes(t, c); size < expectedWindow {
		t.Errorf("the new session's window holds %d bytes, expected at least %d", size, expectedWindow)
	}
	for _, x := range idleTransfers[:4] {
		runBurst(x)
	}
}
