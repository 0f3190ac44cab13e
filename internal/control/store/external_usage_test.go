package store

import "testing"

func TestUnstatedQuotaNeverCountsAsFull(t *testing.T) {
	for _, test := range []struct {
		usedBytes, quotaBytes int64
		expected              Usage
	}{
		{1 << 20, 0, Usage{1 << 20, 3 << 29}},
		{1600 << 20, 0, Usage{}},
		{1600 << 20, -1, Usage{}},
		{1600 << 20, 8 << 30, Usage{1600 << 20, 6 << 30}},
	} {
		if usage := computeExternalUsage(test.usedBytes, test.quotaBytes); usage != test.expected {
			t.Errorf("usage is %+v for %+v", usage, test)
		}
	}
}
