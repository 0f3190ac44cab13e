package relay

import (
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/gateway/engine"
	"github.com/ovgate/ovgate/internal/gateway/native"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/packet"
	"github.com/ovgate/ovgate/internal/tunnel"
)

func TestRetransmissionBudgetFollowsTimeAndAcks(t *testing.T) {
	var budget retransmissionBudget
	now := time.Hour
	for _, step := range []struct {
		delay              time.Duration
		ackCount, expected int
	}{
		{0, 0, idleCredit}, {creditInterval / 2, 0, 0}, {creditInterval / 2, 0, 1}, {time.Minute, 0, idleCredit}, {0, 1, ackCredit}, {time.Minute, 100, maxCredit},
	} {
		now += step.delay
		for range step.ackCount {
			budget.countAck()
		}
		credit := 0
		for budget.takeCredit(now) {
			credit++
		}
		if credit != step.expected {
			t.Fatalf("the credit after %s and %d ACKs is %d, expected %d", step.delay, step.ackCount, credit, step.expected)
		}
	}
}

// timeoutRecorder is a Gateway that counts the reports of a silent guest.
type timeoutRecorder struct {
	*fuzzPeer
	reportCount int
}

func (recorder *timeoutRecorder) ReportTimeout(model.VMID) { recorder.reportCount++ }

func TestSilentVMIsReportedWhateverItsSessionCount(t *testing.T) {
	for _, sessionCount := range []int{1, 200} {
		loop := newFuzzLoop(t)
		recorder := &timeoutRecorder{fuzzPeer: loop.peer}
		loop.config.Gateway, loop.config.HostTimeout, loop.now = recorder, time.Minute, time.Hour
		var err error
		loop.engine, err = native.New(engine.Config{Address: fuzzIngress, MTU: 1400, Now: func() time.Duration { return loop.now }})
		requireSuccess(t, err)
		target := Target{Address: fuzzGuest.Addr(), Location: model.Location{
			VM: fuzzHeader.VM, Epoch: 1, State: model.StateRunning, Host: model.Host{Endpoint: loop.config.Socket.Endpoint()},
		}}
		for index := range sessionCount {
			descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
			requireSuccess(t, err)
			s := loop.newPlainSession(Request{Port: fuzzGuest.Port(), Targets: []Target{target}, Plain: &Plain{Observer: plainClient{}}}, descriptors[0])
			t.Cleanup(func() {
				s.closeClient()
				unix.Close(descriptors[1])
			})
			// With equal timers, the same connection would get every credit.
			loop.now += time.Duration(1+index%7) * 37 * time.Microsecond
			s.start()
			loop.finishIteration(0)
			for s.state == stateConnecting {
				loop.receiver.Poll(func(_ netip.AddrPort, datagram []byte) {
					if segment := header.TCP(header.IPv4(datagram[tunnel.HeaderSize:]).Payload()); segment.Flags() == header.TCPFlagSyn {
						s.guest.conn.Input(encodeSYNAnswer(segment))
					}
				})
			}
			s.relayPlainInput([]byte("unanswered"))
		}
		const limit = 500 * time.Millisecond
		start := loop.now
		for ; recorder.reportCount == 0 && loop.now-start < time.Minute; loop.now += time.Millisecond {
			loop.engine.RunTimers()
			loop.finishIteration(0)
		}
		if elapsed := loop.now - start; elapsed > limit {
			t.Errorf("a silent VM with %d sessions was reported after %s, expected at most %s", sessionCount, elapsed, limit)
		}
	}
}

func encodeSYNAnswer(syn header.TCP) []byte {
	answer := packet.EmptySegment{
		Source: fuzzGuest.Addr().As4(), Destination: fuzzIngress.As4(), SourcePort: syn.DestinationPort(), DestinationPort: syn.SourcePort(),
		Acknowledgment: syn.SequenceNumber() + 1, Flags: header.TCPFlagSyn | header.TCPFlagAck,
	}.Encode()
	// In the checksum's one's complement arithmetic, this window equals the zero that it replaces.
	header.TCP(answer[header.IPv4MinimumSize:]).SetWindowSize(0xffff)
	return answer[:]
}
