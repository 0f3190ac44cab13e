// Package inplace tests `ovgated gateway --replace`, with each node as its own process.
package inplace

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const (
	waitTimeout = time.Minute
	gatewayName = "gateway-0"
	hashPort    = 9
)

func TestMain(m *testing.M) {
	harness.RunGuestProgramIfRequested()
	os.Exit(m.Run())
}

// site is a cluster with the VM "server". Only gateway-0 is replaced.
type site struct {
	*harness.Cluster
	t     *testing.T
	flags []string
	// environment holds further variables for the new processes.
	environment []string
	// node is the first process of gateway-0.
	node harness.Node
}

func startSite(t *testing.T, gatewayCount int, vmFlags ...string) *site {
	t.Helper()
	testenv.RequireRoot(t)
	t.Parallel()
	c := harness.Start(t, "--publish", "--controls", "1", "--hosts", "2", "--gateways", strconv.Itoa(gatewayCount))
	c.RunSim(append([]string{"vm", "create", "server"}, vmFlags...)...)
	return &site{Cluster: c, t: t, flags: c.ListNodeFlags(gatewayName), node: c.GetNode(gatewayName)}
}

// publishPort returns the endpoint of a port of vm at gateway-0, once that accepts.
func (s *site) publishPort(vm string, port int) string {
	s.t.Helper()
	name := fmt.Sprint(vm, port)
	s.RunOvgate("service", "create", name, "--overlay", "default", "--port", strconv.Itoa(port), "--backend", vm)
	var service struct {
		Publication struct {
			Port int `json:"public_port"`
		}
	}
	if err := json.Unmarshal([]byte(s.RunOvgate("service", "publish", name, "--health-interval", "0", "--output", "json")), &service); err != nil {
		s.t.Fatal(err)
	}
	endpoint := fmt.Sprint(s.GetNodeFlag(gatewayName, "public-address"), ":", service.Publication.Port)
	harness.WaitUntil(s.t, waitTimeout, func() error {
		conn, err := net.Dial("tcp4", endpoint)
		if err == nil {
			err = conn.Close()
		}
		return err
	})
	return endpoint
}

func (s *site) dialEndpoint(endpoint string) *net.TCPConn {
	s.t.Helper()
	conn, err := (&net.Dialer{KeepAlive: -1, Timeout: waitTimeout}).Dial("tcp4", endpoint)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { conn.Close() })
	return conn.(*net.TCPConn)
}

func (s *site) openEchoClients(endpoint string, count int) (clients []net.Conn) {
	s.t.Helper()
	for range count {
		clients = append(clients, s.dialEndpoint(endpoint))
	}
	requireEchoes(s.t, clients)
	return clients
}

func requireEchoes(t *testing.T, clients []net.Conn) {
	t.Helper()
	for _, conn := range clients {
		harness.RequireEcho(t, conn)
	}
}

func (s *site) newGatewayCommand(flags ...string) *exec.Cmd {
	return s.NewCommand(harness.GetBinary(s.t, "ovgated"), slices.Concat([]string{"gateway"}, s.flags, []string{"--replace"}, flags)...)
}

// gatewayProcess is a process of `ovgated gateway --replace`.
type gatewayProcess struct {
	*os.Process
	logPath string
	exited  chan struct{}
}

// startSuccessor writes the log to the cluster's directory, where the harness looks for crashes.
func (s *site) startSuccessor(flags ...string) *gatewayProcess {
	s.t.Helper()
	log, err := os.CreateTemp(filepath.Join(s.Directory, "logs"), "successor-*.log")
	if err != nil {
		s.t.Fatal(err)
	}
	defer log.Close()
	command := s.newGatewayCommand(flags...)
	command.Env = append(command.Env, s.environment...)
	command.Stderr, command.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	process, started := &gatewayProcess{logPath: log.Name(), exited: make(chan struct{})}, make(chan error)
	go func() {
		// The parent-death signal is tied to the thread that starts the process.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(process.exited)
		started <- command.Start()
		_ = command.Wait() // Most tests kill it.
	}()
	if err := <-started; err != nil {
		s.t.Fatal(err)
	}
	process.Process = command.Process
	s.t.Cleanup(func() { <-process.exited })
	return process
}

func waitForLog(t *testing.T, path, text string) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(2 * time.Millisecond) {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%s has no %q after %s", filepath.Base(path), text, waitTimeout)
		}
	}
}

