package statefile

import "testing"

func FuzzDecodeState(f *testing.F) {
	f.Add([]byte("\x14\x12\x12\x0a\x100123456789abcdef"))
	f.Fuzz(func(t *testing.T, records []byte) {
		_, connections, _ := decodeState(append([]byte(fileHeader), records...), New("").placements)
		for id, data := range connections {
			if len(data) > len(records) {
				t.Fatalf("VM %s has %d bytes of connections from %d bytes of records", id, len(data), len(records))
			}
		}
	})
}
