package clientleg

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// tlsFixture is a Conn with its client. As the Handler of the Conn's leg, it records the events.
type tlsFixture struct {
	*testing.T
	Handler
	conn   *Conn
	client *tls.Conn
	socket *heldConn
	leg    Leg
	data   []byte
	ends   []string
}

func (f *tlsFixture) OnClientData(data []byte) { f.data = append(f.data, data...) }
func (f *tlsFixture) OnClientClose()           { f.ends = append(f.ends, "close") }
func (f *tlsFixture) OnClientError(error)      { f.ends = append(f.ends, "error") }
func (*tlsFixture) OnClientProgress()          {}
func (*tlsFixture) ScheduleInput(bool)         {}

func (f *tlsFixture) OnClientLoss(session.Loss) {
	f.ends = append(f.ends, "loss")
	f.leg.Close()
}

// heldConn keeps its output until the next read, or until the test sends it.
type heldConn struct {
	net.Conn
	output []byte
}

func (conn *heldConn) Write(data []byte) (int, error) {
	conn.output = append(conn.output, data...)
	return len(data), nil
}

func (conn *heldConn) sendOutput(size int) error {
	_, err := conn.Conn.Write(conn.output[:size])
	conn.output = conn.output[size:]
	return err
}

func (conn *heldConn) Read(buffer []byte) (int, error) {
	if len(conn.output) > 0 {
		if err := conn.sendOutput(len(conn.output)); err != nil {
			return 0, err
		}
	}
	return conn.Conn.Read(buffer)
}

func (f *tlsFixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// newTLSFixture sends the records together with the client's Finished message, except for their last heldSize bytes.
func newTLSFixture(t *testing.T, heldSize int, records ...[]byte) *tlsFixture {
	f := &tlsFixture{T: t}
	public, key, err := ed25519.GenerateKey(nil)
	f.requireNoError(err)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, key)
	f.requireNoError(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	f.requireNoError(err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	f.requireNoError(err)
	t.Cleanup(func() { dialed.Close() })
	accepted, err := listener.Accept()
	f.requireNoError(err)
	deadline := time.Now().Add(time.Minute)
	f.requireNoError(errors.Join(dialed.SetDeadline(deadline), accepted.SetDeadline(deadline)))

	f.socket = &heldConn{Conn: dialed}
	f.client = tls.Client(f.socket, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
	clientResult := make(chan error, 1)
	go func() {
		err := f.client.Handshake()
		for _, record := range records {
			_, writeErr := f.client.Write(record)
			err = errors.Join(err, writeErr)
		}
		clientResult <- errors.Join(err, f.socket.sendOutput(len(f.socket.output)-heldSize))
	}()
	transport := NewTransport(accepted)
	server := tls.Server(transport, transport.ConfigureHandshake(&tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}}))
	f.requireNoError(errors.Join(server.Handshake(), <-clientResult))
	f.conn, err = TakeOver(server, transport)
	f.requireNoError(err)
	return f
}

func (f *tlsFixture) startLeg(canReattach bool) *Group {
	returnFalse := func() bool { return false }
	group := NewGroup(func() time.Duration { return 0 }, returnFalse, returnFalse)
	var err error
	f.leg, err = group.NewTLS(f.conn, f, canReattach)
	f.requireNoError(err)
	f.Cleanup(f.leg.Close)
	f.leg.Start()
	return group
}

// deliverUntil sends the client's held output, and passes the socket's events to the leg until isDone.
func (f *tlsFixture) deliverUntil(isDone func() bool) {
	f.Helper()
	f.requireNoError(f.socket.sendOutput(len(f.socket.output)))
	for deadline := time.Now().Add(time.Minute); !isDone(); {
		if time.Now().After(deadline) {
			f.Fatalf("the leg has reported only %d bytes and the ends %q", len(f.data), f.ends)
		}
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(f.leg.Descriptor()), Events: unix.POLLIN}}, 100)
		f.leg.HandleEvents(unix.EPOLLIN)
		f.leg.ContinueInput(MaxReadSize)
	}
}

func encodeData(data string) []byte {
	return append(frame.AppendHeader(nil, frame.TypeData, len(data)), data...)
}

