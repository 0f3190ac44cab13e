package tap

import (
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// slowCheckDevice is a Device whose ReachesGuest waits for an element of results, unless isCurrent is set.
type slowCheckDevice struct {
	Device
	t               *testing.T
	guestDescriptor int
	results         chan bool
	isCurrent       atomic.Bool
}

func runWithSlowCheck(t *testing.T, run func(*slowCheckDevice)) {
	synctest.Test(t, func(t *testing.T) {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer unix.Close(pair[1])
		device := &slowCheckDevice{Device: Device{file: os.NewFile(uintptr(pair[0]), "tap")}, t: t, guestDescriptor: pair[1], results: make(chan bool)}
		defer close(device.results)
		defer device.Close()
		if device.raw, err = device.file.SyscallConn(); err != nil {
			t.Fatal(err)
		}
		device.writer.writeFunc = device.writeFrames
		device.reachesGuest = func(mayBlock bool) (reachesGuest, isKnown bool) {
			if isCurrent := device.isCurrent.Load(); isCurrent || !mayBlock {
				return isCurrent, isCurrent
			}
			return <-device.results, true
		}
		run(device)
	})
}

// writeNumberedPacket reuses the packet's memory after Write, as the tunnel's receiver does.
func (device *slowCheckDevice) writeNumberedPacket(id uint16, size int) (failedCount int) {
	ip := header.IPv4(make([]byte, size))
	ip.Encode(&header.IPv4Fields{TotalLength: uint16(size), ID: id, Protocol: unix.IPPROTO_ICMP})
	failedCount = device.Write([][]byte{ip})
	clear(ip)
	synctest.Wait()
	return failedCount
}

func (device *slowCheckDevice) requirePackets(expectedIDs ...uint16) {
	device.t.Helper()
	synctest.Wait()
	var ids []uint16
	for frame := make([]byte, maxFrameSize); ; {
		if _, err := unix.Read(device.guestDescriptor, frame); err != nil {
			break
		}
		if header.Ethernet(frame[virtioHeaderSize:]).Type() == header.IPv4ProtocolNumber {
			ids = append(ids, header.IPv4(frame[frameHeaderSize:]).ID())
		}
	}
	if !slices.Equal(ids, expectedIDs) {
		device.t.Fatalf("the guest has received the packets %v, expected %v", ids, expectedIDs)
	}
}

func TestWriteDoesNotWaitForASlowCheck(t *testing.T) {
	runWithSlowCheck(t, func(device *slowCheckDevice) {
		device.writeNumberedPacket(1, 64)
		device.writeNumberedPacket(2, 64)
		device.isCurrent.Store(true)
		device.writeNumberedPacket(3, 64)
		device.results <- true
		device.requirePackets(1, 2, 3)
		device.writeNumberedPacket(4, 64)
		device.requirePackets(4)
	})
}

func TestQueuedPacketNeedsACheckThatFollowsItsArrival(t *testing.T) {
	runWithSlowCheck(t, func(device *slowCheckDevice) {
		device.writeNumberedPacket(1, 64)
		device.writeNumberedPacket(2, 64)
		device.results <- true
		device.requirePackets(1)
		device.results <- false
		device.requirePackets()
		device.isCurrent.Store(true)
		if failedCount := device.writeNumberedPacket(3, 64); failedCount != 1 {
			device.t.Errorf("failedCount is %d, expected 1 for packet 2", failedCount)
		}
		device.requirePackets(3)
	})
}

func TestCloseDiscardsTheBacklogWithoutWaiting(t *testing.T) {
	runWithSlowCheck(t, func(device *slowCheckDevice) {
		device.writeNumberedPacket(1, 64)
		device.writeNumberedPacket(2, 64)
		if err := device.Close(); err != nil {
			device.t.Fatal(err)
		}
		device.results <- true
		device.requirePackets()
	})
}

func TestBacklogIsBounded(t *testing.T) {
	const packetSize, excessCount = 32 << 10, 3
	runWithSlowCheck(t, func(device *slowCheckDevice) {
		failedCount := device.writeNumberedPacket(0, packetSize)
		for range maxBacklogSize/packetSize + excessCount {
			failedCount += device.writeNumberedPacket(1, packetSize)
		}
		if failedCount != excessCount {
			device.t.Errorf("failedCount is %d, expected %d", failedCount, excessCount)
		}
	})
}
