package replay

import (
	"bytes"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/model"
)

func TestProbeIsNoPartOfTheStream(t *testing.T) {
	stream := bytes.Repeat([]byte{7}, 100)
	for name, expected := range map[string][]byte{"after the stream": stream, "in a record without the stream": nil} {
		record := NewFromProgress(model.Progress{Received: uint32(first)})
		record.TrackGuestSegment(newGuestSegment(expected, 0, len(expected)), MaxSize)
		record.TrackGatewaySegment(&Segment{Acknowledgment: first + 100, Flags: header.TCPFlagAck})
		record.TrackGuestSegment(&Segment{Sequence: first + 99, Flags: header.TCPFlagAck, Payload: []byte{0}}, MaxSize)
		if data := record.ReadBytes(first+99, MaxSize); !bytes.Equal(data, expected[min(99, len(expected)):]) {
			t.Errorf("%s: the record has %v at the probe's sequence number, expected only the stream's byte", name, data)
		}
	}
}
