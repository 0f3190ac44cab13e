package resolver

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestTranslateAddress(t *testing.T) {
	for discovered, expected := range map[string]string{
		"192.0.0.170 64:ff9b::c000:aa": "64:ff9b::a01:203",
		"2001:db8:1:2:c0:0:ab00:0":     "2001:db8:1:2:a:102:300:0",
		"2001:db8:1:2c0:0:aa::":        "2001:db8:1:20a:1:203::",
		"2001:db8:1:c000:0:aa00::":     "2001:db8:1:a01:2:300::",
		"2001:db8:1c0:0:aa::":          "2001:db8:10a:102:3::",
		"2001:db8:c000:aa::":           "2001:db8:a01:203::",
		"2001:db8::1 ::ffff:c000:aa":   "invalid IP",
	} {
		if actual, _ := translateAddress(strings.Fields(discovered), netip.MustParseAddr("10.1.2.3")); actual.String() != expected {
			t.Errorf("%s translates to %s, expected %s", discovered, actual, expected)
		}
	}
}

func TestNAT64IsOnlyForAnAddressWithoutARoute(t *testing.T) {
	for name, scenario := range map[string]struct {
		hasRoute             bool
		lookupTime, duration time.Duration
		expected             []string
	}{
		"refused":     {hasRoute: true, expected: []string{"10.1.2.3:1"}},
		"no route":    {lookupTime: time.Millisecond, duration: time.Millisecond, expected: []string{"10.1.2.3:1", "[64:ff9b::a01:203]:1"}},
		"slow lookup": {lookupTime: time.Second, duration: discoveryTimeout, expected: []string{"10.1.2.3:1"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			cache := &Cache{lookupHost: func(string) ([]string, error) {
				time.Sleep(scenario.lookupTime)
				return []string{"64:ff9b::c000:aa"}, nil
			}}
			var dialed []string
			start := time.Now()
			_, err := cache.WrapNAT64(func(_ context.Context, network, address string) (net.Conn, error) {
				if network == "tcp" {
					dialed = append(dialed, address)
				} else if scenario.hasRoute {
					socket, _ := net.Pipe()
					return socket, nil
				}
				return nil, errors.New("failed")
			})(t.Context(), "tcp", "10.1.2.3:1")
			if err == nil || !slices.Equal(dialed, scenario.expected) || time.Since(start) != scenario.duration {
				t.Errorf("%s: dialed %q in %v with error %v, expected %q in %v", name, dialed, time.Since(start), err, scenario.expected, scenario.duration)
			}
			time.Sleep(scenario.lookupTime)
		})
	}
}
