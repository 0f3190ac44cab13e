package cluster

import "net/netip"

const (
	// DNSZone holds the names of published services.
	DNSZone = "ovgate.test"
	// DNSPort is the port of the name server at each control node's address.
	DNSPort = 10053
)

// GetPublicAddress returns the public address of a gateway process. These addresses precede the clients'.
func (c *Cluster) GetPublicAddress(node Node, processIndex int) netip.Addr {
	return offsetAddress(c.ClientPrefix().Addr(), -uint32(1+node.Index*MaxGatewayProcessCount+processIndex))
}

func (c *Cluster) getPublicationFlags(node Node, processIndex int) []string {
	switch {
	case !c.state.Config.PublishesServices:
		return nil
	case node.Role == RoleGateway:
		return []string{"--public-address=" + c.GetPublicAddress(node, processIndex).String()}
	}
	return []string{"--dns-zone=" + DNSZone, "--dns-listen=" + netip.AddrPortFrom(node.Address, DNSPort).String()}
}
