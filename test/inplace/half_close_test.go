package inplace

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netns"

	"github.com/ovgate/ovgate/test/harness"
)

const guestPort = 5000

// listenInGuest lets the test hold the guest's end of each session.
func (s *site) listenInGuest() *net.TCPListener {
	s.t.Helper()
	pid, _ := strconv.Atoi(harness.StartProcess(s.t, s.NewSimCommand("vm", "exec", "server", "--", "sh", "-c", "echo $$; exec sleep 1h")))
	var listener *net.TCPListener
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		namespace, err := netns.GetFromPid(pid)
		if err == nil {
			err = errors.Join(netns.Set(namespace), namespace.Close())
		}
		if err == nil {
			listener, err = net.ListenTCP("tcp4", &net.TCPAddr{Port: guestPort})
		}
		result <- err
	}()
	if err := <-result; err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { listener.Close() })
	return listener
}

// direction is one stream of a session.
type direction struct {
	sender, receiver *net.TCPConn
	data             []byte
	sentSize         int
}

// fill writes until the sender has been blocked for 200 ms, so that every buffer on the way is full.
func (d *direction) fill() {
	for count := 1; count > 0; d.sentSize += count {
		_ = d.sender.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
		count, _ = d.sender.Write(d.data[d.sentSize:])
	}
	_ = d.sender.SetWriteDeadline(time.Time{})
}

func (d *direction) send(size int) error {
	_, err := d.sender.Write(d.data[d.sentSize : d.sentSize+size])
	d.sentSize += size
	return err
}

// checkEnd reads the stream, which has ended with expectedErr.
func (d *direction) checkEnd(expectedErr error) error {
	_ = d.receiver.SetReadDeadline(time.Now().Add(waitTimeout))
	received, err := io.ReadAll(d.receiver)
	if !errors.Is(err, expectedErr) || !bytes.HasPrefix(d.data, received) || len(received) != d.sentSize {
		return fmt.Errorf("the stream ended with %w after %d bytes, which are right: %t; expected %w after %d",
			cmp.Or(err, io.EOF), len(received), bytes.HasPrefix(d.data, received), cmp.Or(expectedErr, io.EOF), d.sentSize)
	}
	return nil
}

// finish sends more, and expects all of the stream and an EOF.
func (d *direction) finish() error {
	const size = 1 << 20
	data, result := d.data[d.sentSize:d.sentSize+size], make(chan error)
	d.sentSize += size
	go func() {
		_, err := d.sender.Write(data)
		result <- errors.Join(err, d.sender.CloseWrite())
	}()
	return errors.Join(d.checkEnd(nil), <-result)
}

func abortConnection(conn *net.TCPConn) error { return errors.Join(conn.SetLinger(0), conn.Close()) }

// Each case runs with the client as the first stream's sender, and with the guest.
func TestEveryStateOfAPublishedSessionMovesTwice(t *testing.T) {
	type step func(first, second *direction) error
	cases := map[string]struct{ before, after step }{
		"both streams full": {
			func(first, second *direction) error { first.fill(); second.fill(); return nil },
			func(first, second *direction) error { return errors.Join(first.finish(), second.finish()) },
		},
		"FIN delivered": {
			func(first, _ *direction) error { return first.finish() },
			func(_, second *direction) error { return second.finish() },
		},
		"FIN behind a full stream": {
			func(first, _ *direction) error { first.fill(); return first.sender.CloseWrite() },
			func(first, second *direction) error { return errors.Join(first.checkEnd(nil), second.finish()) },
		},
		"FIN in the gateway": {
			func(first, _ *direction) error { return errors.Join(first.send(40<<10), first.sender.CloseWrite()) },
			func(first, second *direction) error { return errors.Join(second.finish(), first.checkEnd(nil)) },
		},
		"sender closed after the other FIN": {
			func(first, second *direction) error {
				return errors.Join(second.finish(), first.send(40<<10), first.sender.Close())
			},
			func(first, _ *direction) error { return first.checkEnd(nil) },
		},
		"RST after the upgrades": {
			func(first, _ *direction) error { return first.send(100) },
			func(first, _ *direction) error {
				return errors.Join(abortConnection(first.sender), first.checkEnd(syscall.ECONNRESET))
			},
		},
	}
	s := startSite(t, 2, "--kind", "linux")
	endpoint, listener, data := s.publishPort("server", guestPort), s.listenInGuest(), makeBytes(48<<20)
	var before sync.WaitGroup
	after := map[string]func() error{}
	for name, steps := range cases {
		for _, sender := range []string{"client", "guest"} {
			client, guest := s.openPair(endpoint, listener)
			first, second := &direction{sender: client, receiver: guest, data: data}, &direction{sender: guest, receiver: client, data: data[1:]}
			if sender == "guest" {
				first, second = second, first
			}
			name := name + ", from the " + sender
			before.Go(func() {
				if err := steps.before(first, second); err != nil {
					t.Errorf("%s, before the upgrades: %v", name, err)
				}
			})
			after[name] = func() error { return steps.after(first, second) }
		}
	}
	before.Wait()
	first := s.replaceGateway()
	waitForExit(t, s.node.PID)
	s.replaceGateway()
	waitForExit(t, first.Pid)
	var checks sync.WaitGroup
	for name, check := range after {
		checks.Go(func() {
			if err := check(); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
	checks.Wait()
}

// openPair returns both ends of a session, with small receive buffers.
func (s *site) openPair(endpoint string, listener *net.TCPListener) (client, guest *net.TCPConn) {
	s.t.Helper()
	setBuffer := func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 8<<10)
		})
	}
	raw, _ := listener.SyscallConn()
	conn, err := (&net.Dialer{Control: setBuffer}).Dial("tcp4", endpoint)
	if err = errors.Join(err, setBuffer("", "", raw), listener.SetDeadline(time.Now().Add(waitTimeout))); err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { conn.Close() })
	marker := []byte{1}
	_, _ = conn.Write(marker) // A failure shows at the guest.
	for {
		accepted, err := listener.AcceptTCP()
		if err != nil {
			s.t.Fatal(err)
		}
		s.t.Cleanup(func() { accepted.Close() })
		// The connection of publishPort has no marker.
		if _, err := io.ReadFull(accepted, marker); err == nil {
			return conn.(*net.TCPConn), accepted
		}
	}
}
