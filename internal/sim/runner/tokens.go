package runner

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// tokenTransferTimeout bounds the transfer of the tenants' tokens to one machine.
	tokenTransferTimeout     = 30 * time.Second
	registrationPollInterval = 500 * time.Millisecond
)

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

// fetchTokens fills secrets from the first machine's serveTokens. That starts after the fleet's
// registration, which polls of the control plane would slow down.
func (r *run) fetchTokens(ctx context.Context, secrets []string) error {
	dial := func() (net.Conn, error) {
		return (&net.Dialer{}).DialContext(ctx, "tcp4", r.share.getFirstEndpoint().String())
	}
	connection, err := dial()
	for err != nil && wait.Sleep(ctx, registrationPollInterval) {
		connection, err = dial()
	}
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
