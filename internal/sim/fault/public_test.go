package fault

import (
	"net/netip"
	"testing"

	"github.com/ovgate/ovgate/test/testenv"
)

func TestPublicListenerIsFilteredOnlyAgainstClients(t *testing.T) {
	testenv.RequireRoot(t)
	listener, firewall := listen(t), NewFirewall()
	firewall.PublicAddress = serverAddress
	if err := firewall.Block(NewAddressSet([]netip.Addr{serverAddress, reachableAddress}, true)); err != nil {
		t.Fatal(err)
	}
	_, err := dialFrom(blockedAddress, listener, silenceTime)
	requireTimeout(t, "a dial from outside an inverted set", err)
	if err := firewall.Block(NewAddressSet([]netip.Addr{blockedAddress}, false)); err != nil {
		t.Fatal(err)
	}
	connectPair(t, blockedAddress, listener)
	if err := firewall.Block(AddressSet{}); err != nil {
		t.Fatal(err)
	}
}
