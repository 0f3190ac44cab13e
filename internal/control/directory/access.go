package directory

import (
	"crypto/sha256"
	"encoding/binary"
	"strconv"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
)

func computeDigest(fields ...string) feed.AccessDigest {
	encoded := make([]byte, 0, 256)
	for _, field := range fields {
		encoded = binary.AppendUvarint(encoded, uint64(len(field)))
		encoded = append(encoded, field...)
	}
	hash := sha256.Sum256(encoded)
	return feed.AccessDigest(hash[:])
}

// ComputeTokenDigest identifies a token. Its name determines what it may reach.
func ComputeTokenDigest(token *ovgatev1.Token) feed.AccessDigest {
	return computeDigest(tokenKey, token.GetName())
}

// ComputeVMDigest covers what leads from a VM's name to its ID and address, but not its location.
func ComputeVMDigest(vm *ovgatev1.StoredVM) feed.AccessDigest {
	return computeDigest(vmKey, string(vm.Location.GetVmId()), vm.Tenant, vm.Name, strconv.Itoa(int(vm.Vni)), vm.Address)
}

// ComputeServiceDigest covers a service's name, port and backends.
func ComputeServiceDigest(service *ovgatev1.Service) feed.AccessDigest {
	fields := []string{serviceKey, service.Tenant, service.Name, service.Overlay, strconv.Itoa(int(service.Port))}
	return computeDigest(append(fields, service.Backends...)...)
}

// computeRecordDigest returns zero for a record that has no digest, and for nil.
func computeRecordDigest(record *ovgatev1.Record) feed.AccessDigest {
	switch body := record.GetBody().(type) {
	case *ovgatev1.Record_Token:
		if !body.Token.IsWithdrawn {
			return ComputeTokenDigest(body.Token.Token)
		}
	case *ovgatev1.Record_Vm:
		return ComputeVMDigest(body.Vm)
	case *ovgatev1.Record_Service:
		return ComputeServiceDigest(body.Service)
	}
	return feed.AccessDigest{}
}

// appendAccess appends the access records that a committed change deletes and adds.
func (change Change) appendAccess(changes []feed.Change) []feed.Change {
	previous, current := computeRecordDigest(change.Previous.Record), computeRecordDigest(change.Current.Record)
	if previous == current {
		return changes
	}
	for _, digest := range []feed.AccessDigest{previous, current} {
		if digest != (feed.AccessDigest{}) {
			changes = append(changes, feed.Change{Record: feed.NewAccessRecord(digest, digest == previous)})
		}
	}
	return changes
}
