// Package demo shows verified sessions surviving migrations, a lost connection and a drain, and being reset or failing over when their gateway dies.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/hypervisor"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// The tenant and overlay that StartCluster creates.
const (
	Tenant      = "demo"
	Overlay     = "default"
	overlayCIDR = "10.0.0.0/16"
)

const (
	sessionsPerVM = 10
	// observationTime is how long after a resume the sessions are watched for a stall.
	observationTime = 400 * time.Millisecond
	// The limits that promises P1 and P3 set.
	stallLimit = 2 * time.Second
	resetLimit = 5 * time.Second
	runTimeout = 55 * time.Second
)

var (
	vmNames   = []string{"web", "database", "shell"}
	blackouts = []time.Duration{50 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond, time.Second, 3100 * time.Millisecond, 65 * time.Millisecond}
)

// StartCluster starts a cluster with one tenant and one overlay.
func StartCluster(ctx context.Context, directory string, config cluster.Config, options cluster.Options) (*cluster.Cluster, error) {
	c, err := cluster.Start(ctx, directory, config, options)
	if err != nil {
		return nil, err
	}
	if _, err = c.Admin().CreateTenant(ctx, &ovgatev1.CreateTenantRequest{Name: Tenant}); err == nil {
		_, err = c.Admin().CreateOverlay(ctx, &ovgatev1.CreateOverlayRequest{Overlay: &ovgatev1.Overlay{Name: Overlay, Tenant: Tenant, Cidr: overlayCIDR}})
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create tenant %q with overlay %q: %w", Tenant, Overlay, err), c.Close())
	}
	return c, nil
}

type demo struct {
	cluster *cluster.Cluster
	output  io.Writer
	vms     []hypervisor.Spec
	// sessions holds the open sessions.
	sessions []*session

	client, failoverClient *client.Client
	// failoverSession is the only element of sessions that failoverClient has opened.
	failoverSession *session

	mutex   sync.Mutex
	sockets []*net.TCPConn

	worstStall, clientResetTime, guestResetTime time.Duration
	verifiedBytes                               int
}

// Run starts a cluster in directory, runs the demonstration and stops the cluster. It returns an
// error if a session breaks a promise.
func Run(ctx context.Context, directory string, config cluster.Config, output io.Writer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	d, start := &demo{output: output}, time.Now()
	if d.cluster, err = StartCluster(ctx, directory, config, cluster.Options{}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.cluster.Close()) }()
	fmt.Fprintf(output, "Started %d control nodes, %d gateways and %d hosts, each its own process, in %.1f s.\n",
		config.ControlCount, config.GatewayCount, config.HostCount, time.Since(start).Seconds())
	clientConfig, err := client.LoadConfig(d.cluster.AdminConfigFile())
	if err != nil {
		return err
	}
	if d.client, err = client.New(clientConfig, client.Options{DialContext: d.dialSocket}); err != nil {
		return err
	}
	defer d.client.Close()
	if d.failoverClient, err = client.New(clientConfig, client.Options{Failover: true}); err != nil {
		return err
	}
	defer d.failoverClient.Close()
	defer func() {
		for _, session := range d.sessions {
			session.abort()
		}
	}()
	for _, step := range []func(context.Context) error{
		d.openSessions, d.migrateVMs, d.resetConnections, d.drainGateway, d.openFailoverSession, d.killGateway, d.closeSessions,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	fmt.Fprintf(output, "\nVerified %d echoed bytes: 0 wrong bytes, 0 sessions lost to a migration, a lost connection or a drain.\n", d.verifiedBytes)
	fmt.Fprintf(output, "Worst stall after a resume: %s (limit %s). Reset time after the gateway kill: %s (limit %s).\n",
		formatDuration(d.worstStall), stallLimit, formatDuration(max(d.clientResetTime, d.guestResetTime)), resetLimit)
	if d.worstStall > stallLimit || max(d.clientResetTime, d.guestResetTime) > resetLimit {
		return errors.New("a limit was exceeded")
	}
	return nil
}

func formatDuration(duration time.Duration) string {
	return fmt.Sprintf("%.1f ms", duration.Seconds()*1000)
}

func (d *demo) openSessions(ctx context.Context) error {
	for _, name := range vmNames {
		vm, _, err := d.cluster.CreateVM(ctx, cluster.VMRequest{Name: name, Tenant: Tenant, Overlay: Overlay})
		if err != nil {
			return err
		}
		if err := d.cluster.WaitUntilConnectable(ctx, vm); err != nil {
			return err
		}
		d.vms = append(d.vms, vm)
		for range sessionsPerVM {
			if err := d.openSession(ctx, d.client, name); err != nil {
				return err
			}
		}
	}
	fmt.Fprintf(d.output, "Opened %d sessions to %d VMs. Each sends %d random bytes every %s and verifies the echo.\n\n",
		len(d.sessions), len(d.vms), messageSize, messageInterval)
	return nil
}

