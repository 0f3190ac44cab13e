package cli

import (
	"strings"
	"testing"
	"time"
)

func FuzzLongDuration(f *testing.F) {
	examples := map[string]time.Duration{"30d": 30 * day, "1d12h": 36 * time.Hour, "90m": 90 * time.Minute, "0": 0, "010d": 10 * day}
	for text := range examples {
		f.Add(text)
	}
	for _, text := range []string{"", "d", "1.5d", "-1d", "1d-1h", "1h1d", "65535d2562047h", "999999d"} {
		if new(longDuration).Set(text) == nil {
			f.Errorf("%q was accepted", text)
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		var parsed longDuration
		err := parsed.Set(text)
		expected, isValid := examples[text]
		if standard, standardErr := time.ParseDuration(text); standardErr == nil {
			expected, isValid = standard, true
		}
		if isValid && (err != nil || time.Duration(parsed) != expected) || strings.Contains(text, "d") && parsed < 0 {
			t.Errorf("%q is %s with the error %v, expected %s", text, time.Duration(parsed), err, expected)
		}
	})
}
