package reconnect

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

// reconnectingUser opens each session as a new run of `ovgate connect` does.
type reconnectingUser struct {
	// stateDirectory is empty for a user who keeps no fallback ticket.
	stateDirectory string
	conn           *client.Conn
	socket         net.Conn
}

func (u *reconnectingUser) replaceSession(config client.Config) error {
	if u.conn != nil {
		u.socket.Close() // The session ends with gateway_lost.
		<-u.conn.Done()
	}
	dialer, err := client.New(config, client.Options{
		StateDirectory: u.stateDirectory, FreshBrokerConnection: true,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, network, address)
			if network == "tcp" && err == nil {
				u.socket = socket
			}
			return socket, err
		},
	})
	if err == nil {
		u.conn, err = dialer.Dial(context.Background(), echoTarget)
	}
	return err
}

func readCPUMicroseconds(b *testing.B, pids map[int]string) map[string]float64 {
	byRole := map[string]float64{}
	for pid, role := range pids {
		var used unix.Timespec
		const schedulerClock = 2 // As in clock_getcpuclockid.
		check(b, unix.ClockGettime(int32(^pid<<3|schedulerClock), &used))
		byRole[role] += float64(used.Nano()) / 1000
		byRole["sum"] += float64(used.Nano()) / 1000
	}
	return byRole
}

// measureReconnects uses small batches, so that no session lives long enough to have an idle cost.
func measureReconnects(b *testing.B, config client.Config, pids map[int]string, keepsTicket bool) {
	users, directory, totals := make([]reconnectingUser, b.N), b.TempDir(), map[string]float64{}
	for index := range users {
		if keepsTicket {
			users[index].stateDirectory = filepath.Join(directory, fmt.Sprint(index))
			check(b, os.Mkdir(users[index].stateDirectory, 0o700))
		}
	}
	for batch := range slices.Chunk(users, 100) {
		replaceSessions := func() {
			var group errgroup.Group
			for index := range batch {
				group.Go(func() error { return batch[index].replaceSession(config) })
			}
			check(b, group.Wait())
		}
		replaceSessions()
		start := readCPUMicroseconds(b, pids)
		replaceSessions()
		for role, used := range readCPUMicroseconds(b, pids) {
			totals[role] += used - start[role]
		}
		for _, u := range batch {
			u.conn.Abort()
		}
	}
	for role, total := range totals {
		b.ReportMetric(total/float64(b.N), role+"-µs/op")
	}
	b.ReportMetric(0, "ns/op")
}

// BenchmarkReconnectCPU reports the CPU time for the loss and replacement of a session. Run it with -benchtime 2000x.
func BenchmarkReconnectCPU(b *testing.B) {
	cluster := harness.Start(b, "--controls", "1", "--gateways", "2", "--hosts", "1")
	cluster.RunSim("vm", "create", echoTarget.Name)
	config, err := client.LoadConfig(cluster.ConfigFile)
	check(b, err)
	pids := map[int]string{os.Getpid(): "client"}
	for _, node := range cluster.ListNodes() {
		if node.Role != "host" {
			pids[node.PID] = node.Role
		}
	}
	for range 3 {
		b.Run("broker", func(b *testing.B) { measureReconnects(b, config, pids, false) })
		b.Run("fallback", func(b *testing.B) { measureReconnects(b, config, pids, true) })
	}
}
