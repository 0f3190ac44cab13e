package tap

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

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

func FuzzHandleFrame(f *testing.F) {
	f.Add(newARPRequest(ingressAddress))
	f.Add(newFrame(RouterMAC, guestMAC, []byte{8, 0}, make([]byte, header.IPv4MinimumSize)))
	f.Fuzz(func(t *testing.T, frame []byte) {
		handler := &countingHandler{}
		reply := (&Device{}).handleFrame(frame, handler)
		if handler.packetCount+handler.foreignCount+min(len(reply), 1) != 1 {
			t.Fatalf("frame %x gave counts %+v and reply %x, expected exactly one outcome", frame, *handler, reply)
		}
	})
}
