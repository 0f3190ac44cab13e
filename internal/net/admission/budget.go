//go:build unix

package admission

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
)

const (
	// These bound the requests that wait for one caller's budget.
	maxWaitingRequestCount = 256
	maxWaitingBodyBytes    = 16 << 10
	maxBudgetWait          = 5 * time.Second
)

// Allowance states what the requests of one authenticated caller may hold at a time.
type Allowance struct {
	// RequestBytes limits one body, and TotalBytes all bodies together. A zero RequestBytes is for streams,
	// whose handler must limit each message.
	RequestBytes, TotalBytes int64
	RequestCount             int
	// TransferTimeout, unless zero, limits the time in which a body is read and its response written.
	TransferTimeout time.Duration
}

// Budgets enforces the Allowance of each caller. The zero value is ready for concurrent use.
type Budgets struct {
	mutex sync.Mutex
	// byCaller has the callers with a running or waiting request.
	byCaller map[string]*budget
}

type budget struct {
	bytes        *semaphore.Weighted
	requestCount int
}

// ServeRequest calls next once request fits allowance, which must be the same for every request of caller.
// Otherwise it returns an error with connect.CodeResourceExhausted.
func (budgets *Budgets) ServeRequest(writer http.ResponseWriter, request *http.Request, caller string, allowance Allowance, next http.Handler) error {
	if size := request.ContentLength; size > allowance.RequestBytes {
		return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("the request has %d bytes, expected at most %d: split it", size, allowance.RequestBytes))
	}
	bytes, requestCount := budgets.countRequests(caller, allowance, 1)
	defer budgets.countRequests(caller, allowance, -1)
	if allowance.TransferTimeout > 0 {
		setDeadlines(writer, time.Now().Add(allowance.TransferTimeout))
	}
	mayWait := requestCount <= allowance.RequestCount+maxWaitingRequestCount
	if mayWait && request.ContentLength < 0 && allowance.RequestBytes > 0 {
		measureSmallBody(request)
	}
	size := request.ContentLength
	if size < 0 {
		size = allowance.RequestBytes
	}
	weight := max(size, allowance.TotalBytes/int64(allowance.RequestCount))
	if !mayWait || !acquireBudget(request, bytes, weight) {
		return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("the unfinished requests of %s exceed %d, or %d bytes: send fewer at a time", caller, allowance.RequestCount, allowance.TotalBytes))
	}
	defer bytes.Release(weight)
	if allowance.RequestBytes > 0 {
		next = http.MaxBytesHandler(next, allowance.RequestBytes)
	}
	next.ServeHTTP(writer, request)
	return nil
}

// measureSmallBody sets the ContentLength of a request that declares none, if its body is small.
// A client declares none for an empty message, which must not count as the largest possible one.
func measureSmallBody(request *http.Request) {
	reader := bufio.NewReaderSize(request.Body, maxWaitingBodyBytes)
	if body, err := reader.Peek(maxWaitingBodyBytes); errors.Is(err, io.EOF) {
		request.ContentLength = int64(len(body))
	}
	request.Body = io.NopCloser(reader)
}

// acquireBudget lets only a small request wait, and reads its body first. An unread body would fill
// the HTTP/2 window that it shares with the requests for which it waits.
func acquireBudget(request *http.Request, budgetBytes *semaphore.Weighted, weight int64) bool {
	if request.ContentLength < 0 || request.ContentLength > maxWaitingBodyBytes {
		return budgetBytes.TryAcquire(weight)
	}
	var body strings.Builder
	if _, err := io.CopyN(&body, request.Body, request.ContentLength); err != nil {
		return false
	}
	request.Body = io.NopCloser(strings.NewReader(body.String()))
	ctx, cancel := context.WithTimeout(request.Context(), maxBudgetWait)
	defer cancel()
	return budgetBytes.Acquire(ctx, weight) == nil
}

// countRequests adds change to the caller's request count.
func (budgets *Budgets) countRequests(caller string, allowance Allowance, change int) (bytes *semaphore.Weighted, requestCount int) {
	budgets.mutex.Lock()
	defer budgets.mutex.Unlock()
	if budgets.byCaller == nil {
		budgets.byCaller = map[string]*budget{}
	}
	current := budgets.byCaller[caller]
	if current == nil {
		current = &budget{bytes: semaphore.NewWeighted(allowance.TotalBytes)}
		budgets.byCaller[caller] = current
	}
	current.requestCount += change
	if current.requestCount == 0 {
		delete(budgets.byCaller, caller)
	}
	return current.bytes, current.requestCount
}
