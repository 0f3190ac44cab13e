package deployment

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/ovgate/ovgate/internal/host"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

const (
	guestAddress = "10.1.0.5"
	guestVNI     = 5001
	blackout     = 300 * time.Millisecond
)

// guest is the VM web-1, a network namespace behind a TAP device with an echo server, and its
// hypervisor, which calls the agents' API.
type guest struct {
	site     *site
	vm       host.VM
	port     host.TAPPort
	hostName string
	epoch    model.Epoch
}

func (s *site) startGuest() *guest {
	t, namespace := s.t, "ovgate-test-"+strings.ToLower(rand.Text()[:8])
	requireSuccess(t, exec.Command("ip", "netns", "add", namespace))
	t.Cleanup(func() { requireSuccess(t, exec.Command("ip", "netns", "delete", namespace)) })
	device := &netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Name: "eth0"}, Mode: netlink.TUNTAP_MODE_TAP, Flags: netlink.TUNTAP_NO_PI | netlink.TUNTAP_VNET_HDR, Queues: 1}
	var listener net.Listener
	requireNoError(t, duplex.RunInNamespace(namespace, func() (err error) {
		listener, err = net.Listen("tcp4", fmt.Sprint(":", harness.EchoPort))
		return errors.Join(err, netlink.LinkAdd(device))
	}))
	t.Cleanup(func() { listener.Close(); device.Fds[0].Close() })
	go serveEcho(t.Context(), listener)
	requireSuccess(t, exec.Command("ip", "netns", "exec", namespace, "sh", "-ec",
		`ip address add $0/24 dev eth0; ip link set eth0 up; ip route add default dev eth0`, guestAddress))

	id, err := model.ParseVMID(harness.DecodeRows[harness.VM](t, s.run("admin", "ovgate vm list --output json"))[0].ID)
	requireNoError(t, err)
	g := &guest{site: s, vm: host.VM{ID: id, VNI: guestVNI, Address: netip.MustParseAddr(guestAddress)}, port: host.TAPPort{File: device.Fds[0]}, hostName: "host-0"}
	g.attach()
	return g
}

func serveEcho(ctx context.Context, listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		context.AfterFunc(ctx, func() { connection.Close() })
		go func() {
			defer connection.Close()
			_, _ = io.Copy(connection, connection) // The client checks the result.
		}()
	}
}

func (g *guest) getAgent(hostName string) *host.Client {
	return host.NewClient("/proc/" + g.site.pids[hostName] + "/root" + host.DefaultAPISocket)
}

// attach follows the guest's start, and each restart of its agent.
func (g *guest) attach() {
	epoch, err := g.getAgent(g.hostName).Attach(g.site.t.Context(), g.vm, g.epoch, g.port)
	requireNoError(g.site.t, err)
	g.epoch = epoch
}

func (g *guest) migrate(hostName string) {
	t, ctx, source, destination := g.site.t, g.site.t.Context(), g.getAgent(g.hostName), g.getAgent(hostName)
	t.Helper()
	offer, err := source.Offer(ctx, g.vm.ID)
	requireNoError(t, err)
	identity, err := destination.Prepare(ctx, offer)
	requireNoError(t, err)
	handoff, _, err := source.Pause(ctx, g.vm.ID, identity)
	requireNoError(t, err)
	time.Sleep(blackout)
	g.epoch, err = destination.Resume(ctx, handoff, g.port)
	requireNoError(t, err)
	requireNoError(t, source.Detach(ctx, g.vm.ID, g.epoch))
	g.hostName = hostName
}

// migrateToOtherHost alternates between the first two hosts.
func (g *guest) migrateToOtherHost() {
	g.site.t.Helper()
	g.migrate(g.getOtherHostName())
}

func (g *guest) getOtherHostName() string {
	return map[string]string{"host-0": "host-1", "host-1": "host-0"}[g.hostName]
}

// session is an `ovgate connect` process whose echo of random messages is checked without a break.
type session struct {
	site      *site
	gateway   string
	progress  harness.Progress
	firstEcho time.Time
	stop      context.CancelFunc
	// done is closed after err is set. It is nil only for an orderly end after stop.
	done chan struct{}
	err  error
}

