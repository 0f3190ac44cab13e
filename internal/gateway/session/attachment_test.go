package session

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// previousConnection is the client leg that Attach closes.
type previousConnection struct{ Client }

func (previousConnection) Close() {}

func (s *script) attachClient(client Client, download *ovgatev1.ReceiverState) {
	counter := s.attachment.counter + 1
	if s.CheckAttach(counter) != nil {
		s.actions = append(s.actions, "refused")
		return
	}
	s.client, s.isClientClosed, s.unreachableSince, s.queuedSize = previousConnection{}, false, 0, 0
	s.Attach(client, &ovgatev1.Attach{Counter: counter, Download: download, KeepsConnection: s.keepsConnection}, s.now)
}

func (s *script) attachAt(offset frame.Offset, hasFin bool) {
	s.attachClient(s, &ovgatev1.ReceiverState{Offset: uint64(offset), HasFin: hasFin, CreditLimit: uint64(s.output.SentOffset()) + frame.InitialCredit})
}

func TestReattachmentScripts(t *testing.T) {
	const open = "connected reattachable "
	for name, lines := range map[string][]string{
		"unconfirmed bytes are sent again":   {open + "guest-data rst 9s => data Open", "attach => data", "ack rst attach =>"},
		"bytes that arrived are not":         {open + "guest-data eof attach-with-all 24h => data Open"},
		"output waits for the next attach":   {open + "rst guest-data guest-fin => Open", "attach => data fin"},
		"a lost FIN is sent again":           {open + "guest-fin rst => fin Open", "attach => fin", "ack rst attach-with-all =>"},
		"an attach replaces a live one":      {open + "guest-data attach => data data Open"},
		"End resets the guest at once":       {open + "end => connection_reset guest-rst release:client_reset Closed"},
		"a wrong final offset is no EOF":     {open + "data short-fin => guest-data guest-rst connection_reset Failed"},
		"a gap resets the session":           {open + "guest-data ack attach-at-start => data keep:connection_reset connection_reset guest-rst release:client_reset Closed"},
		"a RST waits for ReattachTimeout":    {open + "rst 9900ms => Open", "100ms => keep:client_timeout guest-rst release:client_reset Closed", "attach => refused"},
		"so does a FIN":                      {open + "eof 9900ms => Open", "100ms => keep:client_timeout guest-rst release:client_reset Closed"},
		"each RST starts that wait again":    {open + "rst 9s attach ack rst 9s attach ack 24h => Open"},
		"a missed Attached frame is no kill": {open + "attach rst 59m => Open", "attach ack rst 10s => keep:client_timeout guest-rst release:client_reset Closed"},
		"a kernel timeout is an outage":      {open + "timed-out 59m attach 24h => Open"},
		"a kill before Attached waits for ReattachTimeout": {
			open + "keeps-connection timed-out attach rst 9900ms => Open", "100ms => keep:client_timeout guest-rst release:client_reset Closed",
		},
		"a sleep before Attached does not": {open + "keeps-connection attach unreachable 59m attach 24h => Open"},
		"a sleep with pending output": {
			open + "unreachable guest-data 1m guest-data 58m59s => data Open", "1s => keep:client_timeout guest-rst release:client_timeout Closed",
		},
		"a drain shortens the wait": {
			open + "draining unreachable 119s => Open", "1s => keep:client_timeout guest-rst release:client_timeout Closed",
		},
		"a complete upload outlasts a killed client": {
			open + "data fin close eof 10s => guest-data guest-fin keep:client_timeout Orphaned", "ack-all => GuestClosing",
		},
		"success follows the lost bytes until it is confirmed": {
			open + "fin guest-data guest-fin ack-all guest-closed => guest-fin data fin success ClientClosing",
			"timed-out 59m blocked attach =>", "credit =>", "attach => data fin success", "end => release:closed Closed",
		},
		"a complete download outlasts a sleep": {
			open + "fin ack-all timed-out guest-data guest-fin guest-closed 59m => guest-fin Flushing", "attach => data fin success ClientClosing",
		},
		"a guest's last message outlasts a sleep": {
			open + "timed-out guest-data guest-rst 59m => GuestReset", "attach => data connection_reset Failed",
		},
		"a failure waits for the client": {
			open + "guest-data timed-out fail 50m => data guest-rst Failed", "attach => data vm_gone", "end => release:vm_gone Closed",
		},
		"discarded bytes get no FIN": {
			open + "timed-out guest-data guest-fin evict => guest-rst Failed", "attach => vm_gone",
		},
		"an eviction keeps its cause": {open + "timed-out evict 1s => guest-rst keep:vm_gone release:vm_gone Closed"},
		"a close before the FIN is confirmed": {
			open + "data close => guest-data connection_reset keep:connection_reset ClientReset", "ack-data => guest-rst release:client_reset Closed",
		},
	} {
		t.Run(name, func(t *testing.T) { runLines(t, lines) })
	}
}

