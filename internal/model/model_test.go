package model

import (
	"strings"
	"testing"
)

func FuzzParseVMID(f *testing.F) {
	f.Add(VMID{0xAB, 1}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ParseVMID(text); err == nil && id.String() != strings.ToLower(text) {
			t.Errorf("%q parses as %s", text, id)
		}
	})
}
