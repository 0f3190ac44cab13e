// Package scenarios checks, on real processes, faults that users of similar products have reported.
package scenarios

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/vishvananda/netns"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const (
	mebibyte = 1 << 20
	gibibyte = 1 << 30

	guestPort = 8000
	maxStall  = 2 * time.Second
	// maxImmediateDelay leaves room for a loaded machine, and is shorter than the heartbeat interval.
	maxImmediateDelay = time.Second
	shortBlackout     = 50 * time.Millisecond
	// sessionTimeout ends a test that hangs.
	sessionTimeout = 15 * time.Minute
)

func startCluster(t *testing.T, flags ...string) *harness.Cluster {
	return harness.Start(t, append([]string{"--controls", "1", "--gateways", "1", "--hosts", "3"}, flags...)...)
}

func require(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// runAsync starts function, and returns the function that waits for its result.
func runAsync(function func() error) (wait func() error) {
	result := make(chan error, 1)
	go func() { result <- function() }()
	return sync.OnceValue(func() error { return <-result })
}

// guest is a linux VM with a listening socket that the test holds, so that one goroutine can
// script both ends of a session.
type guest struct {
	name     string
	listener *net.TCPListener
}

func createGuest(t *testing.T, c *harness.Cluster, name string) guest {
	t.Helper()
	testenv.RequireRoot(t)
	c.RunSim("vm", "create", name, "--kind", "linux", "--host", "host-0")
	pid := harness.StartProcess(t, c.NewSimCommand("vm", "exec", name, "--", "sh", "-c", "echo $$ && exec sleep infinity >/dev/null 2>&1"))
	g := guest{name: name}
	require(t, runAsync(func() error {
		// The thread is never unlocked, so it ends with this goroutine.
		runtime.LockOSThread()
		namespace, err := netns.GetFromPath("/proc/" + pid + "/ns/net")
		if err != nil {
			return err
		}
		defer namespace.Close()
		if err = netns.Set(namespace); err == nil {
			g.listener, err = net.ListenTCP("tcp4", &net.TCPAddr{Port: guestPort})
		}
		return err
	})())
	t.Cleanup(func() { g.listener.Close() })
	return g
}

func (g guest) accept(t *testing.T) *net.TCPConn {
	t.Helper()
	require(t, g.listener.SetDeadline(time.Now().Add(harness.IOTimeout)))
	connection, err := g.listener.AcceptTCP()
	require(t, err)
	t.Cleanup(func() { connection.Close() })
	// Keepalive probes would hide a lost window update or a stale route.
	require(t, errors.Join(connection.SetKeepAlive(false), connection.SetDeadline(time.Now().Add(sessionTimeout))))
	return connection
}

// endpoint is one end of a session.
type endpoint interface {
	io.ReadWriter
	CloseWrite() error
}

// clientEnd is a session through an ovgate command.
type clientEnd struct {
	endpoint
	pid int
	// wait returns the failure that `connect` reports at its exit. With `forward`, reads report it.
	wait func() error
}

// entryPoints has the commands through which a user opens a session.
var entryPoints = map[string]func(*testing.T, *harness.Cluster, string) clientEnd{"connect": openWithConnect, "forward": openWithForward}

type pipePair struct{ input, output *os.File }

func (pipes pipePair) Read(buffer []byte) (int, error) { return pipes.output.Read(buffer) }
func (pipes pipePair) Write(data []byte) (int, error)  { return pipes.input.Write(data) }
func (pipes pipePair) CloseWrite() error               { return pipes.input.Close() }

func createPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	require(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	return reader, writer
}

// startConnect runs a `connect` command with pipes for stdin and stdout.
func startConnect(t *testing.T, command *exec.Cmd) clientEnd {
	t.Helper()
	stdin, input := createPipe(t)
	output, stdout := createPipe(t)
	var errorOutput bytes.Buffer
	command.Stdin, command.Stdout = stdin, stdout
	if command.Stderr == nil {
		command.Stderr = &errorOutput
	}
	deadline := time.Now().Add(sessionTimeout)
	require(t, errors.Join(command.Start(), stdin.Close(), stdout.Close(), input.SetDeadline(deadline), output.SetDeadline(deadline)))
	wait := runAsync(func() error {
		if err := command.Wait(); err != nil {
			return fmt.Errorf("connect: %w: %s", err, &errorOutput)
		}
		return nil
	})
	t.Cleanup(func() {
		if err := wait(); err != nil && t.Failed() {
			t.Log(err)
		}
	})
	return clientEnd{pipePair{input, output}, command.Process.Pid, func() error {
		defer time.AfterFunc(harness.IOTimeout, func() { _ = command.Process.Kill() }).Stop()
		return wait()
	}}
}

func openWithConnect(t *testing.T, c *harness.Cluster, vm string) clientEnd {
	return startConnect(t, c.NewOvgateCommand("connect", vm, strconv.Itoa(guestPort)))
}

func openWithForward(t *testing.T, c *harness.Cluster, vm string) clientEnd {
	command := c.NewOvgateCommand("forward", vm, fmt.Sprint("0:", guestPort))
	var address string
	_, err := fmt.Sscanf(harness.StartProcess(t, command), "listening on %s", &address)
	require(t, err)
	connection, err := net.Dial("tcp", address)
	require(t, err)
	t.Cleanup(func() { connection.Close() })
	require(t, connection.SetDeadline(time.Now().Add(sessionTimeout)))
	return clientEnd{connection.(*net.TCPConn), command.Process.Pid, func() error { return nil }}
}

// forEachEntryPoint runs test in parallel for each entry point, with a new VM and a session to it.
func forEachEntryPoint(t *testing.T, shared *harness.Cluster, test func(t *testing.T, c *harness.Cluster, vm string, user clientEnd, server *net.TCPConn)) {
	for name, open := range entryPoints {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := shared.WithTest(t)
			g := createGuest(t, c, fmt.Sprintf("vm-%x", rand.Uint64()))
			user := open(t, c, g.name)
			test(t, c, g.name, user, g.accept(t))
		})
	}
}

