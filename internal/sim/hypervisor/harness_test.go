package hypervisor

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/host"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/guest"
)

const testTimeout = 30 * time.Second

// recordingAgent is a host.API that records its calls. Its handoff is the VM's next epoch.
type recordingAgent struct {
	host.API

	mutex sync.Mutex
	calls []string
	epoch model.Epoch
	// hooks run at the start of the named call, which returns their error.
	hooks map[string]func(context.Context) error
}

func (agent *recordingAgent) setHook(call string, hook func(context.Context) error) {
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	agent.hooks[call] = hook
}

// recordCall sets the epoch unless it is zero, and returns the current one.
func (agent *recordingAgent) recordCall(ctx context.Context, call string, epoch model.Epoch) (model.Epoch, error) {
	agent.mutex.Lock()
	agent.calls = append(agent.calls, call)
	if epoch != 0 {
		agent.epoch = epoch
	}
	epoch, hook := agent.epoch, agent.hooks[call]
	agent.mutex.Unlock()
	if hook != nil {
		return epoch, hook(ctx)
	}
	return epoch, nil
}

func (agent *recordingAgent) Attach(ctx context.Context, _ host.VM, epoch model.Epoch, _ host.Port) (model.Epoch, error) {
	return agent.recordCall(ctx, fmt.Sprintf("attach %d", epoch), max(epoch, 1))
}

func (agent *recordingAgent) Offer(ctx context.Context, _ model.VMID) ([]byte, error) {
	_, err := agent.recordCall(ctx, "offer", 0)
	return []byte("offer"), err
}

func (agent *recordingAgent) Prepare(ctx context.Context, _ []byte) (model.Host, error) {
	_, err := agent.recordCall(ctx, "prepare", 0)
	return model.Host{Name: "destination", Endpoint: netip.MustParseAddrPort("127.0.0.1:6081")}, err
}

func (agent *recordingAgent) PrepareDevice(ctx context.Context, _ model.VMID, _ host.Port) error {
	_, err := agent.recordCall(ctx, "prepare device", 0)
	return err
}

func (agent *recordingAgent) Pause(ctx context.Context, _ model.VMID, _ model.Host) ([]byte, model.Epoch, error) {
	epoch, err := agent.recordCall(ctx, "pause", 0)
	return []byte{byte(epoch + 1)}, epoch + 1, err
}

func (agent *recordingAgent) Resume(ctx context.Context, handoff []byte, _ host.Port) (model.Epoch, error) {
	return agent.recordCall(ctx, "resume", model.Epoch(handoff[0]))
}

func (agent *recordingAgent) Abort(ctx context.Context, handoff []byte, _ host.Port) (model.Epoch, error) {
	return agent.recordCall(ctx, "abort", model.Epoch(handoff[0]+1))
}

func (agent *recordingAgent) Cancel(ctx context.Context, _ model.VMID) error {
	_, err := agent.recordCall(ctx, "cancel", 0)
	return err
}

func (agent *recordingAgent) Detach(ctx context.Context, _ model.VMID, epoch model.Epoch) error {
	_, err := agent.recordCall(ctx, fmt.Sprintf("detach %d", epoch), 0)
	return err
}

func (agent *recordingAgent) Delete(ctx context.Context, _ model.VMID) error {
	_, err := agent.recordCall(ctx, "delete", 0)
	return err
}

// resumeLog is an application whose state is the arguments of all its resumes.
type resumeLog struct {
	guest.Application
	arguments []byte
	lastEvent guest.ResumeEvent
}

func (*resumeLog) Ports() []uint16  { return nil }
func (log *resumeLog) Save() []byte { return log.arguments }

func (log *resumeLog) Resume(event guest.ResumeEvent) {
	log.arguments, log.lastEvent = append(log.arguments, event.Argument...), event
}

type testHost struct {
	*Hypervisor
	t      *testing.T
	agent  *recordingAgent
	client *Client
}

func startHost(t *testing.T, listen string) testHost {
	t.Helper()
	agent := &recordingAgent{hooks: map[string]func(context.Context) error{}}
	hypervisor, err := Start(Config{Listen: listen, Directory: t.TempDir(), Agent: agent, Applications: []guest.ApplicationFactory{
		func(_ *guest.VM, state []byte) (guest.Application, error) { return &resumeLog{arguments: state}, nil },
	}})
	if err != nil {
		t.Fatal(err)
	}
	client := NewClient(hypervisor.Address())
	t.Cleanup(func() {
		client.Close()
		hypervisor.Close()
	})
	return testHost{Hypervisor: hypervisor, t: t, agent: agent, client: client}
}

func newSpec(kind Kind) Spec {
	return Spec{ID: model.NewVMID(), Name: "web", Tenant: "demo", VNI: 1, Address: netip.MustParsePrefix("10.0.0.2/24"), Kind: kind}
}

// startHosts returns two hosts, and a request to migrate the first one's VM to the second.
func startHosts(t *testing.T, kind Kind) (source, destination testHost, request MigrateRequest) {
	t.Helper()
	source, destination = startHost(t, "127.0.0.1:0"), startHost(t, "127.0.0.1:0")
	spec := newSpec(kind)
	if err := source.client.Create(t.Context(), []Spec{spec}); err != nil {
		t.Fatal(err)
	}
	return source, destination, MigrateRequest{VM: spec.ID, Destination: destination.Address(), Blackout: 20 * time.Millisecond, ResumeArgument: []byte("a")}
}

func (h testHost) migrate(request MigrateRequest, expected Outcome) MigrateResult {
	h.t.Helper()
	result, err := h.client.Migrate(h.t.Context(), request)
	if err != nil || result.Outcome != expected {
		h.t.Fatalf("Migrate returned %+v and %v, expected outcome %s", result, err, expected)
	}
	return result
}

func (h testHost) expectCalls(expected ...string) {
	h.t.Helper()
	h.agent.mutex.Lock()
	defer h.agent.mutex.Unlock()
	if !slices.Equal(h.agent.calls, expected) {
		h.t.Fatalf("the agent got calls %q, expected %q", h.agent.calls, expected)
	}
}

func (h testHost) listVMs() []VMStatus {
	h.t.Helper()
	statuses, err := h.client.List(h.t.Context())
	if err != nil {
		h.t.Fatal(err)
	}
	return statuses
}

// getRunningLogs returns the application state of each netstack VM that runs.
func (h testHost) getRunningLogs() (logs []resumeLog) {
	h.ForEachGuest(func(vm *guest.VM) {
		vm.Call(func() { logs = append(logs, *vm.Application(0).(*resumeLog)) })
	})
	return logs
}

// expectOwner checks that only owner has the VM, which runs and has seen the resume arguments.
func expectOwner(owner, other testHost, expectedArguments string) {
	owner.t.Helper()
	if logs := owner.getRunningLogs(); len(logs) != 1 || string(logs[0].arguments) != expectedArguments {
		owner.t.Fatalf("the owner runs VMs with logs %+v, expected one with arguments %q", logs, expectedArguments)
	}
	if machines := other.listMachines(); len(machines) != 0 {
		owner.t.Fatalf("the other host has %d VMs, expected 0", len(machines))
	}
}

func waitForCondition(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}
