package resolver

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"time"
)

const (
	// staleDelay is the time for which a lookup may run before a dial uses the previous addresses.
	staleDelay = 100 * time.Millisecond
	// nextAddressDelay is the time for which an address may be silent before the next one is dialed too.
	nextAddressDelay = 300 * time.Millisecond
)

// DialFunc is net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

type dialResult struct {
	conn net.Conn
	err  error
}

// WrapDialer returns a function that resolves a name with cache, and passes its addresses to dial.
func (cache *Cache) WrapDialer(dial DialFunc) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		host, port, err := net.SplitHostPort(address)
		if err != nil || !IsName(host) {
			return dial(ctx, network, address)
		}
		return cache.dialName(ctx, host, func(ctx context.Context, address string) (net.Conn, error) {
			return dial(ctx, network, net.JoinHostPort(address, port))
		})
	}
}

// dialName returns the first connection to any address of host, including those that a lookup adds meanwhile.
func (cache *Cache) dialName(ctx context.Context, host string, dial func(context.Context, string) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	initial := cache.refreshEntry(host)
	lookupDone := initial.done
	timer := time.NewTimer(time.Until(initial.startedAt.Add(staleDelay)))
	defer timer.Stop()
	if !initial.isRunning {
		timer.Stop()
	}
	results := make(chan dialResult)
	var dialed []string
	var dialErr error
	for pendingCount := 0; ; {
		select {
		case <-lookupDone:
			lookupDone = nil
		case <-timer.C:
		case result := <-results:
			if result.err == nil {
				return result.conn, nil
			}
			pendingCount, dialErr = pendingCount-1, cmp.Or(dialErr, result.err)
		case <-ctx.Done():
			if len(dialed) == 0 {
				return nil, &net.OpError{Op: "lookup " + host, Err: ctx.Err()}
			}
			return nil, &net.OpError{Op: fmt.Sprintf("dial %s at %v", host, dialed), Err: ctx.Err()}
		}
		current := cache.getEntry(host)
		index := slices.IndexFunc(current.addresses, func(address string) bool { return !slices.Contains(dialed, address) })
		if index < 0 {
			if pendingCount == 0 && (lookupDone == nil || dialErr != nil) {
				return nil, cmp.Or(dialErr, current.err, error(&net.DNSError{Err: "no such host", Name: host, IsNotFound: true}))
			}
			continue
		}
		dialed = append(dialed, current.addresses[index])
		pendingCount++
		timer.Reset(nextAddressDelay)
		go func() {
			conn, err := dial(ctx, current.addresses[index])
			select {
			case results <- dialResult{conn, err}:
			case <-ctx.Done():
				if err == nil {
					conn.Close()
				}
			}
		}()
	}
}
