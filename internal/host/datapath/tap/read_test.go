package tap

import (
	"bytes"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

var (
	guestMAC       = [6]byte{2, 0, 0, 0, 0, 1}
	guestAddress   = [4]byte{10, 0, 0, 2}
	routerAddress  = [4]byte{10, 0, 0, 1}
	ingressAddress = [4]byte{198, 19, 240, 1}
)

type countingHandler struct{ packetCount, foreignCount int }

func (handler *countingHandler) HandlePacket([]byte, Offload) { handler.packetCount++ }
func (handler *countingHandler) HandleForeignFrame()          { handler.foreignCount++ }
func (*countingHandler) GetGuestAddress() [4]byte             { return guestAddress }
func (*countingHandler) EndBatch()                            {}
func (*countingHandler) IsIngressAddress(address [4]byte) bool {
	return address == ingressAddress
}

func newFrame(destination, source [6]byte, etherType []byte, payload ...[]byte) []byte {
	return slices.Concat(make([]byte, virtioHeaderSize), destination[:], source[:], etherType, slices.Concat(payload...))
}

func newARPRequest(target [4]byte) []byte {
	return newFrame([6]byte{255, 255, 255, 255, 255, 255}, guestMAC, []byte{8, 6}, []byte{0, 1, 8, 0, 6, 4, 0, 1}, guestMAC[:], guestAddress[:], make([]byte, 6), target[:])
}

// The bridges of release 19bcf43 drop the frames for this address.
func TestRedirectedGuestLearnsTheAddressOfTheLastRelease(t *testing.T) {
	mac := [6]byte{0x02, 0x6f, 0x76, 0x67, 0x01, 0x01}
	expected := newFrame(guestMAC, mac, []byte{8, 6}, []byte{0, 1, 8, 0, 6, 4, 0, 2}, mac[:], ingressAddress[:], guestMAC[:], guestAddress[:])
	if reply := (&Device{isRedirected: true}).handleFrame(newARPRequest(ingressAddress), &countingHandler{}); !bytes.Equal(reply, expected) {
		t.Errorf("the reply is %x, expected %x", reply, expected)
	}
}

func TestARPIsAnsweredOnlyForTheAgentsAddresses(t *testing.T) {
	device, handler := &Device{router: netip.AddrFrom4(routerAddress)}, &countingHandler{}
	for _, target := range [][4]byte{routerAddress, ingressAddress} {
		expected := newFrame(guestMAC, RouterMAC, []byte{8, 6}, []byte{0, 1, 8, 0, 6, 4, 0, 2}, RouterMAC[:], target[:], guestMAC[:], guestAddress[:])
		if reply := device.handleFrame(newARPRequest(target), handler); !bytes.Equal(reply, expected) {
			t.Errorf("the reply for %v is %x, expected %x", target, reply, expected)
		}
	}
	if reply := device.handleFrame(newARPRequest([4]byte{10, 0, 0, 3}), handler); reply != nil {
		t.Errorf("a request for a neighbor got the reply %x", reply)
	}
}

func TestOnlyFramesForTheAgentAreHandled(t *testing.T) {
	device, handler := &Device{}, &countingHandler{}
	device.handleFrame(newFrame(RouterMAC, guestMAC, []byte{8, 0}), handler)
	device.handleFrame(newFrame([6]byte{2, 0, 0, 0, 0, 3}, guestMAC, []byte{8, 0}), handler)
	if *handler != (countingHandler{packetCount: 1, foreignCount: 1}) {
		t.Fatalf("counts are %+v, expected one of each", *handler)
	}
}

func TestDetachedDevicePassesNoFrame(t *testing.T) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(pair[1])
	device := &Device{file: os.NewFile(uintptr(pair[0]), "tap")}
	defer device.Close()
	if device.raw, err = device.file.SyscallConn(); err != nil {
		t.Fatal(err)
	}
	device.writer.writeFunc = device.writeFrames
	ip := header.IPv4(make([]byte, header.IPv4MinimumSize+header.TCPMinimumSize))
	ip.Encode(&header.IPv4Fields{TotalLength: uint16(len(ip)), Protocol: unix.IPPROTO_ICMP})
	for _, reachesGuest := range []bool{false, true} {
		device.reachesGuest = func(bool) (bool, bool) { return reachesGuest, true }
		if _, err := unix.Write(pair[1], newFrame(RouterMAC, guestMAC, []byte{8, 0}, ip)); err != nil {
			t.Fatal(err)
		}
		handler := &countingHandler{}
		device.Drain(handler)
		device.Write([][]byte{ip})
		_, err := unix.Read(pair[1], make([]byte, maxFrameSize))
		if isRead, isWritten := handler.packetCount > 0, err == nil; !isRead || isWritten != reachesGuest {
			t.Errorf("a packet was read: %t, and written: %t; expected true and %t", isRead, isWritten, reachesGuest)
		}
	}
}

