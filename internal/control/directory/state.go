// Package directory holds the control plane's records and every rule for changing them.
//
// It does no I/O and has no lock. A State is a copy of the store with indexes. A Transaction
// changes a State tentatively and yields the writes for the store. Errors carry Connect codes.
package directory

import (
	"maps"
	"net/netip"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/net/admission"
)

// SchemaVersion is the version of the keys and of ovgatev1.Record.
const SchemaVersion = 1

// Key prefixes. A tombstone has the key of its VM.
const (
	tenantKey     = "tenants/"
	overlayKey    = "overlays/"
	tokenKey      = "tokens/"
	vmKey         = "vms/"
	serviceKey    = "services/"
	hostKey       = "hosts/"
	controlKey    = "controls/"
	gatewayKey    = "gateways/"
	drainKey      = "drains/"
	revocationKey = "revocations/"
	bootstrapKey  = "bootstrap"
)

// Entry is the value of one key. The zero Entry stands for an absent key. Records are immutable.
type Entry struct {
	Record *ovgatev1.Record
	// Revision is the store revision of the last write, or zero within a Transaction.
	Revision int64
}

// Overlay is an overlay record with its parsed prefix.
type Overlay struct {
	*ovgatev1.Overlay
	Prefix        netip.Prefix
	Revision      int64
	AdmissionHint string
}

type overlayAddress struct {
	vni     uint32
	address string
}

// State indexes the records. Its maps are read-only outside this package.
type State struct {
	Tenants    map[string]*ovgatev1.Tenant
	Overlays   map[uint32]*Overlay              // by VNI
	Tokens     map[string]*ovgatev1.StoredToken // by name
	VMs        map[model.VMID]*ovgatev1.StoredVM
	Tombstones map[model.VMID]*ovgatev1.Location
	Services   map[string]*ovgatev1.Service // by key
	Hosts      map[string]*ovgatev1.StoredNode
	Controls   map[string]*ovgatev1.StoredNode
	Gateways   map[model.IncarnationID]*ovgatev1.StoredGateway
	Drains     map[string]*ovgatev1.Drain // by gateway name

	entries         map[string]Entry
	overlaysByName  nameIndex[Overlay]
	vmsByName       vmNameIndex
	servicesByName  nameIndex[ovgatev1.Service]
	vmsByAddress    map[overlayAddress]*ovgatev1.StoredVM
	vmsByProviderID map[string]*ovgatev1.StoredVM
	// vmsByUUID has the VMs whose provider ID is a UUID in another spelling than libvirt's, under that of libvirt.
	vmsByUUID         map[string]*ovgatev1.StoredVM
	vmCountByVNI      map[uint32]int
	quotaUsage        map[string]int // bytes by tenant
	tokensByHint      map[string]*ovgatev1.StoredToken
	accessRevocations map[string]*ovgatev1.Record // each TokenRevocation and SessionRevocation, by key
	revocationCounts  map[string]int              // of accessRevocations, by tenant
	publications      publicationIndex
	unregistered      unregisteredIndex

	revocations       map[string]*ovgatev1.Revocation // by node name
	serverRevocations map[string]*ovgatev1.Revocation // by node name
	rotations         map[string]*ovgatev1.Signed     // by signature
}

// NewState returns a State without records.
func NewState() *State {
	return &State{
		Tenants:           map[string]*ovgatev1.Tenant{},
		Overlays:          map[uint32]*Overlay{},
		Tokens:            map[string]*ovgatev1.StoredToken{},
		VMs:               map[model.VMID]*ovgatev1.StoredVM{},
		Tombstones:        map[model.VMID]*ovgatev1.Location{},
		Services:          map[string]*ovgatev1.Service{},
		Hosts:             map[string]*ovgatev1.StoredNode{},
		Controls:          map[string]*ovgatev1.StoredNode{},
		Gateways:          map[model.IncarnationID]*ovgatev1.StoredGateway{},
		Drains:            map[string]*ovgatev1.Drain{},
		entries:           map[string]Entry{},
		overlaysByName:    nameIndex[Overlay]{},
		vmsByName:         vmNameIndex{},
		servicesByName:    nameIndex[ovgatev1.Service]{},
		vmsByAddress:      map[overlayAddress]*ovgatev1.StoredVM{},
		vmsByProviderID:   map[string]*ovgatev1.StoredVM{},
		vmsByUUID:         map[string]*ovgatev1.StoredVM{},
		vmCountByVNI:      map[uint32]int{},
		quotaUsage:        map[string]int{},
		tokensByHint:      map[string]*ovgatev1.StoredToken{},
		accessRevocations: map[string]*ovgatev1.Record{},
		revocationCounts:  map[string]int{},
		publications:      newPublicationIndex(),
		unregistered:      newUnregisteredIndex(),

		revocations:       map[string]*ovgatev1.Revocation{},
		serverRevocations: map[string]*ovgatev1.Revocation{},
		rotations:         map[string]*ovgatev1.Signed{},
	}
}

