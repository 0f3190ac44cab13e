package promises

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ovgate/ovgate/client"
)

const (
	minStall = 250 * time.Millisecond
	// hangTimeout is how long a session may remain after its planned end.
	hangTimeout = 45 * time.Second
	// ticketDelay is how long a delayed client holds its tickets before it connects to a gateway.
	ticketDelay = 1200 * time.Millisecond
	// bulkClientIndex selects the bulk plan of newEchoPlanner.
	bulkClientIndex = 3
)

// sessionPlan is one session's traffic: messages at an interval for a lifetime, and then an orderly
// close or an abort.
type sessionPlan struct {
	maxMessageSize     int
	interval, lifetime time.Duration
	isAborted          bool
	behavior           behavior
}

// planFunc draws the plan of a client's next session.
type planFunc func(*rand.Rand) sessionPlan

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}

// sleepFor returns false if ctx ends before duration has passed.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

func drawInteractivePlan(random *rand.Rand) sessionPlan {
	return sessionPlan{
		maxMessageSize: 200, interval: drawDuration(random, 30*time.Millisecond, 150*time.Millisecond),
		lifetime: drawDuration(random, 2*time.Second, 25*time.Second), isAborted: random.IntN(8) == 0,
	}
}

// newEchoPlanner makes every eighth client a short-lived one, two idle, one bulk and the rest interactive.
func newEchoPlanner(clientIndex int) planFunc {
	return func(random *rand.Rand) sessionPlan {
		plan := drawInteractivePlan(random)
		switch clientIndex % 8 {
		case 0:
			plan.lifetime = drawDuration(random, 0, 600*time.Millisecond)
		case 1, 2:
			plan.interval = time.Hour
		case bulkClientIndex:
			plan.maxMessageSize, plan.interval = 192<<10, 4*plan.interval
		}
		return plan
	}
}

// newBehaviorPlanner draws the client's part of guestBehavior.
func newBehaviorPlanner(guestBehavior behavior) planFunc {
	return func(random *rand.Rand) sessionPlan {
		plan := drawInteractivePlan(random)
		switch guestBehavior {
		case behaviorStream:
			plan.interval = time.Hour
		case behaviorDownload:
			plan = probePlan
		case behaviorListen:
			plan.interval = messageInterval
		case behaviorSlowRead:
			// The upload fits the guest's buffer, or also needs the gateway's, or blocks the client.
			plan = sessionPlan{maxMessageSize: 256 << 10}
		case behaviorBlockedAbort:
			plan = sessionPlan{maxMessageSize: 256 << 10, interval: messageInterval, lifetime: endLimit + 5*time.Second}
		}
		plan.behavior = guestBehavior
		return plan
	}
}

func drawIdlePlan(random *rand.Rand) sessionPlan {
	return sessionPlan{maxMessageSize: 1, interval: time.Hour, lifetime: drawDuration(random, 5*time.Second, 25*time.Second)}
}

// newDelayedClient returns a client that waits for delay before each connection to a gateway.
func (r *run) newDelayedClient(delay time.Duration) *client.Client {
	return r.newSessionClient(func(ctx context.Context, _ string) error {
		// Only the dial of a new session has a trace. A transfer has no ticket to hold.
		if !r.hasTransfers || httptrace.ContextClientTrace(ctx) != nil {
			sleepFor(ctx, delay)
		}
		return nil
	})
}

// newSessionClient returns a client that connects to a gateway's host once allowConnection has
// returned nil, and notes when it begins the connection.
func (r *run) newSessionClient(allowConnection func(ctx context.Context, host string) error) *client.Client {
	return r.cluster.NewClient(client.Options{Failover: r.hasFailover, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		host, _, _ := net.SplitHostPort(address)
		isGateway := network == "tcp" && r.gatewayAddresses[host]
		if isGateway {
			if err := allowConnection(ctx, host); err != nil {
				return nil, err
			}
		}
		start := time.Now()
		connection, err := (&net.Dialer{}).DialContext(ctx, network, address)
		if err == nil && isGateway {
			r.connectTimes.Store(connection.LocalAddr().String()+address, start)
		}
		if err == nil && r.hasTransfers && r.gatewayAddresses[host] {
			r.clientSockets.Store(connection, nil)
		}
		return connection, err
	}})
}

