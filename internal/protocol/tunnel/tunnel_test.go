package tunnel

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

var sampleHeader = Header{HopCount: 2, VNI: 0xABCDEF, VM: model.VMID{1, 2, 15: 16}, Epoch: 1<<40 + 3, Incarnation: 9}

func encodeSample() []byte {
	datagram := make([]byte, HeaderSize)
	sampleHeader.Encode(datagram)
	return append(datagram, "payload"...)
}

func TestParse(t *testing.T) {
	insertOption := func(optionType byte) []byte {
		datagram := slices.Insert(encodeSample(), baseHeaderSize, 0x01, 0x02, optionType, 0)
		datagram[0]++
		return datagram
	}
	setByte := func(index int, value byte) []byte {
		datagram := encodeSample()
		datagram[index] = value
		return datagram
	}
	for name, test := range map[string]struct {
		datagram []byte
		expected error
	}{
		"valid":                   {encodeSample(), nil},
		"unknown option":          {insertOption(0x01), nil},
		"reserved option bits":    {setByte(11, 0xE9), nil},
		"unknown critical option": {insertOption(0x81), ErrUnknownOption},
		"version 1":               {setByte(0, 0x4A), ErrMalformed},
		"option past the header":  {setByte(0, 9), ErrMalformed},
		"truncated":               {encodeSample()[:HeaderSize-1], ErrMalformed},
		"no option":               {setByte(0, 0), ErrMissingOption},
		"Ethernet":                {setByte(2, 0x65), ErrUnknownPayload},
	} {
		var header Header
		payload, err := Parse(test.datagram, &header)
		if !errors.Is(err, test.expected) || err == nil && (header != sampleHeader || string(payload) != "payload") {
			t.Errorf("%s: %+v, %q, %v; expected error %v", name, header, payload, err, test.expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(encodeSample())
	f.Add(AppendControlHeader(nil))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		var header, again Header
		if _, err := Parse(datagram, &header); err != nil || header.Control {
			return
		}
		encoded := make([]byte, HeaderSize)
		header.Encode(encoded)
		if _, err := Parse(encoded, &again); err != nil || again != header {
			t.Errorf("%+v was encoded and parsed as %+v, %v", header, again, err)
		}
	})
}

func TestBatchesKeepDatagramBoundaries(t *testing.T) {
	listen := func() *Socket {
		socket, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"), SocketOptions{})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { socket.Close() })
		return socket
	}
	source, destination := listen(), listen()
	sizes := append(slices.Repeat([]int{1400}, 70), 30, 1400, 1, 2, 3, 3, 3, 2, 2)
	received := make(chan []byte, len(sizes))
	go destination.NewReceiver(2).Run(func(from netip.AddrPort, datagram []byte) {
		if from == source.Endpoint() {
			received <- bytes.Clone(datagram)
		}
	}, nil)
	sender := source.NewSender()
	for index, size := range sizes {
		copy(sender.Reserve(destination.Endpoint(), size), bytes.Repeat([]byte{byte(index)}, size))
	}
	sender.Flush()
	for index, size := range sizes {
		select {
		case datagram := <-received:
			if len(datagram) <= maxPaddedSize {
				datagram = bytes.TrimRight(datagram, "\x00")
			}
			if !bytes.Equal(datagram, bytes.Repeat([]byte{byte(index)}, size)) {
				t.Fatalf("datagram %d has %d bytes of %d, expected %d of %d", index, len(datagram), datagram[0], size, index)
			}
		case <-time.After(10 * time.Second):
			t.Fatalf("datagram %d did not arrive", index)
		}
	}
}
