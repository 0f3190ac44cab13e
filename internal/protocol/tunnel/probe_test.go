package tunnel

import (
	"bytes"
	"testing"
	"time"
)

func encodeProbe(probe Probe) []byte {
	datagram := bytes.Repeat([]byte{0xFF}, int(probe.Size))
	probe.Encode(datagram)
	return datagram
}

func TestProbeSurvivesPaddingButNotTruncation(t *testing.T) {
	expected := Probe{IsReceipt: true, IsCongested: true, Incarnation: 7, Position: 1 << 40, SentAt: time.Hour, Size: 1400, BusyTime: 12 * time.Millisecond}
	datagram := encodeProbe(expected)
	if probe, isProbe := ParseProbe(append(datagram, 0, 0)); !isProbe || probe != expected {
		t.Errorf("ParseProbe returned %+v, %t, expected %+v", probe, isProbe, expected)
	}
	if _, isProbe := ParseProbe(datagram[:len(datagram)-1]); isProbe {
		t.Error("ParseProbe accepted a datagram that is shorter than its size field")
	}
	if bytes.Contains(datagram[ProbeSize:], []byte{0xFF}) {
		t.Error("the padding holds the buffer's earlier contents")
	}
}

func FuzzParseProbe(f *testing.F) {
	f.Add(encodeProbe(Probe{Incarnation: 1, Position: 2, SentAt: 3, Size: ProbeSize}))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		probe, isProbe := ParseProbe(datagram)
		if !isProbe {
			return
		}
		if _, err := Parse(datagram, &Header{}); err == nil {
			t.Error("Parse accepted a probe")
		}
		if decoded, _ := ParseProbe(encodeProbe(probe)); decoded != probe {
			t.Errorf("%+v became %+v after encoding", probe, decoded)
		}
	})
}
