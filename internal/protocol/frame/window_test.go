package frame

import (
	"testing"
	"time"
)

// A guest leaves the last bytes of its window unused if they are less than a segment.
func TestSmallWindowReturnsCreditAfterAPause(t *testing.T) {
	const size = InitialCredit / 4
	var window Window
	if err := window.Shrink(InitialCredit-size, size); err != nil {
		t.Fatal(err)
	}
	granted := 0
	for index, count := range []int{1, size - 1000} {
		if err := window.Receive(count); err != nil {
			t.Fatal(err)
		}
		granted += window.Consume(count, time.Duration(index)*shrinkPeriod, size)
	}
	if granted == 0 {
		t.Errorf("a window of %d bytes returned no credit, although only 999 remain", size)
	}
}
