package ownership

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/host"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/linuxvm"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

// existingPort is for the Attach of a VM that is attached, which keeps its port.
var existingPort = host.TAPPort{Name: "unused"}

// The hypervisor gives up a Pause that a frozen agent has not read yet, and attaches the VM again.
// The agent then handles the two calls in the other order.
func TestLatePauseIsRefused(t *testing.T) {
	f := startFleet(t)
	source, destination := f.newAgentClient("host-0"), f.newAgentClient("host-1")
	offer, err := source.Offer(t.Context(), f.vm.ID)
	requireSuccess(t, err)
	target, err := destination.Prepare(t.Context(), offer)
	requireSuccess(t, err)
	_, err = source.Attach(t.Context(), f.vm, 3, existingPort)
	requireSuccess(t, err)
	requireSuccess(t, destination.Cancel(t.Context(), f.vm.ID))

	_, _, err = source.Pause(t.Context(), f.vm.ID, target)
	requireError(t, err, "it is at epoch 3, expected 1")
	f.requireExchange()
	f.migrateTo("host-1")
	f.requireExchange()
}

func TestCallsCheckTheirExpectedEpoch(t *testing.T) {
	f := startFleet(t)
	f.migrateTo("host-1")
	source, destination, id := f.newAgentClient("host-1").NewHostStub(), f.newAgentClient("host-2").NewHostStub(), f.vm.ID.String()
	requireRefusal := func(_ proto.Message, err error) {
		t.Helper()
		requireError(t, err, connect.CodeFailedPrecondition.String())
		requireError(t, err, "it is at epoch 2, expected 1")
	}
	requireRefusal(source.Offer(t.Context(), &ovgatev1.OfferRequest{VmId: id, ExpectedEpoch: 1}))
	offer, err := source.Offer(t.Context(), &ovgatev1.OfferRequest{VmId: id, ExpectedEpoch: 2})
	requireSuccess(t, err)
	prepared, err := destination.Prepare(t.Context(), &ovgatev1.PrepareRequest{Offer: offer.Offer})
	requireSuccess(t, err)
	requireRefusal(source.Pause(t.Context(), &ovgatev1.PauseRequest{VmId: id, Destination: prepared.Destination, ExpectedEpoch: 1}))
	requireRefusal(destination.Cancel(t.Context(), &ovgatev1.CancelRequest{VmId: id, ExpectedEpoch: 1}))
	requireRefusal(source.Delete(t.Context(), &ovgatev1.DeleteRequest{VmId: id, ExpectedEpoch: 1}))
	f.requireExchange()

	_, err = destination.Cancel(t.Context(), &ovgatev1.CancelRequest{VmId: id, ExpectedEpoch: offer.Epoch})
	requireSuccess(t, err)
	start := time.Now()
	_, err = source.Delete(t.Context(), &ovgatev1.DeleteRequest{VmId: id, ExpectedEpoch: offer.Epoch})
	requireSuccess(t, err)
	duplex.RequireClientResets(t, f.sessions, client.CodeVMGone, start, duplex.Timeout)
}

// The restarted agents remember neither the VM's departure nor the cancelled migration.
func TestOnlyTheOwnerDeletesAVM(t *testing.T) {
	f := startFleet(t)
	f.migrateTo("host-1")
	f.migrateTo("host-2", "--abort")
	requireRefusals := func() {
		t.Helper()
		for _, name := range []string{"host-2", "host-0"} {
			requireFailure(t, f.newDeleteCommand(name), "belongs to host host-1")
		}
		f.requireExchange()
	}
	for _, name := range []string{"host-0", "host-2"} {
		f.killAgent(name)
		f.startAgent(name)
	}
	requireRefusals()
	f.RunSim("node", "kill", "controls")
	requireRefusals()
	f.RunSim("node", "start", "controls")
	f.waitForRecordedHost("host-1")
	f.migrateTo("host-2")
	f.requireExchange()
	requireError(t, f.newAgentClient("host-0").Delete(t.Context(), model.NewVMID()), connect.CodeNotFound.String())
}

// createGuestPort returns the port of another guest with the VM's address.
func (f *fleet) createGuestPort() host.TAPPort {
	id := model.NewVMID()
	device, err := linuxvm.Create(id, netip.PrefixFrom(f.vm.Address, 16))
	requireSuccess(f.t, err)
	f.t.Cleanup(func() { requireSuccess(f.t, errors.Join(device.Close(), linuxvm.Destroy(id))) })
	return host.TAPPort{File: device}
}

func TestAttachTakesNoOtherHostsVM(t *testing.T) {
	t.Parallel()
	for description, name := range map[string]string{"previous host": "host-0", "unrelated host": "host-2"} {
		t.Run(description, func(t *testing.T) {
			f := startFleet(t)
			f.migrateTo("host-1")
			_, err := f.newAgentClient(name).Attach(t.Context(), f.vm, math.MaxUint64, f.createGuestPort())
			requireError(t, err, "belongs to host host-1")
			f.requireExchange()
			f.waitForRecordedHost("host-1")
			f.waitForProblem("is recorded on host host-1, and attached on host "+name, true)
			log, err := os.ReadFile(f.GetNode("control-0").LogFile)
			requireSuccess(t, err)
			if count := strings.Count(string(log), "msg=audit event=location_refused host="+name+" vm_id="+f.vm.ID.String()); count != 1 {
				t.Errorf("the control node has written %d audit records of the refusal, expected 1", count)
			}
			f.migrateTo(name)
			f.requireExchange()
			f.waitForRecordedHost(name)
		})
	}
}

func TestPlacementResetsAnExhaustedEpoch(t *testing.T) {
	f := startFleet(t)
	owner := f.newAgentClient("host-0")
	_, err := owner.Attach(t.Context(), f.vm, math.MaxUint64, existingPort)
	requireSuccess(t, err)
	f.waitForEpoch(math.MaxUint64)
	_, err = owner.Offer(t.Context(), f.vm.ID)
	requireError(t, err, "ovgate vm place")
	f.RunOvgate("vm", "place", "web", "--host=host-0")
	f.waitForPlacement("host-0")
	f.migrateTo("host-1")
	f.requireExchange()
	f.waitForEpoch(2)
}

func (f *fleet) waitForEpoch(expected uint64) {
	f.t.Helper()
	harness.WaitUntil(f.t, harness.IOTimeout, func() error {
		if epoch := f.ListVMs()[0].Epoch; epoch != expected {
			return fmt.Errorf("the directory has epoch %d, expected %d", epoch, expected)
		}
		return nil
	})
}
