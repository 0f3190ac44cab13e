package redirect

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/google/nftables/userdata"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/host/datapath/tap"
)

// maxTransactionRuleCount keeps the kernel's replies within the default buffer of a netlink socket, which about 200 rules overflow.
const maxTransactionRuleCount = 32

// chainTable has one chain for each guest's device:
//
//	table netdev ovgate { chain vnet3-17 { type filter hook ingress device vnet3 priority 0; ip daddr 198.19.240.0/20 drop; ether daddr 02:6f:76:67:01:01 drop; }; }
var chainTable = &nftables.Table{Family: nftables.TableFamilyNetdev, Name: "ovgate"}

// getChainName includes the index, since the chain of a deleted device may remain without a hook.
func getChainName(device *netlink.LinkAttrs) string {
	return fmt.Sprintf("%s-%d", device.Name, device.Index)
}

// AddDropChain makes the interface's device drop the guest's packets for ranges or for the agent that no tc filter has taken.
// The kernel runs the chain after those filters and before its own bridges, switches and routes. The chain outlasts the caller.
func (guest Interface) AddDropChain(ranges Ranges) error {
	device, err := netlink.LinkByIndex(guest.DeviceIndex)
	if err != nil {
		return fmt.Errorf("find the TAP device with index %d: %w", guest.DeviceIndex, err)
	}
	chain := &nftables.Chain{
		Table: chainTable, Name: getChainName(device.Attrs()), Device: device.Attrs().Name,
		Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookIngress, Priority: nftables.ChainPriorityFilter,
	}
	isChanged, err := replaceDropRules(chain, nil, ranges, newAgentMACRule(chain))
	if err != nil {
		return fmt.Errorf("add an nftables netdev chain to TAP device %q: %w", device.Attrs().Name, err)
	}
	if isChanged {
		// This fails if another process removes the same chain, and the next call repeats it.
		_ = removeUnusedChains()
	}
	return nil
}

// replaceDropRules makes chain drop the packets for ranges that match conditions. It also keeps fixedRules, which have unique comments.
func replaceDropRules(chain *nftables.Chain, conditions []expr.Any, ranges Ranges, fixedRules ...*nftables.Rule) (isChanged bool, err error) {
	var conn nftables.Conn
	// Without nf_tables, a transaction would wait for replies that never come.
	if _, err := conn.ListTableOfFamily(chain.Table.Name, chain.Table.Family); err != nil && !errors.Is(err, unix.ENOENT) {
		return false, err
	}
	// A listing that fails counts as empty, and the transaction then reports the error.
	rules, _ := conn.GetRules(chain.Table, chain)
	var missing []*nftables.Rule
	for _, prefix := range ranges.Prefixes {
		missing = append(missing, newDropRule(chain, conditions, prefix))
	}
	missing = append(missing, fixedRules...)
	var obsolete []*nftables.Rule
	for _, rule := range rules {
		if index := slices.IndexFunc(missing, func(expected *nftables.Rule) bool { return getComment(expected) == getComment(rule) }); index >= 0 {
			missing = slices.Delete(missing, index, index+1)
		} else if ranges.IsComplete {
			obsolete = append(obsolete, rule)
		}
	}
	if len(missing)+len(obsolete) == 0 {
		return false, nil
	}
	for rules := range slices.Chunk(missing, maxTransactionRuleCount) {
		conn.AddTable(chain.Table)
		conn.AddChain(chain)
		for _, rule := range rules {
			conn.AddRule(rule)
		}
		if err := conn.Flush(); err != nil {
			return false, err
		}
	}
	for rules := range slices.Chunk(obsolete, maxTransactionRuleCount) {
		for _, rule := range rules {
			if err := conn.DelRule(rule); err != nil {
				return false, err
			}
		}
		if err := conn.Flush(); err != nil {
			return false, err
		}
	}
	return true, nil
}

func getComment(rule *nftables.Rule) string {
	comment, _ := userdata.GetString(rule.UserData, userdata.TypeComment)
	return comment
}

// newAgentMACRule covers the addresses that no range names, as long as the guest has resolved them
// to the agent. No other receiver has that MAC address, so a bridge would flood those frames.
func newAgentMACRule(chain *nftables.Chain) *nftables.Rule {
	return &nftables.Rule{Table: chain.Table, Chain: chain, UserData: userdata.AppendString(nil, userdata.TypeComment, "agent"), Exprs: []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseLLHeader, Len: uint32(len(tap.RedirectMAC))},
		&expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: tap.RedirectMAC[:]},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}}
}

// newDropRule returns a rule whose comment is its prefix.
func newDropRule(chain *nftables.Chain, conditions []expr.Any, prefix netip.Prefix) *nftables.Rule {
	const destinationOffset = 16
	return &nftables.Rule{Table: chain.Table, Chain: chain, UserData: userdata.AppendString(nil, userdata.TypeComment, prefix.String()), Exprs: append(slices.Clip(conditions),
		&expr.Meta{Register: 1, Key: expr.MetaKeyPROTOCOL},
		&expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: []byte{unix.ETH_P_IP >> 8, unix.ETH_P_IP & 0xff}},
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: destinationOffset, Len: net.IPv4len},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: net.IPv4len, Mask: net.CIDRMask(prefix.Bits(), 32), Xor: make([]byte, net.IPv4len)},
		&expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: prefix.Masked().Addr().AsSlice()},
		&expr.Verdict{Kind: expr.VerdictDrop},
	)}
}

// removeUnusedChains removes the chains of deleted devices, which recent kernels keep.
func removeUnusedChains() error {
	var conn nftables.Conn
	// The devices are listed last, so that they include the device of a chain that another process has just added.
	chains, chainErr := conn.ListChainsOfTableFamily(chainTable.Family)
	devices, deviceErr := netlink.LinkList()
	if err := errors.Join(chainErr, deviceErr); err != nil {
		return err
	}
	for _, chain := range chains {
		if chain.Table.Name == chainTable.Name && !slices.ContainsFunc(devices, func(device netlink.Link) bool { return getChainName(device.Attrs()) == chain.Name }) {
			conn.DelChain(chain)
		}
	}
	return conn.Flush()
}
