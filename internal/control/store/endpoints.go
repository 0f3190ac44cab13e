package store

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ovgate/ovgate/internal/util/wait"
)

// endpointFailoverDelay is the time after which a quorum read also goes to the other endpoints.
const endpointFailoverDelay = 250 * time.Millisecond

// endpointSet sends all requests and watches to the member that has last confirmed a quorum. gRPC's
// round robin would keep using a member that is reachable, but has no leader or a hung disk.
type endpointSet struct {
	clients  []*clientv3.Client // constant after Open
	selected atomic.Pointer[selectedEndpoint]
}

type selectedEndpoint struct {
	client *clientv3.Client
	// lifetime ends with the selection of another endpoint.
	lifetime context.Context
	cancel   context.CancelFunc
}

func (set *endpointSet) addClient(client *clientv3.Client) {
	if set.clients = append(set.clients, client); len(set.clients) == 1 {
		set.replaceSelection(nil, client)
	}
}

func (set *endpointSet) replaceSelection(previous *selectedEndpoint, client *clientv3.Client) {
	next := &selectedEndpoint{client: client}
	next.lifetime, next.cancel = context.WithCancel(context.Background())
	if set.selected.CompareAndSwap(previous, next) && previous != nil {
		previous.cancel()
	}
}

// readKey performs a linearizable read, and selects the endpoint that completes it first.
func (set *endpointSet) readKey(ctx context.Context, key string) (*clientv3.GetResponse, error) {
	selected := set.selected.Load()
	if len(set.clients) == 1 {
		return selected.client.Get(ctx, key)
	}
	type readResult struct {
		client   *clientv3.Client
		response *clientv3.GetResponse
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan readResult, len(set.clients))
	for _, client := range set.clients {
		go func() {
			if client != selected.client && !wait.Sleep(ctx, endpointFailoverDelay) {
				results <- readResult{err: ctx.Err()}
				return
			}
			response, err := client.Get(ctx, key)
			results <- readResult{client, response, err}
		}()
	}
	var failures error
	for range set.clients {
		result := <-results
		if result.err == nil {
			if result.client != selected.client {
				set.replaceSelection(selected, result.client)
			}
			return result.response, nil
		}
		failures = errors.Join(failures, result.err)
	}
	return nil, failures
}

func (set *endpointSet) closeClients() (err error) {
	for _, client := range set.clients {
		err = errors.Join(err, client.Close())
	}
	return err
}
