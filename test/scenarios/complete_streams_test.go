package scenarios

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// tcpRTOMaxMillis is the socket option TCP_RTO_MAX_MS of Linux 6.15.
const tcpRTOMaxMillis = 44

// streamEntryPoint opens sessions to one VM.
type streamEntryPoint struct {
	open func() clientEnd
	// downloadSize fits the buffers on the way, and exceeds the last one.
	downloadSize int64
}

// throttledConn reads like the end of a slow link.
type throttledConn struct{ net.Conn }

func (conn throttledConn) Read(buffer []byte) (int, error) {
	time.Sleep(5 * time.Millisecond)
	return conn.Conn.Read(buffer[:min(len(buffer), 2048)])
}

func limitReceiveBuffer(descriptor int) error {
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, 4096)
}

// newProxiedClient returns a client behind a slow link, whose backlog waits in the proxy's socket.
func newProxiedClient(t *testing.T, c *harness.Cluster) *client.Client {
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		harness.ServeTunnel(writer, func() (net.Conn, error) { return net.Dial("tcp", request.Host) })
	}))
	t.Cleanup(proxy.Close)
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(descriptor uintptr) { err = limitReceiveBuffer(int(descriptor)) })
		return errors.Join(controlErr, err)
	}}
	return c.NewClient(client.Options{
		Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: proxy.Listener.Addr().String()}),
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dialer.DialContext(ctx, network, address)
			return throttledConn{conn}, err
		},
	})
}

func openWithLibrary(t *testing.T, dialer *client.Client, vm string) clientEnd {
	conn, err := dialer.Dial(t.Context(), client.Target{Name: vm, Port: guestPort})
	require(t, err)
	t.Cleanup(conn.Abort)
	return clientEnd{endpoint: conn, wait: conn.Close}
}

func dialLoopback(t *testing.T, address string) clientEnd {
	connection, err := net.Dial("tcp", address)
	require(t, err)
	t.Cleanup(func() { connection.Close() })
	return clientEnd{endpoint: connection.(*net.TCPConn), wait: func() error { return nil }}
}

// openWithConnectOnSocket runs `connect` as inetd would, so only the socket shows the result.
func openWithConnectOnSocket(t *testing.T, c *harness.Cluster, vm string) clientEnd {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require(t, err)
	defer listener.Close()
	user := dialLoopback(t, listener.Addr().String())
	accepted, err := listener.AcceptTCP()
	require(t, err)
	controlSocket(t, accepted, func(descriptor int) error {
		// The kernel then discards the queue of a closed socket after seconds. An older one takes minutes.
		if err := unix.SetsockoptInt(descriptor, unix.SOL_TCP, tcpRTOMaxMillis, 1000); !errors.Is(err, unix.ENOPROTOOPT) {
			return err
		}
		return nil
	})
	file, err := accepted.File()
	require(t, err)
	command := c.NewOvgateCommand("connect", "--half-close-timeout=0", vm, strconv.Itoa(guestPort))
	command.Stdin, command.Stdout = file, file
	require(t, errors.Join(accepted.SetKeepAlivePeriod(2*time.Second), command.Start(), file.Close(), accepted.Close()))
	t.Cleanup(func() { _ = command.Wait() })
	return user
}

func listStreamEntryPoints(t *testing.T, c *harness.Cluster, vm string) map[string]streamEntryPoint {
	direct, proxied := c.NewClient(client.Options{}), newProxiedClient(t, c)
	forwardAddress, dialPublished := c.StartForward(vm, guestPort), publishGuest(t, c, vm)
	return map[string]streamEntryPoint{
		"library":             {func() clientEnd { return openWithLibrary(t, direct, vm) }, 80_000},
		"proxy":               {func() clientEnd { return openWithLibrary(t, proxied, vm) }, 80_000},
		"forward":             {func() clientEnd { return dialLoopback(t, forwardAddress) }, 500_000},
		"connect on a socket": {func() clientEnd { return openWithConnectOnSocket(t, c, vm) }, 500_000},
		"published":           {func() clientEnd { return clientEnd{endpoint: dialPublished(), wait: func() error { return nil }} }, 500_000},
		"connect": {func() clientEnd {
			return startConnect(t, c.NewOvgateCommand("connect", "--half-close-timeout=0", vm, strconv.Itoa(guestPort)))
		}, 100_000},
	}
}

