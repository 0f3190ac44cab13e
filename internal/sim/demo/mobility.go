package demo

import (
	"context"
	"fmt"
	"net"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/sim/fault"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/util/wait"
)

func (d *demo) dialSocket(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, network, address)
	if socket, ok := conn.(*net.TCPConn); ok {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.sockets = append(d.sockets, socket)
	}
	return conn, err
}

// resetConnections gives both ends of each of the client's connections a RST, as a NAT does that has lost its state.
func (d *demo) resetConnections(ctx context.Context) error {
	startTime := monotime.Now()
	d.mutex.Lock()
	for _, socket := range d.sockets {
		// The calls fail only for a connection that has ended.
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { _ = fault.ResetConnection(int(descriptor)) })
		}
	}
	d.mutex.Unlock()
	gap, err := d.measureLongestGap(ctx, startTime)
	if err != nil {
		return fmt.Errorf("session after the reset of its connection: %w", err)
	}
	fmt.Fprintf(d.output, "\nReset every client connection. All %d sessions continued on new ones, after at most %s.\n", len(d.sessions), formatDuration(gap))
	return nil
}

// drainGateway moves a gateway's sessions away, restarts it, and gives it its share again.
func (d *demo) drainGateway(ctx context.Context) error {
	holders, err := d.listHolders(ctx)
	if err != nil {
		return err
	}
	admin, gateway, startTime := d.cluster.Admin(), holders[d.sessions[0].getID()], monotime.Now()
	if _, err := admin.DrainGateway(ctx, &ovgatev1.DrainGatewayRequest{Name: gateway, Transfer: new(true)}); err != nil {
		return err
	}
	if err := d.cluster.Terminate(ctx, gateway); err != nil {
		return fmt.Errorf("wait for the exit of %s: %w", gateway, err)
	}
	gap, err := d.measureLongestGap(ctx, startTime)
	if err != nil {
		return fmt.Errorf("session after the drain of %s: %w", gateway, err)
	}
	fmt.Fprintf(d.output, "Drained and stopped %s. Its %d sessions moved to the others, with a gap of at most %s.\n", gateway, countHeld(holders, gateway), formatDuration(gap))

	if _, err := admin.UndrainGateway(ctx, &ovgatev1.UndrainGatewayRequest{Name: gateway}); err != nil {
		return err
	}
	if err := d.cluster.StartNodes(ctx, gateway); err != nil {
		return err
	}
	startTime = monotime.Now()
	for isBalanced := false; !isBalanced; {
		response, err := admin.RebalanceGateways(ctx, &ovgatev1.RebalanceGatewaysRequest{})
		if err == nil {
			err = wait.SleepOrFail(ctx, observationTime)
		}
		if err == nil {
			holders, err = d.listHolders(ctx)
		}
		if err != nil {
			return fmt.Errorf("rebalance the gateways: %w", err)
		}
		isBalanced = response.PlannedCount+response.PendingCount == 0 && countHeld(holders, gateway) > 0
	}
	if gap, err = d.measureLongestGap(ctx, startTime); err != nil {
		return fmt.Errorf("session after the rebalancing: %w", err)
	}
	fmt.Fprintf(d.output, "Restarted it and rebalanced. %d sessions moved to it, with a gap of at most %s.\n", countHeld(holders, gateway), formatDuration(gap))
	return nil
}

// openFailoverSession returns once the session has echoed for observationTime.
func (d *demo) openFailoverSession(ctx context.Context) error {
	if err := d.openSession(ctx, d.failoverClient, vmNames[0]); err != nil {
		return err
	}
	d.failoverSession = d.sessions[len(d.sessions)-1]
	_, err := d.failoverSession.measureStall(ctx, 0, d.failoverSession.startTime)
	return err
}

// verifyFailover waits for the echo of every message that the session with failover has sent since killTime.
func (d *demo) verifyFailover(ctx context.Context, killTime int64) error {
	gap, err := d.failoverSession.measureStall(ctx, killTime, monotime.Now())
	if err != nil {
		return fmt.Errorf("session with failover after the kill of its gateway: %w", err)
	}
	fmt.Fprintf(d.output, "The session with --failover continued on %s after %s, with every byte verified.\n", d.failoverSession.connection.Info().Gateway, formatDuration(gap))
	return nil
}

// listHolders returns the gateway of each session, by session ID.
func (d *demo) listHolders(ctx context.Context) (map[string]string, error) {
	response, err := d.cluster.Admin().ListSessions(ctx, &ovgatev1.ListSessionsRequest{})
	holders := map[string]string{}
	for _, session := range response.GetSessions() {
		holders[session.Id] = session.Gateway
	}
	return holders, err
}

func countHeld(holders map[string]string, gateway string) (count int) {
	for _, holder := range holders {
		if holder == gateway {
			count++
		}
	}
	return count
}

// measureLongestGap returns the longest wait of any session for an echo since startTime.
func (d *demo) measureLongestGap(ctx context.Context, startTime int64) (longest time.Duration, err error) {
	endTime := monotime.Now()
	for _, session := range d.sessions {
		gap, err := session.measureStall(ctx, startTime, endTime)
		if err != nil {
			return 0, err
		}
		longest = max(longest, gap)
	}
	if longest > stallLimit {
		return 0, fmt.Errorf("its gap is %s, expected at most %s", longest, stallLimit)
	}
	return longest, nil
}