func (d *demo) openSession(ctx context.Context, dialer *client.Client, vmName string) error {
	connection, err := dialer.Dial(ctx, client.Target{Name: vmName, Port: cluster.EchoPort})
	if err != nil {
		return fmt.Errorf("connect to VM %q: %w", vmName, err)
	}
	d.sessions = append(d.sessions, startSession(connection, vmName))
	return nil
}

func (d *demo) migrateVMs(ctx context.Context) error {
	const rowFormat = "%-9s %-17s %10s %14s %14s\n"
	fmt.Fprintf(d.output, rowFormat, "VM", "migration", "blackout", "median stall", "worst stall")
	for index, blackout := range blackouts {
		vm := d.vms[index%len(d.vms)]
		migration, err := d.cluster.MigrateVM(ctx, vm, "", blackout, hypervisor.AbortNone)
		if err != nil {
			return err
		}
		var stalls []time.Duration
		for _, session := range d.sessions {
			if session.vmName != vm.Name {
				continue
			}
			stall, err := session.measureStall(ctx, migration.ResumeTime, migration.ResumeTime)
			if err != nil {
				return fmt.Errorf("session to VM %q after its migration: %w", vm.Name, err)
			}
			stalls = append(stalls, stall)
		}
		slices.Sort(stalls)
		d.worstStall = max(d.worstStall, slices.Max(stalls))
		fmt.Fprintf(d.output, rowFormat, vm.Name, migration.Source+" -> "+migration.Destination,
			formatDuration(blackout), formatDuration(stalls[len(stalls)/2]), formatDuration(slices.Max(stalls)))
	}
	return nil
}

func (d *demo) killGateway(ctx context.Context) error {
	holders, err := d.listHolders(ctx)
	if err != nil {
		return err
	}
	gateway := holders[d.failoverSession.getID()]
	isAffected := func(session *session) bool {
		return holders[session.getID()] == gateway && session != d.failoverSession
	}
	affected := slices.DeleteFunc(slices.Clone(d.sessions), func(session *session) bool { return !isAffected(session) })
	fmt.Fprintf(d.output, "\nKilling %s, which carries %d ordinary sessions and one with --failover.\n", gateway, len(affected))
	killTime := monotime.Now()
	if err := d.cluster.Kill(gateway); err != nil {
		return err
	}
	for _, session := range affected {
		err := session.waitForEnd(ctx)
		if client.GetCode(err) == "" {
			return errors.Join(errors.New("a session of the killed gateway ended without a reset"), err)
		}
		d.clientResetTime = max(d.clientResetTime, time.Duration(session.endTime-killTime))
		d.verifiedBytes += session.getVerifiedBytes()
	}
	d.sessions = slices.DeleteFunc(d.sessions, isAffected)
	fmt.Fprintf(d.output, "The ordinary sessions got a reset within %s.\n", formatDuration(d.clientResetTime))
	if err := d.waitForGuestResets(ctx); err != nil {
		return err
	}
	d.guestResetTime = time.Duration(monotime.Now() - killTime)
	fmt.Fprintf(d.output, "Their guests got a reset within %s.\n", formatDuration(d.guestResetTime))
	if err := d.verifyFailover(ctx, killTime); err != nil {
		return err
	}
	for _, session := range affected {
		if err := d.openSession(ctx, d.client, session.vmName); err != nil {
			return err
		}
	}
	fmt.Fprintf(d.output, "Reconnected %d sessions through the other gateways.\n", len(affected))
	return wait.SleepOrFail(ctx, observationTime)
}

// waitForGuestResets returns when the guests hold only the connections of the open sessions.
func (d *demo) waitForGuestResets(ctx context.Context) error {
	for {
		connectionCount := 0
		for _, hostName := range d.cluster.Names(cluster.RoleHost) {
			statuses, err := d.cluster.Hypervisor(hostName).List(ctx)
			if err != nil {
				return fmt.Errorf("wait for the resets at the guests: %w", err)
			}
			for _, status := range statuses {
				connectionCount += status.Statistics.OpenConnectionCount
			}
		}
		if connectionCount <= len(d.sessions) {
			return nil
		}
		if err := wait.SleepOrFail(ctx, messageInterval); err != nil {
			return fmt.Errorf("guests hold %d connections, expected %d: %w", connectionCount, len(d.sessions), err)
		}
	}
}

func (d *demo) closeSessions(ctx context.Context) error {
	for _, session := range d.sessions {
		if err := session.finishStream(ctx); err != nil {
			return fmt.Errorf("close a session to VM %q: %w", session.vmName, err)
		}
		d.verifiedBytes += session.getVerifiedBytes()
	}
	return nil
}
