package resolver

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"time"
)

const (
	// lookupTimeout covers two attempts at each of three name servers, with the default of 5 s.
	lookupTimeout = 30 * time.Second
	// nextServerDelay is the time for which the first name server may be silent before the others are asked too.
	nextServerDelay = time.Second
)

var errServerSkipped = errors.New("another lookup waits for this name server")

// lookupHost returns the addresses of host in the system's order of preference.
func lookupHost(host string) ([]string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	system := net.DefaultResolver
	hedged := make(chan []net.IPAddr, 1)
	// Other systems do not take their name servers from resolv.conf, and fail over by themselves.
	if runtime.GOOS == "linux" && system.Dial == nil {
		defer time.AfterFunc(nextServerDelay, func() {
			// Only the system's resolver may fail the lookup, since it can have other sources.
			if addresses, err := newFallbackResolver().LookupIPAddr(ctx, host); err == nil {
				hedged <- addresses
				cancel()
			}
		}).Stop()
	}
	addresses, err := system.LookupIPAddr(ctx, host)
	if err != nil && len(hedged) > 0 {
		addresses, err = <-hedged, nil
	}
	texts := make([]string, len(addresses))
	for index, address := range addresses {
		texts[index] = address.String()
	}
	return texts, err
}

// newFallbackResolver returns a resolver that skips the first name server.
func newFallbackResolver() *net.Resolver {
	var once sync.Once
	var firstServer string
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, server string) (net.Conn, error) {
		if once.Do(func() { firstServer = server }); server == firstServer {
			return nil, errServerSkipped
		}
		return (&net.Dialer{}).DialContext(ctx, network, server)
	}}
}