// An evicted session ends by itself, so its clients need not all connect again to confirm that.
func TestOnlyAKeptResultRequestsEnd(t *testing.T) {
	for steps, expected := range map[string]int{
		"reattachable fail": 1, "reattachable fail attach": 2, "reattachable fin guest-fin ack-all guest-closed": 1, "reattachable evict": 0, "reattachable stop": 0, "fail": 0,
	} {
		s := newScript()
		if s.runSteps(t, "connected "+steps); s.endRequestCount != expected {
			t.Errorf("%q requests End %d times, expected %d", steps, s.endRequestCount, expected)
		}
	}
}

// A delayed Attach has an outdated offset, which would reset the session.
func TestOutdatedAttachIsRefused(t *testing.T) {
	s := newScript()
	s.runSteps(t, "connected reattachable attach attach")
	for counter, expected := range map[uint64]error{0: ErrOutdatedAttach, 1: ErrOutdatedAttach, 2: ErrOutdatedAttach, 3: nil} {
		if err := s.CheckAttach(counter); !errors.Is(err, expected) {
			t.Errorf("CheckAttach(%d) returned %v, expected %v", counter, err, expected)
		}
	}
}

// The client acknowledges only on request, so a session that failed to ask would stop.
func TestDownloadIsExactWithinItsMemoryAcrossConnections(t *testing.T) {
	for seed := range byte(20) {
		source := rand.NewChaCha8([32]byte{seed})
		random, payload := rand.New(source), make([]byte, 3<<20)
		_, _ = source.Read(payload)
		limits := newLimits(int64(seed) << 16)
		limits.ReattachTimeout, limits.GuestWindow = time.Hour, limits.GuestWindow>>(seed%3)
		x := openTransfer(limits.GetAccount("tenant"))
		x.EnableReattachment()
		// x.queuedSize bytes at the end of x.downloaded are in transit.
		for download, limit := payload, frame.InitialCredit; len(x.downloaded)-x.queuedSize < len(payload); {
			arrivedSize := len(x.downloaded) - x.queuedSize
			switch choice := random.IntN(40); {
			case choice == 0 && !x.isDetached:
				x.downloaded, x.queuedSize = x.downloaded[:arrivedSize], 0
				x.OnClientLoss(LossReset, x.now)
			case choice < 4:
				x.downloaded, x.actions = x.downloaded[:arrivedSize], nil
				x.attachClient(x, &ovgatev1.ReceiverState{Offset: uint64(arrivedSize), CreditLimit: uint64(limit)})
			case choice < 15:
				download = x.sendFromGuest(download)
			case x.isDetached:
			case choice < 22:
				increment := min(random.IntN(200000), arrivedSize+frame.MaxWindow-limit)
				limit += increment
				x.OnClientCredit(increment, x.now)
			case choice < 27:
				x.isBlocked = random.IntN(3) == 0
				x.Flush(x.now)
			case choice < 35:
				x.queuedSize -= min(x.queuedSize, random.IntN(200000))
			case len(x.actions) > 0:
				x.actions = nil
				x.OnClientAck(frame.Offset(arrivedSize), x.now)
			}
			x.advanceTime(time.Millisecond)
			exposure := x.downloadWindow + x.ToClient.Queued() + x.output.UnconfirmedSize()
			if covered := limits.GuestWindow + int(limits.reserved.Load()); x.state != Open || len(x.downloaded) > limit || exposure > covered || x.now > 10*time.Minute {
				t.Fatalf("seed %d at %s: state %s, %d bytes sent with a limit of %d, exposure of %d bytes with %d covered",
					seed, x.now, stateNames[x.state], len(x.downloaded), limit, exposure, covered)
			}
		}
		x.OnClientLoss(LossEnd, x.now)
		if !bytes.Equal(x.downloaded, payload) || limits.reserved.Load() != 0 {
			t.Errorf("seed %d: the stream differs from its payload, or the %d reserved bytes are not 0", seed, limits.reserved.Load())
		}
	}
}
