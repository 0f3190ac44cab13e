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

// docs/known-issues.md has this bug, so the neighbor is expected to get the segment of the hot-plugged interface.
func TestKnownBugHotPluggedInterfaceReachesTheBridge(t *testing.T) {
	if !testenv.EnterNetworkNamespace(t) {
		return
	}
	runScript := func(script string) {
		if output, err := exec.CommandContext(t.Context(), "sh", "-ec", script).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", script, err, output)
		}
	}
	plugDevice := func(name string) *os.File {
		device, _, err := tap.Create(name)
		requireSuccess(t, err)
		t.Cleanup(func() { device.Close() })
		runScript("ip link set " + name + " up master br0")
		return device
	}
	runScript("ip link add br0 up type bridge")
	neighbor, original := plugDevice("neighbor"), plugDevice("vnet0")
	hook := Hook{IngressRanges: []netip.Prefix{netip.MustParsePrefix("198.19.240.0/20")}, FollowsDomains: true, Record: redirect.NewRangeRecord(t.TempDir())}
	requireSuccess(t, hook.Run("started", strings.NewReader(
		`<domain><devices><interface type="bridge"><mac address="52:54:00:00:00:01"/><target dev="vnet0"/></interface></devices></domain>`)))
	hotPlugged := plugDevice("vnet1")

	sendSegment := func(device *os.File, port uint16) []byte {
		const virtioHeaderSize = 10
		ethernetHeader := []byte{2, 0, 0, 0, 0, 2, 0x52, 0x54, 0, 0, 0, byte(port), 8, 0}
		segment := packet.EmptySegment{Source: [4]byte{10, 0, 0, 5}, Destination: [4]byte{198, 19, 240, 1}, SourcePort: port}.Encode()
		_, err := device.Write(slices.Concat(make([]byte, virtioHeaderSize), ethernetHeader, segment[:]))
		requireSuccess(t, err)
		return segment[:]
	}
	// A port forwards only once the kernel has processed its carrier event.
	for frame, deadline := make([]byte, 2048), time.Now().Add(time.Minute); time.Now().Before(deadline); {
		covered, uncovered := sendSegment(original, 1), sendSegment(hotPlugged, 2)
		if count, _ := unix.Poll([]unix.PollFd{{Fd: int32(neighbor.Fd()), Events: unix.POLLIN}}, 10); count <= 0 {
			continue
		}
		size, err := neighbor.Read(frame)
		requireSuccess(t, err)
		if bytes.HasSuffix(frame[:size], covered) {
			t.Fatal("the neighbor got the segment of the interface that the hook has covered")
		}
		if bytes.HasSuffix(frame[:size], uncovered) {
			return
		}
	}
	t.Error("the neighbor got no segment of the hot-plugged interface; if the bug is fixed, update the known issues")
}
