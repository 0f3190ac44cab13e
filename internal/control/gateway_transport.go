package control

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	gatewayDialTimeout = 5 * time.Second
	// The connections to one gateway take 1/gatewayDescriptorDivisor of the descriptors, or minGatewayConnectionLimit if that is more.
	gatewayDescriptorDivisor  = 256
	minGatewayConnectionLimit = 8
	// The connections to all gateways take at most 1/fleetDescriptorDivisor of the descriptors.
	fleetDescriptorDivisor = 8
)

// newGatewayTransport returns the transport for GatewayService. Calls beyond a gateway's or the fleet's connection limit wait in order.
func newGatewayTransport(options Options, tlsConfig *tls.Config, descriptorLimit int) *http.Transport {
	descriptors := semaphore.NewWeighted(int64(descriptorLimit / fleetDescriptorDivisor))
	return &http.Transport{
		// http.Transport continues a dial after the end of its request.
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, gatewayDialTimeout)
			defer cancel()
			if err := descriptors.Acquire(ctx, 1); err != nil {
				return nil, fmt.Errorf("wait for one of the descriptors for gateways: %w", err)
			}
			release := sync.OnceFunc(func() { descriptors.Release(1) })
			conn, err := options.DialContext(ctx, network, address)
			if err != nil {
				release()
				return nil, err
			}
			return &countedConn{conn, release}, nil
		},
		TLSClientConfig: tlsConfig, TLSHandshakeTimeout: requestReadTimeout, DisableCompression: true,
		// Session listings are rare, and a pooled connection could belong to a dead incarnation.
		DisableKeepAlives: true,
		MaxConnsPerHost:   max(descriptorLimit/gatewayDescriptorDivisor, minGatewayConnectionLimit),
	}
}

// countedConn calls release after each Close.
type countedConn struct {
	net.Conn
	release func()
}

func (conn *countedConn) Close() error {
	defer conn.release()
	return conn.Conn.Close()
}
