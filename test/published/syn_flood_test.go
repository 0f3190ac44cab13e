package published

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/protocol/packet"
	"github.com/ovgate/ovgate/test/harness"
)

// The SYNs come from loopback addresses of the test's own namespace, and no handshake of theirs completes.
func TestServiceOutlastsSYNFlood(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	c := harness.Start(t, "--publish", "--controls", "1", "--gateways", "2")
	c.RunSim("vm", "create", "server")
	_, endpoints := publishService(t, c, "echo", echoPort, []string{"server"}, 2)
	endpoint, established := endpoints[0], dialEndpoint(t, endpoints[0])
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(descriptor)
	synCount := 0
	sendSYNs := func() {
		for range 4096 {
			synCount++
			syn := packet.EmptySegment{
				Source: [4]byte{127, 0, 1, byte(synCount >> 14)}, Destination: endpoint.Addr().As4(),
				SourcePort: uint16(1024 + synCount%(1<<14)), DestinationPort: endpoint.Port(), Flags: header.TCPFlagSyn,
			}.Encode()
			if err := unix.Sendto(descriptor, syn[:], 0, &unix.SockaddrInet4{Addr: endpoint.Addr().As4()}); err != nil {
				t.Fatal(err)
			}
		}
		requireEcho(t, dialEndpoint(t, endpoint))
	}
	harness.WaitUntil(t, waitTimeout, func() error {
		sendSYNs()
		const name = "ovgate_gateway_syn_floods_total"
		if harness.SumMetric(t, c.GetNode("gateway-0"), name)+harness.SumMetric(t, c.GetNode("gateway-1"), name) == 0 {
			return errors.New("no gateway has counted a SYN flood")
		}
		return nil
	})
	sendSYNs()
	requireEcho(t, established)
}
