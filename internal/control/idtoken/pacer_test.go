package idtoken

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestFetchPacerSpacesEachTenantSeparately(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pacer FetchPacer
		expectDelay := func(tenant string, expected time.Duration) {
			t.Helper()
			startTime := time.Now()
			if err := pacer.WaitForFetch(t.Context(), tenant); err != nil || time.Since(startTime) != expected {
				t.Errorf("tenant %s waited %s with error %v, expected %s", tenant, time.Since(startTime), err, expected)
			}
		}
		expectDelay("red", 0)
		expectDelay("blue", 0)
		canceled, cancel := context.WithCancel(t.Context())
		if cancel(); pacer.WaitForFetch(canceled, "red") == nil {
			t.Error("a canceled wait succeeded, expected an error")
		}
		expectDelay("red", minFetchInterval)
		expectDelay("blue", 0)
	})
}
