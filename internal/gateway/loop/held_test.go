package loop

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/ovgate/ovgate/internal/model"
)

func TestHeldDatagramsAreBoundedAndReleasedOnlyForTheNewHost(t *testing.T) {
	location := model.Location{VM: model.VMID{1}, Host: model.Host{Endpoint: netip.MustParseAddrPort("192.0.2.1:6081")}}
	otherHost := netip.MustParseAddrPort("192.0.2.2:6081")
	var held heldDatagrams
	for _, size := range []int{1, 9000} {
		for range 2 * maxHeldCount {
			held.addDatagram(location.VM, otherHost, make([]byte, size))
		}
		if len(held.queue) > maxHeldCount || held.size > maxHeldSize {
			t.Fatalf("%d datagrams with %d bytes are held, expected at most %d and %d", len(held.queue), held.size, maxHeldCount, maxHeldSize)
		}
	}
	held.addDatagram(location.VM, location.Host.Endpoint, []byte("a"))
	held.addDatagram(model.VMID{2}, location.Host.Endpoint, []byte("b"))
	held.addDatagram(location.VM, location.Host.Endpoint, []byte("c"))
	for _, expected := range []string{"ac", ""} {
		if taken := string(slices.Concat(held.takeDatagrams(location)...)); taken != expected {
			t.Fatalf("the released datagrams are %.20q, expected %q", taken, expected)
		}
	}
}
