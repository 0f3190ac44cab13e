package linuxvm

import (
	"bufio"
	"bytes"
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/test/testenv"
)

const testTimeout = 30 * time.Second

func createVM(t *testing.T) (model.VMID, *os.File) {
	t.Helper()
	testenv.RequireRoot(t)
	id := model.NewVMID()
	device, err := Create(id, netip.MustParsePrefix("10.0.0.2/24"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		device.Close()
		if err := Destroy(id); err != nil {
			t.Error(err)
		}
	})
	return id, device
}

func TestFreezeThawAndDestroy(t *testing.T) {
	id, _ := createVM(t)
	command := exec.Command("cat")
	input, _ := command.StdinPipe()
	output, _ := command.StdoutPipe()
	if err := StartCommand(id, command); err != nil {
		t.Fatal(err)
	}
	lines := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(output).ReadString('\n')
		lines <- line
	}()
	if err := Freeze(id); err != nil {
		t.Fatal(err)
	}
	cgroup, _ := findCgroup(id)
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(time.Millisecond) {
		if events, _ := os.ReadFile(filepath.Join(cgroup, "cgroup.events")); bytes.Contains(events, []byte("frozen 1")) {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("cgroup.events is %q after Freeze", events)
		}
	}
	if _, err := input.Write([]byte("line\n")); err != nil {
		t.Fatal(err)
	}
	select {
	case line := <-lines:
		t.Fatalf("the frozen process wrote %q", line)
	case <-time.After(50 * time.Millisecond):
	}
	if err := Thaw(id); err != nil {
		t.Fatal(err)
	}
	if line := <-lines; line != "line\n" {
		t.Fatalf("the thawed process wrote %q", line)
	}

	if err := errors.Join(Freeze(id), Destroy(id)); err != nil {
		t.Fatal(err)
	}
	if err := command.Wait(); err == nil || !strings.Contains(err.Error(), "killed") {
		t.Fatalf("the process ended with %v, expected SIGKILL", err)
	}
	if _, err := os.Stat(cgroup); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("stat of the cgroup returned %v after Destroy", err)
	}
	if err := StartCommand(id, exec.Command("true")); !errors.Is(err, ErrNotFound) {
		t.Fatalf("StartCommand returned %v after Destroy, expected ErrNotFound", err)
	}
}

func TestQueuedFramesMoveWithDevice(t *testing.T) {
	id, device := createVM(t)
	// The datagram makes the guest send an ARP request for its destination.
	command := exec.Command(testenv.RequireProgram(t, "bash"), "-c", "echo > /dev/udp/198.19.240.1/9")
	if err := errors.Join(StartCommand(id, command), command.Wait()); err != nil {
		t.Fatal(err)
	}
	directory := filepath.Join(t.TempDir(), strings.Repeat("d", 200))
	if err := os.Mkdir(directory, 0o700); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(directory, "tap")
	receiver, err := ListenForDevice(path)
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	if err := errors.Join(SendDevice(path, device), device.Close()); err != nil {
		t.Fatal(err)
	}
	received, err := receiver.Receive()
	if err != nil {
		t.Fatal(err)
	}
	defer received.Close()
	descriptors := []unix.PollFd{{Fd: int32(received.Fd()), Events: unix.POLLIN}}
	for frame, deadline := make([]byte, 2000), time.Now().Add(testTimeout); time.Now().Before(deadline); {
		if readyCount, _ := unix.Poll(descriptors, 100); readyCount < 1 {
			continue
		}
		length, err := received.Read(frame)
		if err != nil {
			t.Fatal(err)
		}
		if bytes.HasSuffix(frame[:length], []byte{10, 0, 0, 2, 0, 0, 0, 0, 0, 0, 198, 19, 240, 1}) {
			return
		}
	}
	t.Fatal("the received device has no ARP request in its queue")
}
