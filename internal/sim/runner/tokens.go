package runner

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"sync"
	"time"
)

// tokenTransferTimeout bounds the transfer of the tenants' tokens to one client machine.
const tokenTransferTimeout = 30 * time.Second

// serveTokens writes secrets to each connection, and reads nothing, until the returned function is
// called. A token for each client machine and tenant would triple the size of the store.
func (r *run) serveTokens(secrets []string) (stop func(), err error) {
	listener, err := net.Listen("tcp4", r.share.getFirstEndpoint().String())
	if err != nil {
		return nil, fmt.Errorf("serve the tenants' tokens: %w", err)
	}
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			tasks.Go(func() {
				defer connection.Close()
				// The other machine reports a failure.
				_ = connection.SetDeadline(time.Now().Add(tokenTransferTimeout))
				_ = json.NewEncoder(connection).Encode(secrets)
			})
		}
	})
	return func() { listener.Close(); tasks.Wait() }, nil
}

// fetchTokens fills secrets from the first machine's serveTokens.
func (r *run) fetchTokens(ctx context.Context, secrets []string) error {
	connection, err := (&net.Dialer{}).DialContext(ctx, "tcp4", r.share.getFirstEndpoint().String())
	if err != nil {
		return fmt.Errorf("fetch the tenants' tokens: %w", err)
	}
	defer connection.Close()
	var received []string
	if err = connection.SetDeadline(time.Now().Add(tokenTransferTimeout)); err == nil {
		err = json.NewDecoder(connection).Decode(&received)
	}
	if err != nil {
		return fmt.Errorf("fetch the tenants' tokens: %w", err)
	}
	if len(received) != len(secrets) {
		return fmt.Errorf("the first machine has %d tenants, expected %d: the workloads differ", len(received), len(secrets))
	}
	copy(secrets, received)
	return nil
}
