package resolver

import (
	"context"
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// fakeNetwork has a name server that answers after delay, and one address that accepts connections.
type fakeNetwork struct {
	delay       time.Duration
	addresses   []string
	err         error
	liveAddress string
}

func (network fakeNetwork) dialName(cache *Cache, timeout time.Duration) error {
	cache.lookupHost = func(string) ([]string, error) {
		time.Sleep(network.delay)
		return network.addresses, network.err
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_, err := cache.WrapDialer(func(ctx context.Context, _, address string) (net.Conn, error) {
		if address == net.JoinHostPort(network.liveAddress, "7443") {
			conn, _ := net.Pipe()
			return conn, nil
		}
		<-ctx.Done()
		return nil, ctx.Err()
	})(ctx, "tcp", "gateway.test:7443")
	time.Sleep(network.delay) // The lookup ends.
	synctest.Wait()
	return err
}

func TestDialOutlastsNameServerFaults(t *testing.T) {
	const first, second = "192.0.2.1", "2001:db8::2"
	synctest.Test(t, func(t *testing.T) {
		var cache Cache
		slow := fakeNetwork{delay: 5 * time.Second, addresses: []string{first}, liveAddress: first}
		if err := slow.dialName(&cache, time.Second); !os.IsTimeout(err) {
			t.Errorf("the first dial returned %v, expected a timeout", err)
		}
		for _, step := range []struct {
			name    string
			network fakeNetwork
		}{
			{"the result of a lookup that outlived its dial", slow},
			{"a silent name server", fakeNetwork{delay: 10 * time.Second, err: os.ErrDeadlineExceeded, liveAddress: first}},
			{"a refusing name server", fakeNetwork{err: os.ErrPermission, liveAddress: first}},
			{"a late answer with another address", fakeNetwork{delay: 500 * time.Millisecond, addresses: []string{second}, liveAddress: second}},
			{"a silent first address", fakeNetwork{addresses: []string{second, first}, liveAddress: first}},
		} {
			time.Sleep(lookupLifetime)
			if err := step.network.dialName(&cache, time.Second); err != nil {
				t.Errorf("the dial with %s returned %v", step.name, err)
			}
		}
		time.Sleep(lookupLifetime)
		removed := fakeNetwork{err: &net.DNSError{IsNotFound: true}, liveAddress: first}
		if err := removed.dialName(&cache, time.Second); !errors.Is(err, removed.err) {
			t.Errorf("the dial of a removed name returned %v, expected %v", err, removed.err)
		}
	})
}
