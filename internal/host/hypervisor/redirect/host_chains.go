package redirect

import (
	"fmt"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/host/datapath/tap"
)

// metaKeyInputKind is NFT_META_IIFKIND, which package expr does not name.
const metaKeyInputKind expr.MetaKey = 26

// AddHostChains makes every bridge and route of the host drop the packets for ranges that come from a TAP device, including
// one that is created later. The kernel runs the chains after the tc filters of a Link. They outlast the caller.
//
//	table bridge ovgate { chain guests { type filter hook prerouting priority -300; meta iifkind tun ether daddr != 02:6f:76:67:00:01 ip daddr 198.19.240.0/20 drop; }; }
//	table ip ovgate { chain guests { type filter hook prerouting priority -300; meta iifkind tun ip daddr 198.19.240.0/20 drop; }; }
func AddHostChains(ranges Ranges) error {
	var kind [unix.IFNAMSIZ]byte
	copy(kind[:], "tun")
	isFromTAP := []expr.Any{&expr.Meta{Register: 1, Key: metaKeyInputKind}, &expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: kind[:]}}
	if _, err := replaceDropRules(newHostChain(nftables.TableFamilyIPv4), isFromTAP, ranges); err != nil {
		return fmt.Errorf("add a chain to the nftables table ip %s: %w", chainTable.Name, err)
	}
	// A guest of the hypervisor's API may reach its port through a bridge. No redirected guest uses that port's MAC address.
	isNotForPort := []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseLLHeader, Len: uint32(len(tap.RouterMAC))},
		&expr.Cmp{Register: 1, Op: expr.CmpOpNeq, Data: tap.RouterMAC[:]},
	}
	if _, err := replaceDropRules(newHostChain(nftables.TableFamilyBridge), append(isFromTAP, isNotForPort...), ranges); err != nil {
		return fmt.Errorf("add a chain to the nftables table bridge %s: %w", chainTable.Name, err)
	}
	return nil
}

// newHostChain returns a chain that precedes connection tracking and NAT. The prerouting hook has the same number in both families.
func newHostChain(family nftables.TableFamily) *nftables.Chain {
	return &nftables.Chain{
		Table: &nftables.Table{Family: family, Name: chainTable.Name}, Name: "guests",
		Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityRaw,
	}
}
