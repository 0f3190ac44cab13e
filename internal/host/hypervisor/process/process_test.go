package process

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

func TestWaitForExitAndIdentity(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "600")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	first, firstErr := Open(child.Process.Pid)
	second, secondErr := Open(child.Process.Pid)
	if err := errors.Join(firstErr, secondErr); err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	if first.Start != second.Start || first.HasExited() {
		t.Fatalf("two handles have starts %q and %q, and HasExited is %t", first.Start, second.Start, first.HasExited())
	}
	if second.Close(); second.WaitForExit() {
		t.Fatal("a closed handle reported an exit")
	}
	if err := child.Process.Signal(os.Kill); err != nil || !first.WaitForExit() || !first.HasExited() {
		t.Fatalf("the exit was not reported; signal error: %v", err)
	}
	// The child is a zombie until Wait.
	if _, err := Open(child.Process.Pid); !errors.Is(err, syscall.ESRCH) {
		t.Fatalf("Open of an exited process returned %v, expected ESRCH", err)
	}
	_ = child.Wait()
}
