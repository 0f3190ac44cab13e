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
			held.addDatagram(location.VM, location.Epoch, otherHost, make([]byte, size))
		}
		if len(held.queue) > maxHeldCount || held.size > maxHeldSize {
			t.Fatalf("%d datagrams with %d bytes are held, expected at most %d and %d", len(held.queue), held.size, maxHeldCount, maxHeldSize)
		}
	}
	held.addDatagram(location.VM, location.Epoch, location.Host.Endpoint, []byte("a"))
	held.addDatagram(model.VMID{2}, location.Epoch, location.Host.Endpoint, []byte("b"))
	held.addDatagram(location.VM, location.Epoch, location.Host.Endpoint, []byte("c"))
	for _, expected := range []string{"ac", ""} {
		if taken := string(slices.Concat(held.takeDatagrams(location)...)); taken != expected {
			t.Fatalf("the released datagrams are %.20q, expected %q", taken, expected)
		}
	}
}

func TestHeldDatagramsDoNotOutlastTheirEpoch(t *testing.T) {
	vm := model.VMID{1}
	sender, other := model.Host{Endpoint: netip.MustParseAddrPort("192.0.2.1:6081")}, model.Host{Endpoint: netip.MustParseAddrPort("192.0.2.2:6081")}
	var held heldDatagrams
	for epoch, data := range []string{"a", "b", "c", "d"} {
		held.addDatagram(vm, model.Epoch(epoch), sender.Endpoint, []byte(data))
	}
	if taken := held.takeDatagrams(model.Location{VM: vm, Epoch: 2, Host: other}); len(taken) != 0 || held.size != 2 {
		t.Errorf("a move to another host releases %q and keeps %d bytes, expected none and 2", taken, held.size)
	}
	if taken := string(slices.Concat(held.takeDatagrams(model.Location{VM: vm, Epoch: 3, Host: sender})...)); taken != "d" || held.size != 0 {
		t.Errorf("the return releases %q and keeps %d bytes, expected \"d\" and 0", taken, held.size)
	}
}
