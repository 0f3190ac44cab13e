package libvirt

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"
)

const socketVariable = "OVGATE_TEST_LIBVIRT_SOCKET"

// killDuringSubscription runs the test as a client in a new process group, and reports whether its SIGKILL
// has closed the socket before the daemon could reply. libvirtd 9.0 can crash in that case.
func killDuringSubscription(t *testing.T, killsGroup bool) (isClosed bool) {
	if socketPath := os.Getenv(socketVariable); socketPath != "" {
		_, err := openConnection(t.Context(), socketPath, func(any) {})
		t.Fatalf("openConnection has returned %v, expected a SIGKILL", err)
	}
	listener, err := net.Listen("unix", filepath.Join(t.TempDir(), "s"))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	client.Env, client.SysProcAttr = append(os.Environ(), socketVariable+"="+listener.Addr().String()), &syscall.SysProcAttr{Setpgid: true}
	if err := client.Start(); err != nil {
		t.Fatal(err)
	}
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	start, done := time.Now(), make(chan struct{})
	go func() {
		defer close(done)
		serveCalls(t, socket, func(procedure uint32) {
			if procedure != procedureSubscribe {
				return
			}
			if killsGroup {
				_ = syscall.Kill(-client.Process.Pid, syscall.SIGKILL)
			}
			_, _ = client.Process.Kill(), client.Wait()
			_, _ = socket.Read(make([]byte, 1))
			isClosed = time.Since(start) < subscriptionTimeout
			runtime.Goexit()
		})
	}()
	<-done
	return isClosed
}

func TestSocketOutlastsAKill(t *testing.T) {
	t.Parallel()
	if killDuringSubscription(t, false) {
		t.Error("the socket has closed during a subscription")
	}
}

func TestKnownBugGroupKill(t *testing.T) {
	t.Parallel()
	// A stall of the machine hides the early close.
	for range 5 {
		if killDuringSubscription(t, true) {
			return
		}
	}
	t.Error("the socket has outlasted the SIGKILL of the process group; if the bug is fixed, update the known issues")
}
