// Package duplex holds both ends of a session in the test process, so that a test sees what the
// client and the guest's application see. The guest's end is a socket in the network namespace of
// a Linux guest, which needs root.
package duplex

import (
	"errors"
	"fmt"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/vishvananda/netns"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const (
	// Port is the port on which a Guest listens.
	Port = 5000
	// Timeout bounds the steps for which no promise states a limit.
	Timeout = 30 * time.Second
	// maxDialCount bounds the search for a gateway, which brokers select at random.
	maxDialCount = 2000
)

// RunInNamespace calls function on a thread in the named network namespace. The sockets and devices
// that it creates stay in that namespace.
func RunInNamespace(name string, function func() error) error {
	result := make(chan error)
	go func() {
		// The thread stays locked, so it ends with this goroutine.
		runtime.LockOSThread()
		namespace, err := netns.GetFromName(name)
		if err == nil {
			err = errors.Join(netns.Set(namespace), namespace.Close())
		}
		if err != nil {
			result <- fmt.Errorf("enter network namespace %q: %w", name, err)
			return
		}
		result <- function()
	}()
	return <-result
}

// Guest is a listener inside a VM. Only the test's own goroutine may call its methods.
type Guest struct {
	Name     string
	t        testing.TB
	listener *net.TCPListener
}

// CreateGuest creates a linux VM on host and listens in it.
func CreateGuest(t testing.TB, c *harness.Cluster, name, host string) *Guest {
	t.Helper()
	ip := testenv.RequireProgram(t, "ip")
	c.RunSim("vm", "create", name, "--kind", "linux", "--host", host)
	return ListenInNamespace(t, name, strings.TrimSpace(c.RunSim("vm", "exec", name, "--", ip, "netns", "identify")))
}

// ListenInNamespace listens in the network namespace of the named VM.
func ListenInNamespace(t testing.TB, name, namespace string) *Guest {
	t.Helper()
	guest := &Guest{Name: name, t: t}
	if err := RunInNamespace(namespace, func() (err error) {
		guest.listener, err = net.ListenTCP("tcp4", &net.TCPAddr{Port: Port})
		return err
	}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { guest.listener.Close() })
	return guest
}

// Target returns the guest's listener as a client names it.
func (guest *Guest) Target() client.Target { return client.Target{Name: guest.Name, Port: Port} }

// Open opens an idle session through any gateway.
func (guest *Guest) Open(dialer *client.Client) *Session {
	guest.t.Helper()
	conn, err := dialer.Dial(guest.t.Context(), guest.Target())
	if err != nil {
		guest.t.Fatalf("open a session to %s: %v", guest.Name, err)
	}
	guest.t.Cleanup(conn.Abort)
	accepted := guest.AcceptAny()
	// Attempts that the client gave up may precede the session.
	for accepted.RemoteAddr().String() != conn.Info().IngressEndpoint {
		accepted = guest.AcceptAny()
	}
	session, err := newSession(conn, accepted)
	if err == nil {
		err = session.Exchange(Timeout)
	}
	if err != nil {
		guest.t.Fatal(err)
	}
	return session
}

// AcceptAny returns the next connection, which is closed when the test ends.
func (guest *Guest) AcceptAny() *net.TCPConn {
	guest.t.Helper()
	deadlineErr := guest.listener.SetDeadline(time.Now().Add(Timeout))
	conn, err := guest.listener.AcceptTCP()
	if err == nil {
		guest.t.Cleanup(func() { conn.Close() })
		// A keepalive probe would discover a dead gateway without any help from the host.
		err = conn.SetKeepAlive(false)
	}
	if err := errors.Join(deadlineErr, err); err != nil {
		guest.t.Fatalf("accept a connection in %s: %v", guest.Name, err)
	}
	return conn
}

// OpenThrough opens an idle session through the named gateway.
func (guest *Guest) OpenThrough(dialer *client.Client, gateway string) *Session {
	guest.t.Helper()
	for range maxDialCount {
		session := guest.Open(dialer)
		if session.Client.Info().Gateway == gateway {
			return session
		}
		session.Client.Abort()
		session.Guest.Close()
	}
	guest.t.Fatalf("none of %d sessions went through %s", maxDialCount, gateway)
	return nil
}

// OpenEachState opens one session in each State through the named gateway.
func (guest *Guest) OpenEachState(dialer *client.Client, gateway string) []*Session {
	guest.t.Helper()
	var sessions []*Session
	for _, state := range []State{Idle, Active, HalfClosed, Blocked} {
		session := guest.OpenThrough(dialer, gateway)
		if err := session.EnterState(state); err != nil {
			guest.t.Fatalf("make a session %s: %v", state, err)
		}
		sessions = append(sessions, session)
	}
	return sessions
}
