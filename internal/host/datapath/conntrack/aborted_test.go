package conntrack

import (
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// abortFirstRequest resets a request at sequence number 100 with acknowledgment number 500, after a reply of 20 bytes.
func abortFirstRequest(table *Table, key Key) (encoded []byte) {
	table.TrackInbound(key, 1, header.TCPFlagSyn)
	table.TrackSYN(key, 99)
	table.TrackGatewayNumbers(key, 100, 500)
	encoded = table.TrackAbort(key, header.TCPFlagRst|header.TCPFlagAck, 520, 110)
	table.TrackOutbound(key, header.TCPFlagRst|header.TCPFlagAck)
	return encoded
}

func TestDecodedAbortRejectsOnlyItsOwnConnection(t *testing.T) {
	var source, fromHandoff, fromFile Table
	key := Key{GuestPort: 80}
	if err := fromFile.AddUnverified(abortFirstRequest(&source, key)); err != nil {
		t.Fatal(err)
	}
	if err := fromHandoff.Decode(source.Encode()); err != nil {
		t.Fatal(err)
	}
	for name, table := range map[string]*Table{"handoff": &fromHandoff, "file": &fromFile} {
		if !table.RejectAfterAbort(key, header.TCPFlagAck, 100, 500) || table.RejectAfterAbort(key, header.TCPFlagAck, 7000, 9000) {
			t.Errorf("%s: expected RejectAfterAbort for the request, and not for a later connection", name)
		}
		for range abortedSweepCount {
			table.Sweep()
		}
		if size := len(table.Encode()); size != 0 {
			t.Errorf("%s: the encoding has %d bytes after the cookie's lifetime, expected 0", name, size)
		}
	}
}

func TestAbortBeforeTheFirstSegmentOnANewHost(t *testing.T) {
	var table Table
	key := Key{GuestPort: 80}
	if err := table.Decode(AppendConnection(nil, key, 1)); err != nil {
		t.Fatal(err)
	}
	table.TrackAbort(key, header.TCPFlagRst|header.TCPFlagAck, 500, 110)
	if !table.RejectAfterAbort(key, header.TCPFlagAck, 100, 500) || table.RejectAfterAbort(key, header.TCPFlagAck, 100, 600) {
		t.Error("expected RejectAfterAbort only if the gateway would have accepted the RST")
	}
	if table.TrackAbort(Key{GuestPort: 81}, header.TCPFlagRst|header.TCPFlagAck, 500, 110) != nil {
		t.Error("a RST without a connection has a record")
	}
}

func TestEncodingHasTheNewestAbortsOfEachGateway(t *testing.T) {
	var source, destination Table
	cutOffKey := Key{Gateway: [4]byte{1}}
	abortFirstRequest(&source, cutOffKey)
	for port := range uint16(2 * maxEncodedAbortCount) {
		abortFirstRequest(&source, Key{GatewayPort: port})
	}
	if err := destination.Decode(source.Encode()); err != nil {
		t.Fatal(err)
	}
	for key, expected := range map[Key]bool{cutOffKey: true, {GatewayPort: maxEncodedAbortCount}: true, {GatewayPort: maxEncodedAbortCount - 1}: false} {
		if destination.RejectAfterAbort(key, header.TCPFlagAck, 100, 500) != expected {
			t.Errorf("RejectAfterAbort(%v) is %t, expected %t", key, !expected, expected)
		}
	}
}

func TestAbortAfterTheGuestsFinOutlastsTheHostTimeout(t *testing.T) {
	var source, destination Table
	key := Key{GuestPort: 80}
	source.TrackInbound(key, 1, header.TCPFlagSyn)
	source.TrackOutbound(key, header.TCPFlagFin|header.TCPFlagAck)
	if err := destination.Decode(source.TrackAbort(key, header.TCPFlagRst|header.TCPFlagAck, 500, 110)); err != nil {
		t.Fatal(err)
	}
	for range 5 * time.Minute / SweepInterval {
		destination.Sweep()
	}
	if !destination.RejectAfterAbort(key, header.TCPFlagAck, 109, 500) {
		t.Error("the record has ended within 5 min")
	}
}

func TestStaleHalfClosedEntryPassesANewSYN(t *testing.T) {
	var saved, restarted Table
	key := Key{GuestPort: 80}
	saved.TrackInbound(key, 1, header.TCPFlagFin)
	if err := restarted.AddUnverified(saved.Encode()); err != nil {
		t.Fatal(err)
	}
	if restarted.IsOldSYN(key, 5000, false) {
		t.Error("IsOldSYN is true for an unknown sequence number, expected false")
	}
}

func TestTrimmedEncodingKeepsConnectionsAndTheNewestAborts(t *testing.T) {
	const abortCount, keptCount = 2000, 200
	var source Table
	live := Key{GuestPort: 22}
	source.TrackInbound(live, 1, header.TCPFlagAck)
	for port := range uint16(abortCount) {
		key := Key{GatewayPort: port, GuestPort: 80}
		source.TrackInbound(key, 1, header.TCPFlagSyn)
		source.TrackAbort(key, header.TCPFlagRst|header.TCPFlagAck, 500, 110)
		source.TrackOutbound(key, header.TCPFlagRst|header.TCPFlagAck)
	}
	for _, maxCount := range []int{0, keptCount} {
		var destination Table
		data := TrimEncoding(source.Encode(), maxCount*RecordSize)
		if err := destination.Decode(data); err != nil || len(data) != max(1, maxCount)*RecordSize || destination.GetIncarnation(live) != 1 {
			t.Fatalf("maxCount %d: %d bytes, %d connections, error %v", maxCount, len(data), destination.Len(), err)
		}
		for age := range uint16(maxCount / 2) {
			if !destination.RejectAfterAbort(Key{GatewayPort: abortCount - 1 - age, GuestPort: 80}, header.TCPFlagAck, 109, 500) {
				t.Fatalf("the record with %d successors is missing", age)
			}
		}
	}
}

func TestProgressEndsWithTheConnectionForEarlierVersions(t *testing.T) {
	var source, destination Table
	key := Key{GuestPort: 80}
	source.TrackInbound(key, 7, header.TCPFlagSyn)
	source.TrackSYN(key, 100)
	data := source.TrackProgress(key, header.TCPFlagAck, 101, 500)
	if err := destination.Decode(data[len(data)-RecordSize:]); err != nil || destination.GetIncarnation(key) != 7 {
		t.Errorf("the last record has incarnation %d and the error %v, expected 7", destination.GetIncarnation(key), err)
	}
}
