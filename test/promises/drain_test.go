package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

// probeDelay puts the probes' connections inside the drain's recorded interval.
const probeDelay = 100 * time.Millisecond

// probePlan sends one message and closes.
var probePlan = sessionPlan{maxMessageSize: 200, interval: time.Hour}

// drainGatewayWithProbes drains node, and then attempts a session to each VM through it, with a
// ticket or a public address from before the drain.
func drainGatewayWithProbes(r *run, random *rand.Rand, node string) func() {
	hold, release := context.WithCancel(r.t.Context())
	if r.publishesServices {
		r.startPublicProbes(hold, node)
	} else {
		r.startTicketProbes(hold, node)
	}
	undrain := drainGateway(r, random, node)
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
	dialer := r.newSessionClient(func(ctx context.Context, host string) error {
		if host != r.nodeAddresses[node] {
			return fmt.Errorf("%s is not the address of %s", host, node)
		}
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