// TestInputBehindTheFirstFrameReachesTheLeg has a frame in the rest of the first record, and cuts the last record at every byte.
func TestInputBehindTheFirstFrameReachesTheLeg(t *testing.T) {
	const lastRecordSize = 5 + frame.HeaderSize + len("c") + 1 + 16
	for heldSize := range lastRecordSize + 1 {
		for _, second := range []string{"b", strings.Repeat("b", 3*connReadSize)} {
			f := newTLSFixture(t, heldSize, slices.Concat([]byte("first"), encodeData("a")), encodeData(second), encodeData("c"))
			first := make([]byte, len("first"))
			_, err := io.ReadFull(f.conn, first)
			f.requireNoError(err)
			f.startLeg(true)
			expected := "a" + second + "c"
			f.deliverUntil(func() bool { return len(f.data) >= len(expected) || len(f.ends) > 0 })
			if string(first) != "first" || string(f.data) != expected || len(f.ends) > 0 {
				t.Fatalf("with %d bytes held: got %q, %d of %d bytes and the ends %q", heldSize, first, len(f.data), len(expected), f.ends)
			}
		}
	}
}

func TestLegContinuesTheOutputWithoutTheTLSConn(t *testing.T) {
	f := newTLSFixture(t, 0)
	_, err := f.conn.Write([]byte("before"))
	f.requireNoError(err)
	group := f.startLeg(false)
	if _, err := f.conn.Write([]byte("late")); err == nil {
		t.Fatal("the Conn has written after its leg took over")
	}
	handshake := weak.Make(f.conn.Conn)
	f.conn = nil
	if runtime.GC(); handshake.Value() != nil {
		t.Fatal("the leg retains the tls.Conn")
	}
	data := strings.Repeat("0123456789", 4000)
	f.leg.SendData([]byte(data))
	group.Flush()
	f.leg.End(nil, 0)
	var received []byte
	var isRead atomic.Bool
	go func() {
		received, err = io.ReadAll(f.client)
		isRead.Store(true)
	}()
	for ; !isRead.Load(); time.Sleep(time.Millisecond) {
		f.leg.HandleEvents(unix.EPOLLOUT)
	}
	if err != nil || !bytes.Equal(received, append([]byte("before"), encodeData(data)...)) {
		t.Fatalf("the client got %d bytes and error %v, expected all output and close_notify", len(received), err)
	}
}

func TestDamagedRecordGetsAnAlert(t *testing.T) {
	for canReattach, expected := range map[bool]string{false: "error", true: "loss"} {
		t.Run(fmt.Sprint("canReattach=", canReattach), func(t *testing.T) {
			f := newTLSFixture(t, 1, encodeData("a"), encodeData("b"))
			f.socket.output[0]++
			f.startLeg(canReattach)
			f.deliverUntil(func() bool { return len(f.ends) > 0 })
			_, err := f.client.Read(make([]byte, 1))
			if string(f.data) != "a" || f.ends[0] != expected || !strings.Contains(fmt.Sprint(err), "remote error: tls: bad record MAC") {
				t.Fatalf("got %q and the ends %q, and the client error %v; expected \"a\", %q and an alert", f.data, f.ends, err, expected)
			}
		})
	}
}

// TestAlertOfReadHasItsOwnNonceBesideWrite covers a failover, which sends Deferred frames while it reads.
func TestAlertOfReadHasItsOwnNonceBesideWrite(t *testing.T) {
	for range 20 {
		f := newTLSFixture(t, 1, []byte("a"))
		f.socket.output[0]++
		var group sync.WaitGroup
		group.Go(func() {
			for data, err := make([]byte, 4*maxRecordSize), error(nil); err == nil; {
				_, err = f.conn.Write(data)
			}
		})
		isWriting := make(chan struct{})
		group.Go(func() {
			<-isWriting
			_, _ = f.conn.Read(make([]byte, 1)) // The client checks the result.
		})
		// This read also sends the end of the damaged record.
		_, err := io.CopyN(io.Discard, f.client, 16*maxRecordSize)
		if close(isWriting); err == nil {
			_, err = io.Copy(io.Discard, f.client)
		}
		f.conn.transport.Close()
		if group.Wait(); !strings.Contains(fmt.Sprint(err), "remote error: tls: bad record MAC") {
			t.Fatalf("the client's error is %v, expected valid records and then the gateway's alert", err)
		}
	}
}
