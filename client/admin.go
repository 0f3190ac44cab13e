package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

const (
	// trustPeriod is the time after a broker's answer for which admin requests go to it without a probe.
	trustPeriod = time.Second
	// comparisonTimeout bounds the search for a more complete listing than the first.
	comparisonTimeout = 2 * time.Second
)

// Admin returns a client of the management API. Its errors are *connect.Error.
//
// Each call goes to a broker that has just answered, and moves to another if that broker is
// unavailable. A mutation whose connection breaks after it was sent is not repeated: it fails
// with connect.CodeUnknown, because it may have been committed. After an answer from a broker that does not
// hear every gateway, the next call prefers another. A listing returns the most complete of the brokers' answers.
func (client *Client) Admin() ovgatev1connect.AdminServiceClient {
	client.brokers.transport.enablePings()
	probe := ovgatev1connect.NewAdminServiceClient(client.brokers, placeholderURL)
	return ovgatev1connect.NewAdminServiceClient(&adminTransport{client, probe}, placeholderURL)
}

type adminTransport struct {
	client *Client
	probe  ovgatev1connect.AdminServiceClient
}

// Do implements connect.HTTPClient.
func (transport *adminTransport) Do(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if err := errors.Join(err, request.Body.Close()); err != nil {
		return nil, err
	}
	best, err := transport.sendRequest(request, body)
	if err != nil || !strings.HasPrefix(path.Base(request.URL.Path), "List") {
		return best, err
	}
	// The answers of listings are buffered, so they need no Close and outlast ctx.
	ctx, cancel := context.WithTimeout(request.Context(), comparisonTimeout)
	defer cancel()
	for attemptCount := 1; getUnheardCount(best) > 0 && attemptCount < len(transport.client.brokers.listBrokers()); attemptCount++ {
		response, err := transport.sendRequest(request.WithContext(ctx), body)
		if err == nil && response.StatusCode == http.StatusOK && getUnheardCount(response) < getUnheardCount(best) {
			best = response
		}
	}
	return best, nil
}

func getUnheardCount(response *http.Response) int {
	count, _ := strconv.Atoi(response.Header.Get(wire.UnheardCountHeader)) // The header is absent for zero.
	return count
}

// sendRequest returns the answer of the first broker that is available.
func (transport *adminTransport) sendRequest(request *http.Request, body []byte) (*http.Response, error) {
	ctx, pool := request.Context(), transport.client.brokers
	method := path.Base(request.URL.Path)
	isRead := strings.HasPrefix(method, "List") || strings.HasPrefix(method, "Get") || strings.HasPrefix(method, "Check")
	for attemptCount := 1; ; attemptCount++ {
		broker, err := transport.selectBroker(ctx)
		if err != nil {
			return nil, err
		}
		attempt := request.WithContext(withRoute(ctx, route{credential: transport.client.credential, broker: broker}))
		attempt.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
		attempt.Body = io.NopCloser(bytes.NewReader(body))
		response, err := pool.Do(attempt)
		if err == nil && isRead {
			response, err = bufferBody(response)
		}
		if err == nil && response.StatusCode != http.StatusServiceUnavailable && response.Header.Get(wire.RefusalHeader) == "" {
			if getUnheardCount(response) > 0 {
				broker.recordFailure()
			} else {
				broker.trustedUntil.Store(int64(readClock() + trustPeriod))
			}
			return response, nil
		}
		broker.recordFailure()
		if _, isUnsent := errors.AsType[dialError](err); err != nil && !isUnsent && !isRead && ctx.Err() == nil {
			return nil, connect.NewError(connect.CodeUnknown, fmt.Errorf("%s may or may not have been applied: broker %s: %w", method, broker.address, err))
		}
		isLast := attemptCount >= len(pool.listBrokers())
		if isLast && err != nil && ctx.Err() == nil {
			// Package connect would take ECONNRESET or EPIPE for the caller's cancellation.
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
		if isLast || ctx.Err() != nil {
			return response, err
		}
		if err == nil {
			response.Body.Close()
		}
	}
}

// bufferBody reads the whole body, so that a connection's end within it fails the attempt.
func bufferBody(response *http.Response) (*http.Response, error) {
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// selectBroker returns a broker that answers. A hedged probe finds it, because a mutation itself
// must not be sent to several brokers at once.
func (transport *adminTransport) selectBroker(ctx context.Context) (*broker, error) {
	pool := transport.client.brokers
	for _, broker := range pool.listBrokers() {
		if broker.trustedUntil.Load() > int64(readClock()) {
			return broker, nil
		}
	}
	identity, broker, failure := callBrokers(ctx, pool, transport.client.credential, func(ctx context.Context) (*ovgatev1.GetIdentityResponse, error) {
		return transport.probe.GetIdentity(ctx, &ovgatev1.GetIdentityRequest{})
	})
	if failure != nil && IsProxyRefusal(failure) {
		return nil, connect.NewError(connect.CodeUnavailable, failure)
	}
	if failure != nil && failure.isTransient() {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New(failure.Message))
	}
	transport.client.applyRevocations(identity.GetRevocations())
	return broker, nil
}
