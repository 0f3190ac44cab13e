package conntrack

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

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
	table.TrackOutbound(testKey, ack|header.TCPFlagPsh)
	return table
}

// firstIsDead has a verdict on incarnation 1.
type firstIsDead struct{ isAddressUnused bool }

func (firstIsDead) HasVerdict(incarnation model.IncarnationID) bool { return incarnation == 1 }
func (firstIsDead) IsHeard(model.IncarnationID) bool                { return false }
func (firstIsDead) ListPossibleHolders([4]byte, model.IncarnationID) []model.IncarnationID {
	return nil
}
func (firstIsDead) ListAdopters() []model.IncarnationID     { return nil }
func (firstIsDead) ListClaimants(Key) []model.IncarnationID { return nil }
func (firstIsDead) HasCurrentFeed() bool                    { return true }
func (evidence firstIsDead) IsAddressUnused([4]byte) bool   { return evidence.isAddressUnused }

func listTickles(table *Table) []Tickle {
	tickles, _ := table.ListResets(firstIsDead{})
	return tickles
}

// isAnsweredWithReset passes a guest's ACK to table.
func isAnsweredWithReset(table *Table) bool {
	_, isDead := table.TrackOutbound(testKey, ack)
	return isDead
}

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
		for _, tickle := range table.Sweep() {
			table.TrackOutbound(tickle.Key, ack)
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
	for keys := listTickles(table); len(keys) > 0; keys = listTickles(table) {
		if roundCount++; len(keys) != 1 || keys[0] != (Tickle{Key: testKey}) || !isAnsweredWithReset(table) {
			t.Fatalf("round %d lists %v, expected the dead connection %v", roundCount, keys, testKey)
		}
	}
	if roundCount != maxResetCount || len(table.Sweep()) != 1 {
		t.Fatalf("%d rounds, expected %d and then a probe at each sweep", roundCount, maxResetCount)
	}
}

func TestNewIncarnationTakesOverA4Tuple(t *testing.T) {
	table := newOpenTable()
	listTickles(table)
	if !table.TrackInbound(testKey, 2, header.TCPFlagSyn) || isAnsweredWithReset(table) || len(listTickles(table)) > 0 {
		t.Fatal("the new incarnation's connection is treated as the dead one's")
	}
}

func TestUnansweredTickleACKIsFollowedByASYN(t *testing.T) {
	table := newOpenTable()
	for round, isSYN := range []bool{false, true, false, true} {
		if tickles := listTickles(table); !slices.Equal(tickles, []Tickle{{Key: testKey, IsSYN: isSYN}}) {
			t.Fatalf("round %d lists %v, expected IsSYN %t", round, tickles, isSYN)
		}
	}
	if _, isDead := table.TrackOutbound(testKey, header.TCPFlagSyn|ack); !isDead || table.Len() != 0 {
		t.Fatalf("after the listener's SYN-ACK, isDead is %t with %d entries, expected a RST and no entry", isDead, table.Len())
	}
}

// Each case leaves the guest's listener with a half-open connection, whose SYN-ACK it repeats.
func TestListenerIsResetAfterTheGuestDisownedTheConnection(t *testing.T) {
	for name, firstAnswer := range map[string]header.TCPFlags{
		"the socket is aborted after the tickle SYN was sent": header.TCPFlagRst | ack,
		"a pause drops the RST for the first SYN-ACK":         header.TCPFlagSyn | ack,
	} {
		source := newOpenTable()
		listTickles(source)
		listTickles(source)
		source.TrackOutbound(testKey, firstAnswer)
		var table Table
		if err := table.Decode(source.Encode()); err != nil {
			t.Fatal(err)
		}
		if tickles := slices.Concat(listTickles(&table), table.Sweep()); len(tickles) > 0 {
			t.Errorf("%s: the tickles are %v, expected none", name, tickles)
		}
		if _, isDead := table.TrackOutbound(testKey, header.TCPFlagSyn|ack); !isDead {
			t.Errorf("%s: the SYN-ACK gets no RST", name)
		}
		table.Sweep()
		table.Sweep()
		if size := len(table.Encode()); size != 0 {
			t.Errorf("%s: the table has %d bytes after two sweeps, expected 0", name, size)
		}
	}
}

// The RST answers the tickle ACK after the tickle SYN was sent, so it confirms nothing.
func TestListenerIsResetAfterALateResetForTheTickleACK(t *testing.T) {
	source := newOpenTable()
	listTickles(source)
	listTickles(source)
	source.TrackOutbound(testKey, header.TCPFlagRst)
	var table Table
	if err := table.Decode(source.Encode()); err != nil {
		t.Fatal(err)
	}
	if _, isDead := table.TrackOutbound(testKey, header.TCPFlagSyn|ack); !isDead {
		t.Error("the SYN-ACK gets no RST")
	}
	if tickles := slices.Concat(listTickles(&table), table.Sweep(), table.Sweep()); len(tickles) > 0 || len(table.Encode()) != 0 {
		t.Errorf("after two sweeps the tickles are %v and the table has %d bytes, expected none", tickles, len(table.Encode()))
	}
}