// closeSender closes a socket, which the kernel then forgets after 1 s instead of 60 s. It half-closes any other endpoint.
func closeSender(sender endpoint) error {
	socket, isSocket := sender.(*net.TCPConn)
	if !isSocket {
		return sender.CloseWrite()
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = unix.SetsockoptInt(int(descriptor), unix.SOL_TCP, unix.TCP_LINGER2, 1) })
	return errors.Join(controlErr, err, socket.Close())
}

// What the receiver of a complete stream does with its own stream.
const (
	closesFirst         = "closes first"
	closesBeforeReading = "closes before reading"
	greetsBeforeReading = "greets before reading"
	closesLast          = "closes last"
)

type streamCase struct {
	isUpload, isLate bool
	receiver         string
}

func listStreamCases() []streamCase {
	cases := []streamCase{{true, true, greetsBeforeReading}}
	for _, isUpload := range []bool{false, true} {
		cases = append(cases,
			streamCase{isUpload, false, closesFirst}, streamCase{isUpload, false, closesLast},
			streamCase{isUpload, true, closesFirst}, streamCase{isUpload, true, closesBeforeReading}, streamCase{isUpload, true, closesLast})
	}
	return cases
}

// streamSchedule has one channel for each step, which is closed when that may begin.
type streamSchedule struct{ download, upload, lateRead chan struct{} }

func (test streamCase) checkDelivery(user clientEnd, server *net.TCPConn, downloadSize int64, schedule streamSchedule) error {
	stream, size, start := &transfer{sender: server, receiver: user.endpoint}, downloadSize, schedule.download
	if test.isUpload {
		// The guest's socket takes little of this, and a published leg reads only half of its window.
		stream, size, start = &transfer{sender: user.endpoint, receiver: server}, 50_000, schedule.upload
	}
	<-start
	if test.receiver == closesFirst {
		if err := stream.receiver.CloseWrite(); err != nil {
			return err
		}
	}
	waitForSender := runAsync(func() error { return errors.Join(stream.send(size), closeSender(stream.sender)) })
	if test.isLate {
		<-schedule.lateRead
	}
	var err error
	switch test.receiver {
	case closesBeforeReading:
		err = stream.receiver.CloseWrite()
		time.Sleep(time.Second)
	case greetsBeforeReading:
		// The first write draws the sender's RST, and the second one finds it.
		for range 2 {
			_, writeErr := io.WriteString(stream.receiver, "greeting")
			err = errors.Join(err, writeErr)
			time.Sleep(500 * time.Millisecond)
		}
	}
	if err = errors.Join(err, stream.receiveRest(size)); err == nil && (test.receiver == closesLast || test.receiver == greetsBeforeReading) {
		err = stream.receiver.CloseWrite()
		// A closed socket does not read the greeting, so a RST follows the stream's last ACK, and may precede this call.
		if _, isSenderClosed := stream.sender.(*net.TCPConn); isSenderClosed && test.receiver == greetsBeforeReading && errors.Is(err, syscall.ENOTCONN) {
			err = nil
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(waitForSender(), user.wait())
}

// Each stream must arrive with its EOF, as it does on a direct TCP connection whose receiver has acknowledged it.
func TestCompleteStreamsArrive(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	// A published leg sends a keepalive after a tenth of the client timeout.
	c := startCluster(t, "--publish", "--client-timeout", "30s")
	migrate := func(blackout time.Duration) func(string) error {
		return func(vm string) error {
			_, err := c.Migrate(vm, blackout, "--to", "host-1")
			return err
		}
	}
	events := map[string]func(vm string) error{
		"none": func(string) error { return nil }, "migration": migrate(shortBlackout), "pause": migrate(8 * time.Second),
		"cut": func(string) error {
			_, cutErr := harness.Run(c.NewSimCommand("fault", "partition", "host-2", "gateway-0"))
			time.Sleep(4 * time.Second)
			_, healErr := harness.Run(c.NewSimCommand("fault", "heal"))
			return errors.Join(cutErr, healErr)
		},
	}
	start := make(chan struct{})
	startStreams := sync.OnceFunc(func() { close(start) })
	defer startStreams()
	results := map[string]func() error{}
	for vm, runEvent := range events {
		g := createGuest(t, c, vm)
		if vm == "cut" {
			c.RequireMigration(vm, shortBlackout, "--to", "host-2")
		}
		controlSocket(t, g.listener, limitReceiveBuffer)
		schedule := streamSchedule{start, make(chan struct{}), make(chan struct{})}
		for name, entryPoint := range listStreamEntryPoints(t, c, vm) {
			for _, test := range listStreamCases() {
				user, server := entryPoint.open(), g.accept(t)
				results[fmt.Sprintf("%s, event %s, %+v", name, vm, test)] = runAsync(func() error {
					return test.checkDelivery(user, server, entryPoint.downloadSize, schedule)
				})
			}
		}
		results["event "+vm] = runAsync(func() error {
			<-start
			time.Sleep(3 * time.Second) // The guest forgets the sockets of the downloads.
			time.AfterFunc(time.Second, func() { close(schedule.upload) })
			// The late readers outlast the 10 s for which the bytes before a reset wait.
			defer time.AfterFunc(13*time.Second, func() { close(schedule.lateRead) })
			return runEvent(vm)
		})
	}
	startStreams()
	for name, wait := range results {
		if err := waitForResult(t, 2*time.Minute, wait); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	waitUntilNoSessions(t, c)
}

func TestCompleteDownloadOutlastsItsSession(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	for fault, arguments := range map[string][]string{"gateway": {"node", "kill", "gateway-0"}, "vm": {"vm", "delete", "box"}} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "--publish")
			g := createGuest(t, c, "box")
			readers := map[string]func() error{}
			for name, entryPoint := range listStreamEntryPoints(t, c, g.name) {
				size := entryPoint.downloadSize
				if fault == "gateway" && name == "published" {
					continue // The gateway's own socket holds the bytes.
				}
				user := entryPoint.open()
				if pipes, isPipe := user.endpoint.(pipePair); isPipe {
					controlSocket(t, pipes.output, func(descriptor int) error {
						_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETPIPE_SZ, 4096)
						return err
					})
				}
				if _, isSocket := user.endpoint.(*net.TCPConn); fault == "gateway" && !isSocket {
					size = 60_000 // The client's initial credit covers it.
				}
				_, download := newTransfers(user, g.accept(t))
				require(t, download.sendAndClose(size))
				readers[name] = func() error { return download.receiveRest(size) }
			}
			time.Sleep(3 * time.Second)
			c.RunSim(arguments...)
			time.Sleep(2 * time.Second)
			for name, read := range readers {
				if err := waitForResult(t, harness.IOTimeout, read); err != nil {
					t.Errorf("%s: %v", name, err)
				}
			}
		})
	}
}

