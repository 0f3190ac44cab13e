package usage

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"testing"
)

func TestSocketMemoryCountsUnreadBytesOfSelectedAddresses(t *testing.T) {
	// The simulator's clusters start at 127.16.0.0.
	address := netip.AddrFrom4([4]byte{127, 9, byte(rand.N(256)), byte(1 + rand.N(250))})
	listener, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(netip.AddrPortFrom(address, 0)))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp4", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	const byteCount = 8000
	if _, err := client.Write(make([]byte, byteCount)); err != nil {
		t.Fatal(err)
	}
	if _, err := server.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	memory, err := ReadSocketMemory(map[netip.Addr]bool{address: true})
	if err != nil || memory.SocketCount != 2 || memory.BufferBytes < byteCount || memory.BufferBytes > 10*byteCount {
		t.Errorf("got %+v and error %v, expected 2 sockets that hold about %d bytes", memory, err, byteCount)
	}
}

func TestMeterCountsEachProcessOnce(t *testing.T) {
	var meter Meter
	for meter.GetCPUSeconds() < 0.2 {
		if residentBytes := meter.Sample([]int{os.Getpid(), -1}); residentBytes < 1<<20 {
			t.Fatalf("resident memory is %d bytes, expected at least 1 MiB", residentBytes)
		}
	}
	before := meter.GetCPUSeconds()
	meter.Sample([]int{os.Getpid()})
	if after := meter.GetCPUSeconds(); after < before || after >= 2*before {
		t.Errorf("CPU time went from %v s to %v s in one sample", before, after)
	}
}
