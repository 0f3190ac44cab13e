package directory

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// derivedKeyPrefixes are those of the keys that follow from their record.
var derivedKeyPrefixes = []string{tenantKey, overlayKey, tokenKey, tokenRevocationKey, sessionRevocationKey, vmKey, serviceKey, hostKey, controlKey, gatewayKey, drainKey, revocationKey, releasedPortKey}

// DecodeRecord fails unless value is a record that belongs under key. A later version's record type needs a prefix of its own.
func DecodeRecord(key string, value []byte) (*ovgatev1.Record, error) {
	record := &ovgatev1.Record{}
	if err := proto.Unmarshal(value, record); err != nil {
		return nil, fmt.Errorf("record %q is damaged: %w", key, err)
	}
	derivedKey := deriveKey(record)
	isDerived := derivedKey != "" || slices.ContainsFunc(derivedKeyPrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
	if isDerived && derivedKey != key {
		return nil, fmt.Errorf("record %q is damaged: its content has the key %q", key, derivedKey)
	}
	return record, nil
}

// deriveKey returns "" for a record whose key has none of derivedKeyPrefixes.
func deriveKey(record *ovgatev1.Record) string {
	switch body := record.Body.(type) {
	case *ovgatev1.Record_Tenant:
		return tenantKey + body.Tenant.Name
	case *ovgatev1.Record_Overlay:
		return formatOverlayKey(body.Overlay.Vni)
	case *ovgatev1.Record_Token:
		return tokenKey + body.Token.Token.GetName()
	case *ovgatev1.Record_TokenRevocation:
		return tokenRevocationKey + body.TokenRevocation.Name
	case *ovgatev1.Record_SessionRevocation:
		return formatSessionRevocationKey(body.SessionRevocation)
	case *ovgatev1.Record_Vm:
		return vmKey + GetVMID(body.Vm.Location).String()
	case *ovgatev1.Record_Tombstone:
		return vmKey + GetVMID(body.Tombstone).String()
	case *ovgatev1.Record_UnregisteredVm:
		return vmKey + body.UnregisteredVm.Id
	case *ovgatev1.Record_Service:
		return formatServiceKey(body.Service)
	case *ovgatev1.Record_Node:
		return formatNodeKey(body.Node.Registration)
	case *ovgatev1.Record_Gateway:
		return gatewayKey + model.IncarnationID(body.Gateway.Registration.GetIncarnation()).String()
	case *ovgatev1.Record_Drain:
		return drainKey + body.Drain.Gateway
	case *ovgatev1.Record_Revocation:
		return revocationKey + body.Revocation.Name
	case *ovgatev1.Record_ReleasedPort:
		return formatPortKey(releasedPortKey, body.ReleasedPort.Port)
	}
	return ""
}

func formatNodeKey(registration *ovgatev1.Registration) string {
	if registration.GetRole() == ovgatev1.Role_ROLE_CONTROL {
		return controlKey + registration.Name
	}
	return hostKey + registration.GetName()
}
