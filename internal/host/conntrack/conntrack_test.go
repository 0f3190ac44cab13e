package conntrack

import (
	"maps"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/model"
)

var testKey = Key{Gateway: [4]byte{198, 19, 240, 1}, GatewayPort: 1024, GuestPort: 22}

const (
	ack = header.TCPFlagAck
	fin = header.TCPFlagFin | ack
)

func newOpenTable() *Table {
	table := &Table{}
	table.TrackInbound(testKey, 1, header.TCPFlagSyn)
	return table
}

func isFirstIncarnation(incarnation model.IncarnationID) bool { return incarnation == 1 }

func TestEveryEndOfAConnectionRemovesItsEntry(t *testing.T) {
	for name, test := range map[string]struct {
		inbound, outbound  header.TCPFlags
		expectedSweepCount int
	}{
		"guest's RST":            {ack, header.TCPFlagRst, 0},
		"gateway's RST":          {header.TCPFlagRst, ack, 2},
		"both FINs":              {fin, fin, 2},
		"half-closed, no answer": {fin, ack, idleSweepCount + maxProbeCount + 1},
		"open, no answer":        {ack, ack, idleSweepCount + maxProbeCount + 1},
	} {
		table, sweepCount := newOpenTable(), 0
		table.TrackInbound(testKey, 1, test.inbound)
		table.TrackOutbound(testKey, test.outbound)
		for ; table.Len() > 0 && sweepCount < 1000; sweepCount++ {
			table.Sweep()
		}
		if sweepCount != test.expectedSweepCount {
			t.Errorf("%s: the entry lasted %d sweeps, expected %d", name, sweepCount, test.expectedSweepCount)
		}
	}
}

func TestIdleConnectionStaysWhileTheGuestAnswers(t *testing.T) {
	table, probeCount := newOpenTable(), 0
	for range 100 * (idleSweepCount + 1) {
		for _, key := range table.Sweep() {
			table.TrackOutbound(key, ack)
			probeCount++
		}
	}
	if table.Len() != 1 || probeCount != 100 {
		t.Fatalf("%d entries remain after %d probes, expected 1 after 100", table.Len(), probeCount)
	}
}

func TestGuestCreatesNoEntry(t *testing.T) {
	var table Table
	table.TrackOutbound(testKey, header.TCPFlagSyn)
	if table.Len() != 0 {
		t.Fatal("a guest's segment created an entry")
	}
}

func TestDeadConnectionIsTickledUntilItsLimit(t *testing.T) {
	table, roundCount := newOpenTable(), 0
	table.TrackInbound(Key{GatewayPort: 1}, 2, ack)
	for keys := table.ListResets(isFirstIncarnation); len(keys) > 0; keys = table.ListResets(isFirstIncarnation) {
		if roundCount++; len(keys) != 1 || keys[0] != testKey || !table.TrackOutbound(testKey, ack) {
			t.Fatalf("round %d lists %v, expected the dead connection %v", roundCount, keys, testKey)
		}
	}
	if roundCount != maxResetCount || len(table.Sweep()) != 1 {
		t.Fatalf("%d rounds, expected %d and then a probe at each sweep", roundCount, maxResetCount)
	}
}

func TestNewIncarnationTakesOverA4Tuple(t *testing.T) {
	table := newOpenTable()
	table.ListResets(isFirstIncarnation)
	if !table.TrackInbound(testKey, 2, header.TCPFlagSyn) || table.TrackOutbound(testKey, ack) || len(table.ListResets(isFirstIncarnation)) > 0 {
		t.Fatal("the new incarnation's connection is treated as the dead one's")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(newOpenTable().Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Table
		if first.Decode(data) != nil {
			return
		}
		if err := second.Decode(first.Encode()); err != nil || !maps.Equal(first.entries, second.entries) {
			t.Fatalf("%v became %v, with error %v", first.entries, second.entries, err)
		}
	})
}
