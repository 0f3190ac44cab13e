package conntrack

import (
	"slices"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func TestResetForATickleACKIsNoConfirmation(t *testing.T) {
	for _, flags := range []header.TCPFlags{header.TCPFlagRst, header.TCPFlagRst | ack} {
		table := newOpenTable()
		listTickles(table)
		table.TrackOutbound(testKey, flags)
		if tickles := listTickles(table); !slices.Equal(tickles, []Tickle{{Key: testKey, IsSYN: true}}) {
			t.Errorf("after the answer %s the tickles are %v, expected a SYN", flags, tickles)
		}
		if table.TrackOutbound(testKey, header.TCPFlagRst); table.Len() != 1 {
			t.Error("a late RST for the ACK counts as the answer to the SYN")
		}
	}
}

func TestOnlyAResetInSequenceEndsALiveConnection(t *testing.T) {
	table := newOpenTable()
	table.TrackGatewayNumbers(testKey, 100, 200)
	if !table.TrackStrayReset(testKey, header.TCPFlagRst, 1<<30) || table.TrackStrayReset(testKey, header.TCPFlagRst, 200) {
		t.Error("expected only the RST outside the window to be stray")
	}
	if _, _, isKnown := table.GetTickleNumbers(testKey); isKnown {
		t.Error("a live connection gets a tickle whose RST would end it")
	}
}

func TestRefusedEntryLastsOneSweepUnlessEitherEndIsHeard(t *testing.T) {
	for name, test := range map[string]struct {
		applyEvent    func(*Table)
		expectedCount int
	}{
		"no event":         {func(*Table) {}, 0},
		"guest's ACK":      {func(table *Table) { table.TrackOutbound(testKey, ack) }, 1},
		"gateway's packet": {func(table *Table) { table.TrackInbound(testKey, 1, ack) }, 1},
		"verdict":          {func(table *Table) { listTickles(table) }, 1},
	} {
		var table Table
		if err := table.AddUnverified(newOpenTable().Encode()); err != nil {
			t.Fatal(err)
		}
		table.Sweep()
		table.TrackStrayReset(testKey, header.TCPFlagRst, 1)
		test.applyEvent(&table)
		table.TrackStrayReset(testKey, header.TCPFlagRst, 1)
		table.Sweep()
		if count := len(table.entries); count != test.expectedCount {
			t.Errorf("%s: %d entries remain, expected %d", name, count, test.expectedCount)
		}
	}
}