// GetEntry returns the value of key.
func (state *State) GetEntry(key string) Entry { return state.entries[key] }

// CloneEntries returns the value of every key. The records are shared.
func (state *State) CloneEntries() map[string]Entry { return maps.Clone(state.entries) }

// ListKeys returns every key, in no particular order.
func (state *State) ListKeys() []string { return slices.Collect(maps.Keys(state.entries)) }

// SetEntry replaces the value of key, and returns the previous one.
//
// The writes of one store transaction may be set in any order: an index entry is removed only if
// it still refers to the replaced record.
func (state *State) SetEntry(key string, entry Entry) Entry {
	previous := state.entries[key]
	state.updateIndexes(previous, false)
	state.updateIndexes(entry, true)
	if entry.Record == nil {
		delete(state.entries, key)
	} else {
		state.entries[key] = entry
	}
	return previous
}

// updateIndexes ignores the record types of later versions.
func (state *State) updateIndexes(entry Entry, add bool) {
	state.updateQuotaUsage(entry.Record, add)
	switch body := entry.Record.GetBody().(type) {
	case *ovgatev1.Record_Tenant:
		updateIndex(state.Tenants, body.Tenant.Name, body.Tenant, add)
	case *ovgatev1.Record_Overlay:
		overlay := state.Overlays[body.Overlay.Vni]
		if add {
			prefix, _ := netip.ParsePrefix(body.Overlay.Cidr) // CreateOverlay has validated it.
			overlay = &Overlay{Overlay: body.Overlay, Prefix: prefix, Revision: entry.Revision, AdmissionHint: entry.Record.AdmissionHint}
		}
		updateIndex(state.Overlays, overlay.Vni, overlay, add)
		state.overlaysByName.updateName(overlay.Tenant, overlay.Name, overlay, add)
	case *ovgatev1.Record_Token:
		updateIndex(state.Tokens, body.Token.Token.GetName(), body.Token, add)
		updateIndex(state.tokensByHint, admission.TokenHint(GetSecretHash(body.Token)), body.Token, add)
	case *ovgatev1.Record_TokenRevocation:
		updateIndex(state.accessRevocations, deriveKey(entry.Record), entry.Record, add)
		updateCount(state.revocationCounts, body.TokenRevocation.Tenant, add)
	case *ovgatev1.Record_SessionRevocation:
		updateIndex(state.accessRevocations, deriveKey(entry.Record), entry.Record, add)
		updateCount(state.revocationCounts, body.SessionRevocation.Tenant, add)
	case *ovgatev1.Record_Vm:
		state.updateVMIndexes(body.Vm, add)
	case *ovgatev1.Record_UnregisteredVm:
		state.unregistered.updateVM(body.UnregisteredVm, add)
	case *ovgatev1.Record_Tombstone:
		updateIndex(state.Tombstones, GetVMID(body.Tombstone), body.Tombstone, add)
	case *ovgatev1.Record_Service:
		updateIndex(state.Services, formatServiceKey(body.Service), body.Service, add)
		state.servicesByName.updateName(body.Service.Tenant, body.Service.Name, body.Service, add)
		state.publications.updateService(body.Service, add)
	case *ovgatev1.Record_ReleasedPort:
		state.publications.updateReleasedPort(body.ReleasedPort, add)
	case *ovgatev1.Record_Node:
		nodes := state.Hosts
		if body.Node.Registration.GetRole() == ovgatev1.Role_ROLE_CONTROL {
			nodes = state.Controls
		}
		updateIndex(nodes, body.Node.Registration.GetName(), body.Node, add)
	case *ovgatev1.Record_Gateway:
		updateIndex(state.Gateways, model.IncarnationID(body.Gateway.Registration.GetIncarnation()), body.Gateway, add)
	case *ovgatev1.Record_Revocation:
		updateIndex(state.revocations, body.Revocation.Name, body.Revocation, add)
		if !body.Revocation.HostOnly {
			updateIndex(state.serverRevocations, body.Revocation.Name, body.Revocation, add)
		}
	case *ovgatev1.Record_Authorities:
		updateIndex(state.rotations, string(body.Authorities.Signature), body.Authorities, add)
	case *ovgatev1.Record_Drain:
		delete(state.Drains, body.Drain.Gateway)
		if add {
			state.Drains[body.Drain.Gateway] = entry.getDrain()
		}
	}
}

