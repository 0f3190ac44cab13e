package cli

import (
	"encoding/binary"
	"slices"
	"testing"
)

func TestProcargsYieldOnlyTheArguments(t *testing.T) {
	const words = "/usr/bin/ssh\x00\x00\x00\x00ssh\x00-o\x00ProxyCommand=own proxy\x00\x00db.ovgate\x00HOME=/Users/test\x00"
	for count, expected := range map[uint32][]string{0: nil, 1: nil, 5: {"-o", "ProxyCommand=own proxy", "", "db.ovgate"}, 100: nil} {
		if actual := parseProcargs(append(binary.NativeEndian.AppendUint32(nil, count), words...)); !slices.Equal(actual, expected) {
			t.Errorf("a count of %d gives %q, expected %q", count, actual, expected)
		}
	}
	if actual := parseProcargs(nil); actual != nil {
		t.Errorf("an empty value gives %q", actual)
	}
}
