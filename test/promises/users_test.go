package promises

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
)

const (
	userCount = 18
	// standbyDelay is the time that a client gets to establish its standby connections.
	standbyDelay = 500 * time.Millisecond
)

var errUDPBlocked = errors.New("this user's network blocks UDP")

// user has one session at a time and a client of its own, so no other session's frames or queries help it.
type user struct {
	blocksUDP bool
	// hasDatagrams is set by each heartbeat datagram.
	hasDatagrams atomic.Bool
}

// datagramConn counts every datagram after the first as a heartbeat, since a query gets one answer.
type datagramConn struct {
	net.Conn
	owner     *user
	hasAnswer bool
}

func (conn *datagramConn) Read(buffer []byte) (int, error) {
	count, err := conn.Conn.Read(buffer)
	if err != nil {
		return count, err
	}
	if conn.hasAnswer {
		conn.owner.hasDatagrams.Store(true)
	}
	conn.hasAnswer = true
	return count, nil
}

func (u *user) dialSocket(ctx context.Context, network, address string) (net.Conn, error) {
	if network == "udp" && u.blocksUDP {
		return nil, errUDPBlocked
	}
	socket, err := (&net.Dialer{}).DialContext(ctx, network, address)
	if err == nil && network == "udp" {
		return &datagramConn{Conn: socket, owner: u}, nil
	}
	return socket, err
}

// runUser always dials the same slot, so that a reconnect finds its fallback ticket. Of each three users,
// one is idle, one is idle without UDP, and one opens short sessions on standby connections.
func (r *run) runUser(ctx context.Context, random *rand.Rand, userIndex int) {
	s, usesStandbys := r.slots[userIndex/3%len(r.slots)], userIndex%3 == 2
	u := &user{blocksUDP: userIndex%3 == 1}
	dialer := r.cluster.NewClient(client.Options{Failover: r.hasFailover, DialContext: u.dialSocket}).WithToken(r.tokens[s.tenant])
	for ctx.Err() == nil {
		vm, plan := s.current.Load(), drawIdlePlan(random)
		if usesStandbys {
			dialer.PrepareSessions(client.Target{Name: vm.name, Port: guestPort})
			plan.lifetime = drawDuration(random, 0, 6*time.Second)
		}
		u.hasDatagrams.Store(false)
		record := r.runSession(ctx, dialer.Dial, vm.name, plan)
		record.HasDatagrams = u.hasDatagrams.Load()
		// A standby connection is older than its dial, which presents the ticket.
		record.ConnectTime = record.Dial.Start
		r.finishSession(ctx, record)
	}
}

// runRevocations repeatedly deletes the token of a client that holds standby connections, and then dials.
func (r *run) runRevocations(ctx context.Context, random *rand.Rand) {
	for sleepFor(ctx, standbyDelay) {
		r.probeRevocation(ctx, r.drawVM(random))
	}
}

// probeRevocation records nothing unless the control plane confirms the token's creation and deletion.
func (r *run) probeRevocation(ctx context.Context, vm *virtualMachine) {
	calls, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	created, err := r.operator.Admin().CreateToken(calls, &ovgatev1.CreateTokenRequest{Tenant: vm.tenant, User: "revoked", Role: "member"})
	if err != nil {
		return
	}
	dialer := r.cluster.NewClient(client.Options{}).WithToken(created.Secret)
	defer dialer.Close()
	dialer.PrepareSessions(client.Target{Name: vm.name, Port: guestPort})
	time.Sleep(standbyDelay)
	if _, err := r.operator.Admin().DeleteToken(calls, &ovgatev1.DeleteTokenRequest{Name: created.Token.Name}); err != nil {
		return
	}
	deletionTime := time.Now()
	if sleepFor(ctx, reportLimit+deliveryAllowance) {
		addRecord(r.history, &r.history.Revocations, revocationRecord{deletionTime, r.runSession(ctx, dialer.DialOnce, vm.name, probePlan)})
	}
}
