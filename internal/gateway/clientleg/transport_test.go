package clientleg

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
)

// FuzzTransport checks that reads return the input unchanged, and that none spans two TLS records.
func FuzzTransport(f *testing.F) {
	f.Add([]byte("\x17\x03\x03\x00\x02ab\x17\x03\x03\x00\x00\x17\x03\x03\xff\xffcd"), uint8(3), uint8(200))
	f.Fuzz(func(t *testing.T, input []byte, partSize, bufferSize uint8) {
		var transport Transport
		var output []byte
		buffer, recordEnd := make([]byte, int(bufferSize)+1), 0
		for part := range slices.Chunk(input, int(partSize)+1) {
			for transport.input = part; len(transport.input) > 0; {
				if len(output) == recordEnd {
					if recordEnd += recordHeaderSize; recordEnd <= len(input) {
						recordEnd += int(binary.BigEndian.Uint16(input[recordEnd-2:]))
					}
				}
				count, err := transport.Read(buffer)
				if output = append(output, buffer[:count]...); count == 0 || err != nil || len(output) > recordEnd {
					t.Fatalf("a read of %d bytes with error %v ended at offset %d, in a record that ends at %d", count, err, len(output), recordEnd)
				}
			}
		}
		if _, err := transport.Read(buffer); !errors.Is(err, errWouldBlock) || !bytes.Equal(output, input) {
			t.Fatalf("the reads returned %x and then %v, expected %x and errWouldBlock", output, err, input)
		}
	})
}
