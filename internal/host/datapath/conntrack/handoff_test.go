package conntrack

import "testing"

// A guest behind a stateful firewall answers only the SYN, and may stay on each host for less than ResetInterval.
func TestTicklesAlternateAcrossHandoffs(t *testing.T) {
	table := newOpenTable()
	for index, expectsSYN := range []bool{false, true, false, true} {
		if tickles := listTickles(table); len(tickles) != 1 || tickles[0].IsSYN != expectsSYN {
			t.Fatalf("host %d sends the tickles %v, expected one with IsSYN %t", index, tickles, expectsSYN)
		}
		next := &Table{}
		if err := next.Decode(table.Encode()); err != nil {
			t.Fatal(err)
		}
		table = next
	}
}
