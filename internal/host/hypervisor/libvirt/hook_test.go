package libvirt

import (
	"bytes"
	"net"
	"net/netip"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/datapath/tap"
	"github.com/ovgate/ovgate/internal/host/hypervisor/redirect"
	"github.com/ovgate/ovgate/test/testenv"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The host has no record, and most gateways have addresses of a former range.
func TestHookCoversTheGatewaysInTheOffer(t *testing.T) {
	nft := testenv.RequireProgram(t, "nft")
	if !testenv.EnterNetworkNamespace(t) {
		return
	}
	device, _, err := tap.Create("vnet0")
	requireSuccess(t, err)
	defer device.Close()
	encodeDocument := func(document proto.Message) *ovgatev1.Signed {
		payload, err := proto.Marshal(document)
		requireSuccess(t, err)
		return &ovgatev1.Signed{Payload: payload}
	}
	gateways := &ovgatev1.GatewayDocuments{
		Registrations: []*ovgatev1.Signed{
			encodeDocument(&ovgatev1.Registration{IngressAddress: "198.18.0.1"}), encodeDocument(&ovgatev1.Registration{IngressAddress: "198.19.240.1"}),
			encodeDocument(&ovgatev1.Registration{IngressAddress: "2001:db8::1"}), {Payload: []byte{0xff}},
		},
		Verdicts: []*ovgatev1.Signed{encodeDocument(&ovgatev1.Verdict{IngressAddress: "198.19.240.2"})},
	}
	expected := []string{"daddr 198.18.0.0/24 drop", "daddr 198.18.9.9 drop", "daddr 198.19.240.1 drop", "daddr 198.19.240.2 drop"}
	// One netlink transaction takes only about 200 rules.
	for address := netip.MustParseAddr("198.19.241.0"); len(expected) < 1000; address = address.Next() {
		gateways.Registrations = append(gateways.Registrations, encodeDocument(&ovgatev1.Registration{IngressAddress: address.String()}))
		expected = append(expected, "daddr "+address.String()+" drop")
	}
	// A moved session has the second prefix, whose gateway ended long ago.
	prefixes := []string{"198.18.0.0/24", "198.18.9.9/32", "2001:db8::/32", "invalid"}
	element, err := encodeOffer(&ovgatev1.DomainOffer{Transfer: &ovgatev1.Transfer{Epoch: 2, Gateways: gateways}, IngressPrefixes: prefixes})
	requireSuccess(t, err)
	domain := strings.Replace(formatDomain(element, metadataNamespace), "<devices>",
		`<devices><interface type="bridge"><mac address="52:54:00:00:00:03"/><target dev="vnet0"/></interface>`, 1)
	hook := Hook{IngressRanges: []netip.Prefix{netip.MustParsePrefix("198.18.0.0/24")}, Record: redirect.NewRangeRecord(t.TempDir())}
	requireSuccess(t, hook.Run("started", strings.NewReader(domain)))

	for _, family := range []string{"netdev", "bridge", "ip"} {
		ruleset, err := exec.CommandContext(t.Context(), nft, "list", "ruleset", family).Output()
		requireSuccess(t, err)
		rules := regexp.MustCompile(`daddr \S+ drop`).FindAllString(string(ruleset), -1)
		rules = slices.DeleteFunc(rules, func(rule string) bool { return rule == "daddr "+net.HardwareAddr(tap.RedirectMAC[:]).String()+" drop" })
		if !slices.Equal(rules, expected) {
			t.Errorf("the rules of family %s are %q, expected %q", family, rules, expected)
		}
	}
}

// The hook knows only the current range, and the guest has an ARP entry for its gateway's address.
func TestDomainWithoutAnOfferFloodsNoSegmentForAFormerRange(t *testing.T) {
	if !testenv.EnterNetworkNamespace(t) {
		return
	}
	domain := startBridgedDomain(t)
	domain.nextHopMAC = tap.RedirectMAC
	requireNoFlood := func() {
		t.Helper()
		if domain.isDelivered(formerIngressAddress, int(domain.neighbor.Fd())) {
			t.Fatal("the neighbor got a segment for the former range")
		}
	}
	requireNoFlood()

	// An agent that knows every gateway deletes all other rules for addresses.
	deviceIndex, err := redirect.FindDevice("vnet0")
	requireSuccess(t, err)
	guest := redirect.Interface{DeviceIndex: deviceIndex}
	ranges := redirect.Ranges{Prefixes: []netip.Prefix{netip.MustParsePrefix("198.18.0.0/24")}, IsComplete: true}
	requireSuccess(t, guest.AddDropChain(ranges))
	requireNoFlood()

	link, err := redirect.Open([]redirect.Interface{guest}, ranges.AddAddresses([]netip.Addr{netip.AddrFrom4(formerIngressAddress)}), redirect.QdiscIngress)
	requireSuccess(t, err)
	defer link.Close()
	segment, frame := domain.sendSegment(tap.RedirectMAC, formerIngressAddress), make([]byte, 2048)
	// The write of the segment has run the filters.
	if size, err := unix.Read(int(link.File.Fd()), frame); err != nil || !bytes.HasSuffix(frame[:size], segment) {
		t.Errorf("the agent's device returned %x and the error %v, expected the segment that a filter selects", frame[:max(size, 0)], err)
	}
}
