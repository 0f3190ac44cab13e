package libvirt

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/hypervisor/redirect"
)

// Hook is the qemu hook of libvirt. It makes a domain's TAP devices safe without a running agent.
type Hook struct {
	IngressRanges         []netip.Prefix
	AcceptsPersistentTAPs bool
	// FollowsDomains is the agent's setting libvirt. Without it, a domain that has no offer is left
	// alone: its guest may reach a port of the API through a bridge, which a chain would prevent.
	FollowsDomains bool
	// Record adds the addresses that gateways keep from a former range. If it exists, it also implies FollowsDomains.
	Record redirect.RangeRecord
}

// Run takes the operation and the domain's XML that libvirt gives the hook. Other operations are ignored.
// An error ends the operation if the domain has an offer.
//
//	migrate  on a destination, before it has a process. A VM whose sessions would wait forever stays on its source.
//	started  once the TAP devices exist. A guest that arrives or is restored has not run yet.
func (hook Hook) Run(operation string, input io.Reader) error {
	if operation != "migrate" && operation != "started" {
		return nil
	}
	text, err := io.ReadAll(input)
	if err != nil {
		return fmt.Errorf("read the domain's XML: %w", err)
	}
	parsed, err := parseDefinition(string(text))
	if err != nil {
		return err
	}
	hasOffer := parsed.Metadata.Offer != ""
	recorded, recordErr := hook.Record.ReadPrefixes()
	if errors.Is(recordErr, fs.ErrNotExist) {
		if recordErr = nil; !hasOffer && !hook.FollowsDomains {
			return nil
		}
	}
	offer := parsed.decodeOffer()
	ranges := redirect.Ranges{Prefixes: hook.IngressRanges}.AddPrefixes(recorded).AddPrefixes(listOfferedPrefixes(offer)).AddAddresses(listGatewayAddresses(offer))
	if operation == "started" {
		// libvirt calls no hook for an interface that is plugged in later.
		if err := redirect.AddHostChains(ranges); err != nil {
			return err
		}
	}
	interfaces, err := parsed.findInterfaces()
	if errors.Is(err, errDeviceLookup) {
		return err
	}
	// Any other error means that the domain has no TAP device, and so no interfaces.
	for _, described := range interfaces {
		guest := redirect.Interface{DeviceIndex: int(described.DeviceIndex)}
		if operation == "started" {
			err = guest.AddDropChain(ranges)
		} else if hasOffer && !hook.AcceptsPersistentTAPs {
			err = guest.CheckTransient()
		}
		if err != nil {
			return err
		}
	}
	return recordErr
}

// listOfferedPrefixes returns what the source's agent redirected. offer may be nil.
func listOfferedPrefixes(offer *ovgatev1.DomainOffer) (prefixes []netip.Prefix) {
	for _, text := range offer.GetIngressPrefixes() {
		if prefix, err := netip.ParsePrefix(text); err == nil && prefix.Addr().Is4() {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}

// listGatewayAddresses returns the ingress addresses that the source's agent knew. offer may be nil.
// No signature is verified, since an address only adds a drop rule, and whoever writes a domain's XML controls the host.
func listGatewayAddresses(offer *ovgatev1.DomainOffer) (addresses []netip.Addr) {
	addAddress := func(signed *ovgatev1.Signed, document gatewayDocument) {
		if proto.Unmarshal(signed.GetPayload(), document) == nil {
			if address, err := netip.ParseAddr(document.GetIngressAddress()); err == nil {
				addresses = append(addresses, address)
			}
		}
	}
	gateways := offer.GetTransfer().GetGateways()
	for _, signed := range gateways.GetRegistrations() {
		addAddress(signed, &ovgatev1.Registration{})
	}
	for _, signed := range gateways.GetVerdicts() {
		addAddress(signed, &ovgatev1.Verdict{})
	}
	return addresses
}

// gatewayDocument is a Registration or a Verdict.
type gatewayDocument interface {
	proto.Message
	GetIngressAddress() string
}
