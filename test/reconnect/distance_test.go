package reconnect

import (
	"bufio"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/test/harness"
)

const roundTripTime = 80 * time.Millisecond

func runScript(b *testing.B, script string) {
	_, err := harness.Run(exec.Command("sh", "-ec", script))
	check(b, err)
}

// openLinkEnd creates the TUN device "link0" in the calling thread's network namespace.
func openLinkEnd(b *testing.B, address string) *os.File {
	descriptor, openErr := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	request, requestErr := unix.NewIfreq("link0")
	check(b, errors.Join(openErr, requestErr))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	check(b, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	device := os.NewFile(uintptr(descriptor), "link0")
	b.Cleanup(func() { device.Close() })
	runScript(b, "ip link set lo up; ip link set link0 up; echo 1 >/proc/sys/net/ipv4/conf/link0/route_localnet; ip address add "+address+" dev link0")
	return device
}

// relayPackets delays each packet by half of roundTripTime, until source is closed.
func relayPackets(source, destination *os.File, lossPercent *atomic.Int32) {
	type packet struct {
		data    []byte
		dueTime time.Time
	}
	queue := make(chan packet, 4096)
	defer close(queue)
	go func() {
		for next := range queue {
			time.Sleep(time.Until(next.dueTime))
			_, _ = destination.Write(next.data) // A failure is a loss.
		}
	}()
	for buffer := make([]byte, 2048); ; {
		count, err := source.Read(buffer)
		if err != nil {
			return
		}
		if rand.Int32N(100) >= lossPercent.Load() {
			queue <- packet{slices.Clone(buffer[:count]), time.Now().Add(roundTripTime / 2)}
		}
	}
}

// measureEcho returns the time from start until one byte has come back.
func measureEcho(b *testing.B, input io.Writer, output io.Reader, start time.Time) time.Duration {
	_, writeErr := input.Write([]byte{1})
	_, readErr := io.ReadFull(output, make([]byte, 1))
	check(b, errors.Join(writeErr, readErr))
	return time.Since(start)
}

// BenchmarkDistantClient times this client and the released one over a link with delay, without and with
// loss. Run it as root with -exec 'unshare --net' -benchtime 20x.
func BenchmarkDistantClient(b *testing.B) {
	if addresses, err := net.InterfaceAddrs(); err != nil || len(addresses) > 0 {
		b.Skip("needs a new network namespace: -exec 'unshare --net'")
	}
	serverEnd := openLinkEnd(b, "192.0.2.1/24")
	cluster := harness.Start(b, "--controls", "1", "--gateways", "2", "--hosts", "1")
	cluster.RunSim("vm", "create", echoTarget.Name)
	programs := map[string]string{"current": harness.GetBinary(b, "ovgate"), "released": filepath.Join(harness.BuildRelease(b), "ovgate")}

	// This thread, which ends with the benchmark, becomes the client's machine.
	runtime.LockOSThread()
	check(b, unix.Unshare(unix.CLONE_NEWNET))
	clientEnd := openLinkEnd(b, "192.0.2.2/24")
	runScript(b, "ip address del 127.0.0.1/8 dev lo; ip address add 127.0.0.1/32 dev lo; ip route add 127.0.0.0/8 dev link0 src 192.0.2.2")
	var lossPercent atomic.Int32
	go relayPackets(clientEnd, serverEnd, &lossPercent)
	go relayPackets(serverEnd, clientEnd, &lossPercent)
	startCommand := func(program string, arguments ...string) (io.WriteCloser, io.Reader) {
		command := cluster.NewCommand(program, arguments...)
		input, inputErr := command.StdinPipe()
		output, outputErr := command.StdoutPipe()
		check(b, errors.Join(inputErr, outputErr, command.Start()))
		b.Cleanup(func() { _ = command.Wait() }) // The benchmark's context kills it.
		return input, output
	}
	forwardAddresses := map[string]string{}
	for version, program := range programs {
		_, output := startCommand(program, "forward", echoTarget.Name, "0:7")
		line, err := bufio.NewReader(output).ReadString('\n')
		check(b, err)
		forwardAddresses[version] = strings.Fields(line)[2]
	}

	samples := map[string][]time.Duration{}
	for b.Loop() {
		for percent, link := range []string{"lossless", "lossy"} {
			lossPercent.Store(int32(percent))
			for version, program := range programs {
				addSample := func(name string, duration time.Duration) {
					key := link + "/" + name + "/" + version
					samples[key] = append(samples[key], duration)
				}
				start := time.Now()
				input, output := startCommand(program, "connect", echoTarget.Name, "7")
				addSample("connect", measureEcho(b, input, output, start))
				addSample("echo", measureEcho(b, input, output, time.Now()))
				start = time.Now()
				local, err := net.Dial("tcp", forwardAddresses[version])
				check(b, err)
				addSample("forward", measureEcho(b, local, local, start))
				check(b, errors.Join(input.Close(), local.Close()))
			}
		}
	}
	for key, durations := range samples {
		slices.Sort(durations)
		b.ReportMetric(float64(durations[len(durations)/2].Milliseconds()), key+"/p50-ms")
		b.ReportMetric(float64(slices.Max(durations).Milliseconds()), key+"/max-ms")
	}
}
