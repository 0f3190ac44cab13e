package traffic

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// The broker speaks no TLS. The user's own backoff outlasts the run, so only Dial repeats an attempt.
func TestEachAttemptOfADialIsRecorded(t *testing.T) {
	for name, reconnect := range map[string]workload.Reconnect{"reconnect": {InitialBackoffMs: 1e12, MaxBackoffMs: 1e12}, "no reconnect": {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			authority, err := pki.NewAuthority()
			if err != nil {
				t.Fatal(err)
			}
			queue, err := newAttemptQueue()
			if err != nil {
				t.Fatal(err)
			}
			broker := httptest.NewServer(http.NotFoundHandler())
			defer broker.Close()
			config := client.Config{Brokers: []string{broker.Listener.Addr().String()}, CA: string(authority.CertificatePEM())}
			sessions := workload.Sessions{ConcurrentCount: 1, Kinds: []workload.Kind{{IngressType: workload.IngressSSH}}, Reconnect: reconnect}
			harness := NewHarness(t, Setup{Sessions: sessions, RecordDirectory: t.TempDir()}, []VM{{Name: "a", Weight: 1}}, []Slot{{}})
			harness.worker.dial = newProductDialer(config, netip.Prefix{}, queue).dialSession
			harness.Begin(workload.Timeline{VerificationS: 3})
			harness.Finish()
			// The slot and the verification of its overlay each dial once.
			if count := harness.worker.failedAttemptCount.Load(); (count > 2) != (name == "reconnect") || count < 2 {
				t.Errorf("%d attempts have failed, expected 2 without a reconnect policy, and more with one", count)
			}
		})
	}
}