// drawVM makes the first slots far busier than the last ones.
func (r *run) drawVM(random *rand.Rand) *virtualMachine {
	return r.slots[int(float64(len(r.slots))*random.Float64()*random.Float64())].current.Load()
}

func (r *run) getBusiestSlot() *slot  { return r.slots[0] }
func (r *run) getQuietestSlot() *slot { return r.slots[len(r.slots)-1] }

func (r *run) runClient(ctx context.Context, random *rand.Rand, base *client.Client, drawPlan planFunc) {
	for ctx.Err() == nil {
		vm := r.drawVM(random)
		r.finishSession(ctx, r.runSession(ctx, base.WithToken(r.tokens[vm.tenant]).Dial, vm.name, drawPlan(random)))
	}
}

// runSlotClient uses only the VM of s.
func (r *run) runSlotClient(ctx context.Context, random *rand.Rand, base *client.Client, s *slot, drawPlan planFunc) {
	sleepFor(ctx, drawDuration(random, 0, 5*time.Second))
	for ctx.Err() == nil {
		vm := s.current.Load()
		r.finishSession(ctx, r.runSession(ctx, base.WithToken(r.tokens[vm.tenant]).Dial, vm.name, drawPlan(random)))
	}
}

// runSilentAbort holds one idle session until it is reset. Its VM does not migrate, because the ACK at a resume would cause a RST.
func (r *run) runSilentAbort(base *client.Client) {
	plan := sessionPlan{maxMessageSize: 1, interval: time.Hour, lifetime: silentEndLimit + 3*time.Second, isAborted: true, behavior: behaviorSilentAbort}
	vm := r.stationarySlot.current.Load()
	r.finishSession(r.t.Context(), r.runSession(r.t.Context(), base.WithToken(r.tokens[vm.tenant]).Dial, vm.name, plan))
}

// finishSession adds record to the history, and returns when its client may open the next session.
func (r *run) finishSession(ctx context.Context, record sessionRecord) {
	addRecord(r.history, &r.history.Sessions, record)
	switch {
	case getBehavior(record.ID) == behaviorSlowRead && record.Result == resultEOF:
		// The run must not end before the guest has read the upload.
		time.Sleep(time.Until(record.Dial.End.Add(readDelay)))
	case record.Gateway == "" || (record.IsPublished && record.ReceivedBytes == 0):
		sleepFor(ctx, 200*time.Millisecond)
	}
}

func (r *run) newSessionRecord(vm string, plan sessionPlan) sessionRecord {
	return sessionRecord{ID: r.lastSessionID.Add(1)*behaviorModulus + uint64(plan.behavior), VM: vm, Dial: span{Start: time.Now()}}
}

func (r *run) runSession(ctx context.Context, dial func(context.Context, client.Target) (*client.Conn, error), vm string, plan sessionPlan) sessionRecord {
	record := r.newSessionRecord(vm, plan)
	dialContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), hangTimeout)
	defer cancel()
	var hasAskedBroker atomic.Bool
	dialContext = httptrace.WithClientTrace(dialContext, &httptrace.ClientTrace{GetConn: func(string) { hasAskedBroker.Store(true) }})
	connection, err := dial(dialContext, client.Target{Name: vm, Port: guestPort})
	if record.Dial.End = time.Now(); err != nil {
		record.EndTime, record.Result, record.Detail = record.Dial.End, cmp.Or(string(client.GetCode(err)), resultHung), err.Error()
		return record
	}
	record.HasSkippedBroker = !hasAskedBroker.Load()
	info := connection.Info()
	record.Gateway, record.Incarnation, record.GatewaySessionID = info.Gateway, info.Incarnation, info.SessionID
	record.IngressAddress, _, _ = strings.Cut(info.IngressEndpoint, ":")
	if connectTime, found := r.connectTimes.LoadAndDelete(connection.LocalAddr().String() + connection.RemoteAddr().String()); found {
		record.ConnectTime = connectTime.(time.Time)
	}
	return runTraffic(ctx, record, connection, plan)
}