// The guest's reads free no credit for longer than the client timeout.
func TestForwardDeliversAClosedUploadToASlowGuest(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	// The gateway holds the whole rest of the smaller upload.
	for _, uploadSize := range []int64{50_000, 150_000} {
		t.Run(fmt.Sprint(uploadSize), func(t *testing.T) { requireClosedUploadAtSlowGuest(t, uploadSize) })
	}
}

func requireClosedUploadAtSlowGuest(t *testing.T, uploadSize int64) {
	t.Parallel()
	const slowByteCount = 65
	c := startCluster(t, "--client-timeout", "10s")
	g := createGuest(t, c, "box")
	controlSocket(t, g.listener, limitReceiveBuffer)
	user := dialLoopback(t, c.StartForward(g.name, guestPort))
	server := g.accept(t)
	_, err := user.Write(make([]byte, uploadSize))
	// Close lingers until `forward` has acknowledged the FIN. An earlier reply would reset the upload.
	socket := user.endpoint.(*net.TCPConn)
	require(t, errors.Join(err, socket.SetLinger(30), socket.Close()))
	for range slowByteCount {
		time.Sleep(200 * time.Millisecond)
		_, err := io.CopyN(server, server, 1)
		require(t, err)
	}
	require(t, server.SetReadDeadline(time.Now().Add(time.Minute)))
	if byteCount, err := io.Copy(io.Discard, server); err != nil || byteCount != uploadSize-slowByteCount {
		t.Fatalf("the guest read %d further bytes with error %v, expected %d and EOF", byteCount, err, uploadSize-slowByteCount)
	}
}
