package libvirt

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/nftables"
	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/host/datapath/tap"
	"github.com/ovgate/ovgate/internal/host/hypervisor/redirect"
	"github.com/ovgate/ovgate/internal/protocol/packet"
	"github.com/ovgate/ovgate/test/testenv"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

var (
	currentIngressAddress, formerIngressAddress = [4]byte{198, 19, 240, 1}, [4]byte{198, 19, 224, 1}
	defaultRouterMAC                            = [6]byte{0x52, 0x54, 0, 0, 0, 0xfe}
)

// bridgedDomain has arrived without an offer while no agent runs, and shares a bridge with a neighbor.
type bridgedDomain struct {
	t                *testing.T
	device, neighbor *os.File
	port             uint16
	// nextHopMAC is defaultRouterMAC, or tap.RedirectMAC for a guest with an on-link route.
	nextHopMAC [6]byte
}

// startBridgedDomain returns once the bridge forwards, and has dropped a segment for currentIngressAddress.
func startBridgedDomain(t *testing.T) *bridgedDomain {
	runIP := func(arguments string) {
		if output, err := exec.CommandContext(t.Context(), "ip", strings.Fields(arguments)...).CombinedOutput(); err != nil {
			t.Fatalf("ip %s: %v: %s", arguments, err, output)
		}
	}
	plugDevice := func(name string) *os.File {
		device, _, err := tap.Create(name)
		requireSuccess(t, err)
		t.Cleanup(func() { device.Close() })
		runIP("link set " + name + " up master br0")
		return device
	}
	runIP("link add br0 up type bridge")
	domain := &bridgedDomain{t: t, device: plugDevice("vnet0"), neighbor: plugDevice("neighbor"), nextHopMAC: defaultRouterMAC}
	hook := Hook{IngressRanges: []netip.Prefix{netip.MustParsePrefix("198.19.240.0/20")}, FollowsDomains: true, Record: redirect.NewRangeRecord(t.TempDir())}
	requireSuccess(t, hook.Run("started", strings.NewReader(
		`<domain><devices><interface type="bridge"><mac address="52:54:00:00:00:01"/><target dev="vnet0"/></interface></devices></domain>`)))
	// A port forwards only once the kernel has processed its carrier event, which may happen within the first call.
	for range 2 {
		if domain.isDelivered(currentIngressAddress, int(domain.neighbor.Fd())) {
			t.Fatal("the neighbor got a segment for the configured range")
		}
	}
	return domain
}

func (domain *bridgedDomain) sendSegment(nextHopMAC [6]byte, destination [4]byte) []byte {
	const virtioHeaderSize = 10
	domain.port++
	segment := packet.EmptySegment{Source: [4]byte{10, 0, 0, 5}, Destination: destination, SourcePort: domain.port}.Encode()
	_, err := domain.device.Write(slices.Concat(make([]byte, virtioHeaderSize), nextHopMAC[:], []byte{0x52, 0x54, 0, 0, 0, 1, 8, 0}, segment[:]))
	requireSuccess(domain.t, err)
	return segment[:]
}

// isDelivered reports whether descriptor gets a segment for destination before a later one for an unrelated address.
func (domain *bridgedDomain) isDelivered(destination [4]byte, descriptor int) (isReceived bool) {
	segment, frame := domain.sendSegment(domain.nextHopMAC, destination), make([]byte, 2048)
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		marker := domain.sendSegment(defaultRouterMAC, [4]byte{203, 0, 113, 1})
		for {
			if count, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 10); count <= 0 {
				break
			}
			size, err := unix.Read(descriptor, frame)
			requireSuccess(domain.t, err)
			if bytes.HasSuffix(frame[:size], marker) {
				return isReceived
			}
			isReceived = isReceived || bytes.HasSuffix(frame[:size], segment)
		}
	}
	domain.t.Fatal("no segment for the unrelated address has arrived")
	return false
}

func TestKnownBugFlushedRulesetLeaksSegmentsWithoutAnAgent(t *testing.T) {
	if !testenv.EnterNetworkNamespace(t) {
		return
	}
	domain := startBridgedDomain(t)
	var firewall nftables.Conn
	firewall.FlushRuleset()
	requireSuccess(t, firewall.Flush())
	if !domain.isDelivered(currentIngressAddress, int(domain.neighbor.Fd())) {
		t.Error("the neighbor got no segment after the flush; if the bug is fixed, update the known issues")
	}
}

func TestKnownBugDomainWithoutAnOfferSendsAFormerRangeToItsRouter(t *testing.T) {
	if !testenv.EnterNetworkNamespace(t) {
		return
	}
	if domain := startBridgedDomain(t); !domain.isDelivered(formerIngressAddress, int(domain.neighbor.Fd())) {
		t.Error("the neighbor got no segment for the former range; if the bug is fixed, update the known issues")
	}
}

// The netdev datapath of Open vSwitch opens such a socket for each port.
func TestKnownBugPacketSocketOfASwitchGetsSessionSegments(t *testing.T) {
	if !testenv.EnterNetworkNamespace(t) {
		return
	}
	domain := startBridgedDomain(t)
	device, lookupErr := net.InterfaceByName("vnet0")
	socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	requireSuccess(t, errors.Join(lookupErr, err))
	defer unix.Close(socket)
	allProtocols := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	requireSuccess(t, unix.Bind(socket, &unix.SockaddrLinklayer{Protocol: allProtocols, Ifindex: device.Index}))
	if !domain.isDelivered(currentIngressAddress, socket) {
		t.Error("the packet socket got no segment for the ingress range; if the bug is fixed, update the known issues")
	}
}
