// Package wire converts between the protobuf messages and the model's types.
package wire

import (
	"fmt"
	"net/netip"
	"strings"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// EncodeLocation returns the protobuf form of location.
func EncodeLocation(location model.Location) *ovgatev1.Location {
	message := &ovgatev1.Location{
		VmId:       location.VM[:],
		Generation: uint64(location.Generation),
		Epoch:      uint64(location.Epoch),
		State:      ovgatev1.State(location.State),
		Host:       location.Host.Name,
		Source:     location.Source,

		WithdrawnEpoch: uint64(location.WithdrawnEpoch),
		RestoredEpoch:  uint64(location.RestoredEpoch),
	}
	if location.Host.Endpoint.IsValid() {
		message.Endpoint = location.Host.Endpoint.String()
	}
	return message
}

// DecodeLocation validates and converts message. Only a deletion may lack a host endpoint.
func DecodeLocation(message *ovgatev1.Location) (model.Location, error) {
	id, err := model.DecodeVMID(message.GetVmId())
	if err != nil {
		return model.Location{}, fmt.Errorf("decode location: %w", err)
	}
	if message.State < ovgatev1.State_STATE_PAUSED || message.State > ovgatev1.State_STATE_DELETED {
		return model.Location{}, fmt.Errorf("decode location of VM %s: unknown state %d", id, message.State)
	}
	endpoint, err := netip.ParseAddrPort(message.Endpoint)
	if err != nil && message.State != ovgatev1.State_STATE_DELETED {
		return model.Location{}, fmt.Errorf("decode location of VM %s: endpoint %q: %w", id, message.Endpoint, err)
	}
	return model.Location{
		VM:         id,
		Generation: model.Generation(message.Generation),
		Epoch:      model.Epoch(message.Epoch),
		State:      model.State(message.State),
		Host:       model.Host{Name: message.Host, Endpoint: endpoint},
		Source:     message.Source,

		WithdrawnEpoch: model.Epoch(message.WithdrawnEpoch),
		RestoredEpoch:  model.Epoch(message.RestoredEpoch),
	}, nil
}

// FormatErrorCode returns the stable name of code, such as "ingress_unavailable".
func FormatErrorCode(code ovgatev1.ErrorCode) string {
	return strings.ToLower(strings.TrimPrefix(code.String(), "ERROR_CODE_"))
}

// FormatRole returns the name of role, such as "gateway".
func FormatRole(role ovgatev1.Role) string {
	return strings.ToLower(strings.TrimPrefix(role.String(), "ROLE_"))
}

// ParseRole is the inverse of FormatRole. It returns ROLE_UNSPECIFIED for an unknown name.
func ParseRole(name string) ovgatev1.Role {
	return ovgatev1.Role(ovgatev1.Role_value["ROLE_"+strings.ToUpper(name)])
}
