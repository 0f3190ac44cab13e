package scenarios

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"regexp"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const (
	// A frame of a packet socket with PACKET_VNET_HDR begins with a virtio_net_hdr.
	virtioHeaderSize = 10
	frameIPOffset    = virtioHeaderSize + header.EthernetMinimumSize
	// The agent cuts each frame of a flood into 1,250 datagrams.
	floodPayloadSize, floodSegmentSize = 60000, 48
)

// openPacketSocket returns a socket in the guest's network namespace.
func openPacketSocket(t *testing.T, g guest) (descriptor int) {
	controlSocket(t, g.listener, func(listener int) error {
		return runAsync(func() error {
			runtime.LockOSThread() // The thread ends with this goroutine.
			namespace, err := unix.IoctlRetInt(listener, unix.SIOCGSKNS)
			if err != nil {
				return err
			}
			defer unix.Close(namespace)
			if err = unix.Setns(namespace, unix.CLONE_NEWNET); err == nil {
				allProtocols := binary.NativeEndian.Uint16([]byte{0, unix.ETH_P_ALL})
				descriptor, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, int(allProtocols))
			}
			return err
		})()
	})
	t.Cleanup(func() { unix.Close(descriptor) })
	require(t, unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1))
	return descriptor
}

// captureFloodFrame returns a TSO frame with the headers of the guest's greeting, sequenceOffset bytes further on.
func captureFloodFrame(t *testing.T, descriptor, sequenceOffset int) (frame []byte, device unix.Sockaddr) {
	for buffer := make([]byte, 2000); !bytes.HasSuffix(frame, []byte(greeting)); {
		size, source, err := unix.Recvfrom(descriptor, buffer, 0)
		require(t, err)
		frame, device = buffer[:size], source
	}
	headerSize := len(frame) - len(greeting)
	frame = append(frame[:headerSize], make([]byte, floodPayloadSize)...)
	frame[0], frame[1] = unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, unix.VIRTIO_NET_HDR_GSO_TCPV4
	for index, value := range []int{headerSize - virtioHeaderSize, floodSegmentSize, header.EthernetMinimumSize + header.IPv4MinimumSize, header.TCPChecksumOffset} {
		binary.NativeEndian.PutUint16(frame[2+2*index:], uint16(value))
	}
	ip := header.IPv4(frame[frameIPOffset:])
	ip.SetTotalLength(uint16(len(ip)))
	ip.SetChecksum(0)
	ip.SetChecksum(^ip.CalculateChecksum())
	segment := header.TCP(ip.Payload())
	segment.SetSequenceNumber(segment.SequenceNumber() + uint32(sequenceOffset))
	return frame, device
}

// startFlood makes a guest repeat segments beyond a gap in an open session.
func startFlood(t *testing.T, c *harness.Cluster, g guest) (stop func()) {
	descriptor := openPacketSocket(t, g)
	conn, err := c.NewClient(client.Options{}).Dial(t.Context(), client.Target{Name: g.name, Port: guestPort})
	require(t, err)
	t.Cleanup(conn.Abort)
	_, err = g.accept(t).Write([]byte(greeting))
	require(t, err)
	frame, device := captureFloodFrame(t, descriptor, 100)
	return repeatUntilStopped(t, func() error {
		for range 4 {
			if err := unix.Sendto(descriptor, frame, 0, device); err != nil && !errors.Is(err, unix.ENOBUFS) {
				return err
			}
		}
		time.Sleep(time.Millisecond)
		return nil
	})
}

func repeatUntilStopped(t *testing.T, step func() error) (stop func()) {
	var isStopped atomic.Bool
	wait := runAsync(func() (err error) {
		for err == nil && !isStopped.Load() {
			err = step()
		}
		return err
	})
	return func() {
		isStopped.Store(true)
		require(t, wait())
	}
}

// hasDroppedDatagrams reports whether a UDP socket at the address of node has overflowed.
func hasDroppedDatagrams(t *testing.T, node harness.Node) bool {
	table, err := os.ReadFile(fmt.Sprintf("/proc/%d/net/udp", node.PID))
	require(t, err)
	address := binary.NativeEndian.Uint32(netip.MustParseAddr(node.Address).AsSlice())
	return regexp.MustCompile(fmt.Sprintf(`(?m)^ *\d+: %08X:.* [1-9]\d* *$`, address)).Match(table)
}

// throttleProcess lets a process run for an eighth of the time, so that one guest can send faster than it reads.
// The process runs for much less while isAgentSlow is set.
func throttleProcess(t *testing.T, pid int, isAgentSlow *atomic.Bool) (stop func()) {
	return repeatUntilStopped(t, func() error {
		stopDuration := 14 * time.Millisecond
		if isAgentSlow.Load() {
			stopDuration = 300 * time.Millisecond
		}
		stopErr := unix.Kill(pid, unix.SIGSTOP)
		time.Sleep(stopDuration)
		continueErr := unix.Kill(pid, unix.SIGCONT)
		time.Sleep(2 * time.Millisecond)
		return errors.Join(stopErr, continueErr)
	})
}

func TestGuestsFloodLeavesAnotherTenantsSessionsUnharmed(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const echoCount, hostDrops, limitLabel = 40, "ovgate_host_dropped_packets_total", `reason="rate_limited"`
	c := startCluster(t, "--gateway-cores", "1")
	c.RunOvgate("tenant", "create", "other")
	c.RunOvgate("overlay", "create", "foreign", "--tenant=other", "--cidr=10.0.0.0/16")
	c.RunSim("vm", "create", "neighbor", "--overlay=foreign", "--host=host-0")
	c.RunSim("vm", "create", "remote", "--overlay=foreign", "--host=host-1")
	sessions := []*client.Conn{c.OpenEchoSession("neighbor", ""), c.OpenEchoSession("remote", "")}
	stopFlood := startFlood(t, c, createGuest(t, c, "sender"))
	defer stopFlood()
	var isAgentSlow atomic.Bool
	gateway := c.GetNode("gateway-0")
	stopThrottle := throttleProcess(t, gateway.PID, &isAgentSlow)
	defer stopThrottle()
	host, throttleTime := c.GetNode("host-0"), time.Now()
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if harness.SumMetric(t, host, hostDrops, limitLabel) == 0 {
			// On busy cores, the agent can send more slowly than the throttled gateway reads, and no socket overflows.
			isAgentSlow.Store(time.Since(throttleTime) > 5*time.Second && !hasDroppedDatagrams(t, gateway))
			return errors.New("no rate limit has dropped a packet of the flood")
		}
		return nil
	})
	if isAgentSlow.Store(false); !hasDroppedDatagrams(t, gateway) {
		t.Fatal("a rate limit began, but no socket of the gateway has overflowed")
	}
	var durations []time.Duration
	for index := range echoCount {
		start := time.Now()
		require(t, harness.CheckEcho(sessions[index%len(sessions)], harness.IOTimeout))
		durations = append(durations, time.Since(start))
		time.Sleep(50 * time.Millisecond)
	}
	slices.Sort(durations)
	t.Logf("the median echo took %s, and the slowest %s", durations[echoCount/2], durations[echoCount-1])
	if slowest := durations[echoCount-1]; slowest > maxStall {
		t.Errorf("the slowest echo took %s, expected at most %s", slowest, maxStall)
	}
	if count := harness.SumMetric(t, c.GetNode("host-1"), hostDrops, limitLabel); count != 0 {
		t.Errorf("a rate limit has dropped %g packets of the other tenant, expected none", count)
	}
}
