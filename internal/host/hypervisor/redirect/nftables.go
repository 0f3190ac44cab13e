package redirect

import (
	"errors"
	"fmt"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/host/datapath/tap"
)

// addBridgeRule keeps every Linux bridge of the network namespace, present or future, from forwarding frames for tap.RedirectMAC
// in any VLAN. The rule outlasts the agent:
//
//	table bridge ovgate { chain forward { type filter hook forward priority 0; ether daddr 02:6f:76:67:01:01 drop; }; }
func addBridgeRule() error {
	var conn nftables.Conn
	table := &nftables.Table{Family: nftables.TableFamilyBridge, Name: "ovgate"}
	chain := &nftables.Chain{Table: table, Name: "forward", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookForward, Priority: nftables.ChainPriorityFilter}
	// A refused transaction would wait for an RCU grace period, and without nf_tables for replies that never come.
	if _, err := conn.ListTableOfFamily(table.Name, table.Family); err != nil && !errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("read the nftables table %q of the bridge family: %w", table.Name, err)
	}
	if rules, err := conn.GetRules(table, chain); err == nil && len(rules) > 0 {
		return nil
	}
	conn.AddTable(table)
	conn.AddChain(chain)
	conn.FlushChain(chain) // A concurrent call may have added the rule.
	conn.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseLLHeader, Len: uint32(len(tap.RedirectMAC))},
		&expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: tap.RedirectMAC[:]},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}})
	if err := conn.Flush(); err != nil {
		return fmt.Errorf("add the nftables table %q of the bridge family: %w", table.Name, err)
	}
	return nil
}
