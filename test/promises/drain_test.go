package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ovgate/ovgate/client"
)

// probeDelay puts the probes' connections inside the drain's recorded interval.
const probeDelay = 100 * time.Millisecond

// probePlan sends one message and closes.
var probePlan = sessionPlan{maxMessageSize: 200, interval: time.Hour}

func newDrain(flags ...string) injectFunc {
	return func(r *run, _ *rand.Rand, record *faultRecord) func() {
		r.drainMutexes[record.Node].Lock()
		r.retryOvgate(append([]string{"gateway", "drain", record.Node}, flags...)...)
		r.hasExpiredDeadline.Store(record.Kind == gatewayDeadlineDrain)
		return func() {
			r.hasExpiredDeadline.Store(false)
			r.undrainGateway(record.Node)
		}
	}
}

// undrainGateway also unlocks the gateway's element of drainMutexes.
func (r *run) undrainGateway(gateway string) {
	r.retryOvgate("gateway", "undrain", gateway)
	r.drainMutexes[gateway].Unlock()
}

// newGatewayClient returns a client that connects to no other gateway than node, once allowConnection has returned nil.
func (r *run) newGatewayClient(node string, allowConnection func(context.Context) error) *client.Client {
	return r.newSessionClient(func(ctx context.Context, host string) error {
		if host != r.nodeAddresses[node] {
			return fmt.Errorf("%s is not the address of %s", host, node)
		}
		return allowConnection(ctx)
	})
}

// probeAdmission records for how long the undrained gateway of drain still gets no session.
func probeAdmission(r *run, drain *faultRecord) {
	dialer := r.newGatewayClient(drain.Node, context.Context.Err)
	defer dialer.Close()
	wait := span{drain.Outer.End, drain.Outer.End}
	for index := 0; wait.getDuration() < 2*admissionLimit; index++ {
		vm := r.slots[index%len(r.slots)].current.Load()
		record := r.runSession(r.t.Context(), dialer.WithToken(r.tokens[vm.tenant]).DialOnce, vm.name, probePlan)
		if record.Gateway != "" {
			addRecord(r.history, &r.history.Sessions, record)
			break
		}
		wait.End = record.Dial.Start
		time.Sleep(200 * time.Millisecond)
	}
	addRecord(r.history, &r.history.Admissions, admissionRecord{drain.Node, wait})
}

// drainGatewayWithProbes drains a gateway, and then attempts a session to each VM through it, with a
// ticket or a public address from before the drain.
func drainGatewayWithProbes(r *run, random *rand.Rand, record *faultRecord) func() {
	hold, release := context.WithCancel(r.t.Context())
	if r.publishesServices {
		r.startPublicProbes(hold, record.Node)
	} else {
		r.startTicketProbes(hold, record.Node)
	}
	undrain := newDrain()(r, random, record)
	time.AfterFunc(probeDelay, release)
	return undrain
}

// startPublicProbes connects to the public address of node when hold ends.
func (r *run) startPublicProbes(hold context.Context, node string) {
	for address, name := range r.publicGateways {
		if name != node {
			continue
		}
		for _, s := range r.slots {
			r.drainProbes.Go(func() {
				<-hold.Done()
				addRecord(r.history, &r.history.Sessions, r.runPublicSession(r.t.Context(), s.current.Load(), address, time.Now(), probePlan))
			})
		}
	}
}

// startTicketProbes returns when the brokers have issued as many tickets for node as there are VMs.
// The probes present them when hold ends. They use no other gateway, so only a success is recorded.
func (r *run) startTicketProbes(hold context.Context, node string) {
	tickets := make(chan struct{}, len(r.slots))
	dialer := r.newGatewayClient(node, func(ctx context.Context) error {
		select {
		case tickets <- struct{}{}:
		default:
		}
		select {
		case <-hold.Done():
		case <-ctx.Done():
		}
		return ctx.Err()
	})
	r.drainProbes.Go(func() {
		// Idle broker connections would count as growth in a soak.
		defer dialer.Close()
		var probes sync.WaitGroup
		for _, s := range r.slots {
			probes.Go(func() {
				for isHeld := true; isHeld; isHeld = sleepFor(hold, 200*time.Millisecond) {
					vm := s.current.Load()
					if record := r.runSession(r.t.Context(), dialer.WithToken(r.tokens[vm.tenant]).DialOnce, vm.name, probePlan); record.Gateway != "" {
						addRecord(r.history, &r.history.Sessions, record)
					}
				}
			})
		}
		probes.Wait()
	})
	timeout := time.After(recoveryTimeout)
	for ticketCount := range r.slots {
		select {
		case <-tickets:
		case <-timeout:
			r.t.Errorf("the brokers issued %d tickets for %s in %s, expected %d", ticketCount, node, recoveryTimeout, len(r.slots))
			return
		}
	}
}
