package directory

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

const retentionQuarantine = 15 * time.Minute

// retentionTest runs one control node's janitor once a second.
type retentionTest struct {
	*testing.T
	transaction *Transaction
	janitor     *Janitor
	now         time.Time
	// foreign is what each gateway that the node hears reports.
	foreign map[model.IncarnationID][]netip.Addr
	reports map[model.IncarnationID]AddressReport
}

func newRetentionTest(t *testing.T) *retentionTest {
	return &retentionTest{
		T: t, transaction: NewState().Begin(), janitor: NewJanitor(retentionQuarantine, 13*time.Hour), now: time.Unix(1e9, 0),
		foreign: map[model.IncarnationID][]netip.Addr{}, reports: map[model.IncarnationID]AddressReport{},
	}
}

func (test *retentionTest) register(incarnation model.IncarnationID, prefix string) (netip.Addr, error) {
	test.janitor.ObserveAddresses(test.transaction.State, test.reports, test.now)
	test.transaction.ReservedAddresses = test.janitor.ListReservedAddresses(test.now)
	request := &ovgatev1.Registration{Name: "gateway-" + incarnation.String(), Incarnation: uint64(incarnation), AdoptsSessions: true}
	if _, err := test.transaction.RegisterGateway(request, []netip.Prefix{netip.MustParsePrefix(prefix)}, func(proto.Message) (*ovgatev1.Signed, error) { return &ovgatev1.Signed{}, nil }); err != nil {
		return netip.Addr{}, err
	}
	test.foreign[incarnation] = nil
	return getIngressAddress(test.transaction.Gateways[incarnation]), nil
}

func (test *retentionTest) start(incarnation model.IncarnationID) netip.Addr {
	address, err := test.register(incarnation, "198.19.240.0/20")
	if err != nil {
		test.Fatal(err)
	}
	return address
}

// kill stores a verdict, which the hosts have confirmed if isStopped.
func (test *retentionTest) kill(incarnation model.IncarnationID, isStopped bool) {
	delete(test.foreign, incarnation)
	delete(test.reports, incarnation)
	if test.transaction.RecordVerdict(incarnation, &ovgatev1.Signed{}); isStopped {
		test.transaction.RecordStop(incarnation)
	}
}

func (test *retentionTest) advance(duration time.Duration) {
	for range duration / time.Second {
		test.now = test.now.Add(time.Second)
		for incarnation, addresses := range test.foreign {
			test.reports[incarnation] = AddressReport{BuiltAt: test.now, Addresses: addresses}
		}
		test.janitor.ObserveAddresses(test.transaction.State, test.reports, test.now)
		runJanitor(test.janitor, test.transaction, test.now)
	}
}

// requireQuarantine expects that the lease of incarnation ends one whole quarantine from now.
func (test *retentionTest) requireQuarantine(incarnation model.IncarnationID) {
	test.Helper()
	if test.advance(retentionQuarantine); test.transaction.Gateways[incarnation].Released {
		test.Fatalf("the address of %s is released before the end of its quarantine", incarnation)
	}
	if test.advance(2 * time.Second); !test.transaction.Gateways[incarnation].Released {
		test.Fatalf("the address of %s is not released after its quarantine", incarnation)
	}
}

func TestQuarantineStartsAfterTheLastPossibleUse(t *testing.T) {
	const first, second, third = 1, 2, 3
	for name, play := range map[string]func(*retentionTest, netip.Addr){
		"reported": func(test *retentionTest, address netip.Addr) {
			test.foreign[second] = []netip.Addr{address}
			test.kill(first, true)
			test.advance(14 * time.Hour)
			test.foreign[second] = nil
		},
		"successor_silent_since_before_the_transfer": func(test *retentionTest, _ netip.Addr) {
			delete(test.foreign, second)
			test.kill(first, true)
			test.advance(time.Hour)
			test.foreign[second] = nil
		},
		"silent_successor_dies": func(test *retentionTest, _ netip.Addr) {
			delete(test.foreign, second)
			test.kill(first, true)
			test.advance(time.Hour)
			test.kill(second, true)
		},
		"passed_on_to_a_silent_gateway": func(test *retentionTest, address netip.Addr) {
			test.foreign[second] = []netip.Addr{address}
			test.kill(first, true)
			test.advance(time.Hour)
			delete(test.foreign, third)
			test.kill(second, true)
			test.advance(time.Hour)
			test.foreign[third] = nil
		},
		"dead_successor_may_still_relay": func(test *retentionTest, address netip.Addr) {
			test.foreign[second] = []netip.Addr{address}
			test.kill(first, true)
			test.advance(time.Minute)
			test.kill(second, false)
			test.advance(time.Hour)
			test.transaction.RecordStop(second)
		},
		"control_node_restarts_without_a_report": func(test *retentionTest, _ netip.Addr) {
			test.kill(first, true)
			delete(test.foreign, second)
			test.janitor, test.reports = NewJanitor(retentionQuarantine, 13*time.Hour), map[model.IncarnationID]AddressReport{}
			test.advance(time.Hour)
			test.foreign[second] = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			test := newRetentionTest(t)
			address := test.start(first)
			test.start(second)
			test.start(third)
			test.advance(time.Minute)
			play(test, address)
			test.requireQuarantine(first)
		})
	}
}

func TestSilenceDoesNotRetainAnAddressThatWasDenied(t *testing.T) {
	test := newRetentionTest(t)
	test.start(1)
	test.start(2)
	test.kill(1, true)
	test.advance(time.Minute)
	delete(test.foreign, 2)
	if test.advance(retentionQuarantine); !test.transaction.Gateways[1].Released {
		t.Errorf("the address is retained by %v, expected its release", test.janitor.ListRetainers())
	}
}

func TestCrashLoopRetainsNoAddress(t *testing.T) {
	test := newRetentionTest(t)
	for incarnation := model.IncarnationID(1); incarnation <= 500; incarnation++ {
		test.start(incarnation)
		delete(test.foreign, incarnation)
		test.kill(incarnation-2, true)
		test.advance(2 * time.Second)
	}
	if !test.transaction.Gateways[1].Released {
		t.Errorf("the first address is retained by %v, expected its release", test.janitor.ListRetainers())
	}
}

func TestAddressWithoutRecordIsNotLeasedAgain(t *testing.T) {
	test, lost := newRetentionTest(t), netip.MustParseAddr("198.51.100.1")
	test.start(1)
	test.foreign[1] = []netip.Addr{lost}
	test.advance(time.Hour)
	if retainers := test.janitor.ListRetainers()[lost]; !slices.Equal(retainers, []string{test.transaction.Gateways[1].Registration.Name}) {
		t.Errorf("retainers are %q, expected the reporting gateway", retainers)
	}
	test.foreign[1] = nil
	test.advance(retentionQuarantine)
	_, err := test.register(2, "198.51.100.1/32")
	requireCode(t, "registration in the quarantine", err, connect.CodeResourceExhausted)
	test.advance(2 * time.Second)
	_, err = test.register(2, "198.51.100.1/32")
	requireCode(t, "registration after the quarantine", err, success)
}
