package libvirt

import (
	"bytes"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/host/datapath/tap"
	"github.com/ovgate/ovgate/internal/host/hypervisor/redirect"
	"github.com/ovgate/ovgate/internal/protocol/packet"
	"github.com/ovgate/ovgate/test/testenv"
)

// No agent runs, and the interfaces are plugged in after the hook.
func TestHotPluggedInterfaceLeaksNothing(t *testing.T) {
	if !testenv.EnterNetworkNamespace(t) {
		return
	}
	runScript := func(script string) {
		if output, err := exec.CommandContext(t.Context(), "sh", "-ec", script).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", script, err, output)
		}
	}
	plugDevice := func(name, settings string) *os.File {
		device, _, err := tap.Create(name)
		requireSuccess(t, err)
		t.Cleanup(func() { device.Close() })
		runScript("ip link set " + name + " up " + settings)
		return device
	}
	hook := Hook{IngressRanges: []netip.Prefix{netip.MustParsePrefix("198.19.240.0/20")}, FollowsDomains: true, Record: redirect.NewRangeRecord(t.TempDir())}
	requireSuccess(t, hook.Run("started", strings.NewReader("<domain/>")))
	runScript("ip link add br0 up type bridge")
	router, bridged, routed := plugDevice("router", "master br0"), plugDevice("vnet0", "master br0"), plugDevice("vnet1", "address 02:00:00:00:00:02")
	runScript(`echo 1 > /proc/sys/net/ipv4/ip_forward; ip address add 10.0.0.1/24 dev vnet1; ip address add 192.0.2.2/24 dev br0
		ip neighbor add 192.0.2.1 lladdr 02:00:00:00:00:03 dev br0; ip route add default via 192.0.2.1`)

	gatewayMAC, ingressAddress, otherAddress := [6]byte{2, 0, 0, 0, 0, 2}, [4]byte{198, 19, 240, 1}, [4]byte{203, 0, 113, 1}
	var port uint16
	// The result is the TCP header, which a router leaves unchanged.
	sendSegment := func(device *os.File, mac [6]byte, destination [4]byte) []byte {
		const virtioHeaderSize, ipHeaderSize = 10, 20
		port++
		segment := packet.EmptySegment{Source: [4]byte{10, 0, 0, 5}, Destination: destination, SourcePort: port}.Encode()
		_, err := device.Write(slices.Concat(make([]byte, virtioHeaderSize), mac[:], []byte{0x52, 0x54, 0, 0, 0, 1, 8, 0}, segment[:]))
		requireSuccess(t, err)
		return segment[ipHeaderSize:]
	}
	// receiveSegment fails the test if forbidden precedes expected.
	receiveSegment := func(t *testing.T, expected, forbidden []byte) (isReceived bool) {
		for frame := make([]byte, 2048); !isReceived; {
			if count, _ := unix.Poll([]unix.PollFd{{Fd: int32(router.Fd()), Events: unix.POLLIN}}, 10); count <= 0 {
				return false
			}
			size, err := router.Read(frame)
			requireSuccess(t, err)
			if bytes.HasSuffix(frame[:size], forbidden) {
				t.Fatal("the router got the segment for the ingress range")
			}
			isReceived = bytes.HasSuffix(frame[:size], expected)
		}
		return true
	}
	for name, test := range map[string]struct {
		device         *os.File
		allowedMAC     [6]byte
		allowedAddress [4]byte
	}{
		"bridged":          {bridged, gatewayMAC, otherAddress},
		"routed":           {routed, gatewayMAC, otherAddress},
		"bridged API port": {bridged, tap.RouterMAC, ingressAddress},
	} {
		t.Run(name, func(t *testing.T) {
			// A port forwards only once the kernel has processed its carrier event, which may happen between the segments of one round.
			for roundCount, deadline := 0, time.Now().Add(time.Minute); roundCount < 2; {
				forbidden := sendSegment(test.device, gatewayMAC, ingressAddress)
				if receiveSegment(t, sendSegment(test.device, test.allowedMAC, test.allowedAddress), forbidden) {
					roundCount++
				} else if time.Now().After(deadline) {
					t.Fatal("the router got none of the segments that are expected to pass")
				}
			}
		})
	}
}