func TestMACIsLearnedOnlyFromTheGuestsAddress(t *testing.T) {
	device, containerMAC := &Device{}, [6]byte{2, 0, 0, 0, 0, 9}
	device.handleFrame(newFrame(RouterMAC, guestMAC, []byte{8, 0}, make([]byte, 12), guestAddress[:], ingressAddress[:]), &countingHandler{})
	device.handleFrame(newFrame(RouterMAC, containerMAC, []byte{8, 0}, make([]byte, 12), []byte{10, 0, 0, 9}, ingressAddress[:]), &countingHandler{})
	if mac := device.neighbor.getMAC(); mac != guestMAC {
		t.Fatalf("the MAC address is %x, expected %x", mac, guestMAC)
	}
}

func TestRepliesOfTwoInterfaces(t *testing.T) {
	otherMAC := [6]byte{2, 0, 0, 0, 0, 9}
	for name, test := range map[string]struct {
		requestCount int
		senders      [][6]byte
		expected     [6]byte
	}{
		"the interface in use is first":      {1, [][6]byte{guestMAC, otherMAC}, guestMAC},
		"the interface in use is last":       {1, [][6]byte{otherMAC, guestMAC}, guestMAC},
		"the address has changed":            {1, [][6]byte{otherMAC}, otherMAC},
		"the guest has been silent for long": {preferredRequestCount + 1, [][6]byte{guestMAC, otherMAC}, guestMAC},
	} {
		device := &Device{}
		device.handleFrame(newFrame(RouterMAC, guestMAC, []byte{8, 0}, make([]byte, 12), guestAddress[:], ingressAddress[:]), &countingHandler{})
		for index := range test.requestCount {
			device.neighbor.isResolutionDue(time.Duration(index+1) * time.Minute)
			for _, mac := range test.senders {
				device.handleFrame(newFrame(RouterMAC, mac, []byte{8, 6}, []byte{0, 1, 8, 0, 6, 4, 0, 2}, mac[:], guestAddress[:], RouterMAC[:], ingressAddress[:]), &countingHandler{})
			}
		}
		if mac := device.GetGuestMAC(); mac != test.expected {
			t.Errorf("%s: the MAC address is %x, expected %x", name, mac, test.expected)
		}
	}
}

func TestOnlyASilentGuestIsAskedForItsMAC(t *testing.T) {
	var guest neighbor
	for index, step := range []struct {
		now                 time.Duration
		hasSent, isExpected bool
	}{{0, false, true}, {resolutionInterval - 1, false, false}, {resolutionInterval, true, false}, {2 * resolutionInterval, false, true}, {time.Hour, true, true}} {
		if step.hasSent {
			guest.confirmMAC(guestMAC)
		}
		if isDue := guest.isResolutionDue(step.now); isDue != step.isExpected {
			t.Errorf("step %d: isResolutionDue is %t, expected %t", index, isDue, step.isExpected)
		}
	}
}

func FuzzHandleFrame(f *testing.F) {
	f.Add(newARPRequest(ingressAddress))
	f.Add(newFrame(RouterMAC, guestMAC, []byte{8, 0}, make([]byte, header.IPv4MinimumSize)))
	f.Fuzz(func(t *testing.T, frame []byte) {
		handler := &countingHandler{}
		device := &Device{}
		reply := device.handleFrame(frame, handler)
		outcomeCount := handler.packetCount + handler.foreignCount + min(len(reply), 1)
		// The guest's ARP reply only confirms its address.
		if outcomeCount > 1 || (outcomeCount == 0 && !device.neighbor.isConfirmed.Load()) {
			t.Fatalf("frame %x gave counts %+v and reply %x, expected exactly one outcome", frame, *handler, reply)
		}
	})
}
