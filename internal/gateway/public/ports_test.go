package public

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/net/admission"
)

// waitingGateway refuses each session once it has been released.
type waitingGateway struct {
	Gateway
	admitting chan string
	release   chan struct{}
}

func (gateway waitingGateway) AdmitPublicSession(request *loop.Request) bool {
	gateway.admitting <- request.Service
	<-gateway.release
	return false
}

func (waitingGateway) HasSessionLimit(string) bool { return true }

func TestWaitingAdmissionDelaysNoOtherClient(t *testing.T) {
	const clientCount = 3 // for each port
	address, gateway := netip.MustParseAddr("127.0.0.1"), waitingGateway{admitting: make(chan string, 2*clientCount), release: make(chan struct{})}
	listeners, err := newListenerSet(address, 2, time.Minute, func() time.Duration { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	server := &Server{config: Config{Gateway: gateway}, listeners: listeners, services: map[uint16]*publishedService{}, handshakes: admission.NewNameController(admission.Config{}, nil, nil)}
	endpoints := map[string]netip.AddrPort{}
	for _, name := range []string{"first", "second"} {
		descriptor, err := openListener(netip.AddrPortFrom(address, 0), time.Minute, getListenerFilter(true))
		if err != nil {
			t.Fatal(err)
		}
		local, _ := unix.Getsockname(descriptor)
		port := uint16(local.(*unix.SockaddrInet4).Port)
		if err := listeners.addListener(port, descriptor); err != nil {
			t.Fatal(err)
		}
		applyRecord(server.services, port, &ovgatev1.PublicationRecord{Service: name, Publication: &ovgatev1.Publication{}})
		endpoints[name] = netip.AddrPortFrom(address, port)
	}
	var workers sync.WaitGroup
	workers.Go(server.acceptClients)
	defer workers.Wait()
	defer listeners.poller.Close()
	defer listeners.closeAllPorts()
	defer close(gateway.release)
	for _, name := range slices.Repeat([]string{"first", "second"}, clientCount) {
		conn, err := net.Dial("tcp4", endpoints[name].String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		select {
		case admitted := <-gateway.admitting:
			if admitted != name {
				t.Fatalf("service %s is admitted, expected %s", admitted, name)
			}
		case <-time.After(time.Minute):
			t.Fatalf("service %s has accepted no connection", name)
		}
	}
}