func (s *site) replaceGateway(flags ...string) *gatewayProcess {
	s.t.Helper()
	process := s.startSuccessor(flags...)
	waitForLog(s.t, process.logPath, "previous process replaced")
	return process
}

func waitForExit(t *testing.T, pid int) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		if status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)); err == nil && !strings.Contains(string(status), "State:\tZ") {
			return fmt.Errorf("process %d still runs", pid)
		}
		return nil
	})
}

// pauseVM returns during a migration's blackout. waitForResume returns after it.
func (s *site) pauseVM(vm string, blackout time.Duration) (waitForResume func() error) {
	s.t.Helper()
	var err error
	var migration sync.WaitGroup
	migration.Go(func() { _, err = s.Migrate(vm, blackout) })
	s.t.Cleanup(migration.Wait)
	harness.WaitUntil(s.t, waitTimeout, func() error {
		type row struct{ Name, State string }
		if rows := harness.DecodeRows[row](s.t, s.RunOvgate("vm", "list", "--output", "json")); !slices.Contains(rows, row{vm, "paused"}) {
			return fmt.Errorf("the VMs are %v, expected %s to be paused", rows, vm)
		}
		return nil
	})
	return func() error { migration.Wait(); return err }
}

// traffic runs functions repeatedly, and fails the test with their first errors.
type traffic struct {
	t         *testing.T
	workers   sync.WaitGroup
	isStopped atomic.Bool
}

func newTraffic(t *testing.T) *traffic {
	all := &traffic{t: t}
	t.Cleanup(all.stop)
	return all
}

func (all *traffic) repeat(name string, interval time.Duration, step func() error) {
	all.workers.Go(func() {
		for !all.isStopped.Load() {
			if err := step(); err != nil {
				all.t.Errorf("%s: %v", name, err)
				return
			}
			time.Sleep(interval)
		}
	})
}

func (all *traffic) stop() {
	all.isStopped.Store(true)
	all.workers.Wait()
}

// addDialers opens short sessions, none of which may be refused or reset.
func (all *traffic) addDialers(endpoint string, count int) {
	for range count {
		all.repeat("new published session", 5*time.Millisecond, func() error {
			conn, err := net.DialTimeout("tcp4", endpoint, waitTimeout)
			if err != nil {
				return err
			}
			defer conn.Close()
			return harness.CheckEcho(conn, waitTimeout)
		})
	}
}

// addStream sends a pseudorandom stream to an echo as fast as conn takes it, and reads it with readDelay between
// two reads until the traffic stops. It checks every byte, the length and the EOF.
func (all *traffic) addStream(name string, conn interface {
	net.Conn
	CloseWrite() error
}, readDelay time.Duration) {
	var seed [32]byte
	copy(seed[:], name)
	_ = conn.SetDeadline(time.Now().Add(3 * waitTimeout))
	sentSize := make(chan int, 1)
	all.workers.Go(func() {
		size, source, buffer := 0, rand.NewChaCha8(seed), make([]byte, 32<<10)
		var err error
		for ; err == nil && !all.isStopped.Load(); time.Sleep(time.Millisecond) {
			_, _ = source.Read(buffer)
			_, err = conn.Write(buffer)
			size += len(buffer)
		}
		if err = errors.Join(err, conn.CloseWrite()); err != nil {
			all.t.Errorf("%s: write: %v", name, err)
		}
		sentSize <- size
	})
	all.workers.Go(func() {
		source, received, expected := rand.NewChaCha8(seed), make([]byte, 32<<10), make([]byte, 32<<10)
		for size := 0; ; size += len(received) {
			if _, err := io.ReadFull(conn, received); err != nil {
				if !errors.Is(err, io.EOF) {
					conn.Close()
				}
				if sent := <-sentSize; !errors.Is(err, io.EOF) || size != sent {
					all.t.Errorf("%s: the stream ended with %v after %d bytes, expected EOF after %d", name, err, size, sent)
				}
				return
			}
			if _, _ = source.Read(expected); !bytes.Equal(received, expected) {
				all.t.Errorf("%s: wrong bytes after offset %d", name, size)
				conn.Close()
				return
			}
			if !all.isStopped.Load() {
				time.Sleep(readDelay)
			}
		}
	})
}

func signalProcess(t *testing.T, pid int, signal syscall.Signal) {
	t.Helper()
	if err := syscall.Kill(pid, signal); err != nil {
		t.Fatal(err)
	}
}
