package tcp

import (
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func TestTimeWaitResetsTheHandshakeOfADuplicateSYN(t *testing.T) {
	s := connect(t, sackOption...)
	s.CloseWrite()
	s.expect("FA 0+0 ack 0")
	s.inject(ack|fin, 0, 1, nil, nil)
	s.expect("acked 0, fin, closed: <nil>, A 1+0 ack 1")
	s.inject(syn|ack, 1_000_000, 0, nil, nil)
	if len(s.packets) != 1 {
		t.Fatalf("the SYN-ACK got %d answers, expected 1", len(s.packets))
	}
	if answer := header.TCP(s.packets[0][ipHeaderSize:]); answer.Flags() != rst || answer.SequenceNumber() != localInitial+1 {
		t.Fatalf("the answer is %x, expected a RST with the sequence number after the SYN", answer)
	}
}
