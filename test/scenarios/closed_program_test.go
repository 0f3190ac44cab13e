package scenarios

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

func TestGuestThatOnlyWritesToAClosedProgramIsReset(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const clientTimeout, uploadSize = 4 * time.Second, 50_000
	c := startCluster(t, "--client-timeout", clientTimeout.String())
	g := createGuest(t, c, "box")
	controlSocket(t, g.listener, func(descriptor int) error {
		return syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096)
	})
	user, server := dialLoopback(t, c.StartForward(g.name, guestPort)), g.accept(t)
	start := time.Now()
	_, err := user.Write(make([]byte, uploadSize))
	require(t, errors.Join(err, closeSender(user.endpoint)))
	harness.WaitUntil(t, clientTimeout+harness.IOTimeout, func() error {
		if _, err := server.Write([]byte{1}); !errors.Is(err, syscall.ECONNRESET) {
			return errors.Join(errors.New("the guest's write has not failed with ECONNRESET"), err)
		}
		return nil
	})
	if delay := time.Since(start); delay < clientTimeout {
		t.Errorf("the guest was reset after %v, expected at least %v", delay, clientTimeout)
	}
}
