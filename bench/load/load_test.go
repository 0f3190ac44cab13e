package load

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"time"
)

func TestReceiveStreamDetectsAlterations(t *testing.T) {
	const start = payload(payloadPeriod - 100)
	offset := start
	stream := slices.Concat(offset.takeBytes(chunkBytes), offset.takeBytes(chunkBytes))
	corrupted := bytes.Clone(stream)
	corrupted[chunkBytes+1] ^= 1
	for name, received := range map[string][]byte{
		"intact":     stream,
		"corrupted":  corrupted,
		"dropped":    stream[chunkBytes:],
		"duplicated": slices.Concat(stream[:chunkBytes], stream),
	} {
		err := start.receiveStream(bytes.NewReader(received), func(int) error { return nil })
		if errors.Is(err, io.EOF) != (name == "intact") {
			t.Errorf("the %s stream ended with %v", name, err)
		}
	}
}

func TestSinkConfirmsOnlyVerifiedBytes(t *testing.T) {
	client, guest := net.Pipe()
	go func() {
		defer guest.Close()
		_ = serveSink(guest)
	}()
	go func() {
		offset := payload(7)
		_ = binary.Write(client, binary.BigEndian, offset)
		for range confirmationBytes / chunkBytes {
			_, _ = client.Write(offset.takeBytes(chunkBytes))
		}
		_ = (offset + 1).sendStream(client)
	}()
	if confirmations, err := io.ReadAll(client); len(confirmations) != 1 || err != nil {
		t.Errorf("received %d confirmations and error %v, expected 1 and none", len(confirmations), err)
	}
}

func TestComputeStall(t *testing.T) {
	log := messageLog{scheduledTimes: []int64{10, 30, 40, 200}, echoTimes: []int64{11, 105, 107}}
	for _, test := range []struct {
		resumeTime int64
		stall      time.Duration
		isKnown    bool
	}{{5, 0, true}, {20, 0, true}, {100, 7, true}, {300, 0, false}} {
		if stall, isKnown := log.computeStall(test.resumeTime); stall != test.stall || isKnown != test.isKnown {
			t.Errorf("stall after %d is %d (known: %t), expected %d (%t)", test.resumeTime, stall, isKnown, test.stall, test.isKnown)
		}
	}
}
