package control

import (
	"context"
	"crypto/tls"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
)

const (
	// hostHandshakeRate is the hosts' handshakes per second and processor. With the requests that
	// follow them, they take about half of the CPU time.
	hostHandshakeRate = 250
	// maxHostHandshakeDelay is below a host's timeout for a call.
	maxHostHandshakeDelay = 2500 * time.Millisecond
	// maxHostGateClosure ends the wait for a store that does not open, so that hosts learn the reason.
	maxHostGateClosure = 5 * time.Second
)

// hostGate delays the TLS handshakes of hosts, so that the store's start and the gateways get the
// CPU first. New sessions wait for those two, but not for a host's connection to the control plane.
//
// A host whose handshake is held does not retry, whereas a refused one tries every control node.
type hostGate struct {
	opened  <-chan struct{}
	open    context.CancelFunc
	limiter *rate.Limiter
	// onRefusal is called for each handshake that cannot start within maxHostHandshakeDelay.
	onRefusal func(reason string)
}

// newHostGate returns a gate that is closed until the call of open, or for maxHostGateClosure.
func newHostGate(processorCount int, onRefusal func(reason string)) *hostGate {
	closure, open := context.WithTimeout(context.Background(), maxHostGateClosure)
	ratePerSecond := hostHandshakeRate * processorCount
	return &hostGate{opened: closure.Done(), open: open, limiter: rate.NewLimiter(rate.Limit(ratePerSecond), ratePerSecond/10), onRefusal: onRefusal}
}

// admitHandshake is a tls.Config.GetConfigForClient that keeps the configuration. The server name
// is not authenticated: a peer on the underlay can delay the hosts with it, but no gateway.
func (gate *hostGate) admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if hello.ServerName != pki.GetMutualServerName(ovgatev1.Role_ROLE_HOST, ovgatev1.Role_ROLE_CONTROL) {
		return nil, nil
	}
	return nil, gate.waitForTurn(hello.Context())
}

func (gate *hostGate) waitForTurn(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, maxHostHandshakeDelay)
	defer cancel()
	select {
	case <-gate.opened:
	case <-ctx.Done():
		gate.onRefusal("starting")
		return fmt.Errorf("wait for the store before a host's handshake: %w", ctx.Err())
	}
	if err := gate.limiter.Wait(ctx); err != nil {
		gate.onRefusal("rate")
		return fmt.Errorf("pace a host's handshake: %w", err)
	}
	return nil
}
