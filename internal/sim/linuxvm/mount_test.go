package linuxvm

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/test/testenv"
)

// privateMountsVariable is set in a test process that has its own mount namespace.
const privateMountsVariable = "OVGATE_TEST_PRIVATE_MOUNTS"

func TestDestroyAfterFirstNamespaceOfIProute2(t *testing.T) {
	testenv.RequireRoot(t)
	ip := testenv.RequireProgram(t, "ip")
	if os.Getenv(privateMountsVariable) == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), privateMountsVariable+"=1")
		command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("the test failed in its mount namespace: %v\n%s", err, output)
		}
		return
	}
	// An empty /run is the state of a machine after its boot.
	if err := unix.Mount("tmpfs", "/run", "tmpfs", 0, ""); err != nil {
		t.Fatal(err)
	}
	id, device := createVM(t)
	if output, err := exec.Command(ip, "netns", "add", "other").CombinedOutput(); err != nil {
		t.Fatalf("ip netns add: %v\n%s", err, output)
	}
	if err := errors.Join(device.Close(), Destroy(id)); err != nil {
		t.Fatal(err)
	}
	if entries, err := os.ReadDir(namespaceDirectory); err != nil || len(entries) != 1 {
		t.Errorf("%s holds %v (error %v), expected only the namespace \"other\"", namespaceDirectory, entries, err)
	}
}
