package cluster

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"

	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// A cluster reserves one block of 127.0.0.0/8. The block's first address holds the reservation,
// the nodes follow, and the last 256 addresses are for clients.
const (
	blockSize       = 1 << 13
	firstBlock      = 127<<24 | 16<<16
	blockCount      = (128<<24 - firstBlock) / blockSize
	clientCount     = 256
	maxNodeCount    = blockSize - clientCount - 1
	reservationPort = 17399
	// firstPort is below the ephemeral range, so no outgoing connection takes a dead node's port.
	firstPort = 10400
)

// The offsets of a process's ports from its first one.
const (
	metricsPortOffset = iota
	// listenPortOffset is the public listener, or a host's hypervisor.
	listenPortOffset
	storePortOffset
	clusterPortOffset
	portsPerNode
	// portsPerGatewayProcess includes the data ports, one for each event loop, after the cluster port.
	portsPerGatewayProcess = portsPerNode + 64
)

// Role is the daemon that a node runs.
type Role string

// The roles.
const (
	RoleControl Role = "control"
	RoleGateway Role = "gateway"
	RoleHost    Role = "host"
)

// ControlName returns the name of a control node.
func ControlName(index int) string { return formatName(RoleControl, index) }

// GatewayName returns the name of a gateway node.
func GatewayName(index int) string { return formatName(RoleGateway, index) }

// HostName returns the name of a host.
func HostName(index int) string { return formatName(RoleHost, index) }

func formatName(role Role, index int) string { return string(role) + "-" + strconv.Itoa(index) }

// Node is a simulated machine. Its address and ports stay the same across restarts.
type Node struct {
	Name    string
	Role    Role
	Index   int
	Address netip.Addr

	firstPort, tunnelPort uint16
}

func (node Node) getEndpoint(processIndex, portOffset int) netip.AddrPort {
	if node.Role != RoleGateway {
		processIndex = 0
	}
	return netip.AddrPortFrom(node.Address, node.firstPort+uint16(processIndex*portsPerGatewayProcess+portOffset))
}

// layOutNodes returns the nodes of config in the order of their roles and indexes.
func layOutNodes(config *Config, block netip.Addr) []Node {
	var nodes []Node
	usedPortCounts, hostCounts := map[netip.Addr]uint16{}, map[netip.Addr]uint16{}
	addNodes := func(role Role, count int, portCount uint16) {
		for index := range count {
			name := formatName(role, index)
			address, found := config.Addresses[name]
			if !found {
				address = offsetAddress(block, uint32(1+len(nodes)))
			}
			node := Node{Name: name, Role: role, Index: index, Address: address, firstPort: firstPort + usedPortCounts[address]}
			usedPortCounts[address] += portCount
			if role == RoleHost {
				node.tunnelPort = tunnel.DefaultPort + hostCounts[address]
				hostCounts[address]++
			}
			nodes = append(nodes, node)
		}
	}
	addNodes(RoleControl, config.ControlCount, portsPerNode)
	addNodes(RoleGateway, config.GatewayCount, portsPerGatewayProcess*MaxGatewayProcessCount)
	addNodes(RoleHost, config.HostCount, portsPerNode)
	return nodes
}

func offsetAddress(base netip.Addr, offset uint32) netip.Addr {
	value := binary.BigEndian.Uint32(base.AsSlice()) + offset
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, value)))
}

// reserveBlock returns a listener on the first address of a free block. The block is taken for
// as long as any process holds that listener.
func reserveBlock() (listener *net.TCPListener, block netip.Addr, err error) {
	for _, index := range rand.Perm(blockCount) {
		block = offsetAddress(netip.IPv4Unspecified(), uint32(firstBlock+index*blockSize))
		listener, err = net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(netip.AddrPortFrom(block, reservationPort)))
		if err == nil {
			return listener, block, nil
		}
	}
	return nil, netip.Addr{}, fmt.Errorf("reserve a block of loopback addresses: %w", err)
}
