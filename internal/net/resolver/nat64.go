package resolver

import (
	"context"
	"net"
	"net/netip"
	"time"
)

const (
	// discoveryName has only the two IPv4 addresses below, so its IPv6 addresses are those of a NAT64 (RFC 7050).
	discoveryName = "ipv4only.arpa."
	// discoveryTimeout bounds the wait for one lookup, so that a dial does not miss the return of IPv4.
	discoveryTimeout = 500 * time.Millisecond
)

var (
	discoveryAddresses = [...]netip.Addr{netip.AddrFrom4([4]byte{192, 0, 0, 170}), netip.AddrFrom4([4]byte{192, 0, 0, 171})}
	// prefixSizes are the sizes in bytes that RFC 6052 allows.
	prefixSizes = [...]int{12, 8, 7, 6, 5, 4}
)

// WrapNAT64 returns a function that reaches an IPv4 address to which the machine has no route through its network's NAT64.
func (cache *Cache) WrapNAT64(dial DialFunc) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		endpoint, _ := netip.ParseAddrPort(address) // Anything else is not IPv4.
		if err == nil || !endpoint.Addr().Is4() {
			return conn, err
		}
		// Connecting a UDP socket asks the routing table, and sends nothing.
		if probe, routeErr := dial(ctx, "udp", address); routeErr == nil {
			probe.Close()
			return nil, err
		}
		if ctx.Err() != nil {
			return nil, err
		}
		lookup := cache.refreshEntry(discoveryName)
		select {
		case <-lookup.done:
		case <-time.After(time.Until(lookup.startedAt.Add(discoveryTimeout))):
		case <-ctx.Done():
		}
		if translated, ok := translateAddress(cache.GetAddresses(discoveryName), endpoint.Addr()); ok {
			return dial(ctx, network, netip.AddrPortFrom(translated, endpoint.Port()).String())
		}
		return nil, err
	}
}

// translateAddress embeds address as the first IPv6 address in discovered embeds one of discoveryAddresses.
func translateAddress(discovered []string, address netip.Addr) (netip.Addr, bool) {
	for _, text := range discovered {
		example, _ := netip.ParseAddr(text) // An invalid one is not IPv6.
		if !example.Is6() || example.Is4In6() {
			continue
		}
		for _, size := range prefixSizes {
			for _, known := range discoveryAddresses {
				if embedAddress(example, size, known) == example {
					return embedAddress(example, size, address), true
				}
			}
		}
	}
	return netip.Addr{}, false
}

// embedAddress returns the first size bytes of prefix, followed by address. It skips the reserved byte at index 8.
func embedAddress(prefix netip.Addr, size int, address netip.Addr) netip.Addr {
	var result [net.IPv6len]byte
	index := copy(result[:size], prefix.AsSlice())
	for _, value := range address.As4() {
		if index == 8 {
			index++
		}
		result[index] = value
		index++
	}
	return netip.AddrFrom16(result)
}