func TestSavedEntryDoesNotReplaceATrackedOne(t *testing.T) {
	var table Table
	table.TrackInbound(testKey, 2, ack)
	if err := table.AddUnverified(newOpenTable().Encode()); err != nil || table.GetIncarnation(testKey) != 2 {
		t.Fatalf("the incarnation is %d with error %v, expected 2", table.GetIncarnation(testKey), err)
	}
}

func TestSavedEntryIsDeadOnlyIfItsAddressIsUnused(t *testing.T) {
	saved := newOpenTable()
	listTickles(saved)
	// The entry stays unverified through a handoff.
	var restored, table Table
	if err := errors.Join(restored.AddUnverified(saved.Encode()), table.Decode(restored.Encode())); err != nil {
		t.Fatal(err)
	}
	for round := range 2 * maxResetCount {
		tickles, needsRepetition := table.ListResets(firstIsDead{})
		if slices.Contains(tickles, Tickle{Key: testKey, IsSYN: true}) || !needsRepetition || isAnsweredWithReset(&table) {
			t.Fatalf("round %d lists %v with needsRepetition %t, expected no SYN, a repetition and no RST", round, tickles, needsRepetition)
		}
	}
	if tickles, _ := table.ListResets(firstIsDead{isAddressUnused: true}); len(tickles) != 1 || !isAnsweredWithReset(&table) {
		t.Fatalf("with an unused address the tickles are %v, expected one and a RST", tickles)
	}
}

func TestSavedEntryBehindAFirewallGetsASYNAndNoReset(t *testing.T) {
	var table Table
	if err := table.AddUnverified(newOpenTable().Encode()); err != nil {
		t.Fatal(err)
	}
	listTickles(&table)
	if tickles := listTickles(&table); !slices.Equal(tickles, []Tickle{{Key: testKey, IsSYN: true}}) || isAnsweredWithReset(&table) {
		t.Fatalf("the second round lists %v, expected a SYN whose answer is left to the address's holder", tickles)
	}
}

func TestSweepContinuesTheTickleSYNs(t *testing.T) {
	table := newOpenTable()
	for range maxResetCount {
		listTickles(table)
	}
	tickles := append(table.Sweep(), table.Sweep()...)
	if !slices.Contains(tickles, Tickle{Key: testKey, IsSYN: true}) {
		t.Fatalf("two sweeps list %v, expected a SYN", tickles)
	}
}

func TestGatewayPacketVerifiesASavedEntry(t *testing.T) {
	var table Table
	if err := table.AddUnverified(newOpenTable().Encode()); err != nil {
		t.Fatal(err)
	}
	table.TrackInbound(testKey, 1, ack)
	if len(listTickles(&table)) != 1 || !isAnsweredWithReset(&table) {
		t.Fatal("the verdict alone did not reset a verified connection")
	}
}

type allAreHeard struct{ firstIsDead }

func (allAreHeard) HasVerdict(model.IncarnationID) bool { return false }
func (allAreHeard) IsHeard(model.IncarnationID) bool    { return true }

func TestHeardGatewayVerifiesASavedEntry(t *testing.T) {
	var table Table
	if err := table.AddUnverified(newOpenTable().Encode()); err != nil {
		t.Fatal(err)
	}
	table.ListResets(allAreHeard{})
	if len(listTickles(&table)) != 1 || !isAnsweredWithReset(&table) {
		t.Fatal("the verdict alone did not reset the connection of a gateway that was heard")
	}
}

func TestSYNIsOldOnlyAfterAFIN(t *testing.T) {
	for name, test := range map[string]struct {
		previous           header.TCPFlags
		sequence           seqnum.Value
		isForwarded, isOld bool
	}{
		"retransmission":                   {header.TCPFlagSyn, 7, true, false},
		"duplicate after a FIN":            {fin, 7, false, true},
		"forwarded after a FIN":            {fin, 8, true, true},
		"new connection":                   {fin, 8, false, false},
		"repetition after a gateway's RST": {header.TCPFlagRst, 7, false, false},
	} {
		table := newOpenTable()
		table.TrackSYN(testKey, 7)
		table.TrackInbound(testKey, 1, test.previous)
		if isOld := table.IsOldSYN(testKey, test.sequence, test.isForwarded); isOld != test.isOld {
			t.Errorf("%s: IsOldSYN is %t, expected %t", name, isOld, test.isOld)
		}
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
