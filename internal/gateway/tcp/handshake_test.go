package tcp

import (
	"fmt"
	"net/netip"
	"testing"
	"time"
)

// gVisor answers a repeated SYN with a bare ACK, and repeats its SYN-ACK only at its backed-off timer.
func TestHandshakeRestartsAfterALostSynAck(t *testing.T) {
	s := &script{t: t, now: time.Hour, window: 60000}
	s.Open(Config{Local: netip.MustParseAddrPort("198.19.240.1:2000"), Remote: netip.MustParseAddrPort("192.0.2.2:22"), MTU: 1424, InitialSequence: localInitial}, s)
	s.Resume(s.now)
	s.expect("S -1+0")
	s.inject(ack, 0, 0, nil, nil)
	s.expect("")
	s.now += 8 * time.Second
	s.Resume(s.now)
	s.expect("S -1+0")
	for range 2 {
		s.inject(ack, 0, 0, nil, nil)
		s.expect("R 0+0")
	}
	s.expectTimer(minProbeTimeout, fmt.Sprintf("timeout, S %d+0", -handshakeDistance-1))
	s.inject(syn|ack, -1, 0, nil, mssOption)
	s.expect("R 0+0")
	s.inject(syn|ack, 4999, -handshakeDistance, nil, mssOption)
	s.expect(fmt.Sprintf("connected, A %d+0 ack 5000, A %d+1 ack 5000", -handshakeDistance, -handshakeDistance-8))
}
