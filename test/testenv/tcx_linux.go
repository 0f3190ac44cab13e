package testenv

import (
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
)

// RequireTCX skips t on a kernel without BPF programs for network devices, as before Linux 6.6. No package can add them.
func RequireTCX(t testing.TB) {
	t.Helper()
	RequireRoot(t)
	const loopbackIndex = 1
	if _, err := link.QueryPrograms(link.QueryOptions{Target: loopbackIndex, Attach: ebpf.AttachTCXIngress}); err != nil {
		t.Skipf("the kernel has no TCX hook: %v", err)
	}
}
