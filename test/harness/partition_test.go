package harness

import (
	"slices"
	"strings"
	"testing"
)

func TestWinningSide(t *testing.T) {
	all := strings.Fields("control-0 control-1 control-2 gateway-0 gateway-1 gateway-2 gateway-3 host-0 host-1 host-2 host-3")
	for names, isExpectedToWin := range map[string]bool{
		"host-0 host-1 host-2 control-0 control-1":              true,
		"host-0 host-1 host-2 gateway-0 gateway-1":              true,
		"control-0 control-1 gateway-0 gateway-1 gateway-2":     true,
		"host-0 host-1 host-2 host-3 control-0 gateway-0":       false,
		"host-0 host-1 control-0 control-1 gateway-0 gateway-1": false,
		"host-0 host-1 control-0 gateway-0 gateway-1 gateway-2": false,
	} {
		side := strings.Fields(names)
		others := slices.DeleteFunc(slices.Clone(all), func(name string) bool { return slices.Contains(side, name) })
		if wins := slices.Equal(Partition{side, others}.FindWinningSide(), side); wins != isExpectedToWin {
			t.Errorf("side %v wins: %t, expected %t", side, wins, isExpectedToWin)
		}
	}
}