func (state *State) updateVMIndexes(vm *ovgatev1.StoredVM, add bool) {
	for _, update := range vmIndexUpdates {
		update(state, vm, add)
	}
}

// vmIndexUpdates maintain separate maps, so that Load can run them concurrently.
var vmIndexUpdates = []func(state *State, vm *ovgatev1.StoredVM, add bool){
	func(state *State, vm *ovgatev1.StoredVM, add bool) {
		updateIndex(state.VMs, GetVMID(vm.Location), vm, add)
	},
	func(state *State, vm *ovgatev1.StoredVM, add bool) { state.vmsByName.updateVM(vm, add) },
	func(state *State, vm *ovgatev1.StoredVM, add bool) {
		updateIndex(state.vmsByAddress, overlayAddress{vm.Vni, vm.Address}, vm, add)
		updateCount(state.vmCountByVNI, vm.Vni, add)
	},
	func(state *State, vm *ovgatev1.StoredVM, add bool) {
		if vm.ProviderId != "" {
			updateIndex(state.vmsByProviderID, vm.ProviderId, vm, add)
		}
		if normalized := normalizeProviderID(vm.ProviderId); normalized != vm.ProviderId {
			updateIndex(state.vmsByUUID, normalized, vm, add)
		}
	},
}

// IsEmpty reports whether state has no key.
func (state *State) IsEmpty() bool { return len(state.entries) == 0 }

// Load is SetEntry for each of changes, which add different keys to an empty State.
func (state *State) Load(changes []Change) {
	var vms []*ovgatev1.StoredVM
	for _, change := range changes {
		if vm := change.Current.Record.GetVm(); vm != nil {
			vms = append(vms, vm)
		}
	}
	state.VMs, state.vmsByName = make(map[model.VMID]*ovgatev1.StoredVM, len(vms)), make(vmNameIndex, len(vms))
	state.vmsByAddress, state.vmsByProviderID = make(map[overlayAddress]*ovgatev1.StoredVM, len(vms)), make(map[string]*ovgatev1.StoredVM, len(vms))
	var indexing sync.WaitGroup
	defer indexing.Wait()
	for _, update := range vmIndexUpdates {
		indexing.Go(func() {
			for _, vm := range vms {
				update(state, vm, true)
			}
		})
	}
	state.entries = make(map[string]Entry, len(changes))
	for _, change := range changes {
		state.entries[change.Key] = change.Current
		if change.Current.Record.GetVm() == nil {
			state.updateIndexes(change.Current, true)
		}
	}
}

// getDrain returns the entry's drain record with its revision.
func (entry Entry) getDrain() *ovgatev1.Drain {
	drain := entry.Record.GetDrain()
	drain = proto.CloneOf(drain)
	drain.Revision = entry.Revision
	return drain
}

// GetVMID returns the VM ID of a location that has been validated.
func GetVMID(location *ovgatev1.Location) (id model.VMID) {
	copy(id[:], location.GetVmId())
	return id
}

func updateIndex[Key comparable, Value any](index map[Key]*Value, key Key, value *Value, add bool) {
	if add {
		index[key] = value
	} else if index[key] == value {
		delete(index, key)
	}
}

func updateCount[Key comparable](counts map[Key]int, key Key, add bool) {
	if add {
		counts[key]++
	} else if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}
