package replay

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// first wraps within each test's stream.
const first = seqnum.Value(1<<32 - 1000)

func newGuestSegment(stream []byte, start, end int) *Segment {
	return &Segment{Sequence: first + seqnum.Value(start), Flags: header.TCPFlagAck, Payload: stream[start:end]}
}

// The reference has one flag for each byte. No gap may show, since it holds the bytes of the ring's previous user.
func TestRecordReturnsExactlyTheStoredBytes(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		stream, isStored := make([]byte, 4000), make([]bool, 4001)
		for index := range stream {
			stream[index] = byte(random.Uint32())
		}
		record, confirmed := NewFromProgress(model.Progress{Received: uint32(first)}), 0
		for step := range 60 {
			start := confirmed + random.IntN(len(stream)-confirmed)
			end := min(start+1+random.IntN(300), len(stream))
			record.TrackGuestSegment(newGuestSegment(stream, start, end), MaxSize)
			for index := start; index < end; index++ {
				isStored[index] = true
			}
			if step%10 == 9 {
				confirmed += random.IntN(400)
				record.DiscardBefore(first + seqnum.Value(confirmed))
				record = Decode(record.Encode(MaxSize, time.Second), time.Second)
			}
			position := confirmed + random.IntN(len(stream)-confirmed)
			for end = position; isStored[end]; {
				end++
			}
			if data := record.ReadBytes(first+seqnum.Value(position), MaxSize); !bytes.Equal(data, stream[position:end]) {
				t.Fatalf("seed %d: the record has %d bytes at %d, expected %d of the stream", seed, len(data), position, end-position)
			}
		}
		record.Clear()
	}
}

func TestCoverageNeedsEachAcknowledgedByte(t *testing.T) {
	stream := bytes.Repeat([]byte{7}, 300)
	record := NewFromProgress(model.Progress{Received: uint32(first)})
	// The limit leaves the newest 150 bytes.
	for start := 0; start < len(stream); start += 100 {
		record.TrackGuestSegment(newGuestSegment(stream, start, start+100), 150-record.Size())
	}
	record.TrackGatewaySegment(&Segment{Acknowledgment: first + 100, Flags: header.TCPFlagAck})
	for position, expected := range map[seqnum.Value]bool{0: false, 99: false, 100: true, 150: true, 300: true} {
		if _, _, isCovered := record.FindBytes(first + position); isCovered != expected || record.Size() != 150 {
			t.Errorf("isCovered is %t at %d with %d bytes, expected %t with 150", isCovered, position, record.Size(), expected)
		}
	}
	// An acknowledged FIN that the record lacks must not pass for an open stream.
	record.TrackGatewaySegment(&Segment{Acknowledgment: first + 301, Flags: header.TCPFlagAck})
	if _, _, isCovered := record.FindBytes(first + 150); isCovered {
		t.Error("the record covers a FIN that it has not seen")
	}
	record.TrackGuestSegment(&Segment{Sequence: first + 300, Flags: header.TCPFlagAck | header.TCPFlagFin}, 0)
	if size, hasFin, isCovered := record.FindBytes(first + 150); size != 150 || !hasFin || !isCovered {
		t.Errorf("the result is %d, %t, %t, expected 150 bytes and the FIN", size, hasFin, isCovered)
	}
}

func FuzzDecode(f *testing.F) {
	record := NewFromProgress(model.Progress{Received: uint32(first)})
	record.TrackGuestSegment(newGuestSegment(make([]byte, 100), 10, 100), MaxSize)
	seed, _ := proto.Marshal(record.Encode(MaxSize, time.Second))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var message ovgatev1.ReplayRecord
		if proto.Unmarshal(encoded, &message) != nil {
			return
		}
		decoded := Decode(&message, time.Second)
		if decoded == nil {
			return
		}
		defer decoded.Clear()
		if data := decoded.ReadBytes(decoded.start, MaxSize); len(data) > len(encoded) || decoded.Size() > MaxSize {
			t.Errorf("%d encoded bytes give %d readable ones in a record of %d", len(encoded), len(data), decoded.Size())
		}
	})
}
