package directory

import (
	"fmt"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

const success connect.Code = 0

var ingressRanges = []netip.Prefix{netip.MustParsePrefix("198.19.240.0/30")}

func requireCode(t *testing.T, description string, err error, expected connect.Code) {
	t.Helper()
	if (err == nil) != (expected == success) || (err != nil && connect.CodeOf(err) != expected) {
		t.Fatalf("%s: error is %v, expected %v", description, err, expected)
	}
}

// newTenantTransaction returns an open transaction with tenant red and its overlay net.
func newTenantTransaction(t *testing.T, cidr string) *Transaction {
	transaction := NewState().Begin()
	requireCode(t, "create tenant", transaction.CreateTenant("red"), success)
	_, err := transaction.CreateOverlay("red", &ovgatev1.Overlay{Name: "net", Cidr: cidr}, ingressRanges)
	requireCode(t, "create overlay", err, success)
	return transaction
}

func TestOverlayValidation(t *testing.T) {
	transaction := newTenantTransaction(t, "10.0.0.0/24")
	for _, test := range []struct {
		name, cidr string
		vni        uint32
		expected   connect.Code
	}{
		{"net", "10.1.0.0/24", 0, connect.CodeAlreadyExists},
		{"a/b", "10.1.0.0/24", 0, connect.CodeInvalidArgument},
		{"-a", "10.1.0.0/24", 0, connect.CodeInvalidArgument},
		{"a\n", "10.1.0.0/24", 0, connect.CodeInvalidArgument},
		{"a", "10.1.0.1/24", 0, connect.CodeInvalidArgument},
		{"a", "fd00::/64", 0, connect.CodeInvalidArgument},
		{"a", "127.0.0.0/24", 0, connect.CodeInvalidArgument},
		{"a", "198.18.0.0/15", 0, connect.CodeInvalidArgument},
		{"a", "198.19.240.2/32", 0, connect.CodeInvalidArgument},
		{"a", "10.0.0.0/24", 1, connect.CodeAlreadyExists},
		{"a", "10.0.0.0/24", 1 << 24, connect.CodeInvalidArgument},
		{"a", "10.0.0.0/24", 3, success},
		{"b", "10.0.0.0/24", 0, success},
	} {
		_, err := transaction.CreateOverlay("red", &ovgatev1.Overlay{Name: test.name, Cidr: test.cidr, Vni: test.vni}, ingressRanges)
		requireCode(t, fmt.Sprint(test), err, test.expected)
	}
	if len(transaction.Overlays) != 3 {
		t.Fatalf("overlays are %v, expected three distinct VNIs", transaction.Overlays)
	}
}

func TestLimitedTokenSeesOnlyItsBackends(t *testing.T) {
	service := &ovgatev1.Service{Backends: []string{"db", "web"}}
	limited, unlimited := Caller{&ovgatev1.Token{Vms: []string{"web"}}}.DescribeService(service), Caller{&ovgatev1.Token{}}.DescribeService(service)
	if !slices.Equal(limited.Backends, []string{"web"}) || !slices.Equal(unlimited.Backends, []string{"db", "web"}) {
		t.Errorf("the tokens see %v and %v, expected web and both", limited.Backends, unlimited.Backends)
	}
}

func TestSmallSubnetsAreFullyUsable(t *testing.T) {
	for cidr, expected := range map[string][]byte{
		"10.0.0.8/29": {10, 11, 12, 13, 14, 9}, "10.0.0.8/30": {10, 9}, "10.0.0.8/31": {9, 8}, "10.0.0.8/32": {8},
	} {
		transaction := newTenantTransaction(t, cidr)
		var lastOctets []byte
		for index := range expected {
			vm, _, err := transaction.CreateVM(&ovgatev1.VM{Name: fmt.Sprint("vm", index), Overlay: "net"})
			requireCode(t, cidr, err, success)
			lastOctets = append(lastOctets, netip.MustParseAddr(vm.Address).As4()[3])
		}
		if !slices.Equal(lastOctets, expected) {
			t.Errorf("%s: last octets are %d, expected %d", cidr, lastOctets, expected)
		}
		_, _, err := transaction.CreateVM(&ovgatev1.VM{Name: "extra", Overlay: "net"})
		requireCode(t, cidr, err, connect.CodeResourceExhausted)
	}
}

func TestCreateVMIsIdempotentAndRefusesConflicts(t *testing.T) {
	transaction, id := newTenantTransaction(t, "10.0.0.0/24"), model.NewVMID()
	original, _, err := transaction.CreateVM(&ovgatev1.VM{Name: "web", Overlay: "net", Id: id.String(), ProviderId: "i-1", Address: "10.0.0.5"})
	requireCode(t, "create", err, success)
	for request, expected := range map[*ovgatev1.VM]connect.Code{
		{Name: "web", ProviderId: "i-1"}:                               success,
		{Name: "web", Id: id.String()}:                                 success,
		{Name: "web"}:                                                  connect.CodeAlreadyExists,
		{Name: "other", ProviderId: "i-1"}:                             connect.CodeAlreadyExists,
		{Name: "web", ProviderId: "i-1", Id: model.NewVMID().String()}: connect.CodeAlreadyExists,
		{Name: "other", Address: "10.0.0.5"}:                           connect.CodeAlreadyExists,
		{Name: "other", Address: "10.0.0.255"}:                         connect.CodeInvalidArgument,
		{Name: "other", Address: "10.0.1.1"}:                           connect.CodeInvalidArgument,
		{Name: "other", Host: "absent"}:                                connect.CodeNotFound,
	} {
		request.Overlay = "net"
		vm, created, err := transaction.CreateVM(request)
		if requireCode(t, request.String(), err, expected); err == nil && (created || vm != original) {
			t.Errorf("%v returned %v, expected the original VM", request, vm)
		}
	}
	if transaction.DeleteVM("blue", id) || !transaction.DeleteVM("red", id) {
		t.Fatal("expected only the VM's own tenant to delete it")
	}
	_, _, err = transaction.CreateVM(&ovgatev1.VM{Name: "web", Overlay: "net", Id: id.String()})
	requireCode(t, "reuse of the ID", err, connect.CodeFailedPrecondition)
	_, _, err = transaction.CreateVM(&ovgatev1.VM{Name: "web", Overlay: "net", ProviderId: "i-1", Address: "10.0.0.5"})
	requireCode(t, "reuse of the name, provider ID and address", err, success)
}

// drawMutation returns a catalog mutation on a few names, so that many of them collide.
func drawMutation(property *rapid.T, state *State) Mutation {
	drawName := func() string { return rapid.SampledFrom([]string{"a", "b"}).Draw(property, "name") }
	tenant, name, other := drawName(), drawName(), drawName()
	_, token := NewToken(&ovgatev1.Token{Tenant: tenant, Role: RoleMember}, "PIN")
	vm, _ := state.ResolveVM(Caller{&ovgatev1.Token{}}, tenant, name)
	return rapid.SampledFrom([]Mutation{
		func(transaction *Transaction) error { return transaction.CreateTenant(tenant) },
		func(transaction *Transaction) error { return transaction.CreateToken(token) },
		func(transaction *Transaction) error { return transaction.DeleteOverlay(tenant, name) },
		func(transaction *Transaction) error { return transaction.DeleteService(tenant, name) },
		func(transaction *Transaction) error { _, err := transaction.DeleteTenant(tenant, 2); return err },
		func(transaction *Transaction) error { transaction.DeleteVM("", GetVMID(vm.GetLocation())); return nil },
		func(transaction *Transaction) error {
			_, err := transaction.CreateOverlay(tenant, &ovgatev1.Overlay{Name: name, Cidr: "10.0.0.0/30"}, nil)
			return err
		},
		func(transaction *Transaction) error {
			_, _, err := transaction.CreateVM(&ovgatev1.VM{Name: name, Tenant: tenant, Overlay: other, ProviderId: tenant + name})
			return err
		},
		func(transaction *Transaction) error {
			_, err := transaction.CreateService(tenant, &ovgatev1.Service{Name: name, Overlay: other, Port: 80})
			return err
		},
	}).Draw(property, "mutation")
}

func TestIndexesEqualThoseOfARebuiltState(t *testing.T) {
	rapid.Check(t, func(property *rapid.T) {
		state := NewState()
		requireEqualRebuild := func(entries map[string]Entry) {
			rebuilt := NewState()
			for key, entry := range entries {
				rebuilt.SetEntry(key, entry)
			}
			if !reflect.DeepEqual(state, rebuilt) {
				property.Fatalf("state is %+v, expected %+v", state, rebuilt)
			}
		}
		for revision := range int64(8) {
			before, transaction := maps.Clone(state.entries), state.Begin()
			for range 12 {
				_ = transaction.Apply(drawMutation(property, state)) // Many of them are refused.
			}
			changes := transaction.Rollback()
			requireEqualRebuild(before)
			for _, change := range rapid.Permutation(changes).Draw(property, "order") {
				state.SetEntry(change.Key, Entry{Record: change.Current.Record, Revision: revision + 1})
			}
			requireEqualRebuild(state.entries)
			for _, vm := range state.VMs {
				if overlay := state.Overlays[vm.Vni]; overlay == nil || overlay.Tenant != vm.Tenant || state.Tenants[vm.Tenant] == nil {
					property.Fatalf("VM %v has no overlay or tenant", vm)
				}
			}
			for _, stored := range state.Tokens {
				if state.Tenants[stored.Token.Tenant] == nil {
					property.Fatalf("token %v has outlived its tenant", stored.Token)
				}
			}
		}
	})
}

func TestBootstrapTokenStaysRevoked(t *testing.T) {
	transaction := NewState().Begin()
	secret, first := NewToken(&ovgatev1.Token{Role: RoleOperator}, "PIN")
	_, second := NewToken(&ovgatev1.Token{Role: RoleOperator}, "PIN")
	deleteFirst := func(transaction *Transaction) error { return transaction.DeleteToken("", first.Token.Name, false) }
	requireCode(t, "bootstrap", transaction.Bootstrap(first), success)
	requireCode(t, "delete the only operator token", transaction.Apply(deleteFirst), connect.CodeFailedPrecondition)
	requireCode(t, "create another", transaction.CreateToken(second), success)
	requireCode(t, "delete the first", transaction.Apply(deleteFirst), success)
	requireCode(t, "bootstrap again", transaction.Bootstrap(first), success)
	_, err := transaction.Authenticate("Bearer "+secret, time.Now())
	requireCode(t, "authenticate", err, connect.CodeUnauthenticated)
}

func registerGateway(transaction *Transaction, incarnation model.IncarnationID, ranges []netip.Prefix) (string, error) {
	request := &ovgatev1.Registration{Role: ovgatev1.Role_ROLE_GATEWAY, Name: "gateway-0", Incarnation: uint64(incarnation)}
	_, err := transaction.RegisterGateway(request, ranges, func(proto.Message) (*ovgatev1.Signed, error) { return &ovgatev1.Signed{}, nil })
	return transaction.Gateways[incarnation].GetRegistration().GetIngressAddress(), err
}

func runJanitor(janitor *Janitor, transaction *Transaction, now time.Time) {
	for _, mutation := range janitor.FindExpired(transaction.State, now) {
		_ = mutation(transaction) // The janitor's mutations do not fail.
	}
}

func TestAddressIsNeverReusedBeforeItsQuarantineEnds(t *testing.T) {
	const quarantine = 10 * time.Minute
	rapid.Check(t, func(property *rapid.T) {
		transaction, now := NewState().Begin(), time.Unix(0, 0)
		janitors := []*Janitor{NewJanitor(quarantine, time.Hour), NewJanitor(quarantine, time.Hour)}
		holders, deathTimes := map[string]model.IncarnationID{}, map[model.IncarnationID]time.Time{}
		var last model.IncarnationID
		property.Repeat(map[string]func(*rapid.T){
			"register": func(*rapid.T) {
				last++
				address, err := registerGateway(transaction, last, ingressRanges)
				if err != nil {
					return
				}
				if holder, wasHeld := holders[address]; wasHeld {
					if deathTime, isDead := deathTimes[holder]; !isDead || now.Sub(deathTime) < quarantine {
						property.Fatalf("%s of incarnation %s (dead: %t at %s) is leased again at %s", address, holder, isDead, deathTime, now)
					}
				}
				holders[address] = last
			},
			"verdict": func(*rapid.T) {
				incarnation := model.IncarnationID(rapid.Uint64Range(0, uint64(last)).Draw(property, "incarnation"))
				if _, isDead := deathTimes[incarnation]; !isDead {
					deathTimes[incarnation] = now
				}
				transaction.RecordVerdict(incarnation, &ovgatev1.Signed{})
				transaction.RecordStop(incarnation)
			},
			"advance": func(*rapid.T) {
				now = now.Add(time.Duration(rapid.IntRange(1, 20).Draw(property, "minutes")) * time.Minute)
			},
			"janitor": func(*rapid.T) { runJanitor(janitors[rapid.IntRange(0, 1).Draw(property, "node")], transaction, now) },
			"restart": func(*rapid.T) { janitors[0] = NewJanitor(quarantine, time.Hour) },
		})
	})
}

func TestLeaseLifecycle(t *testing.T) {
	transaction, janitor, now := newTenantTransaction(t, "10.0.0.0/31"), NewJanitor(time.Minute, time.Hour), time.Unix(0, 0)
	requireLease := func(incarnation model.IncarnationID, ranges []netip.Prefix, expected string, expectedCode connect.Code) {
		t.Helper()
		address, err := registerGateway(transaction, incarnation, ranges)
		if requireCode(t, "register", err, expectedCode); address != expected {
			t.Fatalf("incarnation %s has address %q, expected %q", incarnation, address, expected)
		}
	}
	requireLease(1, ingressRanges, "198.19.240.1", success)
	requireLease(1, ingressRanges, "198.19.240.1", success)
	requireLease(2, ingressRanges, "198.19.240.2", success)
	runJanitor(janitor, transaction, now)
	now = now.Add(1000 * time.Hour)
	runJanitor(janitor, transaction, now)
	requireLease(3, ingressRanges, "", connect.CodeResourceExhausted)
	// The new range overlaps the overlay, whose addresses are skipped.
	requireLease(3, append(slices.Clone(ingressRanges), netip.MustParsePrefix("10.0.0.0/29")), "10.0.0.2", success)
	_, err := transaction.CreateOverlay("red", &ovgatev1.Overlay{Name: "late", Cidr: "10.0.0.0/24"}, ingressRanges)
	requireCode(t, "overlay that contains a lease", err, connect.CodeInvalidArgument)

	transaction.RecordVerdict(1, &ovgatev1.Signed{})
	transaction.RecordStop(1)
	vm, _, _ := transaction.CreateVM(&ovgatev1.VM{Name: "web", Overlay: "net"})
	transaction.DeleteVM("", GetVMID(vm.Location))
	requireLease(1, ingressRanges, "198.19.240.1", connect.CodeFailedPrecondition)
	runJanitor(janitor, transaction, now)
	runJanitor(janitor, transaction, now.Add(time.Minute-1))
	requireLease(4, ingressRanges, "", connect.CodeResourceExhausted)
	runJanitor(janitor, transaction, now.Add(time.Minute))
	requireLease(4, ingressRanges, "198.19.240.1", success)
	if transaction.Gateways[1].GetVerdict() == nil || len(transaction.Tombstones) != 1 {
		t.Fatal("the verdict or the tombstone is gone before its retention")
	}
	if runJanitor(janitor, transaction, now.Add(time.Hour)); transaction.Gateways[1] != nil || len(transaction.Tombstones) != 0 {
		t.Fatal("the verdict or the tombstone remains after its retention")
	}
}

// docs/known-issues.md has this bug, so the second import is expected to succeed.
func TestKnownBugImportRevivesADeletedID(t *testing.T) {
	transaction, janitor, now := newTenantTransaction(t, "10.0.0.0/24"), NewJanitor(time.Minute, time.Hour), time.Unix(0, 0)
	id := model.NewVMID()
	request := &ovgatev1.VM{Id: id.String(), Name: "web", Overlay: "net"}
	_, _, err := transaction.CreateVM(request)
	requireCode(t, "create VM", err, success)
	transaction.DeleteVM("", id)
	runJanitor(janitor, transaction, now)
	runJanitor(janitor, transaction, now.Add(time.Hour-1))
	_, _, err = transaction.CreateVM(request)
	requireCode(t, "import within an hour", err, connect.CodeFailedPrecondition)
	runJanitor(janitor, transaction, now.Add(time.Hour))
	_, _, err = transaction.CreateVM(request)
	requireCode(t, "import after an hour (if its bug is fixed, update the known issues)", err, success)
}