const (
	// contentPeriod is prime, so no buffer size or sequence number wraparound aligns with it.
	contentPeriod = 4_194_301
	chunkSize     = 128 << 10
)

var getContent = sync.OnceValue(func() []byte {
	content := make([]byte, contentPeriod)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return append(content, content[:chunkSize]...)
})

// transfer is one direction of a session. The receiver compares every byte with the sender's.
type transfer struct {
	sender, receiver endpoint
	sent, received   harness.Progress
}

// send writes the next size bytes.
func (x *transfer) send(size int64) error {
	for offset, end := x.sent.GetTotal(), x.sent.GetTotal()+size; offset < end; {
		count, err := x.sender.Write(getContent()[offset%contentPeriod:][:min(chunkSize, end-offset)])
		x.sent.Add(int64(count))
		if offset += int64(count); err != nil {
			return fmt.Errorf("write at offset %d: %w", offset, err)
		}
	}
	return nil
}

func (x *transfer) sendAndClose(size int64) error {
	if err := x.send(size); err != nil {
		return err
	}
	return x.sender.CloseWrite()
}

// receive reads the next size bytes.
func (x *transfer) receive(size int64) error {
	buffer := make([]byte, min(size, chunkSize))
	for offset, end := x.received.GetTotal(), x.received.GetTotal()+size; offset < end; {
		count, err := x.receiver.Read(buffer[:min(chunkSize, end-offset)])
		if !bytes.Equal(buffer[:count], getContent()[offset%contentPeriod:][:count]) {
			return fmt.Errorf("the %d bytes at offset %d differ from those sent", count, offset)
		}
		x.received.Add(int64(count))
		if offset += int64(count); err != nil {
			return fmt.Errorf("read at offset %d: %w", offset, err)
		}
	}
	return nil
}

// receiveRest reads up to offset totalSize, where it expects EOF.
func (x *transfer) receiveRest(totalSize int64) error {
	if err := x.receive(totalSize - x.received.GetTotal()); err != nil {
		return err
	}
	if count, err := x.receiver.Read(make([]byte, 1)); count != 0 || !errors.Is(err, io.EOF) {
		return errors.Join(fmt.Errorf("read at offset %d returned %d bytes, expected EOF", totalSize, count), err)
	}
	return nil
}

// receiveSlowly reads stepSize bytes ten times a second.
func (x *transfer) receiveSlowly(stepSize int64, stepCount int) error {
	for range stepCount {
		time.Sleep(100 * time.Millisecond)
		if err := x.receive(stepSize); err != nil {
			return err
		}
	}
	return nil
}

// run transfers the last size bytes of the stream, and its EOF.
func (x *transfer) run(size int64) error {
	totalSize := x.sent.GetTotal() + size
	waitForSender := runAsync(func() error { return x.sendAndClose(size) })
	if err := x.receiveRest(totalSize); err != nil {
		return err
	}
	return waitForSender()
}

// waitUntilBlocked returns when the sender has made no progress for half a second.
func (x *transfer) waitUntilBlocked(t *testing.T) {
	t.Helper()
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		total := x.sent.GetTotal()
		time.Sleep(500 * time.Millisecond)
		if count := x.sent.GetTotal() - total; count > 0 {
			return fmt.Errorf("the sender wrote another %d bytes, expected it to block", count)
		}
		return nil
	})
}

func newTransfers(user clientEnd, server *net.TCPConn) (upload, download *transfer) {
	return &transfer{sender: user, receiver: server}, &transfer{sender: server, receiver: user}
}
