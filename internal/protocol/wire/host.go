package wire

import (
	"net/netip"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// EncodeHost returns the protobuf form of host, or nil if it has no endpoint.
func EncodeHost(host model.Host) *ovgatev1.HostIdentity {
	if !host.Endpoint.IsValid() {
		return nil
	}
	return &ovgatev1.HostIdentity{Name: host.Name, Endpoint: host.Endpoint.String()}
}

// DecodeHost returns a Host with the zero Endpoint if message has no valid one.
func DecodeHost(message *ovgatev1.HostIdentity) model.Host {
	endpoint, _ := netip.ParseAddrPort(message.GetEndpoint())
	return model.Host{Name: message.GetName(), Endpoint: endpoint}
}