// openSession uses the configuration file that logInUser wrote for user.
func (s *site) openSession(user string) *session {
	s.t.Helper()
	listSessions := func() []harness.Session {
		return harness.DecodeRows[harness.Session](s.t, s.run("admin", "ovgate session list --output json"))
	}
	earlier := map[string]bool{}
	for _, listed := range listSessions() {
		earlier[listed.ID] = true
	}
	command := s.newCommand(s.t.Context(), s.clientMachine, "exec ovgate --config "+user+".yaml connect web-1 7", s.clientVariables...)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	requireNoError(s.t, errors.Join(inputErr, outputErr, command.Start()))
	ctx, stop := context.WithCancel(s.t.Context())
	opened := &session{site: s, stop: stop, done: make(chan struct{})}
	go func() {
		defer close(opened.done)
		err := opened.exchangeMessages(ctx, input, output)
		if err = errors.Join(err, input.Close(), command.Wait()); err != nil {
			opened.err = fmt.Errorf("%w: %s", err, &errorOutput)
		}
	}()
	opened.requireProgress()
	opened.firstEcho = time.Now()
	for _, listed := range listSessions() {
		if !earlier[listed.ID] {
			opened.gateway = listed.Gateway
		}
	}
	return opened
}

// openSessionsOnAllGateways returns one session for each gateway node, in the order of gateways.
func (s *site) openSessionsOnAllGateways(user string) (sessions []*session) {
	s.t.Helper()
	for _, name := range gateways {
		harness.WaitUntil(s.t, waitTimeout, func() error {
			opened := s.openSession(user)
			if opened.gateway != name {
				opened.close()
				return fmt.Errorf("the session is on %q, expected %q", opened.gateway, name)
			}
			sessions = append(sessions, opened)
			return nil
		})
	}
	return sessions
}

func (session *session) exchangeMessages(ctx context.Context, input io.Writer, output io.Reader) error {
	sent, received := make([]byte, 4096), make([]byte, 4096)
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		rand.Read(sent)
		if _, err := input.Write(sent); err != nil && !errors.Is(err, os.ErrClosed) {
			return err
		}
		if _, err := io.ReadFull(output, received); err != nil {
			return err
		}
		if !bytes.Equal(sent, received) {
			return fmt.Errorf("the echo differs after %d bytes", session.progress.GetTotal())
		}
		session.progress.Add(int64(len(sent)))
	}
	return nil
}

// requireProgress waits for the echo of a message that is sent after the call.
func (session *session) requireProgress() {
	t, expected := session.site.t, session.progress.GetTotal()+2*4096
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		select {
		case <-session.done:
			t.Fatalf("the session on %q has ended: %v", session.gateway, session.err)
		default:
		}
		if total := session.progress.GetTotal(); total < expected {
			return fmt.Errorf("the session on %q has echoed %d bytes, expected %d", session.gateway, total, expected)
		}
		return nil
	})
}

func (session *session) waitForEnd(timeout time.Duration) error {
	session.site.t.Helper()
	select {
	case <-session.done:
	case <-time.After(timeout):
		session.site.t.Fatalf("the session on %q has not ended after %s", session.gateway, timeout)
	}
	return session.err
}

// close requires an orderly end.
func (session *session) close() {
	session.site.t.Helper()
	session.requireProgress()
	session.stop()
	requireNoError(session.site.t, session.waitForEnd(waitTimeout))
	if duration := time.Since(session.firstEcho); duration > 5*time.Second {
		session.site.t.Logf("session on %s: open for %s, longest gap %s with blackouts of %s", session.gateway,
			duration.Round(time.Second), session.progress.GetLongestGap(session.firstEcho, time.Now()).Round(time.Millisecond), blackout)
	}
}

// requireResetAfterFreeze stops a process of the session's gateway. Its kernel then sends no reset,
// so only a verdict that the client can verify ends the session.
func (session *session) requireResetAfterFreeze(unit string) {
	t := session.site.t
	t.Helper()
	session.requireProgress()
	session.site.run(session.gateway, "systemctl kill --signal SIGSTOP "+unit)
	if err := session.waitForEnd(5 * time.Second); err == nil || !strings.Contains(err.Error(), "gateway_lost") {
		t.Fatalf("the session on %q ended with %v, expected gateway_lost", session.gateway, err)
	}
}

// checkMainJob requires that sessions survive a migration, and that a new one can be opened.
func (s *site) checkMainJob(sessions []*session) {
	s.t.Helper()
	s.guest.migrateToOtherHost()
	for _, session := range sessions {
		session.requireProgress()
	}
	s.openSession("alice").close()
}

func closeSessions(sessions []*session) {
	for _, session := range sessions {
		session.close()
	}
}
