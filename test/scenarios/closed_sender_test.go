package scenarios

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/test/testenv"
)

// Linux aborts a closed socket whose window probes have backed off to the longest RTO. With one of 5 s, that takes 11 s.
func TestReplyOfAClosedServerOutlastsAReaderThatStops(t *testing.T) {
	requireReplyAfterStop(t, 0)
}

func TestReplyOfAClosedServerOutlastsACutWhileTheReaderStops(t *testing.T) {
	requireReplyAfterStop(t, 3*time.Second)
}

func requireReplyAfterStop(t *testing.T, cutDuration time.Duration) {
	testenv.RequireRoot(t)
	t.Parallel()
	const size, maxRTOMillis = 6 * mebibyte, 5000
	const optionMaxRTO = 44 // TCP_RTO_MAX_MS
	c := startCluster(t)
	g := createGuest(t, c, "box")
	user, server := openWithConnect(t, c, g.name), g.accept(t)
	_, download := newTransfers(user, server)
	var optionErr error
	controlSocket(t, server, func(descriptor int) error {
		optionErr = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, optionMaxRTO, maxRTOMillis)
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 2*size)
	})
	if errors.Is(optionErr, unix.ENOPROTOOPT) {
		t.Skip("TCP_RTO_MAX_MS needs Linux 6.15")
	}
	require(t, optionErr)
	require(t, errors.Join(download.send(size), server.Close()))
	if cutDuration > 0 {
		time.Sleep(3 * time.Second)
		c.RunSim("fault", "partition", "hosts", "gateways")
		time.Sleep(cutDuration)
		c.RunSim("fault", "heal")
	}
	time.Sleep(15 * time.Second)
	require(t, download.receiveRest(size))
}
