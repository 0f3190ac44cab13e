package frame

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// decodeInParts describes the frames of input, which it passes in parts of partSize bytes.
func decodeInParts(input []byte, partSize int) (description string) {
	var decoder Decoder
	for part := range slices.Chunk(input, partSize) {
		for len(part) > 0 {
			decoded, rest, err := decoder.Next(part)
			switch part = rest; {
			case err != nil:
				return description + err.Error()
			case decoded.Type == TypeData:
				description += string(decoded.Payload)
			case decoded.Type != 0:
				description += fmt.Sprintf("<%d %x>", decoded.Type, decoded.Payload)
			}
		}
	}
	return description
}

func encodeSample() []byte {
	encoded := append(AppendHeader(nil, TypeData, 5), "hello"...)
	encoded = AppendHeader(AppendCredit(AppendHeader(encoded, TypeData, 0), 258), TypeFin, 0)
	return AppendHeader(encoded, TypeReset, MaxControlSize+1)
}

func TestDecoderAcceptsAnySplit(t *testing.T) {
	const expected = "hello<7 00000102><4 >frame of type 5 has 8193 payload bytes, the limit is 8192"
	for partSize := 1; partSize <= 30; partSize++ {
		if actual := decodeInParts(encodeSample(), partSize); actual != expected {
			t.Errorf("parts of %d bytes: %q, expected %q", partSize, actual, expected)
		}
	}
}

func FuzzDecoder(f *testing.F) {
	f.Add(encodeSample(), uint8(3))
	f.Fuzz(func(t *testing.T, input []byte, partSize uint8) {
		if whole, split := decodeInParts(input, len(input)+1), decodeInParts(input, int(partSize)+1); whole != split {
			t.Errorf("whole input gives %q, split input %q", whole, split)
		}
		if first, err := ReadControl(bytes.NewReader(input), TypeOpen); err == nil && !bytes.HasPrefix(input[HeaderSize:], first.Payload) {
			t.Errorf("ReadControl returned %x for %x", first.Payload, input)
		}
	})
}

func FuzzVerdictDatagrams(f *testing.F) {
	answer, _ := EncodeVerdictAnswer(&ovgatev1.VerdictAnswer{Incarnation: 7})
	f.Add(answer)
	f.Add(EncodeVerdictQuery(7))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		incarnation, isQuery := ParseVerdictQuery(datagram)
		if _, err := ParseVerdictAnswer(datagram); err == nil && isQuery {
			t.Errorf("%x is both a query and an answer", datagram)
		}
		if isQuery && !bytes.Equal(EncodeVerdictQuery(incarnation)[:13], datagram[:13]) {
			t.Errorf("query %x was parsed as incarnation %s", datagram[:13], incarnation)
		}
	})
}

func TestWindowGrowsOnlyWhenCreditIsTheLimit(t *testing.T) {
	for _, test := range []struct {
		name         string
		roundTrip    time.Duration
		isBacklogged bool
		expectedSize int
	}{
		{"long path", 100 * time.Millisecond, false, MaxWindow},
		{"slow sender", 5 * time.Second, false, InitialCredit},
		{"slow consumer", time.Millisecond, true, InitialCredit},
	} {
		var window Window
		credit, now := InitialCredit, time.Duration(0)
		for range 200 {
			size := min(credit, window.Size()/4)
			if test.isBacklogged {
				size = credit
			}
			if err := window.Receive(size); err != nil {
				t.Fatalf("%s: %v", test.name, err)
			}
			now += test.roundTrip / 4
			credit += window.Consume(min(window.Buffered(), window.Size()/4), now, MaxWindow) - size
		}
		if window.Size() != test.expectedSize {
			t.Errorf("%s: size is %d, expected %d", test.name, window.Size(), test.expectedSize)
		}
		if window.Receive(credit+1) == nil {
			t.Errorf("%s: %d bytes were accepted with a credit of %d", test.name, credit+1, credit)
		}
	}
}

func TestLargeWindowReturnsASlowConsumersCreditInSmallSteps(t *testing.T) {
	var window Window
	window.Extend(MaxWindow)
	if err := window.Receive(MaxWindow); err != nil {
		t.Fatal(err)
	}
	const rate, maxWait = 1000, 20
	for second, creditAt := 0, 0; second < 1000; second++ {
		if window.Consume(rate, time.Duration(second)*time.Second, MaxWindow) > 0 {
			creditAt = second
		} else if second-creditAt > maxWait {
			t.Fatalf("no credit from %d s to %d s at %d bytes per second", creditAt, second, rate)
		}
	}
}
