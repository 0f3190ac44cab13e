package cli

import (
	"slices"
	"strings"
	"testing"
)

func TestWholeListingInPlaceOfALaterPageRepeatsNoItem(t *testing.T) {
	items, err := collectPages(strings.Compare, func(token string) ([]string, string, error) {
		if token == "" {
			return []string{"a", "b"}, "b", nil
		}
		return []string{"a", "b", "c"}, "", nil
	})
	if expected := []string{"a", "b", "c"}; err != nil || !slices.Equal(items, expected) {
		t.Fatalf("the items are %q with error %v, expected %q", items, err, expected)
	}
}
