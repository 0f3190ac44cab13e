package traffic_test

import (
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/sim/checker"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/traffic"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

func TestMain(m *testing.M) {
	traffic.RunWorkerIfRequested()
	os.Exit(m.Run())
}

var sourcePrefix = netip.MustParsePrefix("127.77.1.0/24")

// startClients runs 10 sessions in 3 workers against a broker that closes every connection.
func startClients(t *testing.T) (*traffic.Clients, traffic.ClientsConfig) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var waitGroup sync.WaitGroup
	waitGroup.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			if source := connection.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(); !sourcePrefix.Contains(source) {
				t.Errorf("source address is %s, expected one in %s", source, sourcePrefix)
			}
			connection.Close()
		}
	})
	t.Cleanup(func() { listener.Close(); waitGroup.Wait() })
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	config := traffic.ClientsConfig{
		Setup:  traffic.Setup{Sessions: workload.Sessions{ConcurrentCount: 10, Kinds: []workload.Kind{silentKind}}, RecordDirectory: t.TempDir()},
		Client: client.Config{Brokers: []string{listener.Addr().String()}, CA: string(authority.CertificatePEM()), Token: "token"},
		VMs:    testVMs, Slots: make([]traffic.Slot, 10), SourcePrefix: sourcePrefix, DescriptorLimit: 8,
	}
	clients, err := traffic.StartClients(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { clients.Close() })
	return clients, config
}

func TestWorkerProcessesShareTheSlotsAndRecordEachAttempt(t *testing.T) {
	t.Parallel()
	clients, config := startClients(t)
	start := monotime.Now()
	timeline := traffic.Timeline{RampStart: start, Start: start, Stop: start + int64(100*time.Millisecond), End: start + int64(6*time.Second)}
	clients.Begin(timeline)
	if err := clients.Wait(t.Context()); err != nil {
		t.Fatal(err)
	}
	if progress := clients.GetProgress(); len(clients.PIDs()) != 3 || progress != (traffic.Progress{FailedAttemptCount: 12, Finished: true}) {
		t.Errorf("%d workers report %+v, expected 3 workers and a failed attempt for 10 slots and 2 overlays", len(clients.PIDs()), progress)
	}
	if err := clients.Close(); err != nil {
		t.Fatal(err)
	}
	definition := &workload.Workload{Sessions: config.Setup.Sessions, Timeline: workload.Timeline{Phases: []workload.Phase{{DurationS: 0.1}}}}
	report, err := checker.Check(checker.Input{Workload: definition, Machines: []checker.Machine{{RecordDirectory: config.Setup.RecordDirectory}}, Timeline: timeline})
	if err != nil {
		t.Fatal(err)
	}
	if report.Passed() || report.FailedAttempts["ingress_unavailable"] != 12 || report.Phases[0].RefusalFractionMax != 1 {
		t.Errorf("result is %s with failed attempts %v, expected a failure with 12 refusals", report.Result, report.FailedAttempts)
	}
}

func TestWaitReportsADeadWorker(t *testing.T) {
	t.Parallel()
	clients, _ := startClients(t)
	if err := syscall.Kill(clients.PIDs()[1], syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	if err := clients.Wait(t.Context()); err == nil || !strings.Contains(err.Error(), "client worker 1") {
		t.Errorf("Wait returned %v, expected an error that names worker 1", err)
	}
}
