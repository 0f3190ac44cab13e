package redirect

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/host/tap"
)

const (
	tableName = "ovgate"
	chainName = "forward"
	// NF_BR_FORWARD and NF_DROP
	bridgeForwardHook = 2
	verdictDrop       = 0
)

// addBridgeRule keeps every Linux bridge of the network namespace, present or future, from forwarding frames for tap.RedirectMAC
// in any VLAN. The rule outlasts the agent:
//
//	table bridge ovgate { chain forward { type filter hook forward priority 0; ether daddr 02:6f:76:67:01:01 drop; }; }
func addBridgeRule() error {
	table := newStringAttribute(unix.NFTA_TABLE_NAME, tableName)
	// A refused transaction would wait for an RCU grace period.
	if _, err := newTablesRequest(unix.NFT_MSG_GETTABLE, 0, table).Execute(unix.NETLINK_NETFILTER, 0); err == nil {
		return nil
	}
	err := runTransaction(
		newTablesRequest(unix.NFT_MSG_NEWTABLE, unix.NLM_F_CREATE|unix.NLM_F_EXCL, table),
		newTablesRequest(unix.NFT_MSG_NEWCHAIN, unix.NLM_F_CREATE,
			newStringAttribute(unix.NFTA_CHAIN_TABLE, tableName), newStringAttribute(unix.NFTA_CHAIN_NAME, chainName), newStringAttribute(unix.NFTA_CHAIN_TYPE, "filter"),
			newNestedAttribute(unix.NFTA_CHAIN_HOOK, newNumberAttribute(unix.NFTA_HOOK_HOOKNUM, bridgeForwardHook), newNumberAttribute(unix.NFTA_HOOK_PRIORITY, 0))),
		newTablesRequest(unix.NFT_MSG_NEWRULE, unix.NLM_F_CREATE|unix.NLM_F_ACK,
			newStringAttribute(unix.NFTA_RULE_TABLE, tableName), newStringAttribute(unix.NFTA_RULE_CHAIN, chainName), newDropExpressions(tap.RedirectMAC[:])),
	)
	if err != nil && !errors.Is(err, unix.EEXIST) {
		return fmt.Errorf("add the nftables table %q of the bridge family: %w", tableName, err)
	}
	return nil
}

func newDropExpressions(destinationMAC []byte) *nl.RtAttr {
	return newNestedAttribute(unix.NFTA_RULE_EXPRESSIONS,
		newExpression("payload", newNumberAttribute(unix.NFTA_PAYLOAD_DREG, unix.NFT_REG_1), newNumberAttribute(unix.NFTA_PAYLOAD_BASE, unix.NFT_PAYLOAD_LL_HEADER),
			newNumberAttribute(unix.NFTA_PAYLOAD_OFFSET, 0), newNumberAttribute(unix.NFTA_PAYLOAD_LEN, uint32(len(destinationMAC)))),
		newExpression("cmp", newNumberAttribute(unix.NFTA_CMP_SREG, unix.NFT_REG_1), newNumberAttribute(unix.NFTA_CMP_OP, unix.NFT_CMP_EQ),
			newNestedAttribute(unix.NFTA_CMP_DATA, nl.NewRtAttr(unix.NFTA_DATA_VALUE, destinationMAC))),
		newExpression("immediate", newNumberAttribute(unix.NFTA_IMMEDIATE_DREG, unix.NFT_REG_VERDICT),
			newNestedAttribute(unix.NFTA_IMMEDIATE_DATA, newNestedAttribute(unix.NFTA_DATA_VERDICT, newNumberAttribute(unix.NFTA_VERDICT_CODE, verdictDrop)))),
	)
}

func newExpression(name string, attributes ...*nl.RtAttr) *nl.RtAttr {
	return newNestedAttribute(unix.NFTA_LIST_ELEM, newStringAttribute(unix.NFTA_EXPR_NAME, name), newNestedAttribute(unix.NFTA_EXPR_DATA, attributes...))
}

func newStringAttribute(attributeType int, value string) *nl.RtAttr {
	return nl.NewRtAttr(attributeType, nl.ZeroTerminated(value))
}

func newNumberAttribute(attributeType int, value uint32) *nl.RtAttr {
	return nl.NewRtAttr(attributeType, binary.BigEndian.AppendUint32(nil, value))
}

func newNestedAttribute(attributeType int, children ...*nl.RtAttr) *nl.RtAttr {
	parent := nl.NewRtAttr(attributeType|unix.NLA_F_NESTED, nil)
	for _, child := range children {
		parent.AddChild(child)
	}
	return parent
}

func newTablesRequest(messageType, flags int, attributes ...*nl.RtAttr) *nl.NetlinkRequest {
	request := nl.NewNetlinkRequest(unix.NFNL_SUBSYS_NFTABLES<<8|messageType, flags)
	request.AddData(&nl.Nfgenmsg{NfgenFamily: unix.NFPROTO_BRIDGE})
	for _, attribute := range attributes {
		request.AddData(attribute)
	}
	return request
}

func encodeBatchDelimiter(messageType int) []byte {
	request := nl.NewNetlinkRequest(messageType, 0)
	request.AddRawData([]byte{unix.AF_UNSPEC, unix.NFNETLINK_V0, 0, unix.NFNL_SUBSYS_NFTABLES})
	return request.Serialize()
}

// runTransaction applies all of requests or none. Only the last one must have NLM_F_ACK, so that the first reply is the result.
func runTransaction(requests ...*nl.NetlinkRequest) error {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_NETFILTER)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	batch := encodeBatchDelimiter(unix.NFNL_MSG_BATCH_BEGIN)
	for _, request := range requests {
		batch = append(batch, request.Serialize()...)
	}
	// The kernel has queued its replies when the write returns.
	if _, err := unix.Write(descriptor, slices.Concat(batch, encodeBatchDelimiter(unix.NFNL_MSG_BATCH_END))); err != nil {
		return err
	}
	reply := make([]byte, unix.SizeofNlMsghdr+unix.SizeofNlMsgerr)
	if _, err := unix.Read(descriptor, reply); err != nil {
		return err
	}
	if code := int32(binary.NativeEndian.Uint32(reply[unix.SizeofNlMsghdr:])); code != 0 {
		return unix.Errno(-code)
	}
	return nil
}
