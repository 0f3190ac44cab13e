package public

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

const (
	// steeringTimeout bounds the wait for the kernel's replies to one transaction.
	steeringTimeout = 5 * time.Second
	// maxTransactionPortCount keeps the elements within the 64 KiB of a netlink attribute.
	maxTransactionPortCount = 1024
	// tableFlagOwner is NFT_TABLE_F_OWNER, which Linux has since 5.13.
	tableFlagOwner = 2
)

// steeringTable makes the kernel give the segments for any number of public ports to one listener,
// without changing them (journal/shared-listener.md):
//
//	table ip ovgate_public_192_0_2_1 {
//		flags owner
//		set ports { type ipv4_addr . inet_service; }
//		chain steer { type filter hook prerouting priority 100; ip daddr . tcp dport @ports tproxy to 127.0.0.1:41234; }
//	}
//
// The table belongs to its netlink socket. So it ends with the process, and no other program can
// change it, flush it or create one of the same name. That keeps two processes from serving one address.
type steeringTable struct {
	address netip.Addr
	conn    *nftables.Conn
	socket  *netlink.Conn
	// ports has the address in its key, because the kernel's set for a 2-byte key takes linear time for each change.
	ports *nftables.Set
}

func getSteeringTableName(address netip.Addr) string {
	return "ovgate_public_" + strings.ReplaceAll(address.String(), ".", "_")
}

// openSteeringTable returns a table without ports, on which the caller must call close.
func openSteeringTable(name string, address netip.Addr, listener netip.AddrPort) (_ *steeringTable, err error) {
	table := &steeringTable{address: address, ports: &nftables.Set{
		Table: &nftables.Table{Family: nftables.TableFamilyIPv4, Name: name}, Name: "ports",
		KeyType: nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeInetService),
	}}
	table.conn, err = nftables.New(nftables.AsLasting(), nftables.WithSockOptions(func(socket *netlink.Conn) error {
		table.socket = socket
		return socket.SetDeadline(time.Now().Add(steeringTimeout))
	}))
	if err == nil {
		if err = table.createOwnedTable(); err == nil {
			err = table.addRule(listener)
		}
		if err != nil {
			table.close()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("create nftables table %s, which needs CAP_NET_ADMIN, Linux 5.13 with nft_tproxy, and no other process with public-address %s: %w", name, address, err)
	}
	return table, nil
}

// createOwnedTable encodes its own transaction, because package nftables sends no table flags.
func (table *steeringTable) createOwnedTable() error {
	attributes, err := netlink.MarshalAttributes([]netlink.Attribute{
		{Type: unix.NFTA_TABLE_NAME, Data: []byte(table.ports.Table.Name + "\x00")},
		{Type: unix.NFTA_TABLE_FLAGS, Data: binary.BigEndian.AppendUint32(nil, tableFlagOwner)},
	})
	if err != nil {
		return err
	}
	batchHeader := []byte{unix.NFPROTO_UNSPEC, unix.NFNETLINK_V0, 0, unix.NFNL_SUBSYS_NFTABLES}
	if _, err := table.socket.SendMessages([]netlink.Message{
		{Header: netlink.Header{Type: unix.NFNL_MSG_BATCH_BEGIN, Flags: netlink.Request}, Data: batchHeader},
		{
			Header: netlink.Header{Type: unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_NEWTABLE, Flags: netlink.Request | netlink.Acknowledge | netlink.Create | netlink.Excl},
			Data:   append([]byte{unix.NFPROTO_IPV4, unix.NFNETLINK_V0, 0, 0}, attributes...),
		},
		{Header: netlink.Header{Type: unix.NFNL_MSG_BATCH_END, Flags: netlink.Request}, Data: batchHeader},
	}); err != nil {
		return err
	}
	_, err = table.socket.Receive()
	return err
}

func (table *steeringTable) addRule(listener netip.AddrPort) error {
	const destinationOffset, destinationPortOffset, portSize = 16, 2, 2
	if err := table.conn.AddSet(table.ports, nil); err != nil {
		return err
	}
	// The priority follows the machine's destination NAT and filters.
	chain := table.conn.AddChain(&nftables.Chain{
		Table: table.ports.Table, Name: "steer", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityRef(100),
	})
	table.conn.AddRule(&nftables.Rule{Table: chain.Table, Chain: chain, Exprs: []expr.Any{
		&expr.Meta{Register: unix.NFT_REG_1, Key: expr.MetaKeyL4PROTO},
		&expr.Cmp{Register: unix.NFT_REG_1, Op: expr.CmpOpEq, Data: []byte{unix.IPPROTO_TCP}},
		&expr.Payload{DestRegister: unix.NFT_REG32_00, Base: expr.PayloadBaseNetworkHeader, Offset: destinationOffset, Len: net.IPv4len},
		&expr.Payload{DestRegister: unix.NFT_REG32_01, Base: expr.PayloadBaseTransportHeader, Offset: destinationPortOffset, Len: portSize},
		&expr.Lookup{SourceRegister: unix.NFT_REG32_00, SetName: table.ports.Name, SetID: table.ports.ID},
		&expr.Immediate{Register: unix.NFT_REG_1, Data: listener.Addr().AsSlice()},
		&expr.Immediate{Register: unix.NFT_REG_2, Data: binary.BigEndian.AppendUint16(nil, listener.Port())},
		&expr.TProxy{Family: unix.NFPROTO_IPV4, RegAddr: unix.NFT_REG_1, RegPort: unix.NFT_REG_2},
	}})
	return table.conn.Flush()
}

// updatePorts needs each of removed to be in the table. After an error, the table's content is unknown.
func (table *steeringTable) updatePorts(added, removed []uint16) error {
	err := table.commitPorts(removed, table.conn.SetDeleteElements)
	if err == nil {
		err = table.commitPorts(added, table.conn.SetAddElements)
	}
	if err != nil {
		return fmt.Errorf("change the ports of nftables table %s: %w", table.ports.Table.Name, err)
	}
	return nil
}

func (table *steeringTable) commitPorts(ports []uint16, queueChange func(*nftables.Set, []nftables.SetElement) error) error {
	for chunk := range slices.Chunk(ports, maxTransactionPortCount) {
		elements := make([]nftables.SetElement, len(chunk))
		for index, port := range chunk {
			// Each part of a key is padded to 4 bytes.
			elements[index].Key = append(binary.BigEndian.AppendUint16(table.address.AsSlice(), port), 0, 0)
		}
		if err := errors.Join(table.socket.SetDeadline(time.Now().Add(steeringTimeout)), queueChange(table.ports, elements), table.conn.Flush()); err != nil {
			return err
		}
	}
	return nil
}

// close deletes the table.
func (table *steeringTable) close() { _ = table.conn.CloseLasting() }
