//go:build unix

package admission

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// Each handler serves the next request, so that all are unfinished at once.
func TestOnlyALargeBodyWithoutALengthCountsAsTheLargest(t *testing.T) {
	const requestCount = 8
	allowance := Allowance{RequestBytes: 1 << 20, TotalBytes: 2 << 20, RequestCount: requestCount}
	for size, expectedCount := range map[int]int{0: requestCount, 100: requestCount, 2 * maxWaitingBodyBytes: 2} {
		var budgets Budgets
		servedCount := 0
		var serveNext func()
		serveNext = func() {
			request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(strings.Repeat("x", size)))
			request.ContentLength = -1
			_ = budgets.ServeRequest(httptest.NewRecorder(), request, "caller", allowance, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				if body, err := io.ReadAll(request.Body); err != nil || len(body) != size {
					t.Errorf("the handler read %d bytes with error %v, expected %d", len(body), err, size)
				}
				servedCount++
				if servedCount < requestCount {
					serveNext()
				}
			}))
		}
		serveNext()
		if servedCount != expectedCount {
			t.Errorf("%d requests of %d bytes were served at once, expected %d", servedCount, size, expectedCount)
		}
	}
}
