package gateway

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

func TestOnlyTheFirstIncarnationMustStart(t *testing.T) {
	if err := repeatIncarnations(t.Context(), false, func(context.Context) error { return syscall.EADDRINUSE }); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a failed first start returned %v, expected its error", err)
	}
	requireRetry(t, false, nil, syscall.EMFILE, nil)
	requireRetry(t, true, syscall.EMFILE, nil)
}

func requireRetry(t *testing.T, hasStarted bool, results ...error) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := repeatIncarnations(ctx, hasStarted, func(context.Context) (result error) {
		if result, results = results[0], results[1:]; len(results) == 0 {
			cancel()
		}
		return result
	})
	if err != nil || len(results) != 0 {
		t.Errorf("a failed later start returned %v with %d incarnations remaining, expected a retry", err, len(results))
	}
}

func TestFailedLoopCreationReleasesEarlierLoops(t *testing.T) {
	listDescriptors := func() []os.DirEntry {
		entries, err := os.ReadDir("/proc/self/fd")
		if err != nil {
			t.Fatal(err)
		}
		return entries
	}
	socket, err := tunnel.Listen(netip.MustParseAddrPort("127.0.0.1:0"), tunnel.SocketOptions{ExternalPoll: true})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	p := &process{config: DefaultConfig()}
	p.metrics = newMetrics(prometheus.NewRegistry(), &p.current)
	// epoll refuses /dev/null, which replaces the second socket.
	unwatchable, err := tunnel.Listen(netip.MustParseAddrPort("127.0.0.1:0"), tunnel.SocketOptions{ExternalPoll: true})
	if err != nil {
		t.Fatal(err)
	}
	defer unwatchable.Close()
	null, err := os.Open(os.DevNull)
	if err != nil {
		t.Fatal(err)
	}
	defer null.Close()
	if err := syscall.Dup3(int(null.Fd()), unwatchable.Descriptor(), syscall.O_CLOEXEC); err != nil {
		t.Fatal(err)
	}

	expected := len(listDescriptors())
	if (&incarnation{process: p, ingressAddress: netip.IPv4Unspecified()}).createLoops([]*tunnel.Socket{socket, unwatchable}, nil) == nil {
		t.Fatal("the second loop was created without a socket")
	}
	if count := len(listDescriptors()); count != expected {
		t.Errorf("%d descriptors are open, expected %d", count, expected)
	}
}
